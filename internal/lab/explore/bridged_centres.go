package explore

import (
	"math/rand/v2"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/lab/slurmsim"
)

// planCentres may set a seed's Slurms up as centres do, with prologs, epilogs, limits, shared nodes and no jobs of root's.
// An admin also suspends jobs there.
func (r *bridgedRun) planCentres(d dice, choices bool) {
	if r.plain || !d.chance(0.5) {
		return
	}
	for _, c := range r.slurms {
		c.Prolog, c.Epilog = d.program(0.7, 10, 140), d.program(0.4, 1, 100)
		if d.chance(0.3) {
			c.MaxJobs = 2
			if len(r.site.Clusters) == 3 && !choices {
				c.MaxJobs = 1 // No workflow has two pieces on it.
			}
			// It is there before any workflow. One that started after a promise could break that.
			c.Run(pick(d, "ann", "bob"), 1, 5*time.Minute, slurmsim.Sleep(r.clock, core.DurationOf(d.seconds(10, 300)), false))
		}
		c.BarsRoot = d.chance(0.5)
		for range pick(d, 0, 0, 40) {
			runtime := core.DurationOf(d.seconds(1, 150))
			r.sim.At(d.seconds(0, bridgedArrivals), func() { c.RunSmall("dan", 2*time.Minute, slurmsim.Sleep(r.clock, runtime, false)) })
		}
		for at := d.seconds(0, 20); at < 1000; at += 20 {
			r.sim.At(at, func() {
				// A controller that has just come back has yet to run its triggers.
				if robbed := c.Suspend(); robbed != "" && c.UpSince() < c.Clock.Now().Add(-newsTime) {
					r.fail("a suspension has left the job %s past its end, within its limit", robbed)
				}
			})
		}
	}
}

// program may return the times of one that takes about as long each time.
func (d dice) program(chance, least, most float64) func() time.Duration {
	if !d.chance(chance) {
		return nil
	}
	usual, own := d.seconds(least, most), dice{rand.New(rand.NewPCG(d.Uint64(), 0))}
	return func() time.Duration { return core.DurationOf(own.seconds(0.9*usual, usual)) }
}

// planSickNodes has some prologs fail or hang.
func (r *bridgedRun) planSickNodes(d dice) {
	for _, c := range r.slurms {
		for range d.between(0, 2) {
			node, how, outage := d.IntN(c.Nodes), pick(d, slurmsim.Fails, slurmsim.Hangs), core.DurationOf(d.seconds(100, 2000))
			r.sim.At(d.seconds(0, bridgedArrivals), func() { c.Sicken(node, how, outage) })
		}
	}
}

// addStageIns gives one to some of the pieces that run on Slurm.
func (r *bridgedRun) addStageIns(d dice) {
	for _, w := range r.workflows {
		for _, piece := range w.spec.Pieces {
			if !r.plain && d.chance(0.15) && r.site.Cluster(piece.Cluster).Slurm != nil {
				piece.PrepareLimit = d.seconds(1, 200)
			}
		}
	}
}

// addPartitions has some first pieces name their own.
func (r *bridgedRun) addPartitions(d dice) {
	for _, w := range r.workflows {
		if first := w.spec.Pieces[0]; !r.plain && d.chance(0.2) && r.site.Cluster(first.Cluster).Slurm != nil {
			first.Partition = slurmsim.Upper
		}
	}
}
