package child

import (
	"maps"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/planner"
)

// epilogs is the fleet's EpilogHost. Only the parent knows whether a workflow runs on another cluster, so that is asked, as in wire.EpilogDebts.
type epilogs struct {
	*Child
	// debts has the workflows that are owed epilogs, and untold those whose debts have begun or ended since the parent was told.
	debts  map[uint64]*epilogDebt
	untold map[uint64]bool
	serial uint64
	// toldAll is set once this session has had a complete list.
	toldAll bool
}

type epilogDebt struct {
	serial uint64
	// leave is the parent's in this session, or nil.
	leave *wire.EpilogDebt
	// kept has the holds that the parent has been done with meanwhile.
	kept []*hold
}

// MayRunEpilogs implements fleet.EpilogHost.
func (e *epilogs) MayRunEpilogs(job uint64) (exitCode int32, may bool) {
	// Only the parent can tell a workflow from before a restore, and it gives such a one no leave while a fence stands.
	debt := e.debts[job]
	if cleared := debt != nil && debt.leave != nil && !e.state.Closed; !cleared && e.lobby.Predates(job) && !e.oldWorkHasStopped() {
		return 0, false
	}
	if debt != nil {
		return debt.leave.GetExitCode(), debt.leave != nil || !e.link.Up() && e.hasStoppedEverywhere(job)
	}
	return 0, core.GroupOf(job) != core.ParentGroup
}

// hasStoppedEverywhere tells that without the parent, if it can. A workflow that cannot do without this cluster goes on only for so long if a piece here has never started.
func (e *epilogs) hasStoppedEverywhere(job uint64) bool {
	var last *hold
	for id, h := range e.book.holds { //nolint:gocritic // it takes the greatest
		if id.Job == job && (last == nil || id.Number > last.id.Number) {
			last = h
		}
	}
	if last == nil || last.Row.Phase != ended {
		return false
	}
	part := last.Row.Part
	if part.StopsWithin == nil {
		return planner.IsGuest(part)
	}
	wait := time.Duration(part.GetStopsWithin())
	if last.runs != nil {
		if !last.anyRun(func(s *wire.RunStatus) bool { return s.GetOutcome() == wire.Outcome_OUTCOME_NOT_STARTED }) {
			return false
		}
		wait = max(wait, core.ArmAhead+core.StartWindow+core.LeaseStep+max(core.KillGrace, time.Duration(part.Grace))) // The partners have only their first leases.
	}
	if last.seenEnded == 0 {
		last.seenEnded = e.env.Now()
	}
	return e.env.Now() >= last.seenEnded.Add(wait)
}

// OwesEpilogs implements fleet.EpilogHost.
func (e *epilogs) OwesEpilogs(job uint64, owes bool) {
	switch {
	case core.GroupOf(job) != core.ParentGroup || owes == (e.debts[job] != nil):
	case owes:
		e.serial++
		e.debts[job], e.untold[job] = &epilogDebt{serial: e.serial}, true
	default:
		for _, h := range e.debts[job].kept {
			if e.book.holds[h.id] == h {
				e.book.report(h) // The parent answers with the Forget that was put off.
			}
		}
		delete(e.debts, job)
		e.untold[job] = true
	}
}

// keeps reports whether a hold must not be forgotten yet. A parent that is restored learns from it what the epilogs are of.
func (e *epilogs) keeps(h *hold) bool {
	debt := e.debts[h.id.Job]
	if debt != nil && !slices.Contains(debt.kept, h) {
		debt.kept = append(debt.kept, h)
	}
	return debt != nil
}

func (e *epilogs) allow(leave *wire.EpilogDebt) {
	if debt := e.debts[leave.Job]; debt != nil && debt.serial == leave.Serial {
		debt.leave = leave
		e.fleet.ReviewEpilogs(leave.Job)
	}
}

// parentLost ends every leave, and has the next session told of every debt.
func (e *epilogs) parentLost() {
	e.toldAll = false
	for job, debt := range e.debts { //nolint:gocritic // it fills a map
		debt.leave, e.untold[job] = nil, true
	}
}

// tell is for a session with the parent. The list is complete once the agents have had time to report to this leader.
func (e *epilogs) tell() {
	m := &wire.EpilogDebts{Complete: !e.toldAll && e.fleet.Settled()}
	if m.Complete {
		for job := range e.debts { //nolint:gocritic // it fills a map
			e.untold[job] = true
		}
	} else if len(e.untold) == 0 {
		return
	}
	for _, job := range slices.Sorted(maps.Keys(e.untold)) {
		if debt := e.debts[job]; debt != nil {
			m.Owed = append(m.Owed, &wire.EpilogDebt{Job: job, Serial: debt.serial})
		} else {
			m.Paid = append(m.Paid, job)
		}
	}
	clear(e.untold)
	e.toldAll = e.toldAll || m.Complete
	e.link.Send(&wire.ToParent{Body: &wire.ToParent_EpilogDebts{EpilogDebts: m}})
}
