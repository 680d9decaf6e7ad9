package audit

import (
	"slices"

	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
)

// receiptTime is how long after a script has gone its receipt may be left.
const receiptTime = 2

// takesWord has the faults by which a machine may take word of an exit with it, or keep its receipt back.
var takesWord = []string{trace.Die, trace.Wipe, trace.Rollback, trace.Pause, "power_cut", "kill_watchdogs"}

// workOf returns an attempt's last script of each piece, and whether each had done all its work and exited with 0.
// Services have no work, and nor have a hetjob's later pieces, or those that were cancelled before they had done theirs.
func (j *scriptedJob) workOf(attempt uint32) (scripts []*program, done bool) {
	return j.scriptsThat(attempt, func(p *program) bool { return p.Done && p.Code == 0 })
}

// mayHaveFinished reports whether an attempt was preempted, and nothing tells whether its scripts finished or only saved.
func (h *history) mayHaveFinished(j *scriptedJob, attempt uint32) bool {
	scripts, all := j.scriptsThat(attempt, func(p *program) bool {
		return p.Begun != nil && p.Code == 0 && (p.Outcome == record.Preempted || p.Outcome == record.Completed && p.Done)
	})
	return all && !slices.ContainsFunc(j.code, func(p *program) bool {
		return p.Attempt == attempt && (p.Outcome == record.NodeFailure || h.struckBy(p, p.Start, timeOf(p.End)+rerun, takesWord...))
	}) && slices.ContainsFunc(scripts, func(p *program) bool { return p.Outcome == record.Preempted })
}

func (j *scriptedJob) scriptsThat(attempt uint32, ended func(*program) bool) (scripts []*program, all bool) {
	for number, piece := range j.submit.Pieces {
		switch p := j.lastScript(attempt, number, never); {
		case piece.Service, number > 0 && j.scripts[0].Hetjob:
		case p != nil && ended(p):
			scripts = append(scripts, p)
		case !j.pieceCancelled(number, never):
			return nil, false
		}
	}
	return scripts, len(scripts) > 0
}

// undisturbed reports whether an attempt's scripts came to their ends before anything of it was stopped or lost.
func (h *history) undisturbed(j *scriptedJob, attempt uint32, scripts []*program) bool {
	var last float64
	for _, p := range scripts {
		if last = max(last, *p.Exit); p.Ordered || p.Stopped != nil && p.Outcome != record.Completed || h.restartedAtExit(j, p) {
			return false
		}
	}
	return !slices.ContainsFunc(j.code, func(p *program) bool {
		if p.Attempt != attempt || p.Kind == record.Stage || slices.Contains(scripts, p) {
			return false
		}
		if p.Kind == record.Script && j.pieceCancelled(p.Piece, never) && !j.submit.Pieces[p.Piece].Service {
			return true // The cancel may not have taken effect.
		}
		return p.Lost && *p.End <= last+record.Simultaneous || timeOf(p.Stopped) <= last+record.Simultaneous && p.Outcome != record.Completed
	})
}

// restartedAtExit reports whether a script's owner asked for it to start again before it had clearly exited.
func (h *history) restartedAtExit(j *scriptedJob, p *program) bool {
	return slices.ContainsFunc(h.Restarts, func(r record.Restart) bool {
		return r.ID == j.id && r.Piece == p.Piece && r.Answer != record.Refused && r.Replied >= p.Start && r.Sent <= *p.Exit+2*record.Simultaneous
	})
}

// tookWord reports whether some script's machine may have taken the only word of its exit with it.
func (h *history) tookWord(scripts []*program) bool {
	return slices.ContainsFunc(scripts, func(p *program) bool {
		return p.Receipt == nil && h.struckBy(p, *p.Exit, timeOf(p.End)+receiptTime, takesWord...)
	})
}

func (j *scriptedJob) attemptNumbers() (numbers []uint32) {
	for _, p := range j.scripts {
		numbers = append(numbers, p.Attempt)
	}
	slices.Sort(numbers)
	return slices.Compact(numbers)
}

// checkVerdict holds a job's final state against what its scripts did, unless its owner has settled it.
func (h *history) checkVerdict(v *Verdict, j *scriptedJob) {
	if j.submit == nil || slices.ContainsFunc(j.updates, func(u *record.Update) bool { return u.Settle != "" }) {
		return
	}
	v.Checked++
	var everDone, lastDone bool
	for _, attempt := range j.attemptNumbers() {
		scripts, done := j.workOf(attempt)
		everDone = everDone || done
		lastDone = done && h.undisturbed(j, attempt, scripts) && !h.tookWord(scripts) && !j.askedFor(attempt, never)
	}
	onlyOnce := j.submit.NoRequeue || j.submit.Book || j.submit.Deadline != nil || j.submit.Reservation != ""
	switch {
	case j.final == record.Completed && !everDone:
		v.blame(j.job, "ended as completed, though no attempt did all its work")
	case (j.final == record.Failed || j.final == record.Timeout) && lastDone:
		v.blame(j.job, "ended as %s, though its last attempt did all its work in time", j.final)
	case j.final == record.Failed && !onlyOnce && !slices.ContainsFunc(j.code, (*program).failedByItself):
		v.blame(j.job, "ended as failed, though none of its programs failed by itself")
	case j.final != record.Cancelled && j.final != record.Missing && h.ignoredRequeue(j) != nil:
		v.blame(j.job, "ended as %s, though its %v had asked to be requeued", j.final, h.ignoredRequeue(j))
	case j.final == record.Timeout && !j.ranOut():
		v.blame(j.job, "ended as timeout, though none of its pieces had work left at its limit")
	}
}

