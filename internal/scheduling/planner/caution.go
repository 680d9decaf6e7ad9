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
	p.unsure, p.unsureOf = true, append(p.unsureOf[:0], start.Take...)
}

func (c *pace) retryOf(s scope) *uint8 {
	if s.quotes {
		return &c.retryQuotes
	}
	return &c.retry
}

// learnFrom follows a slice of a pass.
func (c *pace) learnFrom(p *pass) {
	if p.frontier.until > c.frontier.until {
		c.frontier, p.frontier = p.frontier, c.frontier
		p.frontier.until = 0
	}
	if len(p.unsureOf) == 0 {
		return
	}
	degree := min(p.pruning.caution+1, mostCaution)
	for plannedInFull(degree) <= p.pruning.cutAfter {
		degree++
	}
	for lot, n := range p.unsureOf {
		if n > 0 {
			c.caution[lot] = caution{degree: degree}
		}
	}
	*c.retryOf(p.scope), p.unsureOf = degree, p.unsureOf[:0]
}

// beBolder follows a pass that was sure of all that it wanted.
func (c *pace) beBolder(p *pass) {
	for lot, l := range p.pruning.lots {
		if of := &c.caution[lot]; l.wanted && of.degree > 0 {
			of.enough++
			if of.enough == bolderAfter {
				*of = caution{degree: of.degree - 1}
			}
		}
	}
}
