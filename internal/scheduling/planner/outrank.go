package planner

import (
	"cmp"
	"math"
	"slices"

	"tutti/internal/contract/core"
)

// yieldToPriority gives up the holds that stand in the way of entries with a higher admin priority.
func (p *Planner) yieldToPriority(now core.Time) {
	top := p.topDisplacer()
	if top <= p.holds.floor || len(p.holds.placed) == 0 {
		return
	}
	lowest := slices.MinFunc(p.holds.placed, func(a, b *Hold) int { return cmp.Compare(a.part.Priority, b.part.Priority) }).part.Priority
	p.holds.floor = lowest
	t := &p.trials.ofHolds
	if top <= lowest || !t.open(p, lowest, now) {
		return
	}
	t.listHolds(p.holds.placed)
	var sparesInTheWay bool
	var losers []defendant
	t.run(p, func() {
		starts := t.starts(t.base, nil)
		sparesInTheWay, losers = !slices.Equal(t.starts(t.padded, nil), starts), t.losers()
		// The higher entries may merely have chosen other classes.
		if len(losers) > 0 && slices.Equal(t.starts(t.base, losers), starts) {
			losers = nil
		}
	}, func() {
		if sparesInTheWay {
			p.dropLowerSpares()
		}
		for _, d := range losers {
			if d.unchanged() {
				p.host.Displace(d.hold)
			}
		}
	})
}

// topDisplacer returns the highest priority of any entry that could displace a hold.
func (p *Planner) topDisplacer() int32 {
	top := int32(math.MinInt32)
	for priority := range p.index.jobs { //nolint:gocritic // a maximum
		top = max(top, priority)
	}
	for _, pt := range p.parts.asks {
		if pt.displaces() {
			top = max(top, pt.Priority)
		}
	}
	return top
}

// dropLowerSpares is for spare nodes that delay a higher entry. Otherwise a hold could be
// offered the room that the entry wants, lose it, and be offered it again, without end.
func (p *Planner) dropLowerSpares() {
	top := p.Tree.TopPriority()
	for _, h := range p.holds.placed {
		if h.part.Priority < top {
			p.setSpare(h, nil)
		}
	}
}

// displaces reports whether the entry is ready to take nodes from a lower hold. A
// part that is still waiting for its partners is not, nor is a booking, which may yet be refused.
func (e *Entry) displaces() bool {
	pt := e.part
	return pt == nil || pt.hold == nil && !pt.spec.Booked && (e.isJob() && !pt.presumed || pt.state == asked && !pt.ask.Dry)
}
