package consensus

import (
	"slices"
	"time"

	"tutti/internal/contract/core"
)

// Another group calls every replica of this one while it has no session with
// the leader, or has one only by detours, and so does an agent. If only the
// followers hear it, the leader's own way out is at fault, perhaps to its users
// too, and a new leader mends that. A cluster's agents count as one caller, under
// its own number, so no single node can move the lead.
const (
	// callTime is how long followers must have heard a group, and the leader not.
	callTime = 3 * time.Second
	// callGap is the longest pause within one call. An agent calls once a second.
	callGap = 1500 * time.Millisecond
	// leastLeadTimeership bounds how often the lead moves if no replica hears every group.
	leastLeadTimeership = 10 * time.Second
)

// A call is an unbroken run of segments from one group.
type call struct{ began, last core.Time }

// HearGroup says that a session's segment has come straight from a replica or agent of a group.
func (n *Node) HearGroup(group int) {
	if group >= len(n.calls) {
		n.calls = append(n.calls, make([]call, group+1-len(n.calls))...)
	}
	c, now := &n.calls[group], n.now()
	if c.last == 0 || now.Sub(c.last) > callGap {
		c.began = now
	}
	c.last = now
}

// callers lists the groups that have been calling for callTime.
func (n *Node) callers() (groups []uint32) {
	for group, c := range n.calls {
		if c.last.Sub(c.began) >= callTime && n.now().Sub(c.last) <= callGap {
			groups = append(groups, uint32(group))
		}
	}
	return groups
}

// stranded reports whether a majority hear a group that this leader does not.
func (n *Node) stranded() bool {
	if n.now().Sub(n.leadership.began) < leastLeadTimeership {
		return false
	}
	return slices.ContainsFunc(n.peers, func(p *peer) bool { return slices.ContainsFunc(p.callers, n.onlyOthersHear) })
}

func (n *Node) onlyOthersHear(group uint32) bool {
	if int(group) < len(n.calls) && n.now().Sub(n.calls[group].last) < callTime {
		return false
	}
	return n.quorumOf(false, func(p *peer) bool { return n.up(p) && !n.recovering(p) && slices.Contains(p.callers, group) })
}
