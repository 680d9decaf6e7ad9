package lobby

import (
	"maps"
	"slices"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// An inquest is a question to the others from a scheduler that was restored alone: for which of its jobs have theirs ceased to wait?
// Each leader asks it, as long as it begins with a job that the restore holds.
type inquest struct {
	// silent has the groups that have yet to answer.
	silent []int
	timer  timers.Timer
}

func (l *Lobby) startInquest() {
	held := func(id uint64) bool {
		job, _ := l.host.Live(id)
		return job.Ticket.GetRestored() == heldAfterRestore
	}
	if l.host.RestoredAlone() && slices.ContainsFunc(l.host.LiveIDs(), held) {
		l.inquest.silent = l.otherLobbies()
	}
}

// askOfMet follows the opening of any session.
func (l *Lobby) askOfMet() {
	for _, group := range l.inquest.silent {
		l.host.Tell(l.toward(group), &wire.JobNews{Naming: &wire.JobNews_Naming{From: int32(l.group), To: int32(group), Restored: true}})
		l.timers.Set(&l.inquest.timer, l.env.Now().Add(namingGap), l.askOfMet)
	}
}

// hearOfMet answers that question, or takes its answer.
func (l *Lobby) hearOfMet(m *wire.JobNews_Naming) {
	from := int(m.From)
	if m.Answered {
		l.inquest.silent = slices.DeleteFunc(l.inquest.silent, func(group int) bool { return group == from })
		l.noteMet(m.Met, false)
		return
	}
	l.host.Tell(l.toward(from), &wire.JobNews{Naming: &wire.JobNews_Naming{From: m.To, To: m.From, Restored: true, Answered: true, Met: l.metOn(from)}})
}

// metOn returns the dependencies on a group's jobs of the live jobs, tasks and arrays that wait for nothing any more.
func (l *Lobby) metOn(group int) (met []*tuttiv1.Dependency) {
	seen := map[bygone]bool{}
	add := func(after ...*tuttiv1.Dependency) {
		for _, d := range after {
			if gone := (bygone{id: d.Job, kind: d.Kind}); d.Job != 0 && core.GroupOf(d.Job) == group && !seen[gone] {
				met, seen[gone] = append(met, &tuttiv1.Dependency{Job: d.Job, Kind: d.Kind}), true
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(l.names)) {
		if job, ok := l.changeable(id); ok && len(job.Ticket.GetAfter()) == 0 {
			add(l.names[id]...)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(l.arrays)) {
		if a := l.arrays[id]; len(a.row.After) == 0 {
			add(l.metBy(a)...)
		}
	}
	return met
}

// metBy does that for an array that no longer waits as a whole, and for any group.
func (l *Lobby) metBy(a *array) []*tuttiv1.Dependency {
	spec := l.outlineOf(a)
	met := slices.DeleteFunc(slices.Clone(spec.After), func(d *tuttiv1.Dependency) bool { return jobspec.TaskByTask(spec, d) })
	if len(met) == len(spec.After) {
		return met
	}
	counterparts := jobspec.Counterparts(spec)
	for place := range int(a.row.Tasks) {
		if task, ok := l.changeable(jobspec.TaskID(a.row.Id, place)); ok && len(task.Ticket.GetAfter()) == 0 && task.Ticket.GetAsked() == nil {
			met = append(met, counterparts(task.Ticket.GetIndex())...)
		}
	}
	return met
}
