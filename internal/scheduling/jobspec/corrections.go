package jobspec

import (
	"slices"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
)

// A finished job's charge may still change: a cancelled one stops later, and a silent machine reports later.
// Each change is kept with its time, so that it can be billed in a period that is still open.

// Correct returns a new list, with a change to the charge on a cluster.
func Correct(list []*tuttiv1.Correction, now core.Time, cluster string, nodeSeconds float64) []*tuttiv1.Correction {
	if nodeSeconds == 0 {
		return list
	}
	return append(slices.Clip(list), &tuttiv1.Correction{At: now.Seconds(), Cluster: cluster, NodeSeconds: nodeSeconds})
}

// UsesInPeriod returns what a finished job adds to the bill of [since, until), and whether the job itself belongs to that.
func UsesInPeriod(job *tuttiv1.Summary, since, until float64) (uses []*tuttiv1.ClusterUse, belongs bool) {
	within := func(at float64) bool { return since <= at && at < until }
	if belongs = within(Recorded(job)); belongs {
		uses = UsesByCluster(job)
	}
	for _, c := range job.Corrections {
		switch due := within(max(c.At, Recorded(job))); {
		case belongs && !due:
			uses = append(uses, &tuttiv1.ClusterUse{Cluster: c.Cluster, NodeSeconds: -c.NodeSeconds})
		case !belongs && due:
			uses = append(uses, &tuttiv1.ClusterUse{Cluster: c.Cluster, NodeSeconds: c.NodeSeconds})
		}
	}
	return uses, belongs
}
