package parent

import (
	"cmp"
	"fmt"
	"slices"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/timers"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/lobby"
	"tutti/internal/scheduling/transfers"
	"tutti/internal/text/term"
	"tutti/internal/text/units"
)

// awaitingInputs closes a ticket until a workflow's inputs have been copied, if it stages anything. A piece that has only
// results needs its folder made.
func (g *registry) awaitingInputs(spec *tuttiv1.JobSpec, ticket *rows.Ticket) *rows.Ticket {
	if spec.StageDir == "" || ticket.GetInputs() != 0 {
		return ticket
	}
	return lobby.WithInputs(ticket, max(g.env.Random(), 1))
}

// noteInputs follows the loading of a workflow's row.
func (g *registry) noteInputs(w *workflow) {
	if delete(g.staging.inputs, w.id); w.row.Ticket.GetInputs() != 0 {
		g.staging.inputs[w.id] = nil
	}
}

// followInputs begins or ends the copies, as the workflow's ticket says. They wait for its dependencies, which may make the files.
func (p *Parent) followInputs(w *workflow) {
	all, wanted := p.staging.inputs[w.id], lobby.AwaitsOnlyInputs(w.row.Ticket)
	switch {
	case !wanted:
		all.drop(p.staging.queue)
		p.noteInputs(w)
	case all == nil:
		all = p.inputsOf(w)
		p.staging.inputs[w.id] = all
		all.begin(p.staging.queue, w.row.Ticket.Inputs, func() { p.hearOfInputs(w) })
		if len(all) == 0 { // Its scripts cannot be read, and will say so.
			p.timers.Set(new(timers.Timer), p.env.Now(), func() { p.hearOfInputs(w) })
		}
	}
}

// inputsOf has a transfer for every alternative, since any may be chosen until the last moment.
func (p *Parent) inputsOf(w *workflow) (all copies) {
	spec := p.lobby.Scripts.Fill(cmp.Or(w.row.Ticket.Array, w.id), w.asked)
	for _, piece := range spec.Pieces {
		for _, option := range jobspec.Options(piece) {
			if script := jobspec.ScriptOf(piece, option); jobspec.Stages(script) {
				t := p.transferOf(spec, option, script, false)
				t.Submitted, all = w.submitted, append(all, t)
			}
		}
	}
	return all
}

func (p *Parent) hearOfInputs(w *workflow) {
	all := p.staging.inputs[w.id]
	// The end of a partnership cancels the workflow, or rules that alternative out.
	failed := func(t *transfers.Transfer) bool {
		return t.Report.GetTrouble() != "" && t.Report.Trouble != errParted.Error()
	}
	switch i := slices.IndexFunc(all, failed); {
	case p.live[w.id] != w:
	case i >= 0:
		p.running.finish(w, tuttiv1.State_STATE_FAILED, "its inputs could not be copied to "+all[i].Far.Cluster+": "+cutShort(all[i].Report.Trouble), 0)
	case all.finished():
		if bytes := all.sum().Bytes; bytes > 0 {
			p.note(w, 0, "its inputs have arrived: %s", units.FormatBytes(bytes))
		}
		host{p}.SetTicket(w.id, lobby.WithInputs(w.row.Ticket, 0))
	default:
		p.show(w, 0, w.row.Reason)
	}
}

// showInputs adds their progress to a workflow's summary.
func (g *registry) showInputs(w *workflow, s *tuttiv1.Summary) {
	if all := g.staging.inputs[w.id]; all != nil && s.Cause == tuttiv1.Cause_CAUSE_STAGING && !jobspec.Finished(s.State) {
		s.Staging, s.Reason = all.describe(g.env.Now())
	}
}

func (g *registry) dropInputs(w *workflow) {
	g.staging.inputs[w.id].drop(g.staging.queue)
	delete(g.staging.inputs, w.id)
}

// cutShort makes words that may be another site's fit to keep and show.
func cutShort(text string) string { return term.Escape(fmt.Sprintf("%.*s", jobspec.MaxComment, text)) }
