package planner

import "math"

// Caution says how many entries a pass plans in full before it cuts any lot's plan short: none,
// then firstCautious, and twice as many for each degree more. With mostCaution, it cuts only
// at a blockage that all lots share. Each lot learns what it takes to be sure of a start on it.
const (
	firstCautious = 48
	mostCaution   = 9
	// A lot's caution falls after it has been enough for this many passes in a row.
	bolderAfter = 24
)

type caution struct{ degree, enough uint8 }

// plannedInFull returns how many entries a degree of caution stands for.
func plannedInFull(degree uint8) int {
	switch degree {
	case 0:
		return 0
	case mostCaution:
		return math.MaxInt
	}
	return firstCautious << (degree - 1)
}

// beCautious follows a start that was not sure.
func (p *pass) beCautious(start Span) {
	p.unsure = true
	degree := min(p.pruning.caution+1, mostCaution)
	for plannedInFull(degree) <= p.pruning.cutAfter {
		degree++
	}
	for lot, n := range start.Take {
		if n > 0 {
			p.planner.pace.caution[lot] = caution{degree: degree}
		}
	}
	p.planner.pace.retry = degree
}

// beBolder follows a pass that was sure of all that it wanted.
func (p *pass) beBolder() {
	for lot, l := range p.pruning.lots {
		if c := &p.planner.pace.caution[lot]; l.wanted && c.degree > 0 {
			c.enough++
			if c.enough == bolderAfter {
				*c = caution{degree: c.degree - 1}
			}
		}
	}
}
