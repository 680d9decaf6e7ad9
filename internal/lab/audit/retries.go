package audit

import (
	"slices"

	"tutti/internal/lab/record"
)

// mayBeRetriedBy reports whether an attempt of a job with retry_on had failed by some time. checkRetries counts those.
func (j *job) mayBeRetriedBy(a *attempt, at float64) bool {
	return j.submit != nil && j.submit.Retries > 0 &&
		slices.ContainsFunc(a.runs, func(run *record.Run) bool { return run.Outcome == record.Failed && endOf(run) <= at })
}

// checkRetries demands every run that a job's retry_on has asked for, if it had time for them, and no more.
func (h *history) checkRetries(v *Verdict, j *job) {
	if j.submit == nil || j.submit.Retries == 0 {
		return
	}
	// A job with no retry_on would be blamed for each of those that are used.
	plain, submit := *j, *j.submit
	plain.submit, submit.Retries = &submit, 0
	var failed, used int
	for i, a := range j.attempts {
		var rerun Verdict
		if h.checkFailure(&rerun, &plain, a, i+1 == len(j.attempts)); rerun.Violations > 0 {
			used++
		}
		if a.has(record.Failed) {
			failed++
		}
	}
	// The code of any other failure is not that of its work.
	unlisted := slices.ContainsFunc(h.Processes, func(p record.Process) bool {
		return p.ID == j.id && p.Outcome == record.Failed && !p.Ordered && !p.Done
	})
	ownEnd := j.final == record.Failed && j.settleSent(record.Failed) == never && !j.mayHaveHadNoStart(h.closed) && !h.stageFailed(j, never) && !unlisted
	switch {
	case used > j.submit.Retries:
		v.blame(j, "ran again after %d failures, though it had asked for %d retries", used, j.submit.Retries)
	case ownEnd && failed > 0 && failed <= j.submit.Retries:
		v.blame(j, "failed for good after %d runs, though it had asked for %d retries", failed, j.submit.Retries)
	}
}

// exitedByItself reports whether a run's script came to the end of its work.
func (h *history) exitedByItself(run *record.Run) bool {
	return slices.ContainsFunc(h.Processes, func(p record.Process) bool {
		return p.Kind == record.Script && p.ID == run.ID && p.Attempt == run.Attempt && sameIndex(run.Piece, &p.Piece) && p.Done
	})
}
