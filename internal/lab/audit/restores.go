package audit

import (
	"slices"

	"tutti/internal/lab/record"
)

// parentForgot returns when a parent lost its disks, if the backup from which it was restored may lack a request, or never.
func (h *history) parentForgot(parent string, sent, replied float64) float64 {
	for _, f := range h.Faults {
		if f.Backup != nil && f.Target == parent && *f.Backup <= replied && sent <= f.At {
			return f.At
		}
	}
	return never
}

// submissionLost returns when a restored parent could first have failed a job that its backup lacks, or never.
// That is only one which had yet to start, or was preempted.
func (h *history) submissionLost(j *job) float64 {
	if !j.workflow || j.submit == nil || j.final != "" && j.final != record.Failed {
		return never
	}
	lost := h.parentForgot(j.parents()[0], j.sent(), j.submit.Replied)
	if n := len(j.attempts); n > 0 {
		return max(lost, j.attempts[n-1].preemptedAt())
	}
	return lost
}

// voidedByRestore reports whether one of some groups lost its disks while a promise stood, from one time until another.
func (h *history) voidedByRestore(from, until float64, groups []string) bool {
	return slices.ContainsFunc(h.Faults, func(f record.Fault) bool {
		return f.Backup != nil && slices.Contains(groups, f.Target) && from <= f.At && f.At <= until
	})
}

// revived reports whether a restore of a job's own scheduler, after some time, has brought it back held. It may have ended since the backup.
func (h *history) revived(j *job, after float64) bool {
	return j.final == record.Unknown && h.voidedByRestore(after, never, j.ownScheduler())
}

// attemptsKnownAt leaves out those that an admin asked for, after a restore had forgotten that the job was complete by then.
// They count for a dependent that the same cluster started once it had forgotten.
func (h *history) attemptsKnownAt(j, dependent *job, at float64) []*attempt {
	together := !j.workflow && !dependent.workflow && slices.Equal(j.groups(), dependent.groups())
	for i := 1; i < len(j.attempts); i++ {
		last, next := j.attempts[i-1], j.attempts[i]
		if together && h.forgot(j.ownScheduler()[0], last, at-lag) {
			continue
		}
		if last.completed() && last.lastEnd <= at+blur && h.releasedUnawares(j, last, next.firstStart) {
			return j.attempts[:i]
		}
	}
	return j.attempts
}

// takenBack returns when a job's scheduler lost a request about it, if a restore then held the job as it had been before, or never.
func (h *history) takenBack(j *job, sent, replied float64) float64 {
	for _, group := range j.ownScheduler() {
		if lost := h.parentForgot(group, sent, replied); j.haltedIn(lost, never) {
			return lost
		}
	}
	return never
}

// releasedIn reports whether a person sent a release of the job between two times.
func (j *job) releasedIn(from, until float64) bool {
	return slices.ContainsFunc(j.updates, func(u *record.Update) bool {
		return u.Held != nil && !*u.Held && !u.Halt && from <= u.Sent && u.Sent <= until
	})
}

// ownScheduler returns the group that keeps the job, if that is known.
func (j *job) ownScheduler() []string {
	if j.workflow {
		return j.parents()[:1]
	}
	return j.groups()
}

// forgot reports whether a cluster has, by some time, been restored from a backup that lacks the end of an earlier attempt.
func (h *history) forgot(cluster string, a *attempt, by float64) bool {
	return slices.ContainsFunc(h.Faults, func(f record.Fault) bool {
		return f.Backup != nil && f.Target == cluster && *f.Backup <= a.lastEnd+lag && a.firstStart <= f.At+lag && f.At <= by
	})
}

// disowned reports whether a run ended untold as its cluster came back from a restore.
func (h *history) disowned(run *record.Run) bool {
	return run.Told == nil && slices.ContainsFunc(h.Faults, func(f record.Fault) bool {
		return f.Backup != nil && f.Target == run.Cluster && run.Start <= f.At && f.At <= endOf(run) &&
			endOf(run) <= h.faults.deadline(f.At, lag, down|silent, []string{run.Cluster})
	})
}

// outdated reports whether an attempt was under way from the loss of one of its schedulers until its restore, which then has to stop it.
func (h *history) outdated(j *job, a *attempt) bool {
	return slices.ContainsFunc(h.Faults, func(f record.Fault) bool {
		own := j.workflow && slices.Contains(j.parents(), f.Target) || slices.ContainsFunc(a.runs, func(run *record.Run) bool { return run.Cluster == f.Target })
		return f.Backup != nil && own && a.firstStart <= f.At+window+lag && f.At+f.For <= a.lastEnd
	})
}

// stoppedForARestore reports whether such an attempt had been told to stop by some time.
func (h *history) stoppedForARestore(j *job, a *attempt, by float64) bool {
	return h.outdated(j, a) && slices.ContainsFunc(a.runs, func(run *record.Run) bool { return run.Outcome == record.Requeued && or(run.Told, endOf(run)) <= by })
}
