package parent

import "tutti/api/tuttiv1"

// publish tells readers of the latest entry in a workflow's history, and gives the event its times.
func (g *registry) publish(w *workflow, event *tuttiv1.JobEvent) {
	entry := w.row.History[len(w.row.History)-1]
	event.Time, event.Start = entry.At, entry.Start
	g.lobby.Publish(w.id, w.asked, w.row.Ticket, event)
}
