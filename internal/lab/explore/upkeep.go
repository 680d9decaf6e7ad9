package explore

import (
	"fmt"
	"slices"
	"strings"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// upkeepSeeds is a bit of the seed. With it, an admin drains nodes and books windows.
const upkeepSeeds = 256

// planUpkeep has dice of its own, so the rest of the seed is drawn as it would be without it.
func (r *run) planUpkeep(d dice) {
	drains := pick(d, 0, 0.3, 1)
	for i := range d.between(1, 6) {
		cluster := pick(d, r.site.Clusters...)
		var names []string
		for _, n := range d.Perm(len(cluster.Nodes))[:pick(d, 1, 2, d.between(1, len(cluster.Nodes)), len(cluster.Nodes))] {
			names = append(names, cluster.Nodes[n].Name)
		}
		hosts, notice, length, undoAfter := strings.Join(names, ","), pick(d, 0, d.seconds(1, 30), d.seconds(20, 100)), d.seconds(1, 40), d.scale(0.01, 40)
		do, undo := trace.Line{Upkeep: trace.Upkeep{Drain: hosts}}, trace.Line{Upkeep: trace.Upkeep{Resume: hosts}}
		drain, undone := d.chance(drains), d.chance(0.4)
		act := func() {
			if now := r.sim.Now(); !drain {
				do = trace.Line{ID: fmt.Sprint("m", i+1), Begin: new(now + notice), For: length, Upkeep: trace.Upkeep{Maintenance: hosts}}
				undo = trace.Line{ID: do.ID, Upkeep: trace.Upkeep{Maintenance: hosts, Remove: true}}
				r.windowsEnd = max(r.windowsEnd, now+notice+length)
			}
			r.send(do, 0)
			if undone {
				r.send(undo, undoAfter)
			}
		}
		// Half come just as a start is being agreed or armed.
		if at, step, lag := d.seconds(0, r.trace.Stop), pick(d, sim.Steps...), pick(d, 0, d.scale(0.001, 2)); d.chance(0.5) {
			r.sim.At(at, act)
		} else {
			r.sim.At(at/2, func() { r.sim.On(step, func(sim.Sighting) { r.sim.At(r.sim.Now()+lag, act) }) })
		}
	}
}

// send plays a line after a delay, unless the site has been healed by then.
func (r *run) send(line trace.Line, delay float64) {
	line.At = r.sim.Now() + delay
	r.sim.At(line.At, func() {
		if r.healedAt == 0 {
			r.sim.Send(&line)
		}
	})
}

// resumeDrained resumes what a healed site still has drained, so that everything can finish.
func (r *run) resumeDrained() {
	for _, cluster := range r.site.Clusters {
		nodes, _ := sim.Ask[*tuttiv1.NodesResponse](r.sim, cluster.Group, &tuttiv1.NodesRequest{}) // the next look tries again
		for _, set := range slices.DeleteFunc(nodes.GetSets(), func(s *tuttiv1.NodeSet) bool { return !s.Drained }) {
			r.sim.At(r.sim.Now(), func() { r.sim.Send(&trace.Line{At: r.sim.Now(), Upkeep: trace.Upkeep{Resume: set.Names}}) })
		}
	}
}
