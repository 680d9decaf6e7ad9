package audit

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"tutti/internal/lab/record"
)

// checkOrder checks promise 4: jobs start in rank order, and backfill delays no
// higher job. It recomputes the sampled passes, and looks at every start for a
// job that was overtaken although it would have fitted in the same nodes.
func (h *history) checkOrder(v *Verdict) {
	entries := h.checkPasses(v)
	if len(h.Passes) == 0 {
		v.skip("fair-share and backfill, since there are no pass lines")
	}
	starts := 0
	for _, alike := range h.shapes(v) {
		h.checkPriorities(v, alike)
		byOwner := func(a, b *waiter) int {
			return cmp.Or(cmp.Compare(a.User, b.User), cmp.Compare(a.Account, b.Account), cmp.Compare(a.Priority, b.Priority))
		}
		slices.SortStableFunc(alike, func(a, b *waiter) int { return cmp.Or(byOwner(a, b), cmp.Compare(a.Job, b.Job)) })
		for len(alike) > 0 {
			n := sort.Search(len(alike), func(i int) bool { return byOwner(alike[0], alike[i]) != 0 })
			starts += h.checkOwnOrder(v, alike[:n])
			alike = alike[n:]
		}
	}
	gated := h.checkGates(v)
	v.Checked = entries + starts + gated
	if h.slurms == nil {
		v.Checked += h.checkDelays(v) + h.checkIdleness(v) + h.checkChoicesTaken(v)
	} else {
		v.skip("the order in a cluster's own Slurm, and what needs the plans of all clusters")
	}
	v.Checked += h.checkReservations(v) + h.checkCaps(v) + h.checkTurnsUnderCaps(v)
	v.Detail = fmt.Sprintf("%d starts, %d jobs in %d recomputed passes", starts, entries, len(h.Passes))
	if preempted := h.checkPreemptions(v); preempted > 0 {
		v.Checked, v.Detail = v.Checked+preempted, v.Detail+fmt.Sprintf(", %d preemptions", preempted)
	}
	if gated > 0 {
		v.Detail += fmt.Sprintf(", %d jobs that were held, dependent or throttled", gated)
	}
}

// A waiter is an ordinary job up to its first start.
type waiter struct {
	*record.Submit
	// It was surely ready to start from ready until left. It had its nodes from start, or never.
	ready, left, start float64
	// length is its limit, and what its grace adds to that in a plan.
	length float64
}

// shapes groups the ordinary jobs that ask for the same nodes.
func (h *history) shapes(v *Verdict) (shapes [][]*waiter) {
	index := map[string]int{}
	for _, j := range h.jobs {
		if !j.acknowledged() || j.workflow || j.uncoupled || len(j.priorities(-never, never)) > 1 || j.longest() != j.submit.Limit || h.usesSlurm(j) {
			continue
		}
		if !j.described() || j.submit.Job == 0 {
			v.skip("overtaking, since submit lines do not describe their jobs")
			continue
		}
		w := &waiter{Submit: j.submit, ready: max(h.letIn(j), or(j.submit.Begin, -never)), start: j.turn(), length: j.submit.Limit + j.extraGrace()}
		w.left = min(w.start, j.cancelSent(), j.mayFail, h.closed)
		shape := fmt.Sprint(w.Pieces[0])
		if _, ok := index[shape]; !ok {
			index[shape], shapes = len(shapes), append(shapes, nil)
		}
		shapes[index[shape]] = append(shapes[index[shape]], w)
	}
	return shapes
}

// checkOwnOrder takes one owner's jobs of one shape and priority, in order of
// submission. It returns how many of them started.
func (h *history) checkOwnOrder(v *Verdict, own []*waiter) (starts int) {
	ahead := newLine(own)
	var latecomers []*waiter // those that had to wait after they were let in
	for _, w := range own {
		if w.start != never {
			starts++
			other := ahead.lastToLeave(w.length)
			for _, late := range latecomers {
				if late.ready < w.start-lag && late.length <= w.length {
					other = longer(other, late)
				}
			}
			h.checkOvertaking(v, w, other, "its owner's earlier job")
		}
		switch {
		case w.ready == w.Replied:
			ahead.add(w)
		case w.Begin == nil && w.left > w.ready+lag: // a job that is told to begin later may be passed
			latecomers = append(latecomers, w)
		}
	}
	return starts
}

// checkPriorities takes all jobs of one shape.
func (h *history) checkPriorities(v *Verdict, alike []*waiter) {
	var levels []int32
	for _, w := range alike {
		levels = append(levels, w.Priority)
	}
	slices.Sort(levels)
	levels = slices.Compact(levels)
	if len(levels) == 1 {
		return
	}
	byReady := slices.SortedStableFunc(slices.Values(alike), func(a, b *waiter) int { return cmp.Compare(a.ready, b.ready) })
	slices.SortStableFunc(alike, func(a, b *waiter) int { return cmp.Compare(a.start, b.start) })
	for _, level := range levels[:len(levels)-1] {
		ahead, coming := newLine(alike), byReady
		for _, w := range alike {
			if w.Priority != level || w.start == never {
				continue
			}
			for ; len(coming) > 0 && coming[0].ready < w.start-lag; coming = coming[1:] {
				if coming[0].Priority > level {
					ahead.add(coming[0])
				}
			}
			h.checkOvertaking(v, w, ahead.lastToLeave(w.length), "a job of higher priority")
		}
	}
}

// checkOvertaking allows for a start that was ordered in turn and lost to a fault.
func (h *history) checkOvertaking(v *Verdict, w, other *waiter, who string) {
	if other != nil && other.left > w.start+lag && !h.maybeSent(h.byID[other.ID], w.start) && !h.mayHaveBorrowed(w, other) {
		v.violate("%q started at %v, while %s, %q, which wanted the same nodes for no longer, waited until %v",
			w.ID, moment(w.start), who, other.ID, moment(other.left))
	}
}

// A line is a growing set of waiters, as a Fenwick tree over their lengths.
type line struct {
	limits []float64
	last   []*waiter
}

// newLine returns an empty line that any of the waiters may join.
func newLine(waiters []*waiter) *line {
	l := &line{last: make([]*waiter, len(waiters)+1)}
	for _, w := range waiters {
		l.limits = append(l.limits, w.length)
	}
	slices.Sort(l.limits)
	return l
}

func (l *line) add(w *waiter) {
	for i := sort.SearchFloat64s(l.limits, w.length) + 1; i < len(l.last); i += i & -i {
		l.last[i] = longer(l.last[i], w)
	}
}

// lastToLeave returns the one that waited latest of those with at most the limit.
func (l *line) lastToLeave(limit float64) (last *waiter) {
	for i := sort.SearchFloat64s(l.limits, limit) + 1; i > 0; i &= i - 1 {
		last = longer(last, l.last[i])
	}
	return last
}

func longer(a, b *waiter) *waiter {
	if a == nil || b != nil && b.left > a.left {
		return b
	}
	return a
}
