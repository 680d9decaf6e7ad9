package planner

import "slices"

// A workflow's nodes come free one by one, and the plan counts those that linger as busy until their limit. Its part may
// then be reserved for that time, which would leave the first as a gap for lower jobs. So it keeps those meanwhile.

// A remnant is the nodes that each piece of an attempt still has.
type remnant struct {
	hold *Hold
	busy []int32
}

// Lingers says how many nodes each piece of an attempt still has, if its workflow may be requeued.
func (p *Planner) Lingers(h *Hold, busy []int32) {
	job := h.Row.Part.Job
	switch was := p.parts.remnants[job]; {
	case Total(busy) > 0 && (was.hold != h || !slices.Equal(was.busy, busy)):
		p.parts.remnants[job] = remnant{h, busy}
	case Total(busy) == 0 && was.hold == h:
		delete(p.parts.remnants, job)
	default:
		return
	}
	if pt := p.parts.byJob[job]; pt != nil {
		pt.survey = p.surveyor.begun // Those under way would give its partners that late start too.
		if p.refile(pt); pt.seat != nil {
			p.quotas.count(0, pt.seat.quotas...)
		}
		p.ReplanFor(&pt.Entry)
	}
}

func (p *Planner) lingers(pt *part) bool {
	return p.parts.remnants[pt.ID].hold != nil
}

// freedFor returns the free nodes that a part needs beside those that linger, until it could start without those.
func (p *pass) freedFor(pt *part) Span {
	if !p.planner.lingers(pt) || !p.planner.has(pt) { // A detached pass meets parts that have gone, and their holds have no spans.
		return Span{}
	}
	freed := Span{Job: pt.ID, From: p.now, Until: p.now + pt.Length}
	if at := p.earliest(&pt.Entry, 0, freed.Until); at != NoRoom {
		freed.Until = at
	}
	if pt.hold != nil {
		freed.Until = min(freed.Until, pt.hold.spans[0].From)
	}
	if freed.Until <= p.now {
		return Span{}
	}
	free, busy := p.line.Free(freed.From, freed.Until, nil), p.planner.parts.remnants[pt.ID].busy
	freed.Take = make([]int32, len(free))
	for i, need := range p.lots.Needs(pt.Needs) {
		if i < len(busy) {
			need.Nodes -= busy[i]
		}
		for _, lot := range need.Classes {
			n := max(0, min(need.Nodes, free[lot]-freed.Take[lot]))
			need.Nodes, freed.Take[lot] = need.Nodes-n, freed.Take[lot]+n
		}
	}
	return freed
}

// keepFreed keeps what is left of that once the part has been reserved.
func (p *pass) keepFreed(pt *part, freed Span) {
	if freed.empty() {
		return
	}
	if left := clipToFree(&p.line.Timeline, freed); pt.presumed {
		for _, s := range left {
			p.keepUndecided(s.beyond(p.vetoes.byJob[pt.ID]...)...)
		}
	} else {
		p.keep(p.reserveIfSure(&pt.Entry, left...))
	}
}
