package explore

import (
	"tutti/internal/lab/trace"
)

// With this bit of the seed, most pieces ask to outlive their nodes, and more nodes fail. One such seed in four loses whole machines.
const outlivingSeeds = 1 << 43

func outlivesMachines(seed uint64) bool { return seed&outlivingSeeds != 0 && seed%4 == 3 }

// addOutliving gives pieces the settings that a submission accepts, and has nodes fail in twos and threes.
func (r *run) addOutliving(d dice) {
	lines := r.trace.Lines
	for _, job := range lines {
		for i := range job.Pieces {
			piece, fewest := &job.Pieces[i], job.Pieces[i].Nodes
			for _, option := range piece.Or {
				fewest = min(fewest, option.Nodes)
			}
			if fewest > 1 {
				piece.OnNodeLoss = pick(d, "", trace.Replace, trace.Replace, trace.Continue)
			} else if !job.NoRequeue {
				piece.OnNodeLoss = pick(d, "", trace.Replace, trace.Replace)
			}
		}
	}
	if r.roughness < oneLoss || hasRelays(r.seed) || hasLongQueues(r.seed) {
		return // Their judges know of no failed nodes.
	}
	for range d.between(1, 4) {
		cluster, at := pick(d, r.site.Clusters...), d.seconds(0, r.trace.Stop)
		for range d.between(1, 3) {
			lines = append(lines, &trace.Line{At: at, NodeDown: pick(d, cluster.Nodes...).Name, For: d.scale(0.1, 40)})
			at += d.scale(0.001, 10)
		}
	}
	r.trace = inOrder(lines, r.trace.Stop)
}
