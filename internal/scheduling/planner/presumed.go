package planner

import "slices"

// A presumed part keeps its room in case its workflow is requeued, which often it is not. The entries that
// it pushes back must then not have been overtaken. So they also keep the start that they would have without it.

// mostShielded bounds how many entries of one pass look for such a start.
const mostShielded = 64

type presumptions struct {
	// room is what presumed parts have reserved, and no other entry counts on yet.
	room     []Span
	shielded int
}

// shield follows the reserving of an entry's start from a time on.
func (p *pass) shield(e *Entry, from int64, reserved Span) {
	ps := &p.presumptions
	if e.part != nil && e.part.presumed {
		if reserved.Take != nil {
			reserved.Take = slices.Clone(reserved.Take)
			ps.room = append(ps.room, reserved)
		}
		return
	}
	if len(ps.room) == 0 || ps.shielded == mostShielded || reserved.From == p.now {
		return
	}
	first, last := max(from, p.now), p.lastStart(e.family)
	if reserved.Take != nil {
		last = min(last, reserved.From-1)
	}
	ps.shielded++
	second, more := p.reserveSecond(e, first, last, append(slices.Clip(ps.room), reserved)...)
	p.keep(more)
	var rest []Span
	for _, s := range ps.room {
		rest = append(rest, s.beyond(second)...)
	}
	ps.room = rest
}

// Presume queues the part of an attempt that has not failed, but may yet be requeued.
func (p *Planner) Presume(h *Hold) {
	if pt := p.partFor(h.Row.Part); pt.hold == nil {
		pt.presumed = true
		p.Requeue(h)
	}
}

// Unpresume undoes Presume, unless the parent has named the part since.
func (p *Planner) Unpresume(job uint64) {
	if pt := p.parts.byJob[job]; pt != nil && pt.presumed {
		p.Withdraw(job)
	}
}
