package fleet

import (
	"iter"
	"maps"
	"slices"

	"tutti/internal/scheduling/jobspec"
)

// A machine that was lost still owes its job's epilog when it returns. That may undo what a later attempt
// has done since. So for as long as one is under way, the node is not dismissed, and counts as down.
// It may join that attempt, though, in place of a lost node.

// A debt is an epilog that a node owed, outside any share, when its agent was heard.
type debt struct {
	attempt uint32
	// unstarted is set if that attempt never began on the node, and so may have begun on another in its place.
	unstarted bool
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

// mayLackAPiece reports whether a run is of a workflow that has not started, and so may need a node for another piece.
func (f *Fleet) mayLackAPiece(id RunID) bool {
	return f.runs[id] == nil && len(f.berthOf[id].task.Sizes) > 1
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
			if id.Job == node.after && (id.Attempt > node.debt.attempt || node.debt.unstarted && !f.mayLackAPiece(id)) && f.underWay(id) {
				node.debt.behind = id
				return true
			}
		}
	}
	return false
}

// recallDebtors fills a run's vacancies with the nodes that wait for it, and are like the lost ones.
func (f *Fleet) recallDebtors(r *Run) {
	if len(f.putOff) == 0 || f.StagesAstray(r.ID.Job) {
		return
	}
	for _, v := range r.openVacancies() {
		if i := slices.IndexFunc(f.putOff, func(n int32) bool {
			return f.mayRecall(n, r, v.Node)
		}); i >= 0 {
			n := f.putOff[i]
			f.putOff = slices.Delete(f.putOff, i, i+1)
			f.noteStagedOver(r)
			f.recruit(r, []int32{n}, &v.Node)
			f.notify(r)
		}
	}
}

func (f *Fleet) mayRecall(n int32, r *Run, lost int32) bool {
	lot := f.pool.nodes[n].bin.lot
	alike := r.Take[lot] > 0 || lost >= 0 && f.pool.nodes[lost].bin.lot == lot
	return alike && f.pool.nodes[n].after == r.ID.Job && f.isSound(n) && f.awaitsLaterAttempt(n)
}

// putOffEpilog takes a node whose epilog must wait.
func (f *Fleet) putOffEpilog(n int32) {
	f.putOff = f.inOrder(append(f.putOff, n))
	behind := f.pool.nodes[n].debt.behind
	for behind.Piece = range int32(jobspec.MaxPieces) {
		if r := f.runs[behind]; r != nil && r.mending() {
			f.reviewSoon(r)
		}
	}
}
