package agent

import (
	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/hostlist"
)

// A share is some nodes of one run. Its phase only moves forward.
type share struct {
	job   uint64
	nodes []int32
	order *wire.StartShare // nil while it is only armed
	state *wire.ShareState
	// late is the order to arm one that prepares its own nodes.
	late *wire.ArmShare
	// scripted shares belong to a watchdog, and have no timer.
	scripted bool
	timer    timers.Timer
	// fence is that of a share without a script, and thawed when it last went on.
	fence   Fence
	short   ShortFence
	thawed  core.Time
	killAt  core.Time // when the grace of such a share ends, once it has been stopped
	changed bool
	waited  core.Time // how long it ran before its cue
	hosts   string    // nodes as a host list, once a witness has needed it
	// following is set while heartbeats renew its short fence. LastBeat is the latest that has, and lastWord counts vouches too.
	following          bool
	lastBeat, lastWord core.Time
}

func (s *share) snapshot() *wire.ShareState { return proto.CloneOf(s.state) }

// fate returns how a running share without a script ends, if nothing changes.
func (s *share) fate() (at core.Time, outcome wire.Outcome, exitCode int32) {
	at, outcome = Cutoff(s.order, core.Time(s.state.Started), s.state, s.fence)
	span, exitCode, _ := s.work()
	if exits := s.afterWorking(span, at); exits != core.Never {
		return exits, Verdict(exitCode), exitCode
	}
	return max(at, s.thawed), outcome, 0
}

// freezesFirst reports whether such a share comes to its fence before its end.
func (s *share) freezesFirst() bool {
	end, _, _ := s.fate()
	return s.state.FrozenAt == 0 && s.fenceAt() < end
}

func (a *Agent) wakeAt(s *share, at core.Time) {
	a.timers.Set(&s.timer, at, func() { a.wake(s) })
}

// wake takes a share's next step, which may be long overdue after a pause. A
// simulated run goes on while its agent is paused, but nothing starts one.
func (a *Agent) wake(s *share) {
	now := a.env.Now()
	switch {
	case s.state.Stopped != 0:
		a.end(s, s.graceEnds(), s.state.Outcome)
	case s.state.Ran && s.readyAt() != core.Never:
		a.setReady(s, s.readyAt())
		a.awaitEnd(s)
	case s.state.Ran && s.freezesFirst():
		a.freeze(s, s.fenceAt())
		a.awaitEnd(s)
	case s.state.Ran:
		at, outcome, exitCode := s.fate()
		s.state.ExitCode = exitCode
		if outcome == wire.Outcome_OUTCOME_NODE_FAILURE {
			s.state.Detail = jobspec.CutShort
		}
		if outcome == wire.Outcome_OUTCOME_FAILED {
			_, _, s.state.Detail = s.work()
		}
		if outcome == Verdict(exitCode) {
			a.end(s, at, outcome)
		} else {
			a.windDown(s, at, outcome)
		}
	case s.order == nil:
		a.refuse(s, "no order to start came in time")
	case now > core.Time(s.order.Window.Closes):
		a.refuse(s, TooLate)
	case a.refuseUnready(s):
	case len(a.sickAmong(s.nodes)) > 0:
		a.misfire(s)
	default:
		a.begin(s, now)
		a.awaitEnd(s)
	}
}

func (a *Agent) awaitEnd(s *share) {
	if s.state.Stopped != 0 {
		a.wakeAt(s, s.graceEnds())
		return
	}
	at, _, _ := s.fate()
	if s.freezesFirst() {
		at = s.fenceAt()
	}
	a.wakeAt(s, min(at, s.readyAt()))
}

// stop ends a share before its time. Without a detail, that is on its scheduler's order.
func (a *Agent) stop(s *share, order *wire.KillShare, detail string) {
	switch {
	case s.state.Phase == wire.ShareState_PHASE_ENDED:
	case s.scripted:
		s.state.Detail = detail
		a.scripts.Kill(order)
	case s.state.Stopped != 0:
		if detail != "" || order.AtOnce {
			a.end(s, a.env.Now(), s.state.Outcome)
		}
	case s.state.Ran:
		if s.state.Detail, s.state.Killed = detail, detail == ""; s.state.Killed && !order.AtOnce {
			a.windDown(s, a.env.Now(), order.Outcome)
		} else {
			a.end(s, a.env.Now(), order.Outcome)
		}
	default:
		a.refuse(s, detail)
	}
}

// refuse ends a share that has not started.
func (a *Agent) refuse(s *share, detail string) {
	s.state.Detail = detail
	a.end(s, a.env.Now(), wire.Outcome_OUTCOME_NOT_STARTED)
}

func (a *Agent) begin(s *share, at core.Time) {
	s.state.Phase, s.state.Ran, s.state.Started = wire.ShareState_PHASE_RUNNING, true, int64(at)
	a.witness(s, wire.Witness_KIND_RUN_STARTED, at)
	a.mention(s)
}

func (a *Agent) end(s *share, at core.Time, outcome wire.Outcome) {
	s.state.Phase, s.state.Ended, s.state.Outcome = wire.ShareState_PHASE_ENDED, int64(at), outcome
	Unfreeze(s.state, at)
	a.timers.Stop(&s.timer)
	if s.state.Port != 0 {
		a.scripts.Release(s.state.Share)
	}
	var left []*node
	for _, i := range s.nodes {
		if n := a.nodes[i]; n != nil && n.share == s {
			n.share, left = nil, append(left, n)
		}
	}
	if s.state.Ran {
		a.witness(s, wire.Witness_KIND_RUN_ENDED, at)
	}
	a.vacate(s, left)
	a.mention(s)
}

func (a *Agent) witness(s *share, kind wire.Witness_Kind, at core.Time) {
	if !a.env.Witnessing() {
		return
	}
	if s.hosts == "" {
		s.hosts = a.hostList(s.nodes)
	}
	a.env.Witness(&wire.Witness{
		Kind: kind, At: int64(min(at-a.env.Now(), 0)),
		Job: s.job, Attempt: s.order.Attempt, Piece: s.order.Task.GetPiece(),
		Nodes: s.hosts, Lost: s.order.Replaces, Outcome: s.state.Outcome, Restarts: jobspec.RestartsOf(s.order),
	})
}

func (a *Agent) hostList(nodes []int32) string {
	names := make([]string, 0, len(nodes))
	for _, i := range nodes {
		if a.nodes[i] != nil {
			names = append(names, a.nodes[i].name)
		}
	}
	return hostlist.Compress(names)
}
