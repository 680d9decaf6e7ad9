package faults

import (
	"context"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"

	"tutti/check/record"
)

// A Plan breaks a site for some seconds, and leaves it whole.
type Plan func(ctx context.Context, s *Site, seed uint64, seconds float64)

func single(ctx context.Context, s *Site, seed uint64, seconds float64) {
	s.lanes(ctx, seed, seconds-5, (*lane).breakReplica)
}

// Plans has the plans by name.
var Plans = map[string]Plan{
	"none": func(context.Context, *Site, uint64, float64) {},

	// One scheduler process fails at a time, so no start may be lost.
	"single": single,

	// Meanwhile finished jobs expire. It needs a site with a keep.
	"keep": single,

	// Meanwhile urgent workflows preempt others.
	"urgent": single,

	// Meanwhile some jobs run in a reservation, and some under a cap.
	"reserved": single,

	// The same, on a site with a sliced machine.
	"slices": single,
	// Anything goes, and in the end the power fails.
	"any": func(ctx context.Context, s *Site, seed uint64, seconds float64) {
		s.lanes(ctx, seed, seconds-25, (*lane).breakGroup, (*lane).breakAgent, (*lane).breakClocks, (*lane).longFaults)
		s.powerCut(ctx, rand.New(rand.NewPCG(seed, 0)))
	},

	// In each group one replica stays away while the other two fail in turn.
	"demoted": func(ctx context.Context, s *Site, seed uint64, seconds float64) {
		s.lanes(ctx, seed, seconds-10, (*lane).outliveReplica)
	},

	// Pieces are made to start alone. This is no part of "any", where so many failing agents would excuse too much.
	"lone": func(ctx context.Context, s *Site, seed uint64, seconds float64) {
		s.lanes(ctx, seed, seconds-5, (*lane).breakReplica, (*lane).splitDuets)
	},

	// Machines die, some for good, and are cut off and paused. It needs an agent for each node.
	"machines": func(ctx context.Context, s *Site, seed uint64, seconds float64) { s.loseMachines(ctx, seed, seconds) },

	// Meanwhile one scheduler process fails at a time.
	"both": func(ctx context.Context, s *Site, seed uint64, seconds float64) {
		s.loseMachines(ctx, seed, seconds, (*lane).breakLeaders)
	},

	// Meanwhile Slurm and its bridge fail too, and nodes are removed. It needs a mixed site.
	"mixed": func(ctx context.Context, s *Site, seed uint64, seconds float64) {
		s.loseMachines(ctx, seed, seconds, outsideRestarts((*lane).breakLeaders), outsideRestarts((*lane).breakSlurm), (*lane).removeNodes)
	},

	// One cluster has a prolog, an epilog and a health check, and its nodes fall sick. It needs those programs.
	"programs": func(ctx context.Context, s *Site, seed uint64, seconds float64) { s.sicken(ctx, seed, seconds) },

	// Only the machines that the users name die, while one scheduler process fails at a time. It needs an agent for each node.
	"survivors": func(ctx context.Context, s *Site, seed uint64, seconds float64) {
		var replicas sync.WaitGroup
		replicas.Go(func() { s.lanes(ctx, seed, seconds-5, (*lane).breakReplica) })
		s.loseMachines(ctx, seed, 90)
		replicas.Wait()
	},

	// After a little over two minutes, every scheduler is down for all but the last 30 s.
	"outage": func(ctx context.Context, s *Site, _ uint64, seconds float64) {
		const calm = 130
		record.Sleep(ctx, calm)
		s.inflict(ctx, record.Fault{Kind: record.Kill, Procs: replicas(record.Groups...)}, seconds-calm-30)
		s.awaitReady(record.Groups...)
	},
}

// A lane is a series of faults, which others may overlap.
type lane struct {
	*Site
	ctx  context.Context
	dice *rand.Rand
	turn int
	// healed is when each group last came through one of this lane's faults.
	healed map[string]float64
}

func (s *Site) lanes(ctx context.Context, seed uint64, seconds float64, steps ...func(*lane)) {
	ctx, cancel := context.WithTimeout(ctx, record.Duration(seconds))
	defer cancel()
	var all sync.WaitGroup
	for i, step := range steps {
		all.Go(func() {
			l := &lane{Site: s, ctx: ctx, dice: rand.New(rand.NewPCG(seed, uint64(i+1))), healed: map[string]float64{}}
			l.turn = l.dice.IntN(100)
			for l.rest(3, 5); ctx.Err() == nil; l.turn++ {
				step(l)
			}
		})
	}
	all.Wait()
}

// fork returns a lane that can run beside this one.
func (l *lane) fork() *lane {
	return &lane{Site: l.Site, ctx: l.ctx, dice: rand.New(rand.NewPCG(l.dice.Uint64(), 0))}
}

func pick[T any](dice *rand.Rand, from ...T) T { return from[dice.IntN(len(from))] }

func (l *lane) between(low, high float64) float64 { return low + l.dice.Float64()*(high-low) }

func (l *lane) rest(low, high float64) { record.Sleep(l.ctx, l.between(low, high)) }

// strike makes a fault, aimed at a group's starts.
func (l *lane) strike(group string, fault record.Fault, seconds float64) {
	if l.aim(group) {
		l.inflict(l.ctx, fault, seconds)
	}
}

