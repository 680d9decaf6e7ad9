package fleet

import (
	"iter"
	"maps"
	"slices"

	"tutti/internal/scheduling/jobspec"
)

// A machine that was lost still owes its job's epilog when it returns. That may undo what a later attempt
// has done since. So for as long as one is under way, the node is not dismissed. It is shown as busy, and the plan does without it.
// It may join that attempt, though, in place of a lost node. The same goes for a node that leaves a stage-in which goes on without it.

// A debt is an epilog that a node owed, outside any share, when its agent was heard.
type debt struct {
	attempt uint32
	// unstarted is set if that attempt never began on the node, and so may have begun on another in its place.
	unstarted bool
	// behind is the later attempt's run that it was last found to wait for, or zero.
	behind RunID
}

// underWay reports whether a run has not ended, has begun its stage-in, or has all its nodes in their prologs.
func (f *Fleet) underWay(id RunID) bool {
	r, b := f.runs[id], f.berthOf[id]
	return r != nil && r.Status.Ended == 0 || b != nil && (b.Full || f.numbered(b) != nil)
}

// TidiesFor reports whether a node is in a job's epilog, and will then be free.
func (f *Fleet) TidiesFor(job uint64) bool {
	if t := f.traces[job]; t != nil {
		for n := range t.epilogs { //nolint:gocritic // any will do
			if f.pool.nodes[n].step == tidying && f.isSound(n) {
				return true
			}
		}
	}
	return false
}

// stagingBerths returns those of a job that have begun their stage-ins, and have no run yet.
func (f *Fleet) stagingBerths(job uint64) (berths []*Berth) {
	if t := f.traces[job]; t != nil {
		for _, st := range t.stageIns {
			if b := f.berths[st.row.Berth]; b != nil && f.runs[b.run] == nil {
				berths = append(berths, b)
			}
		}
	}
	return berths
}

// leavesStageIn reports whether a loose node's epilog would run beside the stage-in that it has been in.
func (f *Fleet) leavesStageIn(n int32) bool {
	node := &f.pool.nodes[n]
	return node.step > prepared && node.step < used && f.stagingBerths(node.after) != nil
}

// rejoinStageIn puts a node that owes an epilog back in the berth whose stage-in it left, if that is short.
// It has another prolog, and one epilog at the end.
func (f *Fleet) rejoinStageIn(n int32) {
	node := &f.pool.nodes[n]
	if node.debt == nil || !node.debt.unstarted || node.step != used || !f.isSound(n) {
		return
	}
	for _, b := range f.stagingBerths(node.after) {
		numbered := f.numbered(b)
		if !slices.Contains(numbered, n) || b.usable == nil || !b.usable(node.bin.lot) {
			continue
		}
		f.sift(b, func(int) bool { return true })
		if len(b.nodes) < len(numbered) {
			f.enlist(b, []int32{n})
			return
		}
	}
}

// mayLackAPiece reports whether a run is of a workflow that has not begun its stage-in, and so may need a node for another piece.
func (f *Fleet) mayLackAPiece(id RunID) bool {
	b := f.berthOf[id]
	return f.runs[id] == nil && len(b.task.Sizes) > 1 && f.numbered(b) == nil
}

// isLacked reports whether a debtor that has staged nothing may be needed by a piece of its workflow, which it
// cannot rejoin for want of a number. It is given to that like any free node, after its epilog.
func (f *Fleet) isLacked(n int32) bool {
	node := &f.pool.nodes[n]
	if !node.debt.unstarted || f.berths[node.stagedFor] != nil || !f.isSound(n) || !f.Settled() {
		return false
	}
	for piece := range int32(jobspec.MaxPieces) {
		if b := f.berthOf[RunID{node.after, node.debt.attempt, piece}]; b != nil && f.mayLackAPiece(b.run) && f.isShort(b) {
			return true
		}
	}
	return false
}

func (f *Fleet) isShort(b *Berth) bool {
	lacks := b.want
	for _, n := range b.nodes {
		if f.pool.nodes[n].berth == b {
			lacks--
		}
	}
	return lacks > 0
}

// awaitsLaterAttempt reports whether a node's epilog must wait.
func (f *Fleet) awaitsLaterAttempt(n int32) bool {
	node := &f.pool.nodes[n]
	if node.debt == nil || node.step != used || node.share != nil || f.isLacked(n) {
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
