package sim

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

// LiveRows returns the keys of the live rows of a group's leader, in order.
func (s *Sim) LiveRows(group int) []core.Key {
	if p := s.full.leader(group); p != nil {
		return slices.Sorted(maps.Keys(p.life.rows))
	}
	return nil
}

func (l *life) newAgent(env core.AgentEnv) core.StateMachine {
	if l.machine != nil {
		l.agent = l.newScriptedAgent(env)
	} else {
		l.agent = agent.New(env, l.facility.Site.Group(l.facility.Local(l.addr.Group)), l.addr.Agent, nil)
	}
	if l.sim.options.Files != nil {
		l.agent.SetCopier(copier{l})
	}
	l.agent.UseArbiters(env, l.facility.Site.Group(l.facility.Local(l.addr.Group)), l.addr.Agent)
	return loggedAgent{loggedStateMachine{l.agent, l}, l.agent}
}

type loggedAgent struct {
	loggedStateMachine
	core.Neighbour
}

func (l *life) newScheduler(env core.SchedulerEnv) core.Scheduler {
	l.rows = map[core.Key]bool{}
	scheduler := l.sim.newScheduler(&observedEnv{SchedulerEnv: env, life: l}, l.addr.Group)
	return observedScheduler{loggedStateMachine{scheduler, l}, scheduler}
}

// loggedStateMachine logs what a state machine is told.
type loggedStateMachine struct {
	core.StateMachine
	life *life
}

func (m loggedStateMachine) Connected(peer core.Peer) {
	m.logSession("opens", peer)
	m.StateMachine.Connected(peer)
}

func (m loggedStateMachine) Disconnected(peer core.Peer) {
	m.logSession("ends", peer)
	m.StateMachine.Disconnected(peer)
}

func (m loggedStateMachine) Receive(peer core.Peer, msg *wire.Message) {
	m.life.sim.logMessage(global(m.life.facility, core.Addr{Peer: peer}).Peer, m.life.addr, msg)
	m.StateMachine.Receive(peer, msg)
}

func (m loggedStateMachine) logSession(verb string, peer core.Peer) {
	sim := m.life.sim
	sim.logf("%s %s a session with %s", m.life.actor.name, verb, sim.name(global(m.life.facility, core.Addr{Peer: peer})))
}

// observedScheduler and observedEnv keep the list of a leader's live rows.
type observedScheduler struct {
	loggedStateMachine
	scheduler core.Scheduler
}

func (s observedScheduler) Load(key core.Key, value []byte) error {
	s.life.rows[key] = true
	return s.scheduler.Load(key, value)
}

func (s observedScheduler) Start() {
	s.life.ledAt = s.life.sim.now
	s.life.sim.logf("%s starts its scheduler", s.life.actor.name)
	s.scheduler.Start()
	s.life.work = 0 // The followers have been told to wait for it.
}

func (s observedScheduler) Serve(call *core.Call) { s.scheduler.Serve(call) }

type observedEnv struct {
	core.SchedulerEnv
	life   *life
	latest core.Time
}

func (e *observedEnv) Put(key core.Key, row proto.Message) {
	e.life.work++
	if key.Live() {
		e.life.rows[key] = true
	}
	e.SchedulerEnv.Put(key, row)
}

func (e *observedEnv) Delete(key core.Key) {
	e.life.work++
	delete(e.life.rows, key)
	e.SchedulerEnv.Delete(key)
}

// Now checks that a scheduler's time never goes back.
func (e *observedEnv) Now() core.Time {
	now := e.SchedulerEnv.Now()
	if now < e.latest {
		e.life.sim.fail("site time went back by %v on %s", e.latest.Sub(now), e.life.actor.name)
	}
	e.latest = now
	e.life.sim.noteSiteTime(e.life.addr.Group, now.Add(-e.life.facility.Ahead))
	return now
}
