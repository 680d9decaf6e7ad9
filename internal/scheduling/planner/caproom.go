package planner

import (
	"tutti/internal/scheduling/plan"
)

// A capRoom is what a quota has left, as its seats take their turns. An alternative takes nothing, and stops no other.
type capRoom struct {
	now  int64
	left int
	// open is set until a seat stops the rest. passedOver counts those that have not fitted, and stopped none.
	open             bool
	passedOver, seen int
	remnants         map[uint64]remnant
	// ahead is nil unless the seats are late.
	ahead, afterRuns *plan.Timeline
	// claims are in order of time. changeAt is when a seat so far would first run into one more, or zero.
	claims   []lateClaim
	changeAt int64
}

// A lateClaim is a late seat's start or, with negative nodes, its end.
type lateClaim struct {
	seat  *seat
	at    int64
	nodes int
}

func (r *capRoom) mayAdmit() bool {
	return r.open && (r.left > 0 || len(r.remnants) > 0 || r.seen < mostLate)
}

// freedBy counts the nodes that today's runs will have left by some time.
func (r *capRoom) freedBy(at int64) int {
	if at <= r.now {
		return 0
	}
	return int(r.afterRuns.Lowest(0, at, at+1) - r.afterRuns.Lowest(0, r.now, r.now+1))
}

// admits gives the next seat its room, if there is any by its begin time.
func (r *capRoom) admits(s *seat) bool {
	r.seen++
	// Those that its last attempt still has are busy, and it cannot start beside them.
	nodes, from := max(0, s.nodes-int(Total(r.remnants[s.ID].busy))), max(r.now, s.NotBefore, s.lentUntil)
	if s.lentUntil > r.now {
		r.changeAt = earlierOf(r.changeAt, s.lentUntil)
	}
	if r.ahead != nil {
		nodes = 1
	}
	fitsNow := r.open && nodes <= r.left+r.freedBy(from)
	fits := fitsNow && nodes+r.claimedFrom(s) <= r.left && (r.ahead == nil || s.nodes <= int(r.ahead.Lowest(0, from, from+s.Length)))
	switch {
	case s.takes() == 0:
	case !fits:
		r.passedOver++
		r.open = fitsNow && r.passedOver < mostLate
	default:
		if r.left -= nodes; r.ahead != nil {
			r.ahead.Add(0, from, from+s.Length, -int32(s.nodes))
		}
	}
	return fits
}

// claimedFrom returns the most nodes that the late seats above one would have at once before it ended, less those that runs will have left by then.
func (r *capRoom) claimedFrom(s *seat) (most int) {
	nodes, most := 0, -r.freedBy(s.NotBefore)
	for _, c := range r.claims {
		switch last := c.at - s.Length; {
		case s.before(c.seat, nil):
		case last >= max(r.now, s.NotBefore):
			r.changeAt = earlierOf(r.changeAt, last+1)
			return most
		default:
			nodes += c.nodes
			most = max(most, nodes-r.freedBy(max(c.at, s.NotBefore)))
		}
	}
	return most
}
