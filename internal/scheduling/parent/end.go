package parent

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/lobby"
)

// giveUp abandons an attempt that never had go. Nothing of it can start, so the
// next attempt need not wait for its holds to be released.
func (r *runner) giveUp(w *workflow, why string) {
	r.starts.dropRound(w)
	if w.decided() && w.phase != saving && w.phase != confirming {
		r.note(w, 0, "gave up the start: %s", why)
		if r.observer != nil {
			r.observer.GaveUp()
		}
	}
	r.leaveAttempt(w, wire.Outcome_OUTCOME_KILLED_ALONE, 0)
	r.restart(w, why)
}

// leaveAttempt is called as an attempt stops being current. Children that are
// out of reach get the same from reconcile, whenever they return.
func (r *runner) leaveAttempt(w *workflow, outcome wire.Outcome, chargedUntil core.Time) {
	var standby *rows.ParentStandby
	if w.begun() && r.task(w, 0).Script.GetHetjob() {
		standby = r.standbyOf(w.id, w.row.Attempt)
	}
	for _, pt := range w.parts {
		if pt.ended() {
			r.forgetIfHeard(pt.link, w.id, w.row.Attempt, pt.report, standby, chargedUntil)
		} else {
			r.sendRelease(pt.link, w.id, w.row.Attempt, outcome)
		}
	}
}

// forgetIfHeard lets a child forget an attempt that has ended, unless word of it may yet come. standby may be nil.
func (r *runner) forgetIfHeard(l *link, job uint64, attempt uint32, end *wire.Report, standby *rows.ParentStandby, chargedUntil core.Time) {
	heard := !slices.ContainsFunc(end.Pieces, unheard) && (standby == nil || standby.Heard)
	r.expectLateWord(l, job, attempt, !heard)
	switch {
	case heard && end.Lingers:
	case heard:
		m := &wire.Forget{Job: job, Attempt: attempt, ChargedUntil: int64(chargedUntil)}
		if d := r.dying[job]; d.GetAttempt() == attempt && d.GetState() != tuttiv1.State_STATE_COMPLETED && len(end.Pieces) > 0 && !l.remote() && !r.env.Faultless() {
			m.End = end
		}
		r.sendForget(l, m)
	case standby != nil:
		r.sendStandby(l, &wire.Standby{Job: job, Attempt: attempt}, standby)
		if home := r.link(int(standby.Groups[0])); home != l && !standby.Heard {
			// If it has lost its data, it says so only when asked.
			r.sendRelease(home, job, attempt, wire.Outcome_OUTCOME_KILLED_ALONE)
		}
	}
}

// restart begins the next attempt. The workflow keeps its place in every queue.
func (r *runner) restart(w *workflow, why string) {
	falseStarts := w.row.FalseStarts
	if !r.mayHaveRun(w) {
		falseStarts++
	}
	falseStarts, uncounted := jobspec.Recount(w.row.Attempt+1, falseStarts, w.row.Uncounted)
	lingeringAttempt, lingering := r.lingering(w)
	w.row = &rows.ParentProgress{
		Lingering: lingering, LingeringAttempt: lingeringAttempt,
		Job: w.id, Attempt: lobby.NextAttempt(w.row.Ticket, w.row.Attempt), FalseStarts: falseStarts, Uncounted: uncounted, Reserved: 1, Fallback: w.row.Fallback, Retries: w.row.Retries,
		History: w.row.History, NodeSeconds: w.used(), PieceSeconds: w.usedByPiece(), Earlier: w.usedByCluster(),
		Ticket: w.row.Ticket, Priority: w.row.Priority, Limit: w.row.Limit, KeepsLonger: w.row.KeepsLonger, Chosen: w.row.Chosen, Accepted: w.accepted(), Evicted: w.evicted(),
		Reminded: w.row.Reminded, Ran: w.earlierRan(), Unstaged: w.row.Unstaged, SlowProfiles: w.slowProfiles(),
		LastRuns: jobspec.WithLastRuns(w.row.LastRuns, w.spec.Pieces, w.runs()...), LastExitCode: w.runs()[0].GetExitCode(),
	}
	r.noteLingering(w)
	w.phase, w.offered, w.rounds = due, 0, 0
	// The pause keeps a child that ends every attempt from causing a busy loop.
	w.pausedUntil, w.lastRestart = w.lastRestart.Add(w.restartGap()), r.env.Now()
	for _, pt := range w.parts {
		pt.partState = partState{}
	}
	w.allowForProfiles()
	r.keepBooking(w)
	r.announce(w, tuttiv1.State_STATE_WAITING, 0, why)
	r.wake(w)
}

