package lobby

import (
	"slices"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/timers"
	"tutti/internal/scheduling/jobspec"
)

// A job that has begun since the backup shows that all that it waited for had ended. So had all that those waited for, if they had run.
// None of them is released with the others.

type bygones struct {
	// left has the jobs and arrays that are yet to be set apart, and seen all that have been there since it was last empty.
	left  []bygone
	seen  map[bygone]bool
	pause timers.Timer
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
	if a := l.arrays[id]; a != nil {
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
