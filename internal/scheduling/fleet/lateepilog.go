package fleet

import (
	"iter"
	"maps"
	"slices"
)

// A machine that was lost still owes its job's epilog when it returns. That may undo what a later attempt
// has done since. So for as long as one is under way, the node is not dismissed, and counts as down.

// A debt is an epilog that a node owed, outside any share, when its agent was heard.
type debt struct {
	attempt uint32
	// behind is the later attempt's run that it was last found to wait for, or zero.
	behind RunID
}

// underWay reports whether a run has not ended, or has begun its stage-in.
func (f *Fleet) underWay(id RunID) bool {
	r, b := f.runs[id], f.berthOf[id]
	return r != nil && r.Status.Ended == 0 || b != nil && f.numbered(b) != nil && !f.lacksNumber(b)
}

// lacksNumber reports whether a berth has lost a node of its stage-in, and so may need one that waits for it.
func (f *Fleet) lacksNumber(b *Berth) bool {
	return slices.ContainsFunc(f.numbered(b), func(n int32) bool { return f.pool.nodes[n].berth != b })
}

// awaitsLaterAttempt reports whether a node's epilog must wait.
func (f *Fleet) awaitsLaterAttempt(n int32) bool {
	node := &f.pool.nodes[n]
	if node.debt == nil || node.step != used || node.share != nil {
		return false
	}
	if f.underWay(node.debt.behind) {
		return true
	}
	for _, ids := range []iter.Seq[RunID]{maps.Keys(f.runs), maps.Keys(f.berthOf)} {
		for id := range ids {
			if id.Job == node.after && id.Attempt > node.debt.attempt && f.underWay(id) {
				node.debt.behind = id
				return true
			}
		}
	}
	return false
}
