package audit

import (
	"slices"
	"strconv"

	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
)

// A wait is one list of dependencies that a job has had, or may have had.
type wait struct {
	trace.Gates
	// change gave it. That of the submission is older than any other.
	change *record.Update
}

// waits returns each of a job's lists with those that may have replaced it. A task has two: its own, and its array's.
func (j *job) waits() [][]wait {
	submitted := &record.Update{Sent: -never, Replied: -never, Answer: record.OK}
	lists := [][]wait{{{j.submit.Gates, submitted}}}
	if j.submit.Array != "" {
		lists[0][0].AfterCorr = nil
		lists = append(lists, []wait{{trace.Gates{AfterCorr: j.submit.AfterCorr}, submitted}})
	}
	for _, u := range j.updates {
		if i := len(lists) - 1; u.After != nil {
			if u.WholeArray {
				if len(lists[i]) == 1 && len(j.submit.AfterCorr) > 0 { // An array's new list replaces its aftercorr too.
					lists[i] = append(lists[i], wait{trace.Gates{}, u})
				}
				i = 0
			}
			lists[i] = append(lists[i], wait{*u.After, u})
		}
	}
	return lists
}

// inForce returns those of a list's versions that it may have been at a moment.
func inForce(versions []wait, at float64) []wait {
	return slices.DeleteFunc(slices.Clone(versions), func(w wait) bool {
		return w.change.Sent > at+blur || w.change.Answer == record.OK && slices.ContainsFunc(versions, func(later wait) bool {
			return later.change.Answer == record.OK && later.change.Sent > w.change.Replied && later.change.Replied+blur < at
		})
	})
}

// satisfied reports whether the final states of the jobs that id stands for meet the dependencies on it.
func (w wait) satisfied(id string, before []*job) bool {
	if slices.ContainsFunc(before, func(other *job) bool { return other.final != record.Completed }) {
		return !slices.Contains(w.AfterOK, id) && !slices.Contains(w.AfterCorr, id)
	}
	return !slices.Contains(w.AfterNotOK, id)
}

func (h *history) checkPredecessors(v *Verdict, j *job) {
	for _, versions := range j.waits() {
		for _, a := range j.attempts {
			possible := inForce(versions, a.firstStart)
			if !slices.ContainsFunc(possible, func(w wait) bool { return h.unmet(j, w, a.firstStart) == "" }) {
				v.blame(j, "started at %v, %s", moment(a.firstStart), h.unmet(j, possible[0], a.firstStart))
				return
			}
		}
	}
}

// unmet says why a job with these dependencies could not start at a moment, or returns "".
func (h *history) unmet(j *job, w wait, start float64) string {
	from, _ := h.finalsRead()
	for _, id := range w.After() {
		before := h.standsFor(id)
		for _, other := range before {
			n, heard := len(h.attemptsKnownAt(other, j, start)), start
			if n > 0 && other.attempts[n-1].completed() && j.workflow != other.workflow {
				if end := other.attempts[n-1].lastEnd; !h.faults.butFailovers().during(end, end, down|cut, slices.Concat(j.groups(), other.groups())) {
					heard = end // Another scheduler does not forget that end.
				}
			}
			if other.mayEnd() > start+blur || n > 0 && other.attempts[n-1].lastEnd > start+blur || start < from && other.final != "" && other.unfinished() && !h.revived(other, heard) {
				return "before " + strconv.Quote(other.id) + " had ended"
			}
		}
		if !slices.ContainsFunc(before, (*job).unfinished) && !w.satisfied(id, before) {
			return "although " + strconv.Quote(id) + " did not end as it needed"
		}
	}
	return ""
}

// waitsEnded returns when a job's last dependencies were surely met, or would have had it cancelled.
func (h *history) waitsEnded(j *job) float64 {
	ended := -never
	for _, versions := range j.waits() {
		for _, w := range inForce(versions, never) {
			if w.change.Answer != record.OK {
				return never
			}
			ended = max(ended, w.change.Replied)
			for _, id := range w.After() {
				if ended = max(ended, h.allBut(0, id)); j.submit.KeepWaiting && !w.satisfied(id, h.standsFor(id)) {
					return never
				}
			}
		}
	}
	return ended
}
