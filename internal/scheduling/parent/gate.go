package parent

import (
	"cmp"
	"slices"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// stepCommitted takes a workflow from its decided start to go. Until go is
// saved nothing can start, so giving up is always safe.
func (n *negotiator) stepCommitted(w *workflow) {
	if i := slices.IndexFunc(w.parts, func(pt *part) bool { return pt.report.GetFatal() }); i >= 0 {
		if why := w.parts[i].lossOfHold(); jobspec.HoldsJob(w.parts[i].report.Reason) {
			n.attempts.giveUp(w, why)
			n.lobby.LostAllTries(w.id, why)
		} else {
			n.attempts.finish(w, tuttiv1.State_STATE_FAILED, why, 0)
		}
		return
	}
	if trouble := n.troubleBeforeGo(w); trouble != "" {
		n.attempts.giveUp(w, trouble)
		return
	}
	n.spreadDoubt(w)
	if w.row.Acknowledged != w.row.Revision {
		if w.phase == saving || !w.every(w.confirmedBy) {
			n.refuseIfLate(w)
			return
		}
		n.promise(w)
		n.wakeWaiters(w)
	}
	n.remind(w)
	n.orderEviction(w)
	n.releaseAfterEpilogs(w)
	n.showProgress(w)
	if !w.spec.FixedStart && !n.reached(w, lastMove(w.start())) {
		n.negotiate(w)
		return
	}
	n.dropRound(w)
	if w.every((*part).ready) && n.inStep(w) && !n.epilogsMayRun(w.id) {
		if n.goesTooLate(w) {
			n.save(w) // That shows whether the parent's disks are still slow.
			n.wakeAt(w, n.env.Now().Add(leasePeriod))
			return
		}
		n.bounds.Started(w.id, w.start())
		n.attempts.openGate(w)
	}
}

// confirmedBy reports whether a child is bound to the decided start. A move must also have
// taken the place of the old one.
func (w *workflow) confirmedBy(pt *part) bool {
	return pt.report.GetRevision() == w.row.Revision || w.row.Acknowledged == 0 && pt.keeps(w.row.Revision)
}

// keeps reports whether the child has saved a tentative hold that is as safe as a committed one.
func (pt *part) keeps(revision uint32) bool {
	return pt.report.GetLasting() && pt.report.Tentative == revision
}

// spreadDoubt passes on when the holds are due to be given up for a cluster that is
// out of reach. Otherwise losing the parent as well would start their lease afresh.
func (n *negotiator) spreadDoubt(w *workflow) {
	until := core.Never
	for _, pt := range w.parts {
		if l := pt.link; !l.open {
			if !n.reached(w, l.expected) {
				return
			}
			until = min(until, l.closedAt.Add(core.LinkLease))
		}
	}
	if until == core.Never {
		until = 0
	}
	for _, pt := range w.parts {
		if pt.link.open && (until < pt.doubt || pt.doubt == 0 && until != 0) {
			pt.doubt = until
			doubt := &wire.Doubt{Job: w.id, Attempt: w.row.Attempt, Until: int64(until)}
			n.send(pt.link, &wire.ToChild{Body: &wire.ToChild_Doubt{Doubt: doubt}})
		}
	}
}

func (pt *part) ready() bool { return pt.report.GetPhase() == wire.Phase_PHASE_READY }

// troubleBeforeGo says why the decided start cannot be kept, or returns "".
func (n *negotiator) troubleBeforeGo(w *workflow) string {
	for _, pt := range w.parts {
		switch {
		case pt.ended(), pt.report.GetReason() != "":
			return pt.lossOfHold()
		case !pt.link.open:
			if n.reached(w, pt.link.closedAt.Add(core.LinkLease)) {
				return pt.link.outOfReach()
			}
		case pt.report.GetRevision() != w.row.Revision && pt.tentative != w.row.Revision:
			return pt.lossOfHold()
		}
	}
	if !n.reached(w, w.start().Add(core.StartDeadline)) {
		return ""
	}
	if l := closedLink(w.parts); l != nil {
		return l.outOfReach()
	}
	if l := n.strayClock(w); l != nil {
		return l.outOfStep()
	}
	if i := slices.IndexFunc(w.parts, func(pt *part) bool { return !pt.ready() }); i >= 0 {
		return w.parts[i].name() + " was not ready in time"
	}
	if save, slowest := n.saveTime(w); save > noticeableSave {
		return slowest + " was too slow to save the order to start"
	}
	return "the parent scheduler was not serving at the start time"
}

func (pt *part) lossOfHold() string {
	return pt.name() + ": " + cmp.Or(pt.report.GetReason(), "the hold was lost")
}

// promise shows clients a start that every child is bound to.
func (n *negotiator) promise(w *workflow) {
	if w.row.Acknowledged == 0 {
		n.note(w, w.start(), "promised")
		n.publish(w, &tuttiv1.JobEvent{Event: jobspec.EventPromised})
	} else {
		n.note(w, w.start(), "moved earlier")
		n.publish(w, &tuttiv1.JobEvent{Event: jobspec.EventMoved})
	}
	w.row.Acknowledged = w.row.Revision
	if w.phase == confirming {
		w.phase = idle
	}
	n.announce(w, tuttiv1.State_STATE_PROMISED, w.start(), w.row.Why)
}