// stop begins to end the partners of a piece that ended badly.
func (r *runner) stop(w *workflow, v verdict) {
	w.row.Stage = rows.ParentProgress_STAGE_STOPPING
	w.row.Culprit = &rows.ParentProgress_Culprit{Piece: int32(v.piece), State: v.state()}
	if v.outcome == wire.Outcome_OUTCOME_PREEMPTED {
		w.row.Culprit.State, w.row.Culprit.Payer = tuttiv1.State_STATE_PENDING, w.payer()
	}
	r.announce(w, w.row.State, core.Time(w.row.ShownStart), "stopping: "+w.describe(v))
	r.stepStopping(w)
}

// stepStopping waits until the attempt has ended everywhere. Only then are all the facts in.
func (r *runner) stepStopping(w *workflow) {
	r.followChanges(w, w.runs())
	if !w.every((*part).ended) {
		r.tellOfPartners(w)
		r.releaseParts(w, partnersOutcome(w.row.Culprit))
		r.stopInOrder(w)
		r.abandonIfHopeless(w)
		return
	}
	if runs := w.runs(); w.row.State == tuttiv1.State_STATE_PROMISED && !slices.ContainsFunc(runs, notStarted) {
		r.markStarted(w, runs)
	}
	r.lobby.Heed(w.id, jobspec.WishOf(w.runs()...))
	cancelled := slices.IndexFunc(w.runs(), jobspec.CancelledThere)
	v, bad := r.judge(w)
	r.retry(w, w.row.Attempt, w.runs(), v)
	switch {
	case w.recalled() && cancelled >= 0:
		v = verdictOn(cancelled, w.runs()[cancelled], true)
		r.finish(w, v.state(), w.describe(v), v.run.ExitCode)
	case w.recalled():
		r.requeue(w, v)
	case !bad:
		r.complete(w)
	case !v.lost():
		if v.outcome == wire.Outcome_OUTCOME_FAILED && v.run.Detail == "" { // Its tasks or its partner may have died elsewhere.
			v.run = proto.CloneOf(v.run)
			v.run.Detail = jobspec.OutOfMemory(v.run.ExitCode, w.runs()...)
		}
		r.finish(w, v.state(), w.describe(v), v.run.GetExitCode())
	case jobspec.Decide(w.spec.NoRequeue, r.attemptOf(w, r.asLoss(w))).Fate == jobspec.Fails:
		r.finish(w, tuttiv1.State_STATE_FAILED, w.describe(v)+jobspec.NotRequeued, v.run.GetExitCode())
	default:
		r.requeue(w, v)
	}
}

// mayHaveRun reports whether any script may have run in an attempt that is over. If the
// workflow has none, any piece counts.
func (r *runner) mayHaveRun(w *workflow) bool {
	if !w.begun() {
		return false
	}
	return r.anyMayHaveRun(w, w.runs())
}

func (r *runner) anyMayHaveRun(w *workflow, runs []*wire.RunStatus) bool {
	return slices.ContainsFunc(r.workOf(w, runs), jobspec.MayHaveRun)
}

// releaseParts ends what is left of an attempt, once for each session, and again when a hetjob's script has gone.
func (r *runner) releaseParts(w *workflow, outcome wire.Outcome) {
	gone := r.scriptEnded(w.id, w.row.Attempt) != 0
	for _, pt := range w.parts {
		if pt.link.open && !pt.ended() && (pt.sent < orderedRelease || gone && !pt.toldEnd) {
			pt.sent, pt.toldEnd = max(pt.sent, orderedRelease), gone
			r.sendRelease(pt.link, w.id, w.row.Attempt, outcome)
		}
	}
}

