package explore

import (
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// spoilsLaunches picks an eighth of the seeds.
func spoilsLaunches(seed uint64) bool { return seed&1024 != 0 && seed%4 == 1 }

// planSpoiledLaunches has some jobs cancelled just as they start, while one of their
// agents is slow to start them or to say so. Chance alone too seldom ends a run in that state.
func (r *run) planSpoiledLaunches(d dice) {
	spoiled := map[uint64]bool{}
	r.sim.Watch(func(seen sim.Sighting) bool {
		order := seen.Message.GetToAgent().GetStart()
		if order == nil || spoiled[order.Job] || len(spoiled) == 3 || order.Task.Array != nil || !d.chance(0.3) {
			return false
		}
		spoiled[order.Job] = true
		now := r.sim.Now()
		line := &trace.Line{Fault: pick(d, sim.Mute, sim.Mute, trace.Pause), Target: r.site.GroupName(seen.To.Group), Who: trace.OneAgent, For: d.seconds(3, 10)}
		r.sim.At(now, func() { r.sim.Strike(line, seen.To) })
		if cancel := (&trace.Line{At: now + d.seconds(0, 5), Cancel: order.Task.Name}); d.chance(0.7) && cancel.At < r.trace.Stop {
			r.sim.At(cancel.At, func() { r.sim.Send(cancel) })
		}
		return false
	})
}
