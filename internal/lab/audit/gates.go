package audit

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"tutti/internal/contract/core"
	"tutti/internal/lab/record"
)

// tooLate is how long after a start is decided, so that a hold no longer stops it,
// the start may come.
const tooLate = 2 * lag

// linkGates finds each job's predecessors. A job that one of them lets down is as
// good as cancelled, with no answer, from the first moment at which that could be known.
func (h *history) linkGates() {
	h.arrays, h.ends = map[string][]*job{}, map[string][]float64{}
	for _, j := range h.jobs {
		if j.submit != nil && j.submit.Array != "" {
			h.arrays[j.submit.Array] = append(h.arrays[j.submit.Array], j)
			h.ends[j.submit.Array] = append(h.ends[j.submit.Array], j.over())
		}
	}
	for _, ends := range h.ends {
		slices.Sort(ends)
	}
	linked := map[*job]bool{}
	for _, j := range h.jobs {
		h.link(j, linked)
	}
}

// link sees to a job's predecessors first.
func (h *history) link(j *job, linked map[*job]bool) {
	if j.submit == nil || linked[j] || !j.gated() {
		return
	}
	linked[j] = true
	for _, w := range j.waits() {
		for _, id := range w.After() {
			before, known := h.standsFor(id), -never
			for _, other := range before {
				h.link(other, linked)
				known = max(known, other.mayEnd())
			}
			if known != never && !j.submit.KeepWaiting && (slices.ContainsFunc(before, (*job).unfinished) || !w.satisfied(id, before)) {
				j.cancels = append(j.cancels, &record.Cancel{ID: j.id, Due: known, Answer: record.Unknown})
			}
		}
	}
}

// standsFor returns an array's tasks, or a job.
func (h *history) standsFor(id string) []*job {
	if tasks := h.arrays[id]; tasks != nil {
		return tasks
	}
	return []*job{cmp.Or(h.byID[id], &job{id: id})}
}

func (j *job) unfinished() bool {
	return !slices.Contains([]string{record.Completed, record.Failed, record.Timeout, record.Cancelled}, j.final)
}

// mayEnd returns the first moment at which the job may have been finished.
func (j *job) mayEnd() float64 {
	first := j.cancelSent()
	for _, a := range j.attempts {
		first = min(first, a.firstEnd-record.MergeWithin.Seconds())
	}
	return min(first, j.mayFail, j.settleSent(record.Completed, record.Failed))
}

// gated reports whether anything but rank may have kept the job from starting.
func (j *job) gated() bool {
	s := j.submit
	return s.Throttle > 0 || s.StartsHeld() || len(s.After()) > 0 || len(j.updates) > 0
}

// checkGates checks that no job started while it was held, before the end of one
// that it depends on, or beyond its array's throttle. It returns how many it checked.
func (h *history) checkGates(v *Verdict) (checked int) {
	for _, j := range h.jobs {
		if j.submit == nil || len(j.attempts) == 0 {
			continue
		}
		h.checkOnce(v, j)
		if !j.gated() {
			continue
		}
		checked++
		h.checkPredecessors(v, j)
		for _, a := range j.attempts {
			if j.surelyHeld(a.firstStart, a.firstStart) {
				v.blame(j, "started at %v, while it was held", moment(a.firstStart))
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(h.arrays)) {
		checkThrottle(v, id, h.arrays[id])
	}
	return checked
}

func checkThrottle(v *Verdict, array string, tasks []*job) {
	var starts, ends []float64
	for _, task := range tasks {
		for _, a := range task.attempts {
			starts, ends = append(starts, a.firstStart+blur), append(ends, a.lastEnd)
		}
	}
	slices.Sort(starts)
	slices.Sort(ends)
	throttle := int(tasks[0].submit.Throttle)
	for i, start := range starts {
		if running := i + 1 - sort.SearchFloat64s(ends, start); throttle > 0 && running > throttle {
			v.violate("%q had %d tasks running at %v, over its throttle of %d", array, running, moment(start), throttle)
		}
	}
}

// surelyHeld reports whether a hold was in force throughout [from, until]. Holding a whole
// array does not stop an attempt whose start is already decided.
func (j *job) surelyHeld(from, until float64) bool {
	stood := func(sent float64, halt bool) bool {
		return !slices.ContainsFunc(j.updates, func(u *record.Update) bool {
			return u.Held != nil && !*u.Held && (halt || !u.Halt) && u.Sent < until && (u.Answer == record.Unknown || u.Replied >= sent)
		})
	}
	return j.submit.StartsHeld() && stood(-never, false) || slices.ContainsFunc(j.updates, func(u *record.Update) bool {
		begun := u.Replied+blur < from && (!u.WholeArray || u.Replied+tooLate < from)
		return u.Held != nil && *u.Held && u.Answer == record.OK && begun && stood(u.Sent, u.Halt)
	})
}

// holdSent returns when the first hold, or new dependency, that may have taken effect after a moment was sent.
func (j *job) holdSent(after float64) float64 {
	first := never
	for _, u := range j.updates {
		if (u.Held != nil && *u.Held || u.After != nil && len(u.After.After()) > 0) && (u.Answer == record.Unknown || u.Replied >= after) {
			first = min(first, u.Sent)
		}
	}
	return first
}

// priorities returns those that the job may have had on some cluster at some moment of [from, until].
func (j *job) priorities(from, until float64) (possible []int64) {
	replaced := func(since float64) bool {
		return slices.ContainsFunc(j.updates, func(u *record.Update) bool {
			return u.Priority != nil && u.Answer == record.OK && u.Sent > since && u.Replied < from
		})
	}
	if !replaced(-never) {
		possible = append(possible, int64(j.submit.Priority))
	}
	if j.keepsBooking(until) {
		possible = append(possible, core.KeptPriority)
	}
	for _, u := range j.updates {
		if u.Priority != nil && u.Sent <= until && (u.Answer == record.Unknown || !replaced(u.Replied)) {
			priority := int64(*u.Priority)
			if j.submit.Urgent {
				priority = min(priority+core.UrgentPriority, core.KeptPriority-1)
			}
			possible = append(possible, priority)
		}
	}
	return possible
}