// scriptEnded returns when the script of a hetjob's attempt was gone, or surely will be, as far as is known, or zero.
func (g *registry) scriptEnded(id uint64, attempt uint32) int64 {
	if w := g.live[id]; w != nil && w.row.Attempt == attempt {
		if !w.begun() || !g.task(w, 0).Script.GetHetjob() {
			return 0
		}
		return goneAt(w.runs()[0])
	}
	if standby := g.standbyOf(id, attempt); standby != nil {
		return standby.ScriptEnded
	}
	if job := g.finished(id); job.GetAttempt() == attempt && len(job.GetRuns()) > 0 && job.Spec.Pieces[0].Script.GetHetjob() {
		return int64(core.TimeOf(job.Runs[0].Ended))
	}
	return 0
}

// abandonIfHopeless spares an attempt the wait for its silent nodes, once another piece
// is lost for good. A hetjob is lost only with its script.
func (r *runner) abandonIfHopeless(w *workflow) {
	runs := w.runs()
	if r.task(w, 0).Script.GetHetjob() {
		runs = runs[:1]
	}
	lostForGood := func(run *wire.RunStatus) bool {
		return run.GetEnded() != 0 && !unheard(run) && jobspec.Lost(run.Outcome) && run.Dismissed == 0
	}
	if v, bad := r.judge(w); !bad || !v.lost() || !slices.ContainsFunc(runs, lostForGood) {
		return
	}
	for _, pt := range w.parts {
		if pt.silent() && pt.sent == orderedRelease {
			pt.sent = orderedAbandon
			release := &wire.Release{Job: w.id, Attempt: w.row.Attempt, Outcome: wire.Outcome_OUTCOME_KILLED_ALONE, Hopeless: true}
			r.send(pt.link, &wire.ToChild{Body: &wire.ToChild_Release{Release: release}})
		}
	}
}

// outcomeFor returns the outcome for pieces that are killed on a workflow's way
// to the given state.
func outcomeFor(state tuttiv1.State) wire.Outcome {
	switch state {
	case tuttiv1.State_STATE_FAILED:
		return wire.Outcome_OUTCOME_FAILED
	case tuttiv1.State_STATE_TIMEOUT:
		return wire.Outcome_OUTCOME_TIMEOUT
	case tuttiv1.State_STATE_CANCELLED:
		return wire.Outcome_OUTCOME_CANCELLED
	case tuttiv1.State_STATE_PENDING:
		return wire.Outcome_OUTCOME_REQUEUED
	}
	return wire.Outcome_OUTCOME_KILLED_ALONE
}

// finish gives a workflow its final state, and moves it to the archive.
func (r *runner) finish(w *workflow, state tuttiv1.State, reason string, exitCode int32) {
	ended := r.env.Now()
	if w.begun() && state != tuttiv1.State_STATE_CANCELLED {
		ended = r.endWithScript(w, w.runs(), r.endOf(w.runs()))
	}
	r.finishAt(w, ended, state, reason, exitCode)
}

// endOf returns when an attempt was over. That is now, unless the news was slower than two clocks can differ.
func (r *runner) endOf(runs []*wire.RunStatus) (ended core.Time) {
	now := r.env.Now()
	for _, run := range runs {
		ended = max(ended, cmp.Or(core.Time(run.GetEnded()), now))
	}
	if now.Sub(ended) <= core.MaxClockError {
		return now
	}
	return ended
}

