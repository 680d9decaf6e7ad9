package planner

// Caution says how long a pass waits before it cuts a lot's plan short. With none, a lot is cut
// at its first wall, and at once if nothing is wanted of it. With mostCaution, lots are cut only
// at a wall that they all share. Each lot learns what it takes to be sure of its starts.
const (
	mostCaution = 5
	// A lot's caution falls after it has been enough for this many passes in a row.
	bolderAfter = 32
)

// A caution is what a pass needs in order to start something on a lot: for that lot, and
// for the others, if entries that span several are in the way.
type caution struct{ own, others, enough uint8 }

// beCautious follows a start that was not sure.
func (p *pass) beCautious(start Span) {
	p.unsure = true
	for lot, n := range start.Take {
		if n == 0 {
			continue
		}
		c := &p.planner.pace.caution[lot]
		c.own, c.enough = min(max(c.own, p.pruning.lots[lot].caution)+1, mostCaution), 0
		for _, d := range p.doubts {
			if d.from < start.Until && len(d.family.lots) > 1 && d.family.uses(int32(lot)) {
				c.others = min(max(c.others, p.pruning.others)+1, mostCaution)
				break
			}
		}
		// Doubts that have turned into cuts no longer say whose they were.
		if c.own > 2 {
			c.others = max(c.others, c.own-2)
		}
		if p.pruning.lots[lot].caution == mostCaution {
			c.others = mostCaution
		}
	}
}

// beBolder follows a pass that was sure of all that it wanted.
func (p *pass) beBolder() {
	for lot, l := range p.pruning.lots {
		if c := &p.planner.pace.caution[lot]; l.wanted {
			c.enough++
			if c.enough == bolderAfter {
				*c = caution{own: max(c.own, 1) - 1, others: max(c.others, 1) - 1}
			}
		}
	}
}
