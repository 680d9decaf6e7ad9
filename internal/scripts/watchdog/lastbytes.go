package watchdog

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scheduling/jobspec"
)

// A script has not ended until its last bytes are in their far readers' sockets. If its time is up first, its end says who may lack some.

// tellTunnels returns the news that it is given, less the ends that must wait for them.
func (s *Scripts) tellTunnels(news []*wire.ShareState) []*wire.ShareState {
	for i, state := range news {
		end, w := s.tunnels[state.Share], s.handles[state.Share]
		if end == nil {
			continue
		}
		end.Follow(state)
		_, hasPorter := end.(*tunnelPorter) // A pilot tells of a completion at once, and has its bridge wait instead.
		if hasPorter {
			state, _ = w.withUndelivered(state)
			news[i] = state
		}
		switch order := w.spec.Order; {
		case state.Phase != wire.ShareState_PHASE_ENDED:
		case hasPorter && state.Outcome == wire.Outcome_OUTCOME_COMPLETED && (!state.Killed || order.Task.Feeds):
			limit := agent.Limit(order, core.Time(state.Started), state, agent.Fence{}).Add(core.KillGrace / 2)
			news[i] = s.awaitLastBytes(w, state, func() bool { return Now() >= limit || w.givenUp.Load() })
		case jobspec.Foreseen(state.Outcome) && order.Task.Feeds: // It may have saved its work to a service, and has only its grace.
			killAt := agent.KillTime(order, state, agent.Fence{}, core.Time(state.Stopped))
			news[i] = s.awaitLastBytes(w, state, func() bool { return Now() >= killAt })
		}
	}
	return news
}

// withUndelivered adds that to the state of a script that has completed, if its end waits for that. It also reports whether any script's bytes may yet arrive.
func (w *handle) withUndelivered(state *wire.ShareState) (_ *wire.ShareState, pending bool) {
	if state.Outcome == wire.Outcome_OUTCOME_UNSPECIFIED && state.Exit == nil {
		return state, true
	}
	state = proto.CloneOf(state)
	state.Undelivered, pending = w.undelivered()
	if state.Killed && !w.spec.Order.Task.Feeds || state.Outcome != wire.Outcome_OUTCOME_COMPLETED && state.Exit.GetOutcome() != wire.Outcome_OUTCOME_COMPLETED {
		state.Undelivered = nil
	}
	return state, pending
}

// awaitLastBytes keeps an end back. It returns what to say meanwhile, which is as in a grace.
func (s *Scripts) awaitLastBytes(w *handle, end *wire.ShareState, timeIsUp func() bool) *wire.ShareState {
	meanwhile := func(end *wire.ShareState) *wire.ShareState {
		exited := proto.CloneOf(end)
		exited.Phase, exited.Ended = wire.ShareState_PHASE_RUNNING, 0
		return exited
	}
	closed := s.closeTunnels(end.Share)
	go func() {
		for told, nap, over := end, time.Millisecond, false; !s.isClosed(); nap = min(2*nap, longestNap) {
			state, pending := w.withUndelivered(end)
			if over || !pending || timeIsUp() {
				s.postEnd(w, state)
				return
			}
			if !slices.Equal(state.Undelivered, told.Undelivered) {
				told = state
				s.postEnd(w, meanwhile(state))
			}
			select {
			case <-closed:
				over = true
			case <-time.After(nap):
			}
		}
	}()
	return meanwhile(end)
}
