package agent

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// A machine that hears no scheduler cannot tell whether it is cut off, and its job is about
// to run elsewhere, or the schedulers are down, and nothing must be lost. So at its fence a
// share is frozen. Word from a scheduler then thaws or kills it.

// OldestRenewal is an age that the last renewal of a share does not reach while its agent is in touch.
const OldestRenewal = 2 * time.Minute

// A Fence is what the renewals of a share have granted.
type Fence struct {
	At       core.Time
	Overtime time.Duration
}

// FirstFence returns the fence with which a share starts.
func FirstFence(order *wire.StartShare) Fence {
	if order.Fence == 0 {
		return Fence{At: core.Never}
	}
	return Fence{At: core.Time(order.Fence)}
}

// With returns what two grants allow between them.
func (f Fence) With(other Fence) Fence {
	return Fence{max(f.At, other.At), max(f.Overtime, other.Overtime)}
}

// Granted returns what a renewal grants.
func Granted(renewal *wire.Renewal) Fence {
	return Fence{core.Time(renewal.Fence), time.Duration(renewal.Overtime)}
}

// FrozenFor returns how long a share has been frozen in all, at a time on its agent's clock.
func FrozenFor(state *wire.ShareState, now core.Time) time.Duration {
	if state.FrozenAt == 0 {
		return time.Duration(state.FrozenFor)
	}
	return time.Duration(state.FrozenFor) + max(0, now.Sub(core.Time(state.FrozenAt)))
}

// Unfreeze ends the time for which a share counts as frozen, if it does.
func Unfreeze(state *wire.ShareState, now core.Time) {
	state.FrozenAt, state.FrozenFor = 0, int64(FrozenFor(state, now))
}

func (a *Agent) renew(renewal *wire.Renewal) {
	s := a.shares[renewal.Share]
	if s == nil || s.order.GetFence() == 0 || s.state.Phase == wire.ShareState_PHASE_ENDED {
		return
	}
	a.grant(s, renewal)
	s.following = true
	a.followHeartbeats(s)
}

// fenceAt returns when a share without a script is frozen, as things stand.
func (s *share) fenceAt() core.Time { return min(s.fence.At, s.short.At) }

func (a *Agent) grant(s *share, renewal *wire.Renewal) {
	if s.scripted {
		a.scripts.Renew(renewal)
		return
	}
	now := a.env.Now()
	if s.fence = s.fence.With(Granted(renewal)); s.short.Take(ShortGranted(renewal), now, s.state) {
		a.mention(s)
	}
	if s.state.FrozenAt != 0 && now < s.fenceAt() {
		a.thaw(s, now)
	}
	if s.state.Ran {
		a.awaitEnd(s)
	}
}

func (a *Agent) freeze(s *share, at core.Time) {
	s.state.FrozenAt, s.following = int64(at), false
	a.witness(s, wire.Witness_KIND_RUN_FROZEN, at)
	a.mention(s)
}

func (a *Agent) thaw(s *share, at core.Time) {
	Unfreeze(s.state, at)
	s.thawed = at
	a.witness(s, wire.Witness_KIND_RUN_THAWED, at)
	a.mention(s)
}

// hearFence takes in what a watchdog says of its script's being frozen. One that was killed
// while it was frozen did not go on first.
func (a *Agent) hearFence(s *share, news *wire.ShareState) {
	if s.state.FrozenAt != 0 && s.state.FrozenAt != news.FrozenAt && news.Phase != wire.ShareState_PHASE_ENDED {
		a.thaw(s, a.env.Now())
	}
	if news.FrozenAt != 0 && s.state.FrozenAt == 0 {
		a.freeze(s, core.Time(news.FrozenAt))
	}
	s.state.FrozenAt, s.state.FrozenFor, s.state.Turn = news.FrozenAt, news.FrozenFor, news.Turn
}
