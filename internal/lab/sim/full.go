package sim

import (
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/agent"
)

// warmUpLimit bounds the time that a new site takes to serve.
const warmUpLimit = time.Minute

// full runs every replica and agent as a process on a machine of its own.
type full struct {
	*Sim
	// replicas and agents are by group, and then by number - 1.
	replicas, agents [][]*process
	// hints holds the replica that each user tries first, and firstLeaders the
	// one for a user who has not yet asked the group anything.
	hints        map[clientOf]int
	firstLeaders []int
	cuts         []*cut
	weather      []*Weather
	// arrivals holds when the last envelope on each path arrives.
	arrivals map[[2]*process]core.Time
	// readings are by group.
	readings [][]siteReading
	onStart  []func(Start)
}

func newFull(sim *Sim) *full {
	groups := sim.site.Groups()
	f := &full{
		Sim: sim, replicas: make([][]*process, groups), agents: make([][]*process, groups),
		hints: map[clientOf]int{}, firstLeaders: make([]int, groups),
		arrivals: map[[2]*process]core.Time{}, readings: make([][]siteReading, groups),
	}
	for group := range groups {
		for i := range sim.site.Replicas(group) {
			f.replicas[group] = append(f.replicas[group], f.newProcess(core.Addr{Peer: core.Peer{Group: group}, Replica: i + 1}))
		}
	}
	for _, cluster := range sim.site.Clusters {
		for i := range cluster.Agents {
			addr := core.Addr{Peer: core.Peer{Group: cluster.Group, Agent: i + 1}}
			f.agents[cluster.Group] = append(f.agents[cluster.Group], f.newProcess(addr))
		}
	}
	if sim.options.Scripts != nil {
		f.addMachines()
	}
	return f
}

// warmUp starts every process, waits for the site to serve, and picks the
// trace's zero. The last second lets every session open.
func (f *full) warmUp() {
	f.each(func(p *process) { f.delay(f.draw(0, 20*time.Millisecond), p.install) })
	serving := func() bool {
		for group := range f.replicas {
			if f.leader(group) == nil {
				return false
			}
		}
		return true
	}
	if !f.run(f.now.Add(warmUpLimit), serving) {
		f.fail("a new site had no leaders after %v", warmUpLimit)
	}
	f.zero = epoch.Add(f.now.Sub(epoch).Truncate(time.Second) + 2*time.Second)
	// A redirect would take time, and the backlog must take none.
	for group := range f.firstLeaders {
		if p := f.leader(group); p != nil {
			f.firstLeaders[group] = p.addr.Replica
		}
	}
}

func (f *full) each(visit func(*process)) {
	for group := range f.replicas {
		for _, p := range f.replicas[group] {
			visit(p)
		}
		for _, p := range f.agents[group] {
			visit(p)
		}
	}
}

func (f *full) process(addr core.Addr) *process {
	if addr.Agent != 0 {
		return f.agents[addr.Group][addr.Agent-1]
	}
	return f.replicas[addr.Group][addr.Replica-1]
}

// leader returns the replica whose scheduler started last, if it still serves.
func (f *full) leader(group int) *process {
	var leader *process
	for _, p := range f.replicas[group] {
		if p.life != nil && p.life.replica.Serving() && (leader == nil || p.life.ledAt > leader.life.ledAt) {
			leader = p
		}
	}
	return leader
}

func (f *full) onAgent(peer core.Peer, change func(*agent.Agent)) {
	if l := f.process(core.Addr{Peer: peer}).life; l != nil {
		l.post(func() { change(l.agent) })
	}
}

// CopyDisks keeps the disks as they are now, for a rollback to return to. Start
// calls it at the trace's zero.
func (s *Sim) CopyDisks() {
	s.full.each(func(p *process) {
		if p.disk != nil {
			p.disk.copy()
		} else if p.machine != nil {
			p.machine.CopyDisk()
		}
	})
}

func (f *full) close() {
	f.each(func(p *process) {
		if l := p.life; l != nil {
			p.life = nil
			l.close()
		}
	})
}

// draw returns a duration in [least, most].
func (s *Sim) draw(least, most time.Duration) time.Duration {
	return least + time.Duration(s.random.Int64N(int64(most-least)+1))
}

// Whole reports whether each of a group's replicas is up and holds all that it
// ever acknowledged, so that the group can afford a bad disk.
func (s *Sim) Whole(group int) bool { return s.Recovered(s.Pick(group, trace.AllReplicas)...) }

// Recovered reports whether that is so of some replicas.
func (s *Sim) Recovered(replicas ...core.Addr) bool {
	return !slices.ContainsFunc(s.full.processesAt(replicas), func(p *process) bool {
		return p.life == nil || !p.life.replica.Recovered()
	})
}

// Leader returns the replica that serves a group, if any does.
func (s *Sim) Leader(group int) (core.Addr, bool) {
	if p := s.full.leader(group); p != nil {
		return p.addr, true
	}
	return core.Addr{}, false
}
