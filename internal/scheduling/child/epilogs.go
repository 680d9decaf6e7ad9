package child

import (
	"maps"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/fleet"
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
	if e.lobby.Predates(job) && !e.oldWorkHasStopped() {
		return 0, false
	}
	if debt := e.debts[job]; debt != nil {
		return debt.leave.GetExitCode(), debt.leave != nil
	}
	return 0, core.GroupOf(job) != core.ParentGroup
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

// plannedEnds returns, by job, when the plan has back the nodes that wait for those which are under way here.
func (c *Child) plannedEnds(nodes []fleet.TidyingNode) map[uint64]core.Time {
	jobs := map[uint64]core.Time{}
	for _, n := range nodes {
		if n.Awaits != 0 {
			jobs[n.Awaits] = 0
		}
	}
	if len(jobs) == 0 {
		return nil
	}
	note := func(job uint64, until core.Time) {
		if was, wanted := jobs[job]; wanted {
			jobs[job] = max(was, until)
		}
	}
	for id, h := range c.book.holds { //nolint:gocritic // it takes the greatest
		if h.Row.Committed != nil && h.Row.Phase != placed && h.Row.Phase != abandoned && (h.Row.Phase != ended || h.completed()) {
			note(id.Job, core.Time(h.Committed().Until).Add(h.roomBeyond()))
		}
	}
	for job := range jobs { //nolint:gocritic // each is found by itself
		if j := c.jobs.get(job); j != nil {
			note(job, core.Time(max(j.row.Until, j.row.Fence, j.row.Preparation.GetUntil())))
		}
	}
	return jobs
}

// completed reports whether all of a hold's pieces have, so that the others may run on.
func (h *hold) completed() bool {
	return h.runs != nil && !h.anyRun(func(s *wire.RunStatus) bool { return s.GetOutcome() != wire.Outcome_OUTCOME_COMPLETED })
}
