package parent

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/timers"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/lobby"
	"tutti/internal/scheduling/stowage"
	"tutti/internal/scheduling/transfers"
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

// withFreshInputs takes a workflow's next ticket. Until it has run, its inputs are read afresh after any hold or new dependency,
// since that is how their owner mends them.
func (p *Parent) withFreshInputs(w *workflow, ticket *rows.Ticket) *rows.Ticket {
	if w.asked.StageDir == "" || w.begun() || jobspec.Restarts(w.row.Attempt, w.row.FalseStarts) > 0 {
		return ticket
	}
	depends := len(ticket.GetAsked().GetAfter()) > 0 && !proto.Equal(ticket.GetAsked(), w.row.Ticket.GetAsked())
	if !depends && lobby.Open(lobby.WithInputs(ticket, 0)) {
		return ticket
	}
	p.dropInputs(w)
	p.staging.inputs[w.id] = nil
	return p.awaitingInputs(w.asked, ticket)
}

// noteInputs follows the loading of a workflow's row.
func (g *registry) noteInputs(w *workflow) {
	if delete(g.staging.inputs, w.id); w.row.Ticket.GetInputs() != 0 {
		g.staging.inputs[w.id] = nil
	}
}

// followInputs begins or ends the copies, as the workflow's ticket says. They wait for its dependencies, which may make the files.
func (p *Parent) followInputs(w *workflow) {
	switch all := p.staging.inputs[w.id]; {
	case !lobby.AwaitsOnlyInputs(w.row.Ticket):
		all.drop(p.staging.queue)
		p.noteInputs(w)
	case all == nil:
		p.staging.inputs[w.id] = nil
		p.build(w.asked.User, func() { p.beginInputs(w) })
	}
}

// beginInputs does nothing if they have begun, or are no longer wanted.
func (p *Parent) beginInputs(w *workflow) {
	if all, awaited := p.staging.inputs[w.id]; !awaited || all != nil || p.live[w.id] != w || !lobby.AwaitsOnlyInputs(w.row.Ticket) {
		return
	}
	spec := p.lobby.Scripts.Fill(cmp.Or(w.row.Ticket.Array, w.id), w.asked)
	all := p.inputsOf(w, spec)
	p.staging.inputs[w.id] = all
	all.begin(p.running, func() { p.hearOfInputs(w) })
	if len(all) == 0 {
		p.timers.Set(new(timers.Timer), p.env.Now(), func() {
			if stowage.Unreadable(spec) && p.live[w.id] == w {
				p.running.finish(w, tuttiv1.State_STATE_FAILED, unreadableScripts+": submit it again", 0)
			}
			p.hearOfInputs(w)
		})
	}
}

// inputsOf has a transfer for every alternative that is left, since any may be chosen until the last moment. It never returns nil.
func (p *Parent) inputsOf(w *workflow, spec *tuttiv1.JobSpec) copies {
	all, home := copies{}, p.homeOf(spec)
	for _, piece := range spec.Pieces {
		for _, option := range jobspec.Options(piece) {
			if script := jobspec.ScriptOf(piece, option); jobspec.Stages(script) {
				t := transferOf(spec.User, home, option, script)
				t.ID, t.Job, t.Array, t.Submitted = w.row.Ticket.Inputs+uint64(len(all)), w.id, w.row.Ticket.Array, w.submitted
				t.Paths, t.Outputs, all = jobspec.CleanPaths(script.StageIn), jobspec.CleanPaths(script.StageOut), append(all, t)
			}
		}
	}
	return slices.DeleteFunc(all, func(t *transfers.Transfer) bool { return w.lacksInputs(p.farLink(t)) })
}

func (g *registry) farLink(t *transfers.Transfer) *link {
	return g.link(g.clusterNamed(t.Far.Cluster).Group)
}

func (w *workflow) lacksInputs(l *link) bool { return slices.Contains(w.row.GetUnstaged(), l.number()) }

func notStagedOn(l *link) string { return "its inputs could not be copied to " + l.cluster.Name }

func (p *Parent) hearOfInputs(w *workflow) {
	all := p.staging.inputs[w.id]
	if p.live[w.id] != w || all == nil {
		return
	}
	for _, t := range all {
		if note := t.Report.GetNote(); note != "" {
			t.Report.Note = ""
			p.noteWithDetail(w, "files were set aside for its inputs on "+t.Far.Cluster, note)
		}
	}
	switch i := slices.IndexFunc(all, func(t *transfers.Transfer) bool { return t.Report.GetTrouble() != "" }); {
	case i >= 0:
		p.loseInputs(w, p.farLink(all[i]), all[i].Report.Trouble)
		p.hearOfInputs(w)
	case all.finished():
		if bytes := all.sum().Bytes; bytes > 0 {
			p.note(w, 0, "its inputs have arrived: %s", units.FormatBytes(bytes))
		}
		host{p}.SetTicket(w.id, lobby.WithInputs(w.row.Ticket, 0))
	default:
		p.show(w, 0, w.row.Reason)
	}
}

func (g *registry) noteWithDetail(w *workflow, text, detail string) {
	g.note(w, 0, "%s", text)
	w.row.History[len(w.row.History)-1].Detail = cutShort(detail)
	g.save(w)
}

// loseInputs has a workflow do without a cluster to which they cannot be copied. It fails if it has no other choice.
func (p *Parent) loseInputs(w *workflow, l *link, trouble string) {
	if w.forgo(func(pt *part) bool { return pt.link == l }, notStagedOn(l)) == nil && l.parting.reason == "" {
		w.detail = cutShort(trouble)
		p.running.finish(w, tuttiv1.State_STATE_FAILED, notStagedOn(l), 0)
		return
	}
	p.staging.inputs[w.id] = slices.DeleteFunc(p.staging.inputs[w.id], func(t *transfers.Transfer) bool {
		if p.farLink(t) == l {
			p.staging.queue.Drop(t)
		}
		return p.farLink(t) == l
	})
	w.row.Unstaged = append(w.row.Unstaged, l.number())
	p.noteWithDetail(w, "it does without "+l.cluster.Name+", to which its inputs could not be copied", trouble)
	p.doWithout(w, l, w.barredFrom(l))
}

// showInputs adds their progress to a workflow's summary.
func (g *registry) showInputs(w *workflow, s *tuttiv1.Summary) {
	if all := g.staging.inputs[w.id]; len(all) > 0 && s.Cause == tuttiv1.Cause_CAUSE_STAGING && !jobspec.Finished(s.State) {
		s.Staging, s.Reason = all.describe(g.env.Now())
	}
}

func (g *registry) dropInputs(w *workflow) {
	g.staging.inputs[w.id].drop(g.staging.queue)
	delete(g.staging.inputs, w.id)
}
