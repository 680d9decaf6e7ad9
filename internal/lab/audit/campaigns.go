package audit

import (
	"slices"

	"tutti/internal/lab/record"
)

// extraGrace returns how much longer than usual the job may take to stop.
func (j *job) extraGrace() float64 {
	if j.submit == nil {
		return 0
	}
	return max(0, or(j.submit.Grace, 0)-grace)
}

// gracesBefore bounds how long a service waits for others that need it, since each of those is stopped first.
func (j *job) gracesBefore(service int) (seconds float64) {
	for i, piece := range j.submit.Pieces {
		if i != service && piece.Service && len(piece.Needs) > 0 {
			seconds += or(j.submit.Grace, 0)
		}
	}
	return seconds
}

// newLimits returns those that the job may have been given since its submission.
func (j *job) newLimits() (limits []float64) {
	for _, u := range j.updates {
		if u.Limit != 0 {
			limits = append(limits, u.Limit)
		}
	}
	return limits
}

// noteOwnMargins follows noteChores. A long grace lengthens a job in the plan as an epilog does, and so may a new limit.
func (h *history) noteOwnMargins() {
	own := map[string]float64{}
	for _, j := range h.jobs {
		if more := j.extraGrace() + slices.Max(append(j.newLimits(), 0)); more > 0 && j.described() {
			for _, want := range j.wants() {
				own[want.cluster] = max(own[want.cluster], more)
			}
		}
	}
	for cluster, more := range own {
		h.margins[cluster] += more
	}
}

// mayConcern reports whether an update may have been carried out while an attempt was the job's latest.
func (j *job) mayConcern(u *record.Update, a *attempt) bool {
	i := slices.Index(j.attempts, a)
	return (u.Answer == record.Unknown || u.Replied >= a.firstStart) && (i+1 == len(j.attempts) || u.Sent <= j.attempts[i+1].firstStart)
}

// recalled reports whether a person, or its retry_on, may have asked for another run during an attempt.
func (j *job) recalled(a *attempt) bool { return j.recalledBy(a, never) }

func (j *job) recalledBy(a *attempt, at float64) bool {
	return j.mayBeRetriedBy(a, at) || slices.ContainsFunc(j.updates, func(u *record.Update) bool {
		return u.Requeue && u.Answer != record.Refused && u.Sent <= at && j.mayConcern(u, a)
	})
}

// checkRequeues checks that each request stops at most one attempt, and that another follows one that was granted, if there is time.
func (h *history) checkRequeues(v *Verdict, j *job) {
	h.checkRetries(v, j)
	asked := 0
	for _, u := range j.updates {
		if !u.Requeue {
			continue
		}
		asked++
		ownEnd := slices.Contains([]string{record.Completed, record.Failed, record.Timeout}, j.final) && j.settleSent(j.final) == never &&
			(j.submit == nil || j.submit.NoRequeue || !j.mayHaveHadNoStart(h.closed))
		again := slices.ContainsFunc(j.attempts[min(1, len(j.attempts)):], func(a *attempt) bool { return a.firstStart > u.Sent })
		forgotten := j.workflow && j.final == record.Completed && h.parentForgot(j.parents()[0], u.Sent, u.Replied) != never &&
			!slices.ContainsFunc(j.attempts, func(a *attempt) bool { return a.has(record.Requeued) && j.mayConcern(u, a) })
		if u.Answer == record.OK && !u.WholeArray && ownEnd && !again && !forgotten {
			v.blame(j, "was requeued at %v, but ended as %q with no other run", moment(u.Replied), j.final)
		}
	}
	for _, a := range j.attempts {
		if a.has(record.Requeued) && !h.outdated(j, a) {
			if asked--; asked < 0 || !j.recalled(a) {
				v.blame(j, "was stopped to run again at %v, though nobody had asked for that", moment(a.firstEnd))
			}
		}
	}
}

// checkTime checks that a job with a grace or a new limit had all the time that it was granted on every node, and no more.
func (h *history) checkTime(v *Verdict, j *job) {
	if !j.described() || j.chooses() || j.unclearEnd || j.submit.Grace == nil && j.newLimits() == nil {
		return
	}
	for _, a := range j.attempts {
		undisturbed := !h.faults.during(a.firstStart-cleanUp, a.lastEnd, down|cut|silent|nodeLost, j.groups())
		for _, run := range a.runs {
			if run.End == nil || run.Frozen != nil || run.Replaces != "" {
				continue
			}
			lasted, slack := *run.End-run.Start, record.MergeWithin.Seconds()+(*run.End-run.Start)/100
			least, most := j.limits(run)
			if least = max(least, j.granted(a)); undisturbed && h.usesGrace(run) {
				least += or(j.submit.Grace, 0)
			}
			// A partner that times out first may have started earlier.
			if run.Outcome == record.Timeout && lasted < least-slack-(a.lastStart-a.firstStart) && !j.hasOwnLimits() {
				v.blame(j, "timed out at %v after %.1f s, though it had been granted %.1f s", moment(*run.End), lasted, least)
			} else if undisturbed && lasted > most+or(j.submit.Grace, 0)+slack {
				v.blame(j, "ran until %v, for %.1f s, past its limit and its grace", moment(*run.End), lasted)
			}
		}
	}
}

func (j *job) hasOwnLimits() bool {
	for _, piece := range j.submit.Pieces {
		if piece.Limit != 0 {
			return true
		}
	}
	return false
}

// granted returns the limit that was last acknowledged while an attempt ran, or zero.
func (j *job) granted(a *attempt) (limit float64) {
	for _, u := range j.updates {
		if u.Answer == record.OK && !u.WholeArray && a.lastStart < u.Sent && u.Replied < a.firstEnd {
			limit = max(limit, u.Limit)
		}
	}
	return limit
}

// prolongedInto reports whether a run was given time that reaches past a moment, once a window had been booked from then.
func (j *job) prolongedInto(run *record.Run, window *record.Upkeep, from, undone float64) bool {
	return slices.ContainsFunc(j.updates, func(u *record.Update) bool {
		longer := u.Limit > j.submit.Limit && len(j.newLimits()) == 1 && u.Answer == record.OK && !u.WholeArray
		return longer && u.Sent > max(window.Replied, run.Start) && u.Replied < min(undone, endOf(run), from) && j.limitFrom(run)+u.Limit > from
	})
}
