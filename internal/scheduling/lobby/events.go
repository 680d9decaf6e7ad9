package lobby

import (
	"tutti/api/tuttiv1"
	"tutti/internal/contract/rows"
)

// Publish tells readers of an entry in a job's history. The event needs only what is not in the spec or the ticket, which may be nil.
func (l *Lobby) Publish(id uint64, spec *tuttiv1.JobSpec, t *rows.Ticket, event *tuttiv1.JobEvent) {
	event.Id, event.User, event.Name, event.ArrayId, event.ArrayIndex = id, spec.User, spec.Name, t.GetArray(), t.GetIndex()
	l.Events.Add(event)
}

// publishArray does so for an array itself.
func (l *Lobby) publishArray(a *array, event *tuttiv1.JobEvent) {
	l.Publish(a.row.Id, l.outlineOf(a), &rows.Ticket{Array: a.row.Id}, event)
}