// ignoredRequeue returns a script of a job's last attempt whose request for another was granted, and could be heard, or nil.
func (h *history) ignoredRequeue(j *scriptedJob) *program {
	i := slices.IndexFunc(j.scripts, func(p *program) bool {
		return p.Requeued != nil && p.Attempt == j.scripts[len(j.scripts)-1].Attempt && !h.struckBy(p, p.Start, timeOf(p.Saved), takesWord...)
	})
	if i < 0 || j.submit.Deadline != nil || j.submit.Reservation != "" || j.pieceCancels != nil {
		return nil
	}
	return j.scripts[i]
}

// failedByItself is false of a script that exited only because it had lost its tasks.
func (p *program) failedByItself() bool {
	if p.Kind == record.Stage {
		return !p.Ordered && (p.Outcome == record.Failed || p.Outcome == record.Timeout)
	}
	unready := p.Outcome == record.Failed && (p.Code == 0 || *p.Stopped < timeOf(p.Exit))
	return p.Kind == record.Script && (p.Done && p.Code != 0 || unready)
}

// ranOut reports whether a script was stopped at its limit, or to be started again, which it then may not have been in time.
func (j *scriptedJob) ranOut() bool {
	return slices.ContainsFunc(j.scripts, func(p *program) bool {
		return p.Outcome == record.Timeout || timeOf(p.Exit) >= p.Start+p.Limit-2*record.Simultaneous || p.Ordered && p.Outcome == record.Cancelled
	})
}

// askedFor reports whether the job or its owner may by some time have asked for a run after an attempt.
func (j *scriptedJob) askedFor(attempt uint32, by float64) bool {
	started := j.firstScript(attempt).Start
	return slices.ContainsFunc(j.updates, func(u *record.Update) bool {
		released := u.Held != nil && !*u.Held && !u.Halt
		return (u.Requeue || released) && u.Sent <= by && (u.Replied >= started-window || u.Answer == record.Unknown)
	})
}

// checkRestarts lets a piece's script start again within an attempt if its owner has asked, or if it outlives its nodes and has work left.
func (h *history) checkRestarts(v *Verdict, j *scriptedJob) {
	for _, p := range j.scripts {
		switch before := j.lastScript(p.Attempt, p.Piece, p.Start-blur); {
		case before == nil || h.singledOut(j, p.Piece, p.Start):
		case trace.OnNodeLoss(j.submit.Pieces, &p.Piece, p.Cluster) == "":
			v.blame(j.job, "ran its %v after its %v, though nobody had asked for that", p, before)
		case before.Done && before.Requeued == nil && timeOf(before.Receipt) < p.Start && h.undisturbed(j, p.Attempt, []*program{before}):
			v.blame(j.job, "ran its %v, though its %v had left a receipt", p, before)
		}
	}
}

// checkReruns holds each job to its contract. One with no_requeue runs at most once, and any other not again
// once something says that its scripts have exited with 0. Its owner may ask for more.
func (h *history) checkReruns(v *Verdict, j *scriptedJob) {
	if j.submit == nil {
		return
	}
	h.checkRestarts(v, j)
	for _, attempt := range j.attemptNumbers() {
		scripts, done := j.workOf(attempt)
		if done {
			v.Checked++
		}
		began := slices.ContainsFunc(j.scripts, func(p *program) bool { return p.Attempt == attempt && p.Begun != nil })
		next := slices.IndexFunc(j.scripts, func(p *program) bool { return p.Attempt > attempt && p.Begun != nil })
		if !began || next < 0 {
			continue
		}
		again := j.scripts[next]
		switch {
		case j.submit.NoRequeue && !slices.ContainsFunc(j.updates, func(u *record.Update) bool { return u.Rerun && u.Sent <= again.Start }):
			v.blame(j.job, "has no_requeue, and ran its %v after attempt %d", again, attempt)
		case done && h.undisturbed(j, attempt, scripts) && !h.tookWord(scripts) && !j.askedFor(attempt, again.Start):
			v.blame(j.job, "ran its %v, though attempt %d had done all its work, and a receipt or its agent could tell", again, attempt)
		case h.mayHaveFinished(j, attempt) && !j.askedFor(attempt, again.Start):
			v.blame(j.job, "ran its %v, though the scripts of attempt %d had exited with 0 as they were preempted", again, attempt)
		}
	}
}
