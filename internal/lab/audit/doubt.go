package audit

import (
	"fmt"
	"slices"

	"tutti/internal/lab/record"
)

// A job whose end nobody knows is held by its scheduler. Only then may a person settle it, or have
// one that is not to be requeued run again.

// settleSent returns when a person may first have ended the job, in one of some states.
func (j *job) settleSent(states ...string) float64 {
	first := never
	for _, u := range j.updates {
		if slices.Contains(states, u.Settle) {
			first = min(first, u.Sent)
		}
	}
	return first
}

// haltedIn reports whether the job's scheduler held it within [from, until].
func (j *job) haltedIn(from, until float64) bool {
	return slices.ContainsFunc(j.updates, func(u *record.Update) bool { return u.Halt && *u.Held && from <= u.Replied && u.Replied <= until+blur })
}

// waived reports whether, after an attempt began and by some time, the job was held by its scheduler and a person then asked for another run.
func (j *job) waived(a *attempt, by float64) bool {
	return slices.ContainsFunc(j.updates, func(u *record.Update) bool {
		answered := u.Replied
		if u.Answer == record.Unknown {
			answered = by
		}
		return u.Rerun && u.Sent <= by && j.haltedIn(a.firstStart, answered)
	})
}

// releasedUnawares reports whether an attempt ended between a backup and the loss of its scheduler's disks, and the job was then held
// and by some time released. If it is not to be requeued, and the backup had its start, that release must have asked for another run.
func (h *history) releasedUnawares(j *job, a *attempt, by float64) bool {
	return slices.ContainsFunc(h.Faults, func(f record.Fault) bool {
		if f.Backup == nil || !slices.Contains(j.ownScheduler(), f.Target) || a.lastEnd < *f.Backup-blur || f.At < a.lastEnd {
			return false
		}
		spent := j.submit != nil && j.submit.NoRequeue && a.firstStart < *f.Backup-blur
		return slices.ContainsFunc(j.updates, func(u *record.Update) bool {
			released := !u.Halt && u.Held != nil && !*u.Held && (u.Answer == record.OK || u.Answer == record.Unknown)
			return released && (u.Rerun || !spent) && u.Sent <= by && j.haltedIn(f.At, u.Sent)
		})
	})
}

// checkOnce checks that a job which is not to be requeued ran again only when a person asked for that.
func (h *history) checkOnce(v *Verdict, j *job) {
	for i, a := range j.attempts[1:] {
		if j.submit.NoRequeue && !j.waived(j.attempts[i], a.firstStart) && !h.releasedUnawares(j, j.attempts[i], a.firstStart) {
			v.blame(j, "ran again at %v, although it was not to be requeued", moment(a.firstStart))
		}
	}
}

// checkDoubts checks that a job is settled only if it was held, or is not to be requeued and was out of touch.
// A scheduler lifts its own hold only from a job that is not to be requeued, and has turned out not to have run,
// or from one whose receipt nobody could look for.
func (h *history) checkDoubts(v *Verdict, j *job) {
	for _, u := range j.updates {
		ran := func(a *attempt) bool { return a.firstStart < u.Replied-blur && !j.waived(a, u.Replied) }
		switch {
		case u.Settle != "" && u.Answer == record.OK && !u.WholeArray && !j.haltedIn(-never, u.Replied) && !h.outOfTouch(j, u):
			v.blame(j, "was settled at %v, though its scheduler had not held it", moment(u.Replied))
		case u.Halt && !*u.Held && h.awaitedASearch(j, u.Replied):
		case u.Halt && !*u.Held && (!j.submit.NoRequeue || slices.ContainsFunc(j.attempts, ran)):
			v.blame(j, "was released by its scheduler at %v, though it had run", moment(u.Replied))
		}
	}
}

// awaitedASearch reports whether, by some time, a job that may be requeued had completed no attempt, and had last
// been lost on a machine that fell silent. It is held while no other machine can say whether that left a receipt.
func (h *history) awaitedASearch(j *job, by float64) bool {
	past := slices.DeleteFunc(slices.Clone(j.attempts), func(a *attempt) bool { return a.firstStart >= by })
	if j.submit.NoRequeue || len(past) == 0 || slices.ContainsFunc(past, (*attempt).completed) || h.exitedInGrace(j, by) {
		return false
	}
	last := past[len(past)-1]
	return !last.has(record.Failed) && h.faults.on(last.runs...).during(last.firstStart-lag, by, silent, j.groups())
}

// outOfTouch reports whether a job that is not to be requeued may have been unknown for the node timeout as an update came.
func (h *history) outOfTouch(j *job, u *record.Update) bool {
	return j.submit.NoRequeue && slices.ContainsFunc(j.attempts, func(a *attempt) bool {
		return a.firstStart <= u.Replied && h.faults.on(a.runs...).lasted(h.nodeTimeout, u.Sent-lag, u.Replied, silent|down, j.groups())
	})
}

// settledUnheard reports whether such a job may have been settled, and so stopped, by some time.
func (h *history) settledUnheard(j *job, by float64) bool {
	return slices.ContainsFunc(j.updates, func(u *record.Update) bool {
		return u.Settle != "" && u.Sent < by && (u.Answer == record.OK || u.Answer == record.Unknown) && h.outOfTouch(j, u)
	})
}

// guessed says why nobody can have known by some time that a job which is not to be requeued had failed, or returns "".
func (h *history) guessed(j *job, until float64) string {
	if j.submit == nil || !j.submit.NoRequeue || len(j.attempts) == 0 {
		return ""
	}
	a := j.attempts[len(j.attempts)-1]
	switch {
	case a.has(record.Failed), j.waived(a, until):
		return ""
	case a.completed() && !h.faults.on(a.runs...).during(a.firstStart, until, nodeLost, j.groups()):
		return "it had completed, and no node had failed"
	}
	for _, o := range h.faults {
		if o.harm&mute != 0 && o.back >= until && slices.ContainsFunc(a.runs, func(run *record.Run) bool {
			return o.strikes(run) && a.lastStart+record.MergeWithin.Seconds() < o.from && o.from <= a.firstEnd-record.MergeWithin.Seconds()
		}) {
			return fmt.Sprint("one of its nodes had been silent since ", moment(o.from))
		}
	}
	return ""
}
