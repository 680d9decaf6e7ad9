package parent

import (
	"maps"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// reconcile opens a link, and brings the child into line with what is decided.
func (p *Parent) reconcile(l *link, inventory *wire.Inventory) {
	if inventory.Marks != nil {
		p.lobby.Receive(l.cluster.Group, inventory.Marks)
	}
	l.open, l.expected, l.settled = true, 0, p.env.Now().Add(settlingTime)
	p.timers.Set(&timers.Timer{}, l.settled, p.unpark)
	behind := p.lobby.IsBehind(l.cluster.Group, inventory.Marks)
	l.session, l.strayedAt, l.restoredAlone = l.session+1, 0, inventory.RestoredAlone || behind
	p.setFence(l, inventory.Fenced || behind)
	if slices.Contains(p.sweeping.brackets, l) {
		p.tellMidway(true, l)
	}
	reports := p.searchThrough(l, inventory)
	if p.reservedOn(l) != nil {
		p.sendReserve(l)
	}
	current := map[uint64]*wire.Report{}
	for _, report := range reports {
		p.running.chargeStageIns(l, report)
		p.running.hearOfStart(report)
		switch w, _ := p.find(l, report.Job); {
		case w != nil && w.row.Attempt == report.Attempt:
			current[report.Job] = report
		case report.Phase == wire.Phase_PHASE_ENDED:
			p.running.followStopOrder(l, report, false)
			p.running.closeAttempt(l, report)
		default:
			p.sendRelease(l, report.Job, report.Attempt, p.running.pastOutcome(report))
			p.running.followStopOrder(l, report, true)
		}
	}
	// The news may be old, and calls are answered from now on, so these cannot wait.
	urgent := slices.AppendSeq(p.activeOn(l), maps.Keys(current))
	slices.Sort(urgent)
	for _, id := range slices.Compact(urgent) {
		p.reconcileWorkflow(l, id, current[id])
	}
	p.walk(l, func(id uint64) { p.reconcileWorkflow(l, id, nil) }, func() {
		p.send(l, &wire.ToChild{Body: &wire.ToChild_Watched{Watched: &wire.Watched{}}})
	})
	p.running.reconcileLosses(l, inventory)
	p.running.reconcileDying(l, inventory)
	p.running.reconcileLingering(l, inventory)
	p.running.reviewAllEpilogs()
	if inventory.RestoredAlone {
		p.askForLateWord(l)
	}
	p.lobby.Connected(l.cluster.Group)
	p.askForKeys(l, 0)
	p.agreeing.repeatProbes(l)
	p.unpark()
}

// reconcileWorkflow applies the link's inventory to a workflow, unless that has been done.
func (p *Parent) reconcileWorkflow(l *link, id uint64, report *wire.Report) {
	p.followGrants(p.live[id])
	stale := l.reconcileWays(id)
	if w, pt := p.find(l, id); w != nil && !pt.reconciled() {
		pt.session, stale = l.session, true
		p.reconcilePart(w, pt, report)
	}
	if stale {
		p.step(p.live[id])
	}
}

// reconcileNow spares a workflow the wait for its links' walks, which come to the newest last.
func (p *Parent) reconcileNow(w *workflow) {
	for _, pt := range w.ways() {
		if pt.link.open && !pt.reconciled() && p.live[w.id] == w {
			p.reconcileWorkflow(pt.link, w.id, nil)
		}
	}
}

// reconciled reports whether the link's latest inventory has been applied to the part.
// Until then its workflow begins no round, and so stays as the inventory found it.
func (pt *part) reconciled() bool { return pt.session == pt.link.session }

// activeOn lists, in order, the active workflows that have a part on a link.
func (p *Parent) activeOn(l *link) []uint64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(p.active)), func(id uint64) bool { return l.parts[id] == nil && l.ways[id] == nil })
}

// reconcilePart takes a part's entry in an inventory, which is nil if the child
// does not know the attempt.
func (p *Parent) reconcilePart(w *workflow, pt *part, report *wire.Report) {
	lost := report == nil && w.decided()
	if lost {
		report = &wire.Report{Phase: wire.Phase_PHASE_ENDED, Pieces: p.forgottenRuns(w, pt)}
		p.holdIfForgotten(w, pt.link, report.Pieces)
	}
	w.hopedFor = 0 // The last hope may have been lost with the link.
	pt.partState = partState{report: report, tentative: report.GetTentative(), doubt: core.Time(report.GetDoubt())}
	switch pt.tentative {
	case 0:
	case w.row.Revision:
		// The leader that decided may have died before anyone heard of it.
		p.agreeing.witnessPromise(w)
		p.send(pt.link, p.commitMessage(w, pt))
	default:
		p.sendAbort(w, pt, pt.tentative)
	}
	if w.row.Priority != nil {
		p.sendRank(w, pt)
	}
	switch {
	case !w.eligible():
		// It may have been held while the link was closed.
		p.sendWithdraw(w, pt)
	case lost && (w.begun() || closedLink(w.parts) != nil):
		// It keeps its place until the other clusters have been heard, and a round can begin.
		p.sendWatch(pt)
	case w.begun() && p.mayRetry(w, pt):
		// The child has queued it again by itself, and would drop it if this session did not mention it.
		p.sendWatch(pt)
	case !w.decided():
		// Without an estimate, its first round may have been cut short.
		if w.row.ShownStart == 0 {
			w.hasten()
		}
		p.sendWatch(pt)
		p.agreeing.aim(w)
	}
}

// mayRetry reports whether one of a part's pieces has ended in a way that may have w requeued.
func (p *Parent) mayRetry(w *workflow, pt *part) bool {
	return slices.ContainsFunc(pt.report.GetPieces(), func(run *wire.RunStatus) bool {
		return jobspec.MayRetry(run.Outcome, p.task(w, 0).Script.GetHetjob())
	})
}
