package lobby

import (
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
)

// A change to the jobs of several schedulers is prepared on all before it is made on any. So
// what it ends or frees on one cannot start a job that it names on another.

const (
	// lapseTick is the unit in which a sweep's wait is counted, so that a leader's pause uses up only one.
	lapseTick = time.Second
	// firstAskGap is how soon a cancel that is about to lapse asks the other schedulers again. It doubles.
	firstAskGap = 50 * time.Millisecond
	// lapsedLife is how long a lapsed cancel is remembered. Other schedulers may have had its second
	// round, and an outage can delay the news of what that ended.
	lapsedLife = 10 * time.Minute
)

// prepared reports whether a sweep's second round has yet to come.
func (s *sweep) prepared() bool { return s.Request.Step == tuttiv1.ChangeRequest_STEP_PREPARE }

// deferred reports whether a sweep changes nothing until then.
func (s *sweep) deferred() bool { return s.prepared() && jobspec.Withdraws(s.Request) }

// lapsed reports whether a sweep is a cancel whose second round has not come in time. It has
// changed nothing, and its jobs no longer stay. It counts only for [sweeps.canceller].
func (s *sweep) lapsed() bool { return s.Request.Step == tuttiv1.ChangeRequest_STEP_ABANDON }

// setStep follows a later round, or the lack of one.
func (l *Lobby) setStep(s *sweep, step tuttiv1.ChangeRequest_Step) {
	if s.Request.Step != step {
		l.timers.Stop(&s.lapse)
		s.Request.Step = step
		l.saveSweep(s)
	}
}

func (l *Lobby) awaitSecondRound(s *sweep, left time.Duration) {
	switch {
	case left > 0:
		if s.deniedBy = nil; s.lapsed() && left%jobspec.PreparedLife == 0 {
			l.askFellows(s) // One may have had its second round late.
		}
		l.timers.Set(&s.lapse, l.env.Now().Add(lapseTick), func() { l.awaitSecondRound(s, left-lapseTick) })
	case s.Request.Cancel && !s.lapsed() && !l.askFellows(s):
		wait := min(firstAskGap-left, lapseTick)
		l.timers.Set(&s.lapse, l.env.Now().Add(wait), func() { l.awaitSecondRound(s, left-wait) })
	case s.Request.Cancel && !s.lapsed():
		l.setStep(s, tuttiv1.ChangeRequest_STEP_ABANDON)
		l.awaitSecondRound(s, lapsedLife)
		l.host.Resume()
	default:
		l.abandon(s)
	}
}

// abandon lets a prepared sweep's jobs start again. What it has begun to change, it finishes.
func (l *Lobby) abandon(s *sweep) {
	if s.deferred() || s.lapsed() {
		l.drop(s)
	} else {
		l.setStep(s, 0)
		l.pursue(s)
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
