package gen

import (
	"slices"
	"sort"

	"tutti/internal/lab/trace"
	"tutti/internal/text/hostlist"
)

// cancels catches jobs queued, promised, running and already over.
func (g *generator) cancels() (lines []*trace.Line) {
	for _, job := range g.jobs {
		if !g.chance(g.Cancels) || job.At < -1 {
			continue
		}
		at := job.At + g.spread(10, 4*3600)/g.Compress
		if job.At < 0 {
			at = g.between(0, 3*86400) / g.Compress
		}
		lines = append(lines, &trace.Line{At: milli(at), Cancel: job.ID})
	}
	return lines
}

// queries mostly asks after recent jobs, whose states are changing.
func (g *generator) queries() (lines []*trace.Line) {
	for at := range g.arrivals(g.Queries, g.stop) {
		l := &trace.Line{At: milli(at)}
		known := sort.Search(len(g.jobs), func(i int) bool { return g.jobs[i].At >= l.At })
		if known == 0 || g.chance(0.2) {
			l.Queue = g.users[g.IntN(len(g.users))]
		} else {
			l.Status = g.jobs[known-min(known, int(g.spread(1, float64(known+1))))].ID
		}
		lines = append(lines, l)
	}
	return lines
}

// nodeFailures takes out one node, or now and then a chassis of eight.
func (g *generator) nodeFailures() (lines []*trace.Line) {
	bySize := weigh(len(g.pools), func(i int) float64 { return float64(g.pools[i].nodes) })
	for at := range g.arrivals(g.NodeFailures, g.stop) {
		nodes := g.site.Clusters[g.pick(bySize)].Nodes
		first, count := g.IntN(len(nodes)), 1
		if len(nodes) >= 100 && g.chance(0.05) {
			count = 8
		}
		var names []string
		for _, node := range nodes[first:min(first+count, len(nodes))] {
			names = append(names, node.Name)
		}
		l := &trace.Line{At: milli(at), NodeDown: hostlist.Compress(names), For: milli(g.spread(600, 8*3600) / g.Compress)}
		g.worsen(l)
		lines = append(lines, l)
	}
	return lines
}

// worsen draws nothing for a share of zero, so that a seed keeps its trace. Half of the
// silent machines are dead. The others are away from seconds to longer than any timeout,
// and timeouts are not compressed.
func (g *generator) worsen(l *trace.Line) {
	if g.Silent > 0 && g.chance(g.Silent) {
		l.How = []string{trace.Die, trace.Die, trace.Isolate, trace.Pause}[g.IntN(4)]
	}
	switch {
	case l.How == trace.Isolate || l.How == trace.Pause:
		l.For = milli(g.spread(5, 1800))
	case g.Forever > 0 && g.chance(g.Forever):
		l.For, l.Forever = 0, true
	}
}

// faults stays within what the promises assume. A group has one fault at a time,
// a bad disk strikes one replica, and the group then has time to repair it.
func (g *generator) faults() (lines []*trace.Line) {
	const restSeconds, repairSeconds = 5, 30
	targets := append(g.site.ClusterNames(), g.site.ParentNames()...)
	free := map[string]float64{}
	if g.KillLeader != "" {
		lines = append(lines, &trace.Line{At: milli(g.stop / 2), Fault: trace.Kill, Target: g.KillLeader, Who: trace.Leader, For: 10})
	}
	for at := range g.arrivals(g.Faults, g.stop-restSeconds) {
		ready := slices.DeleteFunc(slices.Clone(targets), func(t string) bool { return free[t] > at || t == g.KillLeader })
		if len(ready) == 0 {
			continue
		}
		l := &trace.Line{At: milli(at), Fault: g.FaultKinds[g.IntN(len(g.FaultKinds))], For: milli(g.spread(1, 40))}
		// Every workflow needs the parent, so it takes more than its share.
		l.Target = ready[g.IntN(len(ready))]
		if g.chance(0.25) {
			l.Target = ready[len(ready)-1]
		}
		whos := []string{trace.Leader, trace.Leader, trace.Follower, trace.AllReplicas, trace.OneAgent, trace.WholeCluster}
		free[l.Target] = at + l.For + restSeconds
		switch {
		case l.Fault == trace.Wipe || l.Fault == trace.Rollback:
			whos = whos[:3]
			free[l.Target] += repairSeconds
		case g.site.Cluster(l.Target) == nil:
			whos = whos[:4]
		}
		l.Who = whos[g.IntN(len(whos))]
		if l.Fault == trace.Skew {
			l.By = []float64{-300, -10, -2, 2, 10, 300}[g.IntN(6)]
		}
		if len(g.site.Replicas(l.Group(g.site))) >= 3 || l.Who != trace.Follower && len(whos) > 3 {
			lines = append(lines, l)
		}
	}
	return lines
}
