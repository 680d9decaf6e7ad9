package fleet

import (
	"maps"
	"slices"
	"strings"

	"tutti/internal/text/hostlist"
)

// To the ledger a slice of a machine is a node like any other. This file has what must be said of machines.

// portion returns the mean part of a machine that some nodes are, or zero if they are all whole.
func (f *Fleet) portion(nodes []int32) float64 {
	if !f.cluster.HasSlices() {
		return 0
	}
	var machines float64
	for _, n := range nodes {
		machines += f.cluster.Classes[f.cluster.Nodes[n].Class].Portion()
	}
	if machines == float64(len(nodes)) {
		return 0
	}
	return machines / float64(len(nodes))
}

// machinesOf names those of some nodes, once each.
func (f *Fleet) machinesOf(nodes []int32) []string {
	var names []string
	for _, n := range nodes {
		names = append(names, f.cluster.Nodes[n].Name)
	}
	return f.cluster.Naming().Machines(names)
}

// UnfitForSpares returns a host list of the nodes that a berth's job excludes, and the machines of which it has slices. A spare
// there could not run its epilog, and so be free, until the job had ended.
func (f *Fleet) UnfitForSpares(b *Berth) string {
	if !f.cluster.HasSlices() {
		return b.task.Exclude
	}
	var own []int32
	for _, other := range f.berths { //nolint:gocritic // they are put in order below
		for i := 0; other.run.Job == b.run.Job && i < len(other.nodes); i++ {
			if n := other.nodes[i]; f.isSlice(n) {
				own = append(own, n)
			}
		}
	}
	return strings.Trim(b.task.Exclude+","+hostlist.Compress(f.machinesOf(f.inOrder(own))), ",")
}

// awaitsOwnSlice reports whether one of a berth's first choices is a slice that is pending. For the same reason, no spare takes its place yet.
func (f *Fleet) awaitsOwnSlice(b *Berth, want int32, pending []int32) bool {
	first := slices.IndexFunc(pending, f.isSlice)
	return first >= 0 && slices.Index(b.nodes, pending[first]) < int(want)
}

func (f *Fleet) isSlice(n int32) bool { return f.cluster.Classes[f.cluster.Nodes[n].Class].Slices > 0 }

// Find returns the nodes in a host list, in order and once each. A machine's name stands for all that it is, or has been, offered as.
func (f *Fleet) Find(list string) ([]int32, error) {
	if f.sliced == nil && f.cluster.HasSlices() {
		f.sliced = map[string][]int32{}
		for i, n := range f.cluster.Nodes {
			if machine, number := hostlist.WithSlices.CutSlice(n.Name); number > 0 {
				f.sliced[machine] = append(f.sliced[machine], int32(i))
			}
		}
	}
	return f.find(list, f.sliced)
}

// SpreadDrains drains all the nodes of each machine of some, if any of those is drained, or was when it was removed.
func (f *Fleet) SpreadDrains(nodes []int32) {
	reasonOf, byReason, naming := map[string]string{}, map[string][]int32{}, f.cluster.Naming()
	for _, n := range nodes {
		machine, reason := naming.Machine(f.cluster.Nodes[n].Name), f.pool.nodes[n].drained
		if reason == removedReason {
			reason = f.shelved[n]
		}
		if reason != "" && isInService(reasonOf[machine]) {
			reasonOf[machine] = reason
		}
	}
	for _, n := range nodes {
		if reason := reasonOf[naming.Machine(f.cluster.Nodes[n].Name)]; reason != "" {
			byReason[reason] = append(byReason[reason], n)
		}
	}
	for _, reason := range slices.Sorted(maps.Keys(byReason)) {
		f.Drain(byReason[reason], reason)
	}
}

// Unconfined names the slices that run no script, with a line for each of the first few causes.
func (f *Fleet) Unconfined() []string {
	const most = 5
	if f.unconfined == nil && f.cluster.HasSlices() {
		byCause := map[string][]int32{}
		for i, n := range f.cluster.Nodes {
			if why := f.agents[n.Agent-1].unconfined; why != "" && !n.Removed && f.cluster.Classes[n.Class].Slices > 0 {
				byCause[why] = append(byCause[why], int32(i))
			}
		}
		f.unconfined = []string{}
		for _, why := range slices.Sorted(maps.Keys(byCause))[:min(most, len(byCause))] {
			f.unconfined = append(f.unconfined, f.shortList(byCause[why])+": "+why)
		}
	}
	return f.unconfined
}
