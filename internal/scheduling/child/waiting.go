package child

import (
	"maps"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/fleet"
	"tutti/internal/scheduling/planner"
)

// Nodes whose epilogs wait for their job's end are still that job's. So the plan has them until its limit, more time for the
// job must fit them too, and an urgent job may have them by preempting it.

// plannedEnds returns, by job, when the plan has back the nodes that wait for those which are under way here.
// It also returns the holds among those that may be preempted.
func (c *Child) plannedEnds(nodes []fleet.TidyingNode) (ends map[uint64]core.Time, victims map[uint64]*hold) {
	ends, victims = map[uint64]core.Time{}, map[uint64]*hold{}
	for _, n := range nodes {
		if j := c.jobs.get(n.Awaits); j != nil {
			ends[n.Awaits] = core.Time(max(j.row.Until, j.row.Fence, j.row.Preparation.GetUntil()))
		} else if n.Awaits != 0 {
			ends[n.Awaits] = 0
		}
	}
	if len(ends) == 0 {
		return nil, nil
	}
	for id, h := range c.book.holds { //nolint:gocritic // it takes the greatest
		if was, wanted := ends[id.Job]; wanted && h.mayGoOn() {
			until := core.Time(h.Committed().Until).Add(h.roomBeyond())
			if h.Row.Payer != nil && len(h.runs) > 0 {
				until = min(until, h.preemptedAt.Add(h.runs[0].Grace()+c.planner.LongestTail()))
			} else if h.Row.Phase != going && len(h.runs) > 0 && h.runs[0].Preemptible() && h.runs[0].Status.Started != 0 && !planner.IsGuest(h.Row.Part) {
				victims[id.Job] = h
			}
			ends[id.Job] = max(was, until)
		}
	}
	return ends, victims
}

// mayGoOn reports whether a hold has had nodes, and its attempt may be under way, if only on other clusters.
func (h *hold) mayGoOn() bool {
	if h.Row.Phase != ended {
		return h.Row.Phase != placed && h.Row.Phase != abandoned
	}
	return h.runs != nil && !h.anyRun(func(s *wire.RunStatus) bool {
		return s.GetOutcome() != wire.Outcome_OUTCOME_COMPLETED && s.GetDismissed() == wire.Outcome_OUTCOME_UNSPECIFIED
	})
}

// A waitingVictim is the nodes that wait for a preemptible workflow.
type waitingVictim struct {
	hold *hold
	span planner.Span
}

// countWaiting puts such nodes in the plan.
func (r *preparer) countWaiting(victims map[uint64]*waitingVictim) {
	var spans []planner.Span
	for _, job := range slices.Sorted(maps.Keys(victims)) {
		r.planner.NoteGrace(victims[job].hold.runs[0].Grace())
		spans = append(spans, victims[job].span)
	}
	alike := func(a, b planner.Span) bool {
		return a.Job == b.Job && a.Until == b.Until && slices.Equal(a.Take, b.Take)
	}
	if r.waiting = victims; slices.EqualFunc(spans, r.waitingSpans, alike) {
		return
	}
	for _, s := range slices.Concat(r.waitingSpans, spans) {
		r.planner.RunChanged(s.Job)
	}
	r.occupancy.setAside(&r.waitingSpans, nil, true)
	r.occupancy.setAside(&r.waitingSpans, spans, true)
	r.planner.VictimsChanged()
}

// addWaiting adds to a victim the nodes that wait for it.
func (c evictor) addWaiting(v *planner.Victim, job uint64, now int64) {
	w := c.preparer.waiting[job]
	if w == nil {
		return
	}
	run := w.hold.runs[0]
	if takes := int64(run.Grace() + c.planner.LongestTail()); now < w.span.Until-takes {
		v.Spans = append(v.Spans, planner.Span{Job: job, From: now + takes, Until: w.span.Until, Take: slices.Clone(w.span.Take)})
		v.Work, v.GoodUntil = planner.Work{Nodes: run.AllNodes(), Since: run.Status.Started, Grace: run.Grace()}, min(v.GoodUntil, w.span.Until-takes-1)
	}
}

// preemptWaiting has the parent stop a workflow that nodes wait for, and returns how many do.
func (c evictor) preemptWaiting(job uint64, payer *wire.Payer) int32 {
	w := c.preparer.waiting[job]
	if w == nil {
		return 0
	}
	if h := w.hold; h.Row.Payer == nil {
		h.Row.Payer, h.preemptedAt = payer, c.env.Now()
		c.book.save(h)
		c.book.report(h)
	}
	c.preparer.countTidying()
	return planner.Total(w.span.Take)
}

// waitingFor counts by lot the nodes that wait for a job.
func (c *Child) waitingFor(job uint64) []int32 {
	take := make([]int32, c.count())
	c.preparer.tidyDue = true // The fleet takes them to have been counted.
	for _, n := range c.fleet.Tidying() {
		if n.Awaits == job {
			take[n.Lot]++
		}
	}
	return take
}

// whyNotWaitLonger is whyNotLonger for the nodes of a hold whose pieces have all ended.
func (c *Child) whyNotWaitLonger(h *hold, more time.Duration) string {
	from := h.Committed().Until + int64(h.roomBeyond())
	if stay := c.planner.MayProlong(h.id.Job, c.waitingFor(h.id.Job), from, from+int64(more)); stay < from+int64(more) {
		return "the nodes that wait to run its epilog are needed for a promised start, a booking or a maintenance window" + fits(stay-from)
	}
	return ""
}
