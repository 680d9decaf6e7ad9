package parent

import (
	"slices"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/lobby"
)

// attemptOf describes a loss for jobspec.Decide.
func (r *runner) attemptOf(w *workflow, loss *rows.ParentLoss) jobspec.Attempt {
	a := jobspec.Attempt{
		Number: loss.Attempt, Outcome: wire.Outcome_OUTCOME_COMPLETED, Runs: loss.Runs, Work: r.workOf(w, loss.Runs),
		Results:  r.resultsOf(w, loss.Runs),
		Followed: loss.Superseded || len(loss.Followers) > 0 || r.fencedLoss(w.id).GetAttempt() > loss.Attempt || w.mayHaveStagedInSince(loss.Attempt),
		Waived:   lobby.Waived(w.row.Ticket, loss.Attempt), Recalled: lobby.Recalled(w.row.Ticket, loss.Attempt),
	}
	if v, bad := r.judgeLoss(w, loss); bad {
		a.Outcome, a.Loss, a.TwoReadings = v.outcome, w.describe(v), v.doubt != ""
	}
	return a
}

// scriptsOf returns those of an attempt's pieces that run a script.
func (r *runner) scriptsOf(w *workflow, runs []*wire.RunStatus) (scripts []*wire.RunStatus) {
	for piece, run := range runs {
		if jobspec.RunsScript(r.task(w, piece)) {
			scripts = append(scripts, asScript(run))
		}
	}
	return scripts
}

// workOf is like scriptsOf, but every piece counts in a workflow that has no script.
func (r *runner) workOf(w *workflow, runs []*wire.RunStatus) []*wire.RunStatus {
	if scripts := r.scriptsOf(w, runs); scripts != nil {
		return scripts
	}
	return runs
}

// judgeLoss is judge for an attempt that was put down as lost.
func (r *runner) judgeLoss(w *workflow, loss *rows.ParentLoss) (v verdict, bad bool) {
	verdicts := make([]verdict, len(loss.Runs))
	for piece, run := range loss.Runs {
		verdicts[piece] = verdictOn(piece, run, true)
		if toldAmiss(run, r.groupsOf(w, loss.Runs)) {
			return misinformedAt(piece, run), true
		}
	}
	return r.blame(w, loss.Runs, verdicts, nil)
}

// followVerdict carries out the verdict on the losses of a workflow whose current attempt has not begun.
func (r *runner) followVerdict(w *workflow) jobspec.Fate {
	var attempts []jobspec.Attempt
	for _, loss := range r.losses[w.id] {
		attempts = append(attempts, r.attemptOf(w, loss))
	}
	v := jobspec.Decide(w.spec.NoRequeue, attempts...)
	if loss := r.lossOf(w.id, v.Attempt); loss != nil && len(w.spec.RetryOn) > 0 {
		if cause, _ := r.judgeLoss(w, loss); r.retry(w, loss.Attempt, loss.Runs, cause) {
			return r.followVerdict(w)
		}
	}
	if v.Fate == jobspec.RunsAgain || v.Fate == jobspec.InDoubt {
		r.lobby.Follow(w.id, v)
		return v.Fate
	}
	loss := r.lossOf(w.id, v.Attempt)
	switch cause, bad := r.judgeLoss(w, loss); {
	case !bad:
		state, reason := w.weighLastBytes(loss.Runs, jobspec.HeardLate)
		r.finishAs(w, loss, state, reason, 0)
	case v.Fate == jobspec.Fails:
		r.finishAs(w, loss, tuttiv1.State_STATE_FAILED, v.Why, cause.run.GetExitCode())
	default:
		r.finishAs(w, loss, cause.state(), w.describe(cause)+"; "+jobspec.HeardLate, cause.run.GetExitCode())
	}
	return v.Fate
}

// finishAs finishes a workflow that has not started again, with the record of a loss as its last run.
func (r *runner) finishAs(w *workflow, loss *rows.ParentLoss, state tuttiv1.State, reason string, exitCode int32) {
	if w.decided() {
		r.giveUp(w, "an earlier attempt had come to its end")
	}
	if w.menu != nil {
		r.starts.dropRound(w)
		r.starts.take(w, loss.Chosen)
	}
	r.finishAt(w, r.endWithScript(w, loss.Runs, r.endOf(loss.Runs)), state, reason, exitCode)
	job := r.stored(w.id)
	restarts := jobspec.Restarts(job.Attempt, job.FalseStarts)
	job.Attempt, job.FalseStarts, job.Runs = loss.Attempt, loss.Attempt-min(max(restarts, 1), loss.Attempt), nil
	for piece, run := range loss.Runs {
		shown := chargedRun(w.spec.Pieces[piece].Nodes, run, core.Time(loss.ChargedUntil))
		addUse(job, piece, w.spec.Pieces[piece].Cluster, -shown.GetNodeSeconds())
		job.Runs = append(job.Runs, shown)
		if piece == 0 || shown.Started < job.Summary.Start {
			job.Summary.Start = shown.Started
		}
	}
	r.keep(job)
}

// Settle implements lobby.Host.
func (p host) Settle(id uint64, state tuttiv1.State, reason string) {
	w := p.live[id]
	if w.begun() {
		p.running.finishAt(w, p.env.Now(), state, reason, 0)
	} else if loss := p.running.lossOf(id, w.row.Ticket.GetDoubted()); loss != nil {
		p.running.finishAs(w, loss, state, reason, 0)
	} else {
		p.running.finish(w, state, reason, 0)
	}
}

// MayYetComplete implements lobby.Host.
func (p host) MayYetComplete(id uint64) uint32 {
	for _, loss := range slices.Backward(p.losses[id]) {
		if w := p.live[id]; p.running.attemptOf(w, loss).MayYetComplete(p.running.scriptsOf(w, loss.Runs) != nil) {
			return loss.Attempt
		}
	}
	return 0
}