// aim mostly waits until within moments of a start that has been promised on a group. It reports whether the lane goes on.
func (l *lane) aim(group string) bool {
	lead, aimed := pick(l.dice, 2.1, 1, 0.3, 0.05, 0, -0.01, -0.05), l.dice.IntN(4) > 0
	starts, _ := record.Lines[record.Start](filepath.Join(l.run, record.StartsFile)) // There is none until the users begin.
	for _, start := range starts {
		if wait := start.At - lead - record.Now(); aimed && wait > 0 && wait < 2 && (group == record.Parent || slices.Contains(start.Clusters, group)) {
			record.Sleep(l.ctx, wait)
			break
		}
	}
	return l.ctx.Err() == nil
}

func except(names []string, left ...string) []string {
	return slices.DeleteFunc(names, func(name string) bool { return slices.Contains(left, name) })
}

// breakReplica takes the kinds of fault in turn, and mostly picks a leader.
func (l *lane) breakReplica() {
	kinds := []string{record.Kill, record.Pause, record.Wipe, "agents", record.Cut, record.Rollback, record.Kill, "link", record.Stop}
	kind, group := kinds[l.turn%len(kinds)], pick(l.dice, record.Crowd...)
	if kind != "agents" {
		group = pick(l.dice, record.Parent, group, pick(l.dice, record.Groups...))
	}
	record.Sleep(l.ctx, l.healed[group]+2-record.Now())
	victim := pick(l.dice, l.leader(group), l.leader(group), pick(l.dice, record.Replicas(group)...))
	fault, seconds := record.Fault{Kind: kind, Procs: []string{victim}}, l.between(0.2, 2.5)
	switch fault.Kind {
	case record.Cut:
		fault.Others, seconds = except(append(l.everyone(), record.Clients), victim), seconds+2
	case "agents", "link":
		if fault.Others = replicas(record.Parent); group == record.Parent {
			fault.Others = replicas(pick(l.dice, record.Crowd...))
		} else if fault.Kind == "agents" {
			fault.Others = l.Agents(group)
		}
		fault.Kind, fault.Procs, seconds = record.Cut, []string{l.leader(group)}, 8
	}
	fault.OneWay = fault.Kind == record.Cut && l.dice.IntN(3) == 0
	l.strike(group, fault, seconds)
	l.awaitReady(group)
	l.healed[group] = record.Now()
	l.rest(0.3, 1)
}

// breakGroup takes a group's majority away, between lesser faults.
func (l *lane) breakGroup() {
	if l.turn%4 != 0 {
		l.breakReplica()
		return
	}
	group := pick(l.dice, record.Groups[:4]...)
	spared := pick(l.dice, "", l.leader(group))
	fault := record.Fault{Kind: pick(l.dice, record.Kill, record.Kill, record.Pause, record.Cut), Procs: except(replicas(group), spared)}
	if fault.Kind == record.Cut {
		fault.Others = except(l.everyone(), fault.Procs...)
	}
	l.strike(group, fault, l.between(1, 8))
	l.awaitReady(group)
	l.healed[group] = record.Now()
	l.rest(2, 4)
}

func (l *lane) breakAgent() {
	cluster := pick(l.dice, record.Crowd...)
	kinds := []string{record.Kill, record.Watchdog, record.Pause, record.Power, record.Wipe, record.Cut, record.Rollback}
	fault := record.Fault{Kind: kinds[l.turn%len(kinds)], Procs: []string{pick(l.dice, l.Agents(cluster)...)}}
	seconds := l.between(0.2, 7)
	switch fault.Kind {
	case record.Cut:
		fault.Others = replicas(cluster)
	case record.Watchdog:
		seconds = 0
	}
	l.strike(cluster, fault, seconds)
	l.rest(1, 5)
}

// breakClocks sets wrong the wall clocks of one group and its agents.
func (l *lane) breakClocks() {
	group := pick(l.dice, record.Groups[:4]...)
	procs := replicas(group)
	if group != record.Parent {
		procs = append(procs, l.Agents(group)...)
	}
	l.inflict(l.ctx, record.Fault{Kind: record.Clock, Procs: procs, Seconds: pick(l.dice, -3600.0, -300, 300, 3600)}, l.between(10, 30))
	l.rest(2, 5)
}

// longFaults cuts a cluster from the parent, and then an agent from its cluster, for longer than holds and young leases last.
func (l *lane) longFaults() {
	l.rest(5, 25)
	cluster := pick(l.dice, record.Crowd...)
	l.strike(cluster, record.Fault{Kind: record.Cut, Procs: replicas(cluster), Others: replicas(record.Parent)}, 36)
	l.rest(5, 10)
	l.strike(cluster, record.Fault{Kind: record.Cut, Procs: []string{pick(l.dice, l.Agents(cluster)...)}, Others: replicas(cluster)}, 45)
	<-l.ctx.Done()
}

// powerCut ends every process and script. One replica of each group comes back with a bad disk.
func (s *Site) powerCut(ctx context.Context, dice *rand.Rand) {
	s.awaitReady(record.Groups...)
	var all sync.WaitGroup
	sound := s.everyone()
	for _, group := range record.Groups {
		bad := record.Fault{Kind: pick(dice, record.Wipe, record.Rollback), Procs: []string{pick(dice, record.Replicas(group)...)}}
		sound = except(sound, bad.Procs...)
		all.Go(func() { s.inflict(ctx, bad, 3) })
	}
	s.inflict(ctx, record.Fault{Kind: record.Power, Procs: sound}, 3)
	all.Wait()
	s.awaitReady(record.Groups...)
}
