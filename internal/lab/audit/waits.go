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

// waits returns a job's first list, and those that may have replaced it. A task's is replaced by a change to it, or to its array.
func (j *job) waits() []wait {
	versions := []wait{{j.submit.Gates, &record.Update{Sent: -never, Replied: -never, Answer: record.OK}}}
	for _, u := range j.updates {
		if u.After != nil {
			versions = append(versions, wait{*u.After, u})
		}
	}
	return versions
}

// inForce returns the lists that a job may have had at a moment. A restore brings back that of its backup.
func (h *history) inForce(j *job, at float64) []wait {
	versions := j.waits()
	return slices.DeleteFunc(slices.Clone(versions), func(w wait) bool {
		return w.change.Sent > at+blur || w.change.Answer == record.OK && slices.ContainsFunc(versions, func(later wait) bool {
			u := later.change
			return u.Answer == record.OK && u.Sent > w.change.Replied && u.Replied+blur < at && at <= h.takenBack(j, u.Sent, u.Replied)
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
	for _, a := range j.attempts {
		possible := h.inForce(j, a.firstStart)
		if !slices.ContainsFunc(possible, func(w wait) bool { return h.unmet(j, w, a.firstStart) == "" }) {
			v.blame(j, "started at %v, %s", moment(a.firstStart), h.unmet(j, possible[0], a.firstStart))
			return
		}
	}
}

// letGo returns when a start was first ordered, after some end, of a job or of a task of its array that waited for the same id.
func (h *history) letGo(j *job, id string, end float64) float64 {
	first := never
	for _, task := range append(slices.Clip(h.arrays[j.submit.Array]), j) {
		for _, a := range task.attempts {
			if a.firstStart >= end-blur && (task == j || len(task.waits()) == 1 && slices.Contains(task.submit.After(), id)) {
				first = min(first, max(end, a.firstStart-lag))
			}
		}
	}
	return first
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
			if n > 0 && other.final == record.Unknown {
				heard = min(heard, h.letGo(j, id, other.attempts[n-1].lastEnd))
			}
			// One that had completed, and that a restore has brought back, may have been released to wait again.
			again := n > 0 && other.attempts[n-1].completed() && other.haltedIn(heard, never) && h.voidedByRestore(heard, never, other.ownScheduler())
			if other.mayEnd() > start+blur || n > 0 && other.attempts[n-1].lastEnd > start+blur ||
				start < from && other.final != "" && other.unfinished() && !h.revived(other, heard) && !again {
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
	for _, w := range h.inForce(j, never) {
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
	return ended
}
