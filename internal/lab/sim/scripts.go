package sim

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/lab/record"
	"tutti/internal/lab/scriptsim"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/agent"
	"tutti/internal/text/hostlist"
)

// With scripts, an agent is only one of its machine's processes. A fault that names nodes, and a power cut, strike the
// whole machine. Any other strikes the agent, and leaves its scripts running. Wipe and Rollback take its folder.

// KillWatchdogs is a fault for machines with scripts. It leaves their agents alone.
const KillWatchdogs = "kill_watchdogs"

// clearingGap is how often an agent that is starting looks for what its last incarnation has left.
const clearingGap = 20 * time.Millisecond

// A Start is a process as it begins. Its Work is in seconds, and zero if it has no end of its own.
type Start struct {
	Agent core.Addr
	*record.Process
	Work float64
}

// OnStart calls then as an event after each process has started, until Heal.
func (s *Sim) OnStart(then func(Start)) { s.full.onStart = append(s.full.onStart, then) }

// Restart asks for one piece's script to be started again. Its job must have a number.
func (s *Sim) Restart(job uint64, piece int) {
	request := &tuttiv1.SignalRequest{Id: job, Piece: new(int32(piece)), Signal: &tuttiv1.Signal{Restart: true}, Key: s.newKey()}
	exchange(s, core.GroupOf(job), admin, request, func(_ proto.Message, e record.Exchange) { s.builder.Restarted(job, piece, e) })
}

// addMachines gives each agent one. Its prolog and epilog are those of the backlog's last line for its first node.
func (f *full) addMachines() {
	world := scriptsim.NewWorld(f.options.Seed)
	backlog, _ := f.trace.Split()
	for _, cluster := range f.site.Clusters {
		for i, p := range f.agents[cluster.Group] {
			p.machine = world.NewMachine(machineHost{p}, cluster)
			for _, line := range backlog {
				nodes, _ := hostlist.Expand(line.Prolog) // Playing the line reports a bad list.
				if slices.Contains(nodes, cluster.Nodes[cluster.Agents[i].Nodes[0]].Name) {
					p.machine.Prolog, p.machine.Epilog = agent.TakesOf(line.Takes), agent.TakesOf(line.Epilog)
				}
			}
		}
	}
}

// awaitsMachine reports whether an agent cannot start yet, and then has it try again.
func (p *process) awaitsMachine() bool {
	if p.machine == nil || p.machine.Clear() {
		return false
	}
	p.downs++
	p.sim.delay(clearingGap, p.revive)
	return true
}

// newScriptedAgent drops the agent's account of runs and chores, since the machine gives the true one.
func (l *life) newScriptedAgent(env core.Env) *agent.Agent {
	scripts := l.machine.Open(l.post)
	a := agent.New(silentEnv{env}, l.facility.Site.Group(l.facility.Local(l.addr.Group)), l.addr.Agent, scripts)
	a.SetChores(scripts.OpenChores())
	return a
}

type silentEnv struct{ core.Env }

func (silentEnv) Witnessing() bool { return false }

// sufferWithMachine is suffer for an agent with scripts. Whole says that the fault names its nodes.
func (p *process) sufferWithMachine(kind string, amount float64, whole bool) (undo func()) {
	undoMachine := func() {}
	switch {
	case kind == KillWatchdogs:
		p.machine.KillWatchdogs()
		return undoMachine
	case kind == PowerCut || kind == trace.Die:
		p.machine.Close()
		undoMachine = p.machine.PowerOff()
	case kind == trace.Pause && whole:
		undoMachine = p.machine.Pause()
	}
	undoAgent := p.suffer(kind, amount)
	switch kind {
	case trace.Wipe:
		p.machine.Wipe()
	case trace.Rollback:
		p.machine.RollBack()
	}
	p.machine.Retime()
	return func() {
		undoMachine()
		undoAgent()
		p.machine.Retime()
	}
}

// machineHost implements scriptsim.Host.
type machineHost struct{ *process }

func (h machineHost) Now() core.Time               { return h.sim.now }
func (h machineHost) Seconds() float64             { return h.sim.Now() }
func (h machineHost) Mono() core.Time              { return h.clock.mono(h.sim.now) }
func (h machineHost) When(due core.Time) core.Time { return h.clock.when(due, h.sim.now) }

func (h machineHost) Set(timer *timers.Timer, at core.Time, fire func()) {
	if at == core.Never {
		h.sim.events.Stop(timer)
	} else {
		h.sim.events.Set(timer, at, fire)
	}
}

func (h machineHost) Reaches(other scriptsim.Host) bool {
	return !h.sim.blocked(h.process, other.(machineHost).process)
}

func (h machineHost) Ails(node string, how agent.Ailment) bool {
	return h.sim.sicknesses[slices.Index(trace.Sicknesses, string(how))].failures[node] > 0
}

func (h machineHost) JobID(job uint64) uint64 { return h.facility.Witness(&wire.Witness{Job: job}).Job }

func (h machineHost) Witness(w *wire.Witness) {
	w.At, w.Group, w.Agent = int64(h.sim.now), int32(h.facility.Local(h.addr.Group)), int32(h.addr.Agent)
	h.sim.witness(h.facility.Witness(w))
}

func (h machineHost) Record(p *record.Process, work float64) {
	h.sim.builder.Process(p)
	for _, then := range h.sim.onStart {
		h.sim.at(h.sim.now, func() {
			if !h.sim.stopped {
				then(Start{h.addr, p, work})
			}
		})
	}
}

func (h machineHost) Logf(format string, args ...any) {
	if h.sim.options.Log != nil {
		h.sim.logf("MACHINE "+h.actor.name+": "+format, args...)
	}
}
