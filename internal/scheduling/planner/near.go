package planner

import "tutti/internal/contract/core"

// isNear reports whether a part's earliest start is near enough for its turn. A start that is reckoned from limits is far later
// than the real one, so a part whose prolog gives notice enough waits until it could almost have its nodes. A wide part
// needs its hold to gather nodes, and one that waits for its begin time is exact: see journal/phases.md.
func (p *pass) isNear(pt *part, at int64) bool {
	if pt.spec.Evicts {
		return true
	}
	if pt.Margins().Prolog == 0 || pt.wide || pt.spec.Booked || at <= pt.NotBefore {
		return at <= p.horizonOf(pt) || p.inFront(pt)
	}
	return at <= p.now+(p.turnBy-p.now)/core.NearDivisor+int64(pt.Margins().Tail) ||
		at <= p.now+pt.reach && p.stateOf(pt) == asked && p.planner.inReach(pt, p.now, p.turns)
}
