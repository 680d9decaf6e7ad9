package explore

import (
	"slices"
	"strings"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/bridge"
	"tutti/internal/scheduling/pilot"
)

// linkSteps are those that a bridge takes part in.
var linkSteps = []sim.Step{sim.Quote, sim.Hold, sim.Move, sim.Held, sim.Commit, sim.Committed, sim.Ready, sim.Go, sim.Started, sim.Lease, sim.Release}

// planFaults aims most of a seed's faults at steps of the protocol.
func (r *bridgedRun) planFaults() {
	for range pick(r.dice, 1, 1, 2, 3, 6) {
		step, lag := pick(r.dice, linkSteps...), pick(r.dice, 0, 0, r.scale(0.001, 0.01), r.scale(0.01, 6))
		r.sim.At(pick(r.dice, 0, r.seconds(0, bridgedArrivals)), func() {
			r.sim.On(step, func(seen sim.Sighting) {
				r.aimed[step]++
				r.sim.At(r.sim.Now()+lag, func() { r.strike(pick(r.dice, seen.From, seen.To)) })
			})
		})
	}
	for range r.between(0, 2) {
		r.sim.At(r.seconds(0, bridgedArrivals), func() { r.strike(r.sim.Pick(r.IntN(len(r.site.Clusters)+1), trace.Leader)[0]) })
	}
}

// planLongOutage may keep a bridge from a running piece until that has ended, and until Slurm
// has forgotten it or the node timeout has passed.
func (r *bridgedRun) planLongOutage(d dice) {
	if !d.chance(0.4) {
		return
	}
	c, seconds, lag, kill := pick(d, r.slurms...), d.seconds(60, 400), d.scale(0.1, 30), d.chance(0.5)
	c.MinJobAge, c.RefuseReceipts = pick(d, c.MinJobAge, 10*time.Second), d.chance(0.25)
	r.mayLoseEnds = c.RefuseReceipts
	strike := func() {
		if r.sim.Now() > bridgedArrivals+30 {
			return
		}
		r.outageEnds = r.sim.Now() + seconds
		if kill {
			c.returns = append(c.returns, r.outageEnds)
			r.sim.Inject(&trace.Line{Fault: trace.Kill, For: seconds, Target: c.Name, Who: trace.AllReplicas})
			return
		}
		r.sim.Logf("FAULT %s's bridge is cut off from Slurm and its pilots for %.0f s", c.Name, seconds)
		c.CutOff, c.pilots.CutOff = true, true
		r.clock.After(core.DurationOf(seconds), func() { c.CutOff, c.pilots.CutOff = false, false })
	}
	r.sim.On(sim.Started, func(sim.Sighting) { r.sim.At(r.sim.Now()+lag, strike) })
}

// strike hits a replica, its group, or a Slurm cluster.
func (r *bridgedRun) strike(victim core.Addr) {
	if r.sim.Now() > bridgedArrivals+30 || victim.Agent != 0 {
		return
	}
	seconds := pick(r.dice, r.scale(0.01, 3), r.seconds(1, 8), r.seconds(8, 35), r.seconds(35, 65))
	if r.chance(0.5) {
		r.strikeSlurm(pick(r.dice, r.slurms...), core.DurationOf(seconds))
		return
	}
	line := &trace.Line{Fault: pick(r.dice, trace.Kill, trace.Pause, trace.Isolate, sim.Unlink, sim.PowerCut), For: seconds, Target: r.site.GroupName(victim.Group)}
	if r.chance(0.5) {
		line.Who = trace.Leader
		r.sim.Strike(line, victim)
		return
	}
	line.Who = trace.AllReplicas
	r.sim.Inject(line)
	for _, c := range r.slurms {
		if c.group != victim.Group || line.Fault == sim.Unlink {
			continue
		}
		until, alive := r.sim.Now()+seconds, line.Fault == trace.Isolate
		if !alive {
			c.returns = append(c.returns, until)
		}
		r.expectReaped(c, r.sim.Now(), until, alive)
	}
}

// expectReaped has a bridge's holds checked 30 s into a fault, if that lasts so long. A bridge that
// returns in the middle of a cut has its 30 s from then.
func (r *bridgedRun) expectReaped(c *slurmCluster, from, until float64, alive bool) {
	if until <= from+30 {
		return
	}
	r.sim.At(from+30, func() {
		if i := slices.IndexFunc(c.returns, func(at float64) bool { return from < at && at <= from+30 }); alive && i >= 0 {
			r.expectReaped(c, c.returns[i], until, alive)
		} else {
			r.checkReaped(c, alive)
		}
	})
}

func (r *bridgedRun) strikeSlurm(c *slurmCluster, outage time.Duration) {
	set := func(flag *bool) {
		*flag = true
		r.clock.After(outage, func() { *flag = false })
	}
	kind := pick(r.dice, "crash", "crash", "crash", "pause", "cut", "pilots' cut", "node", "node")
	r.sim.Logf("FAULT %s strikes %s's Slurm for %v", kind, c.Name, outage)
	r.mayLoseEnds = r.mayLoseEnds || kind == "crash" || kind == "node"
	switch kind {
	case "crash":
		r.crashed = true
		c.Crash()
		r.clock.After(outage, c.Resume)
	case "pause":
		c.Pause()
		r.clock.After(outage, c.Resume)
	case "cut":
		set(pick(r.dice, &c.CutOff, &c.Mute))
	case "pilots' cut":
		set(&c.pilots.CutOff)
	default:
		c.Fail(r.IntN(c.Nodes), pick(r.dice, 0, 100*time.Second), outage)
	}
}

// checkReaped demands that a bridge which has been down for 30 s has no holds, if its controller
// has been up. A piece that runs keeps its job and its reservation. A bridge that is only
// cut off from the parent and its pilots keeps its pulse. That holds no node, and nor does a receipt,
// or a cancelled job that Slurm lists until it has missed its dead node.
func (r *bridgedRun) checkReaped(c *slurmCluster, alive bool) {
	if c.UpSince() > c.Clock.Now().Add(-30*time.Second) {
		return
	}
	for _, left := range c.Leftovers() {
		_, label, _ := strings.Cut(left, " ")
		if c.PreparedLately(label, slurmSaves+newsTime) || c.needsNoReaper(label) {
			continue
		}
		if !r.ranLately(c, label) && !c.OnlyOnADeadNode(label) && !strings.HasSuffix(label, pilot.ReceiptSuffix) && (!alive || label != bridge.Pulse) {
			r.fail("%s still had the %s, 30 s after its bridge went down", c.Name, left)
		}
	}
}
