package lobby

import (
	"slices"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
)

// A change to the jobs of several schedulers is prepared on all before it is made on any. So
// what it ends or frees on one cannot start a job that it names on another.

// lapseTick is the unit in which a prepared sweep's life is counted, so that a leader's pause uses up only one.
const lapseTick = time.Second

// prepared reports whether a sweep's second round has yet to come.
func (s *sweep) prepared() bool { return s.Request.Step == tuttiv1.ChangeRequest_STEP_PREPARE }

// deferred reports whether a sweep changes nothing until then.
func (s *sweep) deferred() bool { return s.prepared() && jobspec.Withdraws(s.Request) }

// lapsed reports whether a sweep is a cancel whose second round has not come in time. It then only marks its jobs.
func (s *sweep) lapsed() bool { return s.Request.Step == tuttiv1.ChangeRequest_STEP_ABANDON }

// setStep follows a later round, or the lack of one. A sweep that had lapsed begins afresh.
func (l *Lobby) setStep(s *sweep, step tuttiv1.ChangeRequest_Step) {
	if s.Request.Step == step {
		return
	}
	if s.lapsed() {
		l.keepRows(s, 1)
		l.sweeps.line = slices.DeleteFunc(l.sweeps.line, func(other *sweep) bool { return other == s })
		s.done, s.refused = 0, nil
	}
	l.timers.Stop(&s.lapse)
	s.Request.Step = step
	l.saveSweep(s)
}

func (l *Lobby) awaitSecondRound(s *sweep, left time.Duration) {
	switch {
	case left > 0:
		l.timers.Set(&s.lapse, l.env.Now().Add(lapseTick), func() { l.awaitSecondRound(s, left-lapseTick) })
	case s.Request.Cancel:
		l.setStep(s, tuttiv1.ChangeRequest_STEP_ABANDON)
		l.pursue(s)
	default:
		l.abandon(s)
	}
}

// abandon lets a prepared sweep's jobs start again. What it has begun to change, it finishes.
func (l *Lobby) abandon(s *sweep) {
	if s.deferred() {
		l.drop(s)
	} else {
		l.setStep(s, 0)
		l.pursue(s)
	}
}

// markHalfCancelled is for a job or an array whose cancel has lapsed. Other schedulers
// may have had the second round, and the ends that it caused there may take any time to be heard of.
func (l *Lobby) markHalfCancelled(id uint64, by string) {
	if a := l.arrays[id]; a != nil && len(a.row.After) > 0 {
		a.row.HalfCancelledBy = by
		l.save(a)
	} else if job, ok := l.changeable(id); ok && len(job.Ticket.GetAfter()) > 0 {
		t := revised(job.Ticket)
		t.HalfCancelledBy = by
		l.host.Note(id, "a cancel by "+by+" was begun, and not finished")
		l.host.SetTicket(id, t)
	}
}

// canceller returns a user whose sweep is to cancel an owner's job or array, or "".
func (ss *sweeps) canceller(id uint64, owner string) string {
	for _, s := range ss.all {
		if s.Request.Cancel && s.names(id, owner) {
			return s.User
		}
	}
	return ""
}
