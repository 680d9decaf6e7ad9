package lobby

import "tutti/internal/contract/rows"

// Outdated reports whether an attempt began before its job was held for a restore, and so must be stopped.
func Outdated(t *rows.Ticket, attempt uint32) bool { return attempt < t.GetUnseen() }

// NextAttempt returns the one that follows another. It passes any that is known to have begun in an earlier epoch.
func NextAttempt(t *rows.Ticket, attempt uint32) uint32 { return max(attempt, t.GetDoubted()) + 1 }

// HearOldStart takes the report of an attempt that an earlier epoch began. It is final if the attempt may have done
// its work, or came to another end that would have stood. The job is then held apart from the others, even if it has been released: nobody could know that then.
func (l *Lobby) HearOldStart(id uint64, attempt uint32, report string, final bool) {
	job, ok := l.changeable(id)
	if !ok {
		return
	}
	l.host.Note(id, report)
	t := revised(job.Ticket)
	if job.Ticket = t; job.runsAgain() {
		l.host.SetTicket(id, t)
		return
	}
	if final || job.NoRequeue && t.Doubted < attempt {
		job.holdApart(report)
	}
	t.Doubted = max(t.Doubted, attempt)
	if job.Begun {
		l.host.SetTicket(id, t)
		return
	}
	l.noteStarted(t)
	l.retick(id, job)
}

// runsAgain reports whether a job has been released since the restore, and has begun.
func (job Job) runsAgain() bool { return job.Begun && !Outdated(job.Ticket, job.Attempt) }

// holdApart changes the job's ticket, which must be a copy.
func (job Job) holdApart(why string) {
	t := job.Ticket
	if t.Restored, t.Tries = heldAfterRestore, 0; !job.Begun {
		t.Hold = holdOn(t)
	}
	SetApart(t, why)
}

// noteStarted takes the ticket of a job that has started since the backup. It still waits for its dependencies, which may run again.
// But it or its array may have been given others since, so their failure cancels nothing.
func (l *Lobby) noteStarted(t *rows.Ticket) {
	l.noteMet(t.After, true)
	t.KeepWaiting = t.KeepWaiting || len(t.After) > 0
	if a := l.arrays[t.Array]; a != nil && a.detains(t) {
		l.noteMet(a.row.After, true)
		a.row.Overtaken = true
		l.save(a)
	}
}

// Doubting returns the ticket of a finished job once an attempt of an earlier epoch has been charged for.
func Doubting(t *rows.Ticket, attempt uint32) *rows.Ticket {
	t = revised(t)
	t.Doubted = attempt
	return t
}
