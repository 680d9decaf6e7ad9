package jobspec

import (
	"fmt"
	"hash/fnv"
	"slices"

	"tutti/internal/contract/wire"
)

// Groups returns the nodes of each piece of the hetjob that an order is part of, or nil
// for any other job. A piece's own cluster has the latest word on its own.
func Groups(order *wire.StartShare) []*wire.NodeList {
	groups := slices.Clone(order.Setting.GetMeeting().GetGroups())
	if own := int(order.Task.GetPiece()); own < len(groups) {
		groups[own] = &wire.NodeList{Names: order.Setting.Nodes, Cpus: order.Setting.Cpus, WithSlices: order.Setting.WithSlices}
	}
	return groups
}

// Told returns a digest of the node lists that an order gives a workflow's script. It is
// zero for any other order. An ordinary job's nodes are never swapped.
func Told(order *wire.StartShare) uint64 {
	if order.Lease == 0 || order.Task.GetScript() == nil {
		return 0
	}
	return DigestOfNodes(order.Setting.GetNodes(), Groups(order)) + uint64(order.Setting.GetSwaps())
}

// DigestOfNodes is what Told returns for a piece with these nodes, among these groups, less its count of swaps.
func DigestOfNodes(own string, groups []*wire.NodeList) uint64 {
	h := fnv.New64a()
	fmt.Fprintln(h, own)
	for _, group := range groups {
		fmt.Fprintln(h, group.Names)
	}
	return h.Sum64()
}
