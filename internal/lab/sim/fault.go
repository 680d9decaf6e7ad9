package sim

import (
	"cmp"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/lab/trace"
)

// The faults that scripts and the explorer may use, beside those of a trace.
const (
	// PowerCut is a kill after which the machine boots again, with a new monotonic clock.
	PowerCut = "power_cut"
	// ShutDown is a kill with warning, as by SIGTERM.
	ShutDown = "shut_down"
	// Deaf loses what is sent to the processes, and Mute what they send.
	Deaf = "deaf"
	Mute = "mute"
	// Unlink cuts replicas off from other groups, but not from clients or agents.
	Unlink = "unlink"
	// Shun is an isolation that clients still get through.
	Shun = "shun"
	// CrowdedDisk has a disk report that it has no room. On a FullDisk, writes fail too.
	CrowdedDisk = "crowded_disk"
	FullDisk    = "full_disk"
	// SlowDisk adds `by` seconds to each write.
	SlowDisk = "slow_disk"
	// Drift has the monotonic clock gain `by` parts in a million.
	Drift = "drift"
	// BadWeather is the record's word for [Sim.Storm].
	BadWeather = "weather"
	// Severed is its word for [Sim.Sever].
	Severed = "sever"
)

// A fault is one that has begun.
type fault struct {
	line   *trace.Line
	from   core.Time
	struck []core.Addr
	// undo is nil once it has ended.
	undo func()
}

// Inject begins a fault or node failure now, whatever the line's time.
func (s *Sim) Inject(line *trace.Line) {
	switch {
	case line.Kind() == trace.KindFault:
		s.Strike(line, s.Pick(line.Group(s.site), line.Who)...)
	case line.Kind() == trace.KindNodeSick:
		s.begin(line, func() func() {
			return s.failNodes(s.sicknesses[slices.Index(trace.Sicknesses, line.How)], line.NodeSick)
		})
	case line.How != "":
		s.Strike(line, line.Agents(s.site)...)
	default:
		s.begin(line, func() func() { return s.failNodes(&s.outages, line.NodeDown) })
	}
}

// Pick returns the processes of a group that a fault line's `who` names. If the
// group has no leader, a follower stands in for it.
func (s *Sim) Pick(group int, who string) []core.Addr {
	leader := s.full.leader(group)
	chosen := slices.Clone(s.full.replicas[group])
	switch {
	case who == trace.WholeCluster && len(s.site.Facilities) > 0 && s.site.Group(group) == nil:
		for _, c := range s.site.FacilityOf(group).Clusters {
			chosen = slices.Concat(chosen, s.full.replicas[c.Group], s.full.agents[c.Group])
		}
	case who == trace.WholeCluster:
		chosen = append(chosen, s.full.agents[group]...)
	case who == trace.Leader && leader != nil:
		chosen = []*process{leader}
	case who == trace.OneAgent:
		chosen = s.pickOne(slices.Clone(s.full.agents[group]))
	case who != trace.AllReplicas:
		chosen = s.pickOne(slices.DeleteFunc(chosen, func(p *process) bool { return p == leader }))
	}
	addrs := make([]core.Addr, len(chosen))
	for i, p := range chosen {
		addrs[i] = p.addr
	}
	return addrs
}

// pickOne prefers a process that is up.
func (s *Sim) pickOne(processes []*process) []*process {
	down := func(p *process) bool { return p.life == nil }
	if slices.ContainsFunc(processes, func(p *process) bool { return !down(p) }) {
		processes = slices.DeleteFunc(processes, down)
	}
	if len(processes) == 0 {
		return nil
	}
	i := s.random.IntN(len(processes))
	return processes[i : i+1]
}

// Strike begins a line's fault now, on the given processes.
func (s *Sim) Strike(line *trace.Line, addrs ...core.Addr) {
	kind := cmp.Or(line.Fault, line.How)
	s.begin(line, func() func() {
		processes := s.full.processesAt(addrs)
		var undos []func()
		for _, addr := range addrs {
			s.logf("FAULT %s strikes %s for %g s (by %g)", kind, s.name(addr), line.For, line.By)
		}
		if c, ok := cutOf[kind]; ok {
			c.inside = processes
			return enlist(&s.full.cuts, &c)
		}
		for _, p := range processes {
			if p.machine != nil {
				undos = append(undos, p.sufferWithMachine(kind, line.By, line.How != ""))
			} else {
				undos = append(undos, p.suffer(kind, line.By))
			}
		}
		return func() {
			for _, undo := range undos {
				undo()
			}
		}
	}, addrs...)
}

