package agent

import (
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// A share that needs other pieces starts with them, under the same window, lease and limit. Only its work
// waits for a cue. A watchdog sees to that for a script, and the rest of this file for a share without one.

func (a *Agent) cue(order *wire.CueShare) {
	switch s := a.shares[order.Share]; {
	case s == nil || s.order == nil || s.state.Phase == wire.ShareState_PHASE_ENDED:
	case s.scripted:
		a.scripts.Cue(order)
	case order.Begin && !s.state.Begun:
		now := a.env.Now()
		a.setBegun(s, now)
		if s.state.Ran {
			s.waited = now - core.Time(s.state.Started) - core.Time(FrozenFor(s.state, now))
			a.awaitEnd(s)
		}
	}
}

func (a *Agent) setBegun(s *share, at core.Time) {
	s.state.Begun, s.state.BegunAt = true, int64(at)
	a.witness(s, wire.Witness_KIND_RUN_BEGUN, at)
	a.mention(s)
}

func (a *Agent) setReady(s *share, at core.Time) {
	s.state.Ready, s.state.ReadyAt = true, int64(at)
	a.witness(s, wire.Witness_KIND_RUN_READY, at)
	a.mention(s)
}

// hearReadiness takes in what a watchdog says of its script's wait, and of its ready command.
func (a *Agent) hearReadiness(s *share, news *wire.ShareState) {
	if news.Begun && !s.state.Begun {
		a.setBegun(s, core.Time(news.BegunAt))
	}
	if news.Ready && !s.state.Ready {
		a.setReady(s, core.Time(news.ReadyAt))
	}
	s.state.LastWords = news.LastWords
}

// afterWorking returns when a running share will have worked for so long, or core.Never if that is past its cutoff.
func (s *share) afterWorking(span int64, cutoff core.Time) core.Time {
	resumed := core.Time(s.state.Started+s.state.FrozenFor) + s.waited
	if s.state.FrozenAt != 0 || s.order.Task.GetWaits() && !s.state.Begun || core.Time(span) > cutoff-resumed {
		return core.Never
	}
	return resumed + core.Time(span)
}

// work returns how long a share works if nothing stops it, and how it then exits.
func (s *share) work() (span int64, exitCode int32, detail string) {
	task := s.order.Task
	switch terms := task.GetReadiness(); {
	case terms.GetAfter() <= min(terms.GetLimit(), task.GetRuntime()):
	case terms.Limit < task.Runtime:
		return terms.Limit, 1, jobspec.NotReadyWithin(terms)
	case task.ExitCode == 0:
		return task.Runtime, 1, jobspec.NotReadyAtExit
	}
	if task.GetRuntime() == task.GetLimit() {
		return limitOf(s.order, s.state), task.GetExitCode(), ""
	}
	return task.GetRuntime(), task.GetExitCode(), ""
}

// readyAt returns when a running share is yet to become ready, or core.Never.
func (s *share) readyAt() core.Time {
	terms := s.order.Task.GetReadiness()
	if terms == nil || s.state.Ready {
		return core.Never
	}
	end, _, _ := s.fate()
	return s.afterWorking(terms.After, min(end, s.fenceAt()))
}
