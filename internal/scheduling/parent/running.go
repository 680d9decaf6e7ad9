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
func (p *Parent) stepRunning(w *workflow) {
	runs := w.runs()
	p.correctGroups(w, runs)
	p.sendSignals(w)
	if w.row.Stage == rows.ParentProgress_STAGE_GO && !slices.ContainsFunc(runs, notStarted) {
		w.row.Stage = rows.ParentProgress_STAGE_STARTED
		p.dropFallback(w)
		p.markStarted(w, runs)
	}
	p.tellOfPartners(w)
	switch v, bad := p.judge(w); {
	case bad && p.mayBeCleared(w, v):
	case bad && (v.lost() || !slices.ContainsFunc(runs, mayYetStart) || p.reached(w, w.start().Add(core.StartWindow))):
		p.stop(w, v)
	case w.every((*part).ended):
		p.finish(w, tuttiv1.State_STATE_COMPLETED, "", 0)
	case w.row.Stage == rows.ParentProgress_STAGE_GO:
		p.sendGo(w)
	case p.scriptCompleted(w, runs):
		// The other pieces only stood by for that script.
		p.releaseParts(w, wire.Outcome_OUTCOME_COMPLETED)
	default:
		p.passOnStart(w, runs)
		p.extendLeases(w, runs)
	}
}

// tellOfPartners tells each cluster whether the attempt may have been lost on another. One whose pieces
// have ended then keeps their nodes from lower jobs until the verdict.
func (p *Parent) tellOfPartners(w *workflow) {
	for _, pt := range w.parts {
		inDoubt := slices.ContainsFunc(w.parts, func(other *part) bool { return other != pt && other.mayBeLost() })
		if pt.link.open && inDoubt != pt.toldDoubt {
			pt.toldDoubt = inDoubt
			partners := &wire.Partners{Job: w.id, Attempt: w.row.Attempt, InDoubt: inDoubt}
			p.send(pt.link, &wire.ToChild{Body: &wire.ToChild_Partners{Partners: partners}})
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
func (p *Parent) mayBeCleared(w *workflow, v verdict) bool {
	unheard := v.run.GetSilence() != nil && v.run.ScriptEnded == 0 && jobspec.RunsScript(p.task(w, v.piece))
	return unheard && v.lost() && !notStarted(v.run) && !p.reached(w, core.Time(v.run.Stopped).Add(core.LeaseStep))
}

func notStarted(run *wire.RunStatus) bool { return run.GetStarted() == 0 }

// mayYetStart marks a piece that a failed partner must wait for. If it never
// starts, the partner ran alone, and its failure proves nothing.
func mayYetStart(run *wire.RunStatus) bool { return notStarted(run) && run.GetOutcome() == 0 }

func (p *Parent) markStarted(w *workflow, runs []*wire.RunStatus) {
	byStart := func(a, b *wire.RunStatus) int { return cmp.Compare(a.Started, b.Started) }
	first := slices.MinFunc(runs, byStart)
	if p.observer != nil {
		last := core.Time(slices.MaxFunc(runs, byStart).Started)
		p.observer.Started(last.Sub(core.Time(first.Started)), last.Sub(w.start()))
	}
	p.note(w, 0, "started on every cluster")
	// The news may have been long on its way.
	history := w.row.History
	history[len(history)-1].At = max(core.Time(first.Started).Seconds(), history[len(history)-2].At)
	p.announce(w, tuttiv1.State_STATE_RUNNING, core.Time(first.Started), "")
}
