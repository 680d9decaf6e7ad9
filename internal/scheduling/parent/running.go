package parent

import (
	"cmp"
	"slices"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// stepRunning follows an attempt that has had go. Only the children's reports
// can end it. Silence ends nothing here: the leases see to a lost partner.
func (r *runner) stepRunning(w *workflow) {
	runs := w.runs()
	r.correctGroups(w, runs)
	r.countSignals(w, runs)
	r.sendSignals(w)
	if w.row.Stage == rows.ParentProgress_STAGE_GO && !slices.ContainsFunc(runs, notStarted) {
		w.row.Stage = rows.ParentProgress_STAGE_STARTED
		r.starts.dropFallback(w)
		r.markStarted(w, runs)
	}
	r.followChanges(w, runs)
	r.tellOfPartners(w)
	r.lobby.Heed(w.id, jobspec.WishOf(runs...))
	switch v, bad := r.judge(w); {
	case w.recalled() || w.outdated() && !w.every((*part).ended) && (bad && v.lost() || r.hasWorkLeft(w, runs)):
		r.stopToRequeue(w)
	case bad && (r.mayBeCleared(w, v) || r.workMayBeEnding(w, v)):
	case bad && (v.lost() || !slices.ContainsFunc(runs, mayYetStart) || r.reached(w, w.start().Add(core.StartWindow))):
		r.stop(w, v)
	case w.every((*part).ended):
		r.complete(w)
	case w.preemptedPiece() >= 0:
		r.stop(w, verdict{piece: w.preemptedPiece(), run: runs[w.preemptedPiece()], outcome: wire.Outcome_OUTCOME_PREEMPTED})
	case w.row.Stage == rows.ParentProgress_STAGE_GO:
		r.sendGo(w)
	case r.scriptCompleted(w, runs):
		// The other pieces only stood by for that script.
		r.releaseParts(w, wire.Outcome_OUTCOME_COMPLETED)
	default:
		r.passOnStart(w, runs)
		r.sendPlaces(w, runs)
		r.sendCues(w, runs)
		r.letSendersLeave(w, runs)
		r.sendRoom(w)
		r.extendLeases(w, runs)
	}
}

// tellOfPartners tells each cluster whether the attempt may have been lost on another. One whose pieces
// have ended then keeps their nodes from lower jobs until the verdict.
func (r *runner) tellOfPartners(w *workflow) {
	for _, pt := range w.parts {
		inDoubt := slices.ContainsFunc(w.parts, func(other *part) bool { return other != pt && other.mayBeLost() })
		if pt.link.open && inDoubt != pt.toldDoubt {
			pt.toldDoubt = inDoubt
			partners := &wire.Partners{Job: w.id, Attempt: w.row.Attempt, InDoubt: inDoubt}
			r.send(pt.link, &wire.ToChild{Body: &wire.ToChild_Partners{Partners: partners}})
		}
	}
}

// mayBeLost reports whether some of the part's machines are silent, or have been given up.
func (pt *part) mayBeLost() bool {
	return slices.ContainsFunc(pt.report.GetPieces(), func(run *wire.RunStatus) bool {
		return run.Silence.GetNodes() != "" || unheard(run) && jobspec.Lost(run.Outcome)
	})
}

// mayBeCleared reports whether a lost piece's partners should be spared for now, since its script may have
// completed before the loss, and not been heard of yet. They are still stopped within 30 s of the loss.
func (r *runner) mayBeCleared(w *workflow, v verdict) bool {
	unheard := v.run.GetSilence() != nil && v.run.ScriptEnded == 0 && jobspec.RunsScript(r.task(w, v.piece))
	return unheard && v.lost() && !notStarted(v.run) && !r.reached(w, core.Time(v.run.Stopped).Add(core.LeaseStep))
}

func notStarted(run *wire.RunStatus) bool { return run.GetStarted() == 0 }

// mayYetStart marks a piece that a failed partner must wait for. If it never
// starts, the partner ran alone, and its failure proves nothing.
func mayYetStart(run *wire.RunStatus) bool { return notStarted(run) && run.GetOutcome() == 0 }

func (r *runner) markStarted(w *workflow, runs []*wire.RunStatus) {
	byStart := func(a, b *wire.RunStatus) int { return cmp.Compare(a.Started, b.Started) }
	first := slices.MinFunc(runs, byStart)
	if r.observer != nil {
		last := core.Time(slices.MaxFunc(runs, byStart).Started)
		r.observer.Started(last.Sub(core.Time(first.Started)), last.Sub(w.start()))
	}
	w.row.History = r.publishStart(w.id, w.asked, w.row.Ticket, w.row.History, core.Time(first.Started).Seconds())
	r.announce(w, tuttiv1.State_STATE_RUNNING, core.Time(first.Started), "")
}