var cutOf = map[string]cut{
	trace.Isolate: {in: true, out: true},
	Deaf:          {in: true},
	Mute:          {out: true},
	Unlink:        {in: true, out: true, linkOnly: true, sparesClients: true},
	Shun:          {in: true, out: true, sparesClients: true},
}

// Sever loses, for some seconds, what any of the first processes sends to any of the others.
func (s *Sim) Sever(from, to []core.Addr, seconds float64) {
	s.begin(&trace.Line{Fault: Severed, For: seconds}, func() func() {
		s.logf("FAULT the links from %v to %v are severed for %g s", from, to, seconds)
		return enlist(&s.full.cuts, &cut{inside: s.full.processesAt(from), beyond: s.full.processesAt(to), out: true})
	})
}

func (f *full) processesAt(addrs []core.Addr) []*process {
	processes := make([]*process, len(addrs))
	for i, addr := range addrs {
		processes[i] = f.process(addr)
	}
	return processes
}

// Storm gives the whole network bad weather for some seconds.
func (s *Sim) Storm(weather Weather, seconds float64) {
	s.begin(&trace.Line{Fault: BadWeather, For: seconds}, func() func() {
		s.logf("FAULT weather %+v for %g s", weather, seconds)
		return enlist(&s.full.weather, &weather)
	})
}

// enlist adds an item to a list, and returns what takes it out.
func enlist[T any](list *[]*T, item *T) func() {
	*list = append(*list, item)
	return func() { *list = slices.DeleteFunc(*list, func(other *T) bool { return other == item }) }
}

// suffer applies a fault to one process, and returns what ends it.
func (p *process) suffer(kind string, amount float64) (undo func()) {
	by := core.DurationOf(amount)
	switch kind {
	case trace.Pause:
		p.pauses++
		return p.resume
	case trace.Skew:
		p.clock.skew += by
		return func() { p.clock.skew -= by }
	case Drift:
		drift := func(ppm float64) {
			p.clock.addDrift(ppm, p.sim.now)
			p.actor.wake()
		}
		drift(amount)
		return func() { drift(-amount) }
	case CrowdedDisk, FullDisk, SlowDisk:
		return p.disk.suffer(kind, by)
	case trace.Kill, trace.Die, PowerCut, trace.Wipe, trace.Rollback:
		p.kill()
	case ShutDown:
		p.shutDown()
	default:
		panic("sim: unknown fault " + kind)
	}
	switch {
	case kind == PowerCut || kind == trace.Die:
		p.reboot()
	case kind == trace.Wipe && p.disk != nil:
		p.disk.wipe()
	case kind == trace.Rollback && p.disk != nil && p.disk.old != nil:
		p.disk.rollBack(p.sim.options.KeepTallies)
	}
	return p.revive
}

func (d *disk) suffer(kind string, by time.Duration) (undo func()) {
	if d == nil {
		return func() {}
	}
	if kind == SlowDisk {
		d.slow += by
		return func() { d.slow -= by }
	}
	count := &d.crowded
	if kind == FullDisk {
		count = &d.full
	}
	count.Add(1)
	return func() { count.Add(-1) }
}

func (s *Sim) begin(line *trace.Line, apply func() (undo func()), struck ...core.Addr) {
	if s.stopped {
		return
	}
	f := &fault{line: line, from: s.now, struck: struck, undo: apply()}
	if line.Forever {
		s.builder.Fault(line, s.now, core.Never, struck...)
		return
	}
	s.faults = append(s.faults, f)
	s.at(s.now.Add(core.DurationOf(line.For)), func() { s.end(f) })
}

func (s *Sim) end(f *fault) {
	if undo := f.undo; undo != nil {
		f.undo = nil
		s.logf("HEAL %s%s %s %s", f.line.Fault, f.line.NodeDown+f.line.NodeSick, f.line.Target, f.line.Who)
		undo()
		s.builder.Fault(f.line, f.from, s.now, f.struck...)
	}
}

// FaultsEnd returns when the faults that have begun will all have ended.
func (s *Sim) FaultsEnd() float64 {
	end := s.Now()
	for _, f := range s.faults {
		end = max(end, f.from.Sub(s.zero).Seconds()+f.line.For)
	}
	return end
}

// Heal ends every fault but those that last for ever, and lets no other begin.
func (s *Sim) Heal() {
	s.stopped, s.watchers = true, nil
	for _, f := range s.faults {
		s.at(s.now, func() { s.end(f) })
	}
	s.faults = nil
	s.run(s.now, nil)
}
