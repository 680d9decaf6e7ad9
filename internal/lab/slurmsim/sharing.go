package slurmsim

import (
	"slices"
	"time"

	"tutti/internal/contract/site"
	"tutti/internal/scheduling/bridge"
)

const (
	// cores is how many small jobs fit on a node.
	cores = 4
	// Upper is a second partition, which has all but the first lowerNodes nodes.
	Upper      = "upper"
	lowerNodes = 4
)

// RunSmall queues an ordinary job of one core. As in Slurm, backfill plans a whole node for it.
func (c *Cluster) RunSmall(user string, limit time.Duration, program Program) {
	if id := c.Run(user, 1, limit, program); id != 0 {
		c.byID(id).small = true
	}
}

// share returns one of some nodes that has a core for a small job beside others, or nil.
func (c *Cluster) share(j *job, nodes nodeSet) []int32 {
	if !j.small {
		return nil
	}
	counts := map[int32]int{}
	for _, other := range c.jobs {
		if other.State == bridge.Running && other.small {
			counts[other.Nodes[0]]++
		}
	}
	for n := range int32(c.Nodes) {
		if counts[n] > 0 && counts[n] < cores && nodes.has(n) {
			return []int32{n}
		}
	}
	return nil
}

// addUpper has a scan cover that partition too.
func (c *Cluster) addUpper(s *bridge.Scan) {
	s.Others, s.Members = map[string]bridge.Settings{Upper: s.Settings}, [][]string{{""}, {"", Upper}}
	s.Classes = []site.Class{s.Classes[0], s.Classes[0]}
	s.Classes[0].Count, s.Classes[1].Count = lowerNodes, c.Nodes-lowerNodes
	for n := lowerNodes; n < c.Nodes; n++ {
		s.Nodes[n].Class = 1
	}
}

// within returns those of some nodes that are in a partition.
func within(partition string, nodes []int32) []int32 {
	return slices.DeleteFunc(nodes, func(n int32) bool { return partition == Upper && n < lowerNodes })
}
