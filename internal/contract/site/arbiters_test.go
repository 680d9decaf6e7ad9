package site

import (
	"fmt"
	"slices"
	"testing"
)

func TestEveryAgentHasUpToThreeArbitersAmongWholeBlocks(t *testing.T) {
	for _, count := range []int{1, 2, 3, 4, 5, 255, 256, 257, 259, 260, 1030, 100000} {
		for _, perRelay := range []int{0, 2, 100, 2048} {
			c := &Cluster{Agents: make([]Agent, count), perRelay: perRelay}
			for agent := 1; agent <= count; agent += 1 + count/2000 {
				if trouble := troubleOf(c, agent); trouble != "" {
					t.Fatalf("agent %d of %d, in blocks of %d, %s", agent, count, c.BlockSize(), trouble)
				}
			}
		}
	}
}

func troubleOf(c *Cluster, agent int) string {
	d, block := c.DistrictOf(agent), c.BlockOf(agent)
	own := d.ArbitersOf(agent)
	stranger := func(arbiter int) bool {
		return arbiter == agent || arbiter > c.AgentCount() || c.DistrictOf(arbiter).First != d.First
	}
	switch {
	case !d.Has(block.First) || !d.Has(block.Last):
		return fmt.Sprint("has the block ", block, " and the district ", d)
	case len(slices.Compact(slices.Sorted(slices.Values(own)))) != min(3, c.AgentCount()-1), slices.ContainsFunc(own, stranger):
		return fmt.Sprint("has the arbiters ", own)
	}
	return ""
}
