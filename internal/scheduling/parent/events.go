package parent

import (
	"tutti/api/tuttiv1"
	"tutti/internal/contract/rows"
	"tutti/internal/scheduling/jobspec"
)

// publish tells readers of the latest entry in a workflow's history, and gives the event its times.
func (g *registry) publish(w *workflow, event *tuttiv1.JobEvent) {
	entry := w.row.History[len(w.row.History)-1]
	event.Time, event.Start = entry.At, entry.Start
	g.lobby.Publish(w.id, w.asked, w.row.Ticket, event)
}

// publishEnd is the one way in which readers hear that a workflow has finished. Its history must end with that.
func (g *registry) publishEnd(job *tuttiv1.Job, ticket *rows.Ticket) {
	s := job.Summary
	event := &tuttiv1.JobEvent{Event: jobspec.Word(s.State), Time: job.History[len(job.History)-1].At, ExitCode: job.ExitCode, Reason: toldReason(s)}
	g.lobby.Publish(s.Id, job.Spec, ticket, event)
}
