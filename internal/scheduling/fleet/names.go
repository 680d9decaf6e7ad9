package fleet

import (
	"math/bits"
	"slices"

	"tutti/internal/contract/wire"
)

// name writes the run's nodes, with the lead first, into its new status.
func (f *Fleet) name(r *Run, status *wire.RunStatus) {
	if r.lead != nil {
		status.Lead = f.hostOf(r.lead.agent)
	}
	nodes := f.nodesIn(r)
	status.Nodes = f.hostList(nodes)
	if status.Changes == nil {
		status.Portion = f.portion(nodes)
	}
	cpus := f.cpus(nodes)
	status.AllCpus, status.AllGpus = 0, 0
	for i, count := range cpus {
		status.AllCpus += int64(count)
		status.AllGpus += int64(f.cluster.Classes[f.cluster.Nodes[nodes[i]].Class].GPUs)
	}
	if r.script.GetHetjob() {
		status.Cpus = cpus
	}
}

// nodesIn lists the nodes of a run's shares and bundles, with the lead's first.
func (f *Fleet) nodesIn(r *Run) []int32 {
	var lead []int32
	others := make([]int32, 0, len(r.shares))
	for _, shares := range [...][]*share{r.shares, r.bundles} {
		for _, s := range shares {
			switch {
			case !s.member():
			case s.row.Lead:
				lead = s.row.Nodes
			default:
				others = append(others, s.row.Nodes...)
			}
		}
	}
	nodes := slices.Concat(lead, f.inOrder(others))
	if r.row.Numbered != nil {
		return r.byNumber(nodes, len(lead))
	}
	return nodes
}

// inOrder sorts nodes in place, and returns each once. Many are quicker to mark than to compare.
func (f *Fleet) inOrder(nodes []int32) []int32 {
	words := len(f.cluster.Nodes)/64 + 1
	if len(nodes) < words {
		slices.Sort(nodes)
		return slices.Compact(nodes)
	}
	marks := make([]uint64, words)
	for _, n := range nodes {
		marks[n/64] |= 1 << (n % 64)
	}
	nodes = nodes[:0]
	for i, word := range marks {
		for ; word != 0; word &= word - 1 {
			nodes = append(nodes, int32(64*i+bits.TrailingZeros64(word)))
		}
	}
	return nodes
}

func (f *Fleet) hostList(nodes []int32) string { return f.names.Compress(nodes) }
