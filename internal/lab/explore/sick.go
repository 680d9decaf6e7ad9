package explore

import (
	"fmt"
	"slices"

	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
)

// Seeds with this bit have nodes on which every launch fails.
const sickSeeds = 1 << 26

// planSickness makes one node of each cluster sick for a while.
func (r *run) planSickness(d dice) {
	for _, cluster := range r.site.Clusters {
		node := pick(d, cluster.Nodes[0], pick(d, cluster.Nodes...)) // The first is the busiest.
		line := &trace.Line{NodeSick: node.Name, How: trace.Launch, For: pick(d, d.scale(0.1, 200), r.trace.Stop, r.trace.Stop)}
		r.sim.At(pick(d, 0, 0, d.seconds(0, r.trace.Stop)), func() { r.sim.Inject(line) })
	}
}

// checkMisfires demands that a sick node fails only one launch, unless a fault has hindered its cluster, or an admin may have resumed it.
// A script may be to blame for its own launch, so each job may use up its tries there.
func checkMisfires(played *record.Record) error {
	for i, m := range played.Misfires {
		hindered := slices.ContainsFunc(played.Faults, func(f record.Fault) bool {
			return f.Fault != "" && (f.Target == "" || f.Target == m.Cluster) && f.At <= m.Start
		})
		left := 1
		if played.Processes != nil {
			left = triesOf(played, m.ID)
		}
		for _, earlier := range played.Misfires[:i] {
			if earlier.Nodes == m.Nodes && (played.Processes == nil || earlier.ID == m.ID) {
				left--
			}
		}
		if !hindered && len(played.Upkeep) == 0 && left <= 0 {
			return fmt.Errorf("%s had failed a launch, and was still given %s at %.1f s", m.Nodes, m.ID, m.Start)
		}
	}
	return nil
}

// triesOf returns how many a job has had at the most: five, and as many more for each release or requeue.
func triesOf(played *record.Record, id string) int {
	tries := 5
	for _, u := range played.Updates {
		if u.ID == id && (u.Requeue || u.Held != nil && !*u.Held) {
			tries += 5
		}
	}
	return tries
}
