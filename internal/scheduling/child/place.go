package child

import (
	"maps"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/fairshare"
	"tutti/internal/scheduling/fleet"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/planner"
	"tutti/internal/scheduling/uplink"
)

// Only the parent requeues a workflow, once its attempt has ended everywhere. The nodes come free sooner, so
// the cluster queues the part by itself: from an end that may lead to a requeue until the parent's verdict, and
// after any other end for as long as one of its machines, on any cluster, may have been lost.

// keepPlace follows a change to a hold's runs.
func (b *book) keepPlace(h *hold) {
	if h.anyRun(func(s *wire.RunStatus) bool {
		return h.mayRetry(s.GetOutcome()) || s.GetWish() != wire.Wish_WISH_UNSPECIFIED
	}) {
		b.settlePlace(h, wire.Outcome_OUTCOME_NODE_FAILURE)
	}
	b.presume(h)
	if h.placeSettled || h.presumed {
		busy := make([]int32, len(h.runs))
		for i, run := range h.runs {
			if run.Status.Ended == 0 {
				busy[i] = planner.Total(run.Take)
			}
		}
		b.planner.Lingers(&h.Hold, busy)
	} else {
		b.planner.Lingers(&h.Hold, nil)
	}
}

// yieldsInDoubt leaves out the workflows that have no second start.
func (b *book) yieldsInDoubt(h *hold) bool {
	timedOut := slices.ContainsFunc(h.runs, func(run *fleet.Run) bool {
		return run.Status.GetOutcome() == wire.Outcome_OUTCOME_TIMEOUT && !run.HadItsTime()
	})
	// A machine that dies just before the limit is missed only after it.
	unheard := h.anyRun(func(s *wire.RunStatus) bool { return s.GetSilence() != nil || timedOut && s.GetEnded() == 0 })
	partners := h.partnersInDoubt || b.env.Now() < b.partnersHeardBy(h)
	return (unheard || partners) && !h.Row.Part.NoRequeue && slices.ContainsFunc(h.runs, (*fleet.Run).Yields)
}

// silenceLag is how long it takes to hear that a machine of another cluster has fallen silent.
const silenceLag = 3500 * time.Millisecond

// partnersHeardBy returns when the cluster will know of any machine that the attempt had lost elsewhere, by the time that a piece completed here.
func (b *book) partnersHeardBy(h *hold) (at core.Time) {
	if part := h.Row.Part; int(part.AllPieces) <= len(part.Pieces) || b.env.Faultless() {
		return 0
	}
	for _, run := range h.runs {
		if s := run.Status; s.GetEnded() != 0 && s.Outcome == wire.Outcome_OUTCOME_COMPLETED {
			at = max(at, core.Time(s.Ended).Add(silenceLag))
		}
	}
	return at
}

func (h *hold) mayRetry(outcome wire.Outcome) bool {
	return jobspec.MayRetry(outcome, len(h.Row.Tasks) > 0 && h.Row.Tasks[0].Script.GetHetjob())
}

// isLast reports whether no attempt can follow, whatever the parent's verdict.
func (h *hold) isLast(now core.Time) bool {
	part := h.Row.Part
	for i, run := range h.runs {
		// A hetjob's other pieces begin before its script does, and so does one that waits.
		standsBy := i >= len(h.Row.Tasks) || run.Status.GetWaiting() || h.Row.Tasks[i].Script.GetHetjob() && !jobspec.RunsScript(h.Row.Tasks[i])
		if part.NoRequeue && (run.Status.GetOutcome() == wire.Outcome_OUTCOME_FAILED || !standsBy && jobspec.Began(run.Status)) {
			return true
		}
	}
	return part.Booked && now >= core.Time(part.Begin) && (part.NoRequeue || h.runs == nil)
}

// settlePlace queues a lost attempt's part again before its nodes can go to lower jobs.
// A timeout settles nothing, since a machine that is yet to be heard may turn it into a loss.
func (b *book) settlePlace(h *hold, outcome wire.Outcome) {
	if !h.placeSettled && h.mayRetry(outcome) && !h.isLast(b.env.Now()) {
		b.refundRest(h)
		b.planner.Requeue(&h.Hold)
		b.link.Requeued()
		h.presumed = false
	}
	if h.placeSettled = h.placeSettled || outcome != wire.Outcome_OUTCOME_TIMEOUT; h.placeSettled {
		b.unpresume(h)
	}
}

// unpresume follows a verdict. The parent names a part that is to run again.
func (b *book) unpresume(h *hold) {
	if b.timers.Stop(&h.hearing); h.presumed {
		h.presumed = false
		b.planner.Unpresume(h.id.Job)
	}
}

// refundRest counts the runs only for the time that they have had. Their part is about to count in
// full again, and would lose its place to their limit for as long as a grace lasts.
func (b *book) refundRest(h *hold) {
	for _, run := range h.runs {
		if o := b.occupancy.runs[run.ID]; o != nil && o.owner != nil && run.Status.Started != 0 {
			cost := min(o.cost, fairshare.Cost(o.machines(), max(0, b.env.Now().Sub(core.Time(run.Status.Started)))))
			o.owner.AddRunning(cost - o.cost)
			o.cost = cost
		}
	}
}

// Partners takes the parent's word of the attempt's other clusters.
func (b *book) Partners(m *wire.Partners) {
	if h := b.find(m.Job, m.Attempt); h != nil {
		h.partnersInDoubt = m.InDoubt
		b.presume(h)
	}
}

// presume queues the part while the attempt gives up nodes in doubt, and takes it out again after that.
func (b *book) presume(h *hold) {
	if heard := b.partnersHeardBy(h); heard > b.env.Now() {
		b.timers.Set(&h.hearing, heard, func() { b.keepPlace(h) })
	}
	inDoubt := b.yieldsInDoubt(h)
	if h.placeSettled || inDoubt == h.presumed {
		return
	}
	h.presumed = inDoubt
	if inDoubt {
		b.planner.Presume(&h.Hold)
		b.link.Requeued()
	} else {
		b.planner.Unpresume(h.id.Job)
	}
}

// presumeAfresh begins a session, which would otherwise drop the parts that wait for a doubt to end.
// The parent repeats in time any doubt that is its own.
func (b *book) presumeAfresh() {
	for _, id := range slices.SortedFunc(maps.Keys(b.holds), uplink.Attempt.Compare) {
		h := b.holds[id]
		h.partnersInDoubt = false
		h.presumed = h.presumed && b.yieldsInDoubt(h)
		if h.presumed && !h.placeSettled {
			b.planner.Presume(&h.Hold)
		}
	}
}
