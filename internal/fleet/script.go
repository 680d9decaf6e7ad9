package fleet

import (
	"google.golang.org/protobuf/proto"

	"tutti/internal/wire"
)

// addScript completes the order to start a share of a run that has a script.
func (f *Fleet) addScript(order *wire.StartShare, s *share) {
	r := s.run
	if !s.row.Lead {
		return
	}
	order.Task = proto.CloneOf(r.row.Task)
	order.Task.Script, order.Task.Runtime = r.script, 0
	order.Setting = &wire.Setting{
		Cluster: f.cluster.Name, Nodes: r.Status.Nodes, Cpus: f.cpus(r.nodes()), Start: r.row.Start, Meeting: r.row.Meeting,
	}
}

func (f *Fleet) cpus(nodes []int32) []int32 {
	counts := make([]int32, len(nodes))
	for i, n := range nodes {
		counts[i] = int32(f.cluster.Classes[f.cluster.Nodes[n].Class].CPUs)
	}
	return counts
}
