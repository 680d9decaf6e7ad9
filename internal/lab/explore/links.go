package explore

import (
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/lab/trace"
)

// severedSeeds is a bit of the seed. With it, the rougher seeds also lose single
// links, so that envelopes go by detours.
const severedSeeds = 512

// planSevering cuts a few leaders off from some of the site's processes.
func (r *run) planSevering(d dice) {
	for range d.between(1, 3) {
		r.sim.At(d.seconds(0, r.trace.Stop), func() {
			leader := r.sim.Pick(d.IntN(r.site.Groups()), trace.Leader)
			var others []core.Addr
			for group := range r.site.Groups() {
				others = append(others, r.sim.Pick(group, trace.WholeCluster)...)
			}
			spared := pick(d, 0, 0.3, 0.7)
			others = slices.DeleteFunc(others, func(a core.Addr) bool { return a.Peer == leader[0].Peer || d.chance(spared) })
			seconds, ways := d.seconds(1, 35), d.IntN(3)
			if ways != 0 {
				r.sim.Sever(leader, others, seconds)
			}
			if ways != 1 {
				r.sim.Sever(others, leader, seconds)
			}
		})
	}
}
