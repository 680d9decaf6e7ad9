package lobby

import "tutti/internal/contract/rows"

// Outdated reports whether an attempt began before its job was held for a restore, and so must be stopped.
func Outdated(t *rows.Ticket, attempt uint32) bool { return attempt < t.GetUnseen() }

// NextAttempt returns the one that follows another. It passes any that is known to have begun in an earlier epoch.
func NextAttempt(t *rows.Ticket, attempt uint32) uint32 { return max(attempt, t.GetDoubted()) + 1 }

// HearOldStart takes the report of an attempt that an earlier epoch began. It is final if the attempt came to an end that
// would have stood. The job is then held apart from the others, even if it has been released: nobody could know that then.
func (l *Lobby) HearOldStart(id uint64, attempt uint32, report string, final bool) {
	job, ok := l.changeable(id)
	if !ok {
		return
	}
	l.host.Note(id, report)
	t := revised(job.Ticket)
	if job.Begun && !Outdated(t, job.Attempt) { // It has been released, and runs again.
		l.host.SetTicket(id, t)
		return
	}
	if final || job.NoRequeue && t.Doubted < attempt {
		t.Restored, t.Tries = heldAfterRestore, 0
		if !job.Begun {
			t.Hold = holdOn(t)
		}
		SetApart(t, report)
	}
	t.Doubted = max(t.Doubted, attempt)
	if job.Ticket = t; job.Begun {
		l.host.SetTicket(id, t)
		return
	}
	l.passDependencies(t)
	l.retick(id, job)
}

// passDependencies takes the ticket of a job that has started since the backup. Its array may have been given others since, so their failure cancels none.
func (l *Lobby) passDependencies(t *rows.Ticket) {
	l.noteMet(t.After)
	if a := l.arrays[t.Array]; a != nil && a.detains(t) {
		l.noteMet(a.row.After)
		a.row.Overtaken, t.Detached = true, true
		l.save(a)
	}
	t.After = nil
}

// Doubting returns the ticket of a finished job once an attempt of an earlier epoch has been charged for.
func Doubting(t *rows.Ticket, attempt uint32) *rows.Ticket {
	t = revised(t)
	t.Doubted = attempt
	return t
}
