package fleet

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scheduling/jobspec"
)

// An actor stands for the watchdog of one share. It keeps the terms of its order, and otherwise
// does what a test says.
type actor struct {
	stubborn
	w     *world
	host  *host
	order *wire.StartShare
	state *wire.ShareState
	// grace is how long its processes outlast its outcome.
	grace time.Duration
	// refusal, if set, is why it will not start.
	refusal string
	// stalled keeps it from obeying orders.
	stalled bool
	dead    bool
	// busy says that it runs tasks for the script. An unanswered one hears from no node at its exit.
	busy, unanswered bool
	fence            agent.Fence
	roster           *wire.Roster
	cast             *[]*actor
}

// withActors has one node on each agent.
func withActors(w *world) (actors []*actor) {
	for _, h := range w.hosts {
		a := &actor{w: w, host: h, cast: &actors}
		w.cut(h)
		h.agent = agent.New(h.env, w.cluster, h.number, a)
		w.connect(h)
		actors = append(actors, a)
	}
	w.pass(time.Second)
	return actors
}

func (a *actor) now() core.Time { return a.w.now.Add(a.host.ahead) }

func (a *actor) at(t core.Time, f func()) { a.w.at(max(a.w.now, t.Add(-a.host.ahead)), f) }

func (a *actor) tell(change func(*wire.ShareState)) {
	a.w.onHost(a.host, func() {
		change(a.state)
		a.news = append(a.news, a.state)
	})
}

// Adopt serves an agent that has restarted.
func (a *actor) Adopt() []*wire.StartShare {
	if a.order == nil {
		return nil
	}
	return []*wire.StartShare{a.order}
}

// Knock finds an endpoint open for as long as its share stands by, unless its machine is dead.
func (a *actor) Knock(endpoint *wire.Endpoint, opened func()) {
	if a.isOpen(endpoint) {
		a.w.after(time.Millisecond, func() { a.w.onHost(a.host, opened) })
	}
}

func (a *actor) isOpen(endpoint *wire.Endpoint) bool {
	return slices.ContainsFunc(*a.cast, func(other *actor) bool {
		return other.state.GetEndpoint().GetAddress() == endpoint.Address && other.state.Stopped == 0 && !other.dead
	})
}

func (a *actor) Cue(*wire.CueShare) {}

func (a *actor) Introduce(roster *wire.Roster) {
	if len(roster.Endpoints) > 0 {
		a.roster = roster
	}
}

func (a *actor) Renew(renewal *wire.Renewal) { a.fence = a.fence.With(agent.Granted(renewal)) }

// enforce stops it at its lease or its limit, as that stands when it comes.
func (a *actor) enforce() {
	cutoff, outcome := agent.Cutoff(a.order, core.Time(a.state.Started), a.state, a.fence)
	if a.now() < cutoff {
		a.at(min(cutoff, a.now().Add(24*time.Hour)), a.enforce) // A frozen one has none.
	} else if a.state.Stopped == 0 {
		a.state.HadTasks = a.busy && outcome == wire.Outcome_OUTCOME_TIMEOUT
		a.stop(outcome, "", false)
	}
}

func (a *actor) Extend(*wire.ExtendShare) {}

func (a *actor) Start(order *wire.StartShare) {
	a.order, a.state = order, &wire.ShareState{Share: order.Share, Phase: wire.ShareState_PHASE_WAITING, Lease: order.Lease}
	a.at(max(a.now(), agent.Opening(order)), func() {
		if a.now() > core.Time(order.Window.Closes) {
			a.refusal = agent.TooLate
		}
		if a.refusal != "" || a.state.Stopped != 0 {
			a.stop(wire.Outcome_OUTCOME_NOT_STARTED, a.refusal, false)
			return
		}
		a.tell(func(s *wire.ShareState) {
			s.Phase, s.Ran, s.Started = wire.ShareState_PHASE_RUNNING, true, int64(a.now())
			if !jobspec.RunsScript(order.Task) {
				s.Endpoint = &wire.Endpoint{Address: fmt.Sprint("host", a.host.number)}
			}
		})
		a.enforce()
	})
}

func (a *actor) Kill(order *wire.KillShare) {
	if !a.stalled {
		a.at(a.now(), func() { a.stop(order.Outcome, "", true) })
	}
}

func (a *actor) exit(code int32) {
	if a.state.Stopped == 0 {
		shut := func(endpoint *wire.Endpoint) bool { return !a.isOpen(endpoint) }
		a.state.ExitCode, a.state.Whole = code, !a.unanswered && a.roster != nil && !slices.ContainsFunc(a.roster.Endpoints[1:], shut)
		a.stop(agent.Verdict(code), "", false)
	}
}

func (a *actor) shutDown() { a.stop(wire.Outcome_OUTCOME_NODE_FAILURE, "it was shut down", false) }

func (a *actor) stop(outcome wire.Outcome, detail string, killed bool) {
	if a.state.Stopped != 0 {
		return
	}
	grace := a.grace
	if !a.state.Ran {
		outcome, grace = wire.Outcome_OUTCOME_NOT_STARTED, 0
	}
	a.tell(func(s *wire.ShareState) {
		s.Stopped, s.Outcome, s.Detail, s.Killed = int64(a.now()), outcome, detail, killed
		if jobspec.RunsScript(a.order.Task) && (killed || jobspec.Lost(outcome)) {
			s.ExitCode = cmp.Or(s.ExitCode, 143)
		}
	})
	a.at(a.now().Add(grace), func() {
		a.tell(func(s *wire.ShareState) { s.Phase, s.Ended = wire.ShareState_PHASE_ENDED, int64(a.now()) })
	})
}
