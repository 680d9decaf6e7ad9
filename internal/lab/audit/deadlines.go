package audit

import (
	"math"
	"slices"

	"tutti/internal/lab/record"
)

// lastStart returns the time after which a job that is not running must fail: its limit would pass its
// deadline, or it is a booking and its booked time is over.
func (j *job) lastStart() float64 {
	if !j.described() || j.submit.Deadline == nil && !j.isBooking() {
		return never
	}
	var limit float64
	for piece := range j.submit.Pieces {
		shortest := never
		for _, option := range j.options(piece) {
			shortest = min(shortest, option.Limit)
		}
		limit = max(limit, shortest)
	}
	last := or(j.submit.Deadline, never) - limit
	if j.isBooking() {
		last = min(last, *j.submit.Begin+limit)
	}
	return last
}

// lastStarts bounds that, for a job whose limit may have been changed.
func (j *job) lastStarts() (earliest, latest float64) {
	earliest = j.lastStart()
	if latest = earliest; earliest != never && j.submit.Deadline != nil {
		for _, limit := range j.newLimits() {
			earliest, latest = min(earliest, *j.submit.Deadline-limit), max(latest, *j.submit.Deadline-limit)
		}
	}
	return earliest, latest
}

// mayBeLate returns when a job could first have failed for want of time, or never. That is not while it ran, or if it is known to have completed.
func (h *history) mayBeLate(j *job) float64 {
	last, _ := j.lastStarts()
	if last != never && last < or(j.submit.Begin, -never) {
		last = j.sent() // A longer limit has left it no start at all.
	}
	if j.isReserved() {
		last = min(last, h.reservedUntil(j, math.Min)-j.longest()-max(0, or(j.submit.Grace, 0)-grace))
	}
	if last == never || j.final != "" && j.final != record.Failed && !h.revived(j, last-clockSlack) {
		return never
	}
	last -= clockSlack
	if n := len(j.attempts); n > 0 && !h.mayBeGivenUp(j, j.attempts[n-1], h.closed) {
		a := j.attempts[n-1]
		if a.completed() && !h.resultLost(j, a) {
			return never
		}
		last = max(last, a.firstEnd-record.MergeWithin.Seconds())
	}
	return last
}

// mayHaveHadNoStart reports whether a job may have failed for want of another start. One that was shown as failed before mayFail did not.
func (j *job) mayHaveHadNoStart(closed float64) bool {
	return j.mayFail <= closed && !slices.ContainsFunc(j.answers, func(q *record.Query) bool { return q.State == record.Failed && q.Replied < j.mayFail })
}

// checkLastStart checks that a job neither starts nor is promised a start after that, and does not go on waiting.
func (h *history) checkLastStart(v *Verdict, j *job) {
	_, last := j.lastStarts()
	if j.isReserved() {
		last = min(last, h.reservedUntil(j, math.Max)-j.shortest(nil))
	}
	if last == never {
		return
	}
	for _, a := range j.attempts {
		if a.firstStart > last+window+clockSlack {
			v.blame(j, "started at %v, though it had to by %v", moment(a.firstStart), moment(last))
		}
	}
	for _, p := range j.promises {
		if p.Start > last+blur {
			v.blame(j, "was promised %v, though it had to start by %v", moment(p.Start), moment(last))
		}
	}
	// A start that was sent to a silent node may have happened.
	read, _ := h.finalsRead()
	if j.final == record.Pending && len(j.attempts) == 0 && !h.faults.during(j.sent(), read, silent, j.groups()) &&
		read > h.faults.deadline(last, tooLate, down|cut, j.groups()) {
		v.blame(j, "had to start by %v, and still waits at the end", moment(last))
	}
}