func (r *runner) finishAt(w *workflow, ended core.Time, state tuttiv1.State, reason string, exitCode int32) {
	r.starts.dropRound(w)
	r.starts.dropFallback(w)
	r.placeLien(w, state)
	var until core.Time
	if w.begun() {
		script, run := r.task(w, 0).Script, w.runs()[0]
		until = chargedUntil(script, state, ended, core.Time(run.GetEnded()))
		if script.GetHetjob() && (run.GetEnded() == 0 || unheard(run)) {
			until = r.beginStandby(w)
		}
	}
	if w.offered > 0 {
		r.leaveAttempt(w, outcomeFor(state), until)
	}
	smooth := state == tuttiv1.State_STATE_COMPLETED && w.row.Stage != rows.ParentProgress_STAGE_STOPPING && !r.task(w, 0).Script.GetHetjob() &&
		!w.anyRun(func(run *wire.RunStatus) bool { return run.Outcome != wire.Outcome_OUTCOME_COMPLETED || unheard(run) })
	for _, pt := range w.parts {
		// A child that has lost an attempt, or ended a hetjob's, queues the part again. One that had a Release does not.
		if !w.decided() || pt.ended() && !smooth {
			r.sendWithdraw(w, pt)
		}
	}
	var start core.Time
	if w.row.State == tuttiv1.State_STATE_RUNNING {
		start = core.Time(w.row.ShownStart)
	}
	starting := state == tuttiv1.State_STATE_CANCELLED && w.mayBeStarting()
	r.announce(w, state, start, reason)
	job := w.job()
	job.Ended, job.ExitCode, job.Ran, job.Detail = ended.Seconds(), exitCode, w.ranOf(), w.detail
	r.chargeLastAttempt(w, job, until)
	job.Summary = proto.CloneOf(job.Summary)
	job.Summary.Recorded = r.env.Now().Seconds()
	job.Summary.NodeSeconds, job.Summary.Uses, job.Summary.Earlier = w.row.NodeSeconds, w.earlierUses(), w.row.Earlier
	if r.awaitResults(w, job); !r.staging.results[w.id].withholds() {
		told := jobspec.Word(state)
		if state == tuttiv1.State_STATE_CANCELLED && reason != "" {
			told = reason
		}
		r.note(w, 0, "%s", told)
		if job.History = w.row.History; !starting {
			r.publishEnd(job, w.row.Ticket)
		}
	}
	r.keep(job)
	r.env.Delete(core.NumberKey(submissionTable, w.id))
	r.env.Delete(core.NumberKey(progressTable, w.id))
	r.driver.evict(w)
	r.dropHeardLosses(w.id)
	if r.leaveLobby(w, ended, exitCode); starting {
		r.awaitStart(w)
	}
	r.driver.answerSubmitters(w)
}

// pastOutcome returns the outcome with which to release an attempt that is not
// current.
func (r *runner) pastOutcome(report *wire.Report) wire.Outcome {
	if job := r.finished(report.Job); job.GetAttempt() == report.Attempt {
		return outcomeFor(job.GetSummary().GetState())
	}
	return wire.Outcome_OUTCOME_KILLED_ALONE
}

// closeAttempt takes a report of the end of an attempt that is not current. A finished
// workflow's last attempt may end, or be corrected, after it is archived.
func (r *runner) closeAttempt(l *link, report *wire.Report) {
	r.noteEmptied(l, report)
	standby := r.followStandby(l, report)
	until := core.Time(standby.GetChargedUntil())
	if len(report.Pieces) > 0 {
		r.correctLoss(l, report.Job, report.Attempt, report.Pieces)
		if job := r.stored(report.Job); job.GetAttempt() == report.Attempt && len(job.GetRuns()) > 0 {
			if standby == nil {
				until = chargedUntil(job.Spec.Pieces[0].Script, job.Summary.State, core.TimeOf(job.Ended), core.TimeOf(job.Runs[0].Ended))
			}
			for _, run := range report.Pieces {
				// A hold that was never decided on may have been on another of the piece's clusters.
				if piece := job.Spec.Pieces[run.Piece]; piece.Cluster == l.cluster.Name && !r.isBehindTheBackup(report.Job, job.Runs[run.Piece], run) {
					job.Runs[run.Piece] = chargedRun(piece.Nodes, run, until)
					noteRan(job, run)
				}
			}
			r.correct(job)
		}
	}
	r.forgetIfHeard(l, report.Job, report.Attempt, report, standby, until)
	if report.Lingers {
		return
	}
	r.ceased(l, report.Job, report.Attempt)
	if !slices.ContainsFunc(report.Pieces, fenced) {
		r.gone(l, report.Job, report.Attempt)
	}
}
