package lobby

import (
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/scheduling/jobspec"
)

// A job fails for its deadline only once its last start has passed. No plan is asked, since any job may end early.
// Nor does it fail while an earlier attempt may yet turn out to have completed, or by a clock that is a guess.

// noWordAndNoStart comes before the reason for which a job that is held will fail, unless its last attempt has completed.
const noWordAndNoStart = "there is no word of its end, and "

// guessPoll is how often a lobby with overdue jobs asks whether its clock is still a guess.
const guessPoll = time.Second

type deadlines struct {
	byJob map[uint64]*timers.Timer
	// line is apart from the host's timers, since all of an array's tasks are due together.
	line timers.Queue
	next timers.Timer
	// behind is set while a batch has left some overdue jobs for the next.
	behind bool
}

// MindDeadline is called as a job is loaded or made, and after each change to it. It reads no clock.
func (l *Lobby) MindDeadline(id uint64, spec *tuttiv1.JobSpec) {
	if spec.Deadline == 0 {
		return
	}
	d := &l.deadlines
	if d.byJob == nil {
		d.byJob = map[uint64]*timers.Timer{}
	}
	if d.byJob[id] == nil {
		d.byJob[id] = &timers.Timer{}
	}
	d.line.Set(d.byJob[id], jobspec.LastStart(spec)+1, func() {
		delete(d.byJob, id)
		l.setApartIfLate(id)
		l.FailUnlessInDoubt(id, jobspec.WhyLate(spec))
	})
	l.timers.Set(&d.next, d.line.Next(), l.failOverdue)
}

// FailUnlessInDoubt fails a job that has no start, unless an earlier attempt may still run or may have completed.
func (l *Lobby) FailUnlessInDoubt(id uint64, why string) {
	if job, ok := l.changeable(id); ok && !job.Placed && !job.Fenced && !untold(job.Ticket) {
		if attempt := l.host.MayYetComplete(id); attempt != 0 {
			l.holdInDoubt(id, attempt, noWordAndNoStart+why)
		} else {
			l.host.Settle(id, tuttiv1.State_STATE_FAILED, why)
		}
	}
}

func (d *deadlines) forget(id uint64) {
	if timer := d.byJob[id]; timer != nil {
		d.line.Stop(timer)
		delete(d.byJob, id)
	}
}

func (l *Lobby) failOverdue() {
	d, now := &l.deadlines, l.env.Now()
	pause := guessPoll
	if d.behind = false; !l.env.Guessing() {
		d.line.RunSome(now, tasksPerSlice)
		d.behind, pause = d.line.Next() <= now, endsPause
	}
	if next := d.line.Next(); next <= now {
		l.timers.Set(&d.next, now.Add(pause), l.failOverdue)
	} else if next != core.Never {
		l.timers.Set(&d.next, next, l.failOverdue)
	}
}
