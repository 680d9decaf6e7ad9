package lobby

import (
	"tutti/api/tuttiv1"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/timers"
	"tutti/internal/scheduling/jobspec"
)

// A job that has begun since the backup shows that all that it waited for had ended, and so had all that those waited for.
// They are not released with the others.

type bygones struct {
	// left has the jobs and arrays that are yet to be set apart, and seen all that have been there since it was last empty.
	left  []uint64
	seen  map[uint64]bool
	pause timers.Timer
}

// openArray follows the finding of one of its tasks.
func (l *Lobby) openArray(a *array) {
	if len(a.row.After) == 0 {
		return
	}
	l.noteMet(a.row.After)
	// The chore must wait for a later batch, since that task is still being adopted.
	a.row.After, a.row.Chores = nil, append(a.row.Chores, &rows.Chore{Kind: rows.Chore_KIND_RESEAT})
	l.save(a)
	if len(a.row.Chores) == 1 {
		l.lineUp(a)
	}
}

func (l *Lobby) noteMet(after []*tuttiv1.Dependency) {
	for _, d := range after {
		l.noteBygone(d.Job)
	}
}

func (l *Lobby) noteBygone(id uint64) {
	b := &l.bygones
	if b.seen == nil {
		b.seen = map[uint64]bool{}
		l.timers.Set(&b.pause, l.env.Now(), l.setBygonesApart)
	}
	if !b.seen[id] {
		b.left, b.seen[id] = append(b.left, id), true
	}
}

func (l *Lobby) setBygonesApart() {
	b := &l.bygones
	for n := 0; n < jobsPerBatch && len(b.left) > 0; n++ {
		id := b.left[0]
		b.left = b.left[1:]
		l.setBygoneApart(id)
	}
	if len(b.left) > 0 {
		l.timers.Set(&b.pause, l.env.Now().Add(endsPause), l.setBygonesApart)
	} else {
		b.left, b.seen = nil, nil
	}
}

func (l *Lobby) setBygoneApart(id uint64) {
	if a := l.arrays[id]; a != nil {
		l.noteMet(a.row.After)
		for place := range int(a.row.Tasks) {
			l.noteBygone(jobspec.TaskID(id, place))
		}
	} else if job, ok := l.changeable(id); ok {
		l.noteMet(job.Ticket.GetAfter())
		if job.Ticket.GetRestored() == heldAfterRestore {
			t := revised(job.Ticket)
			SetApart(t, "a job that waited for it has begun since the backup that was restored")
			l.host.SetTicket(id, t)
		}
	}
}
