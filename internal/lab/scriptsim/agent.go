package scriptsim

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/watch"
)

// firstPort is where a machine begins to number its scripts' ports.
const firstPort = 20000

// An Agent is what one incarnation of an agent has of its machine. It implements agent.Scripts.
type Agent struct {
	*Machine
	// post runs an event as part of a later batch of that incarnation.
	post    func(event func())
	adopted []*wire.StartShare
	news    []*wire.ShareState
}

// Open follows a Clear that has succeeded. Close comes before the next.
func (m *Machine) Open(post func(event func())) *Agent {
	a := &Agent{Machine: m}
	a.post = func(event func()) {
		m.after(m.world.moment(), func() { post(event) })
	}
	m.agent = a
	for _, id := range slices.Sorted(maps.Keys(m.disk.scripts)) {
		f := m.disk.scripts[id]
		a.adopted = append(a.adopted, f.order)
		if s := m.watchdogOf(id); s != nil {
			s.asked = watch.Request{}
			a.news = append(a.news, s.shown.news())
		} else {
			a.news = append(a.news, m.conclude(f))
		}
	}
	return a
}

// Close follows the agent's death.
func (m *Machine) Close() { m.agent = nil }

// news returns what an agent makes of a report.
func (r report) news() *wire.ShareState {
	state := proto.CloneOf(r.state)
	if r.calling {
		watch.Foretell(state)
	}
	return state
}

// conclude returns the end of a share whose watchdog has gone.
func (m *Machine) conclude(f *folder) *wire.ShareState {
	state, died := proto.CloneOf(f.report.state), f.pulse
	if f.boot != m.boot {
		died = m.host.Mono()
		watch.Reboot(state, f.pulse, died)
	}
	if state.Phase != wire.ShareState_PHASE_ENDED {
		if f.boot == m.boot {
			watch.SetEnd(state, f.pulse)
		}
		watch.Infer(state, died)
		f.report = report{state: proto.CloneOf(state)}
	}
	return state
}

// show passes a state on to the agent, if one runs.
func (m *Machine) show(state *wire.ShareState) {
	if a := m.agent; a != nil {
		a.news = append(a.news, state)
		a.post(func() {})
	}
}

// News implements agent.Scripts.
func (a *Agent) News() []*wire.ShareState {
	news := a.news
	a.news = nil
	return news
}

// Adopt implements agent.Scripts.
func (a *Agent) Adopt() []*wire.StartShare { return a.adopted }

// Reserve implements agent.Scripts.
func (a *Agent) Reserve(_ uint64, _ string, wanted int32) int32 {
	if wanted != 0 {
		return wanted
	}
	a.ports++
	return firstPort + a.ports
}

// Release implements agent.Scripts.
func (*Agent) Release(uint64) {}

// Start implements agent.Scripts.
func (a *Agent) Start(order *wire.StartShare) {
	s := a.newShare(order, a.hostList(order.Nodes), nil)
	a.disk.scripts[order.Share] = &folder{order: order, boot: a.boot, report: s.shown, synced: s.shown}
}

// tell has a share's watchdog do something, if it lives.
func (a *Agent) tell(id uint64, event func(*share)) {
	if s := a.watchdogOf(id); s != nil {
		s.tell(func() { event(s) })
	}
}

func (a *Agent) ask(id uint64, more watch.Request) {
	if s := a.watchdogOf(id); s != nil {
		s.ask(more)
	}
}

// Extend implements agent.Scripts.
func (a *Agent) Extend(order *wire.ExtendShare) {
	a.ask(order.Share, watch.Request{Lease: order.Lease})
}

// Renew implements agent.Scripts.
func (a *Agent) Renew(renewal *wire.Renewal) {
	a.ask(renewal.Share, watch.Renewing(renewal))
}

// Kill implements agent.Scripts.
func (a *Agent) Kill(order *wire.KillShare) {
	a.ask(order.Share, watch.Request{Kill: order.Outcome, AtOnce: order.AtOnce})
	if !order.Deferred {
		a.tell(order.Share, func(s *share) { s.rules.Unneeded() })
	}
}

// Prolong implements agent.Scripts.
func (a *Agent) Prolong(order *wire.ProlongShare) {
	a.tell(order.Share, func(s *share) {
		if order.Limit > s.rules.State().Limit {
			s.rules.Prolong(order.Limit)
		}
	})
}

// Introduce implements agent.Scripts.
func (a *Agent) Introduce(roster *wire.Roster) {
	switch s := a.watchdogOf(roster.Share); {
	case s == nil:
	case len(roster.Endpoints) > 0:
		s.roster = roster
	case roster.Swaps > s.roster.GetSwaps():
		s.roster = nil
	}
}

// Cue implements agent.Scripts.
func (a *Agent) Cue(order *wire.CueShare) {
	a.tell(order.Share, func(s *share) {
		if order.Begin && s.order.Task.Waits {
			s.rules.Cue()
		}
	})
}

// Signal implements agent.Scripts. No program heeds its owner's signals.
func (*Agent) Signal(*wire.SignalShare) {}

// Visit implements agent.Scripts. Nobody visits.
func (*Agent) Visit(*wire.Visit, uint64) {}

// Check implements agent.Scripts. The agent knows which of its nodes are sick.
func (a *Agent) Check(_ *wire.StartShare, done func(*wire.Checked)) {
	a.post(func() { done(&wire.Checked{}) })
}

// Knock implements agent.Scripts.
func (a *Agent) Knock(endpoint *wire.Endpoint, opened func()) {
	if s := a.world.endpoints[endpoint.GetAddress()]; s != nil && s.takesCall(a.Machine) {
		a.post(opened)
	}
}

// FindReceipt implements agent.Scripts.
func (a *Agent) FindReceipt(blank *wire.Receipt, done func(wire.Finding, *wire.ShareState)) {
	finding, exit := wire.Finding_FINDING_NONE, a.world.receipts[blank.Share]
	if exit != nil {
		finding = wire.Finding_FINDING_FOUND
	}
	a.host.Logf("looks for the receipt of job %d: %v", blank.Job, exit)
	a.post(func() { done(finding, exit) })
}

// Forget implements agent.Scripts.
func (a *Agent) Forget(id uint64) {
	if f := a.disk.scripts[id]; f != nil && f.process != nil {
		f.process.Saved = new(a.host.Seconds())
	}
	if f := a.disk.scripts[id]; f != nil && f.receipted {
		delete(a.world.receipts, id)
	}
	delete(a.disk.scripts, id)
}
