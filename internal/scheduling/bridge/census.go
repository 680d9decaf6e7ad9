package bridge

import (
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
)

// busy reports, for each node, whether a job is on it or blocks it.
func (v *view) busy() []bool {
	busy := make([]bool, len(v.Nodes))
	for n, node := range v.Nodes {
		busy[n] = node.Blocked != 0
	}
	for _, j := range v.Jobs {
		for _, n := range j.Nodes {
			busy[n] = busy[n] || j.State == Running || j.State == Completing
		}
	}
	return busy
}

// count adds Slurm's jobs and nodes to a status.
func (v *view) count(status *tuttiv1.StatusResponse) {
	if v.MaxLimit != 0 {
		status.MaxLimit = min(status.MaxLimit, v.MaxLimit.Seconds())
	}
	for _, j := range v.Jobs {
		if j.State == Running {
			status.Running++
		} else if j.State < Running && j.Label == "" {
			status.Queued += int32(j.Count)
		}
	}
	classes, alike := make([]*tuttiv1.NodeClass, len(v.Classes)), map[string]*tuttiv1.NodeClass{}
	for i, class := range v.Classes {
		classes[i] = &tuttiv1.NodeClass{Description: class.String(), Attributes: class.Attributes()}
		switch first := alike[class.String()]; {
		case !v.isIn("", i):
		case first != nil && v.Members != nil:
			classes[i] = first // Only the other partitions that they are in tell them apart.
		default:
			alike[class.String()], status.Classes = classes[i], append(status.Classes, classes[i])
		}
		classes[i].Nodes += int32(class.Count)
	}
	for n, busy := range v.busy() {
		switch node, class := v.Nodes[n], classes[v.Nodes[n].Class]; {
		case busy:
			class.Busy++
		case node.Drained:
			class.Drained++
		case node.Down:
			class.Down++
		}
	}
}

func (v *view) describeNodes() proto.Message {
	type likeness struct {
		Node
		busy bool
	}
	var sets []likeness
	members := map[likeness][]int32{}
	for n, busy := range v.busy() {
		set := likeness{v.Nodes[n], busy}
		set.Name = ""
		if !v.isIn("", set.Class) {
			continue
		}
		if members[set] == nil {
			sets = append(sets, set)
		}
		members[set] = append(members[set], int32(n))
	}
	response := &tuttiv1.NodesResponse{}
	for _, set := range sets {
		response.Sets = append(response.Sets, &tuttiv1.NodeSet{
			Names: v.names(members[set]), Count: int32(len(members[set])), Attributes: v.Classes[set.Class].Attributes(),
			Busy: set.busy, Down: set.Down, Drained: set.Drained, Reason: set.Reason,
		})
	}
	return response
}
