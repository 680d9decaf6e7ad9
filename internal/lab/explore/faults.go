package explore

import (
	"fmt"
	"math/rand/v2"

	"tutti/internal/contract/core"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// In unattendedSeeds no admin confirms a clock after a boot, and a rollback leaves the tally.
const unattendedSeeds = 1 << 29

// These kinds of fault are not ones that strike processes.
const (
	nodeFailure = "node failure"
	blackout    = "blackout"
)

var allKinds = []string{
	trace.Kill, trace.Pause, trace.Isolate, trace.Wipe, trace.Rollback, trace.Skew,
	sim.PowerCut, sim.ShutDown, sim.Deaf, sim.Mute, sim.Unlink, sim.Shun, sim.CrowdedDisk, sim.FullDisk, sim.SlowDisk, sim.Drift,
	sim.BadWeather, nodeFailure, blackout,
}

// The start gate is where a long silence does most harm.
var (
	gateSteps = []sim.Step{sim.Ready, sim.Go, sim.AgentGo, sim.Started, sim.Lease, sim.AgentLease}
	silences  = []string{trace.Pause, trace.Pause, trace.Isolate, trace.Kill, sim.Unlink}
)

// A seed's roughness is in [0, 1). These are the upper ends of the milder sorts.
const (
	calm    = 0.03
	oneLoss = 0.15
	// A siege of the gate has long workflows with starts ahead, and only silences.
	gateSiege = 0.3
)

// Of the roughest seeds, one in strandEvery also strands a leader.
const strandEvery = 32

func (r *run) besiegesGate() bool { return oneLoss <= r.roughness && r.roughness < gateSiege }

// planFaults lays the seed's faults in wait.
func (r *run) planFaults(seed uint64) {
	unsaved := seed&unsavedSeeds != 0 && r.roughness >= calm
	if unsaved {
		r.planUnsaved(dice{rand.New(rand.NewPCG(seed, 7))})
	}
	switch {
	case seed&memberSeeds != 0:
		r.planAbsence(dice{rand.New(rand.NewPCG(seed, 31))})
	case r.roughness < calm, r.roughness < oneLoss && unsaved:
	case r.roughness < oneLoss:
		r.aim(sim.Steps, r.loseOneScheduler)
	case r.besiegesGate():
		for range r.between(1, 4) {
			r.aim(gateSteps, r.silence)
		}
	default:
		// A few kinds at a time go deeper than a little of everything.
		for range pick(r.dice, 1, 2, 3, 5, 10) {
			r.kinds = append(r.kinds, pick(r.dice, allKinds...))
		}
		for range r.between(0, 6) {
			r.sim.At(r.seconds(0, r.trace.Stop), func() { r.strike(r.anyProcess()) })
		}
		for range r.between(1, 5) {
			r.aim(sim.Steps, func(seen sim.Sighting) { r.strike(r.party(seen)) })
		}
		if r.chance(0.3) {
			r.aim(gateSteps, r.silence)
		}
		if r.chance(0.5) {
			r.sim.At(r.seconds(0, r.trace.Stop), r.sim.CopyDisks)
		}
		if r.chance(0.2) {
			r.starve(pick(r.dice, sim.Steps...))
		}
		if seed%strandEvery == strandEvery-1 {
			r.sim.At(r.seconds(0, r.trace.Stop/2), r.strandLeader)
		}
	}
}

// aim calls strike at, or just after, some message that marks one of the steps.
func (r *run) aim(steps []sim.Step, strike func(sim.Sighting)) {
	step := pick(r.dice, steps...)
	lag := pick(r.dice, 0, 0, r.scale(0.001, 0.01), r.scale(0.01, 2.5))
	from := pick(r.dice, 0, r.seconds(0, r.trace.Stop/2))
	r.sim.At(from, func() {
		r.sim.On(step, func(seen sim.Sighting) {
			r.aimed[step]++
			r.sim.At(r.sim.Now()+lag, func() { strike(seen) })
		})
	})
}

// starve loses every envelope that carries one step, for a while.
func (r *run) starve(step sim.Step) {
	r.sim.At(r.seconds(0, r.trace.Stop/2), func() {
		r.sim.On(step, func(sim.Sighting) {
			r.aimed[step]++
			r.sim.Storm(sim.Weather{Only: step, Loss: 1}, r.duration())
		})
	})
}

// party returns the sender or the receiver of a message.
func (r *run) party(seen sim.Sighting) core.Addr {
	if seen.Step == sim.Reply {
		return seen.From
	}
	return pick(r.dice, seen.From, seen.To)
}

func (r *run) anyProcess() core.Addr {
	group := r.IntN(r.site.Groups())
	who := pick(r.dice, trace.Leader, trace.Leader, trace.Follower, trace.OneAgent)
	if r.site.Group(group) == nil && who == trace.OneAgent {
		who = trace.Leader
	}
	return r.sim.Pick(group, who)[0]
}

// duration spans every timeout in the system.
func (r *run) duration() float64 {
	return pick(r.dice, r.scale(0.01, 3), r.seconds(1, 8), r.seconds(8, 35))
}

// loseOneScheduler takes away one replica, which must cost no start.
func (r *run) loseOneScheduler(seen sim.Sighting) {
	victim := r.party(seen)
	if victim.Agent != 0 {
		victim = r.sim.Pick(victim.Group, trace.Leader)[0]
	}
	kind := pick(r.dice, trace.Kill, trace.Pause, trace.Isolate, trace.Wipe, trace.Rollback, sim.PowerCut, sim.ShutDown)
	r.strikeOne(&trace.Line{Fault: kind, For: r.duration()}, victim)
}

// silence stops the receiver of a message, or its sender, for longer than a deadline or lease.
func (r *run) silence(seen sim.Sighting) {
	line := &trace.Line{Fault: pick(r.dice, silences...), For: pick(r.dice, r.seconds(5, 30), r.seconds(30, 70))}
	r.strikeAround(line, pick(r.dice, seen.To, seen.To, seen.From))
}

// strike begins one of the seed's kinds of fault, on or around a process.
func (r *run) strike(victim core.Addr) {
	line := &trace.Line{Fault: pick(r.dice, r.kinds...), For: r.duration()}
	switch line.Fault {
	case sim.BadWeather:
		r.sim.Storm(r.drawWeather(), line.For)
		return
	case nodeFailure:
		cluster := r.site.Clusters[r.IntN(len(r.site.Clusters))]
		r.sim.Inject(&trace.Line{NodeDown: pick(r.dice, cluster.Nodes...).Name, For: line.For})
		return
	case blackout:
		for group := range r.site.Groups() {
			r.sim.Inject(&trace.Line{Fault: sim.PowerCut, Target: r.site.GroupName(group), Who: trace.WholeCluster, For: r.scale(0.1, 10)})
		}
		return
	case trace.Wipe, trace.Rollback, sim.FullDisk:
		// The promises allow a group one bad disk at a time.
		if !r.sim.Whole(victim.Group) {
			line.Fault = trace.Kill
		}
		r.strikeOne(line, victim)
		return
	case trace.Skew:
		line.By, line.For = r.sign()*pick(r.dice, 2, 10, 300, r.scale(0.1, 4000)), 2*line.For
	case sim.Drift:
		line.By, line.For = r.sign()*float64(r.between(20, 300)), r.trace.Stop
	case sim.SlowDisk:
		line.By = r.scale(0.01, 2)
	}
	r.strikeAround(line, victim)
}

// strikeAround strikes a process, or all of its group.
func (r *run) strikeAround(line *trace.Line, victim core.Addr) {
	if who := pick(r.dice, "", "", "", trace.AllReplicas, trace.WholeCluster); who != "" {
		line.Target, line.Who = r.site.GroupName(victim.Group), who
		r.sim.Inject(line)
	} else {
		r.strikeOne(line, victim)
	}
}

func (r *run) strikeOne(line *trace.Line, victim core.Addr) {
	line.Target, line.Who = r.site.GroupName(victim.Group), trace.Follower
	if victim.Agent != 0 {
		line.Who = trace.OneAgent
	} else if leader, ok := r.sim.Leader(victim.Group); ok && leader == victim {
		line.Who = trace.Leader
	}
	r.sim.Strike(line, victim)
	if line.Who == trace.Leader && r.chance(0.5) {
		r.pester(victim.Group, interval{0, 1}, interval{0.001, 2})
	}
}

// strandLeader has a leader wake, cut off from all but its clients, after another has
// taken a job. Chance alone too seldom puts a question to one that is so far behind.
func (r *run) strandLeader() {
	group := r.IntN(r.site.Groups())
	leader, ok := r.sim.Leader(group)
	if !ok {
		return
	}
	// Any write would hold its answers back. So it must not hear the submission, and must
	// wake before its sessions end.
	const nap = 1.5
	for _, line := range []*trace.Line{{Fault: trace.Pause, For: nap}, {Fault: trace.Isolate, For: nap}, {Fault: sim.Shun, For: 2 * nap}} {
		line.Target, line.Who = r.site.GroupName(group), trace.Leader
		r.sim.Strike(line, leader)
	}
	r.pester(group, interval{0.5, 0.5}, interval{nap - 0.499, nap - 0.4})
}

// An interval is in seconds.
type interval struct{ from, to float64 }

// pester submits a job while a group changes leader, and polls it. The polls' times
// count from the submission.
func (r *run) pester(group int, submit, poll interval) {
	now := r.sim.Now()
	job := r.drawJob(fmt.Sprint("p", len(r.extra)+1), now)
	for job.Group(r.site) != group {
		job = r.drawJob(job.ID, now)
	}
	job.At, job.Begin = now+r.seconds(submit.from, submit.to), nil
	lines := []*trace.Line{job}
	for range 6 {
		lines = append(lines, &trace.Line{At: job.At + r.seconds(poll.from, poll.to), Status: job.ID})
	}
	r.extra = append(r.extra, job)
	for _, line := range lines {
		r.sim.At(line.At, func() { r.sim.Send(line) })
	}
}

func (r *run) drawWeather() sim.Weather {
	some := func(most float64) float64 { return pick(r.dice, 0, r.scale(0.01, most)) }
	return sim.Weather{
		Loss: some(0.5), Repeat: some(0.5), Late: some(0.5),
		Delay: core.DurationOf(r.scale(0.01, 30)), Jitter: core.DurationOf(some(0.3)),
	}
}
