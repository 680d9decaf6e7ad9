package lobby

import (
	"slices"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// A job that has begun since the backup shows that all that it waited for had ended. So had all that those waited for, if they had run.
// None of them is released with the others.

type bygones struct {
	// left has the jobs and arrays that are yet to be set apart, and seen all that have been there since it was last empty.
	left  []bygone
	seen  map[bygone]bool
	pause timers.Timer
	// abroad has those of other schedulers, until they have acknowledged them.
	abroad  []*tuttiv1.Dependency
	telling timers.Timer
}

// A bygone is a job or an array that has met a kind of dependency.
type bygone struct {
	id   uint64
	kind tuttiv1.Dependency_Kind
	// news says that nobody can have known of that in releasing it.
	news bool
}

// proves reports whether that shows one of its own dependencies to have been met. It may have been cancelled while it waited.
func (b bygone) proves(d *tuttiv1.Dependency) bool {
	return b.kind == tuttiv1.Dependency_KIND_AFTER_OK || b.kind == tuttiv1.Dependency_KIND_AFTER_CORR ||
		b.kind == tuttiv1.Dependency_KIND_SINGLETON && d.Kind == b.kind
}

func (l *Lobby) noteMet(after []*tuttiv1.Dependency, news bool) {
	for _, d := range after {
		l.noteBygone(bygone{d.Job, d.Kind, news})
	}
}

func (l *Lobby) noteBygone(gone bygone) {
	b := &l.bygones
	if b.seen == nil {
		b.seen = map[bygone]bool{}
		l.timers.Set(&b.pause, l.env.Now(), l.setBygonesApart)
	}
	if !b.seen[gone] {
		b.left, b.seen[gone] = append(b.left, gone), true
	}
}

func (l *Lobby) setBygonesApart() {
	b := &l.bygones
	for n := 0; n < jobsPerBatch && len(b.left) > 0; n++ {
		gone := b.left[0]
		b.left = b.left[1:]
		l.setBygoneApart(gone)
	}
	if len(b.left) > 0 {
		l.timers.Set(&b.pause, l.env.Now().Add(endsPause), l.setBygonesApart)
	} else {
		b.left, b.seen = nil, nil
	}
}

func (l *Lobby) setBygoneApart(gone bygone) {
	id := gone.id
	noteProven := func(after []*tuttiv1.Dependency) {
		l.noteMet(slices.DeleteFunc(slices.Clone(after), func(d *tuttiv1.Dependency) bool { return !gone.proves(d) }), gone.news)
	}
	if core.GroupOf(id) != l.group {
		if gone.news && !l.host.RestoredAlone() { // Otherwise its scheduler knows, or has asked.
			l.bygones.abroad = append(l.bygones.abroad, &tuttiv1.Dependency{Job: id, Kind: gone.kind})
			l.timers.Set(&l.bygones.telling, l.env.Now(), l.tellBygones)
		}
	} else if a := l.arrays[id]; a != nil {
		noteProven(a.row.After)
		for place := range int(a.row.Tasks) {
			l.noteBygone(bygone{jobspec.TaskID(id, place), gone.kind, gone.news})
		}
	} else if job, ok := l.changeable(id); ok {
		noteProven(job.Ticket.GetAfter())
		released := job.Ticket.GetRestored() == 0 && job.Ticket.GetUnseen() != 0 && !job.runsAgain()
		if job.Ticket.GetRestored() == heldAfterRestore || released && gone.news {
			job.Ticket = revised(job.Ticket)
			job.holdApart("a job that waited for it shows that it has ended since the backup that was restored")
			l.saveTries(id, job.Ticket)
		}
	}
}

// tellBygones passes them on to their own schedulers, which were restored with this one.
func (l *Lobby) tellBygones() {
	for _, group := range l.otherLobbies() {
		met := slices.DeleteFunc(slices.Clone(l.bygones.abroad), func(d *tuttiv1.Dependency) bool { return core.GroupOf(d.Job) != group })
		if len(met) > 0 {
			l.host.Tell(l.toward(group), &wire.JobNews{Naming: &wire.JobNews_Naming{From: int32(l.group), To: int32(group), Restored: true, Met: met}})
			l.timers.Set(&l.bygones.telling, l.env.Now().Add(namingGap), l.tellBygones)
		}
	}
}

// hearBygones takes what tellBygones has sent, or its acknowledgement, and reports whether a message was either.
func (l *Lobby) hearBygones(m *wire.JobNews_Naming) bool {
	switch {
	case !m.Answered && len(m.Met) > 0:
		l.noteMet(m.Met, true)
		heard := &wire.JobNews_Naming{From: m.To, To: m.From, Restored: true, Answered: true}
		for _, d := range m.Met {
			heard.Jobs = append(heard.Jobs, d.Job)
		}
		slices.Sort(heard.Jobs)
		l.host.Tell(l.toward(int(m.From)), &wire.JobNews{Naming: heard})
	case m.Answered && len(m.Jobs) > 0:
		l.bygones.abroad = slices.DeleteFunc(l.bygones.abroad, func(d *tuttiv1.Dependency) bool {
			_, heard := slices.BinarySearch(m.Jobs, d.Job)
			return heard
		})
	default:
		return false
	}
	return true
}
