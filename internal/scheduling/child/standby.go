package child

import (
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// Standby takes the parent's latest word of the script for which a hetjob's pieces stood by.
func (b *book) Standby(m *wire.Standby) {
	h := b.find(m.Job, m.Attempt)
	if h == nil {
		return
	}
	for _, run := range h.runs {
		b.fleet.ScriptEnded(run.ID, core.Time(m.ScriptEnded))
	}
	b.waive(h, core.Time(m.ChargedUntil))
	if m.Answer {
		b.report(h)
	}
}

// waive has fair-share count a hold's ended pieces only until a time, or in full if that is zero.
func (b *book) waive(h *hold, until core.Time) {
	part, excess := h.Row.Part, 0.0
	for i, run := range h.runs {
		excess += jobspec.Excess(part.Pieces[i].Nodes, run.Status, until) * b.occupancy.rateOf(run)
	}
	if excess != h.Row.Waived {
		b.occupancy.correct(b.planner.Tree.Member(part.Account, part.User), h.Row.Waived-excess)
		h.Row.Waived = excess
		b.save(h)
	}
}
