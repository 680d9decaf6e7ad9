package lobby

import (
	"tutti/api/tuttiv1"
	"tutti/internal/contract/rows"
	"tutti/internal/scheduling/jobspec"
)

// Publish tells readers of an entry in a job's history. The event needs only what is not in the spec or the ticket, which may be nil.
func (l *Lobby) Publish(id uint64, spec *tuttiv1.JobSpec, t *rows.Ticket, event *tuttiv1.JobEvent) {
	event.Id, event.User, event.Name, event.ArrayId, event.ArrayIndex = id, spec.User, spec.Name, t.GetArray(), t.GetIndex()
	l.Events.Add(event)
	if len(spec.Notify) > 0 && event.ArrayId == 0 && jobspec.Notifies(spec, event.Event) {
		l.Notify(spec, event)
	}
}

// publishArray does so for an array itself.
func (l *Lobby) publishArray(a *array, event *tuttiv1.JobEvent) {
	spec := l.outlineOf(a)
	l.Publish(a.row.Id, spec, &rows.Ticket{Array: a.row.Id}, event)
	if event.Event != jobspec.EventSubmitted && jobspec.NotifiesOfArray(spec, a.row.Over.Counts) {
		l.Notify(spec, event)
	}
}
