package daemon

import (
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/agent"
)

// Faults is everything that a test is doing to one process from within.
//
// A process that is started with hooks reads a Faults, as JSON, from its standard
// input before it does anything else, and again whenever they change. It answers
// each with one byte on standard output once it is in force. No socket or file
// leads to the hooks, so only whoever started the process can reach them.
type Faults struct {
	// Skew is added to the wall clock.
	Skew time.Duration
	// Boots counts the times that the machine is to have booted since the site started.
	Boots uint64
	// Islands lists the isolated sets that the process is in. It exchanges
	// nothing with clients, or with a process that any of them lacks.
	Islands [][]core.Addr
	// Down names an agent's failed nodes.
	Down []string
	// Sick names its sick nodes, by ailment. Prologs only ever grows.
	Sick    map[agent.Ailment][]string
	Prologs []Prolog
	// Simulated has the process run none of the admin's programs. It must be there from the start.
	Simulated bool
	// NoArbiters has an agent do without short fences, as if it could reach no other. The same holds for it.
	NoArbiters bool
	// Paused stops the loop of an agent that shares its process, and so cannot be sent a signal.
	Paused bool
}

// A Prolog gives some nodes a simulated one, and an epilog unless that is nil.
type Prolog struct {
	Nodes         []string
	Takes, Epilog *agent.Takes
}

// changeNodes does to an agent's nodes what is new since some earlier faults.
func (f *Faults) changeNodes(a *agent.Agent, was *Faults) {
	a.SetDown(without(was.Down, f.Down), false)
	a.SetDown(f.Down, true)
	for how, nodes := range was.Sick {
		a.SetAilment(without(nodes, f.Sick[how]), how, false)
	}
	for how, nodes := range f.Sick {
		a.SetAilment(nodes, how, true)
	}
	for _, p := range f.Prologs[len(was.Prologs):] {
		a.SetProlog(p.Nodes, p.Takes, p.Epilog)
	}
}

func (f *Faults) cutsOff(peer core.Addr) bool {
	return slices.ContainsFunc(f.Islands, func(island []core.Addr) bool { return !slices.Contains(island, peer) })
}
