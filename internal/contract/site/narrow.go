package site

import (
	"iter"
	"slices"

	"tutti/internal/contract/core"
)

// An excerpt is all that an agent's process keeps of its cluster's nodes and agents.
type excerpt struct {
	agents int
	own    Agent
	// names and classes are those of own.Nodes.
	names   []string
	classes []int
	// removed has the names of the cluster's removed nodes, by number.
	removed map[int]string
}

// ForAgent returns a copy of the site without its clusters' Nodes and Agents, which on a large site
// would be most of an agent's memory. AgentCount still works, and so do HostOf, NodesOf and the blocks for that agent.
func (s *Site) ForAgent(agent core.Peer) *Site {
	narrow := *s
	narrow.Clusters = nil
	for _, whole := range s.Clusters {
		c := *whole
		c.Nodes, c.Agents, c.excerpt = nil, nil, &excerpt{agents: len(whole.Agents), removed: whole.RemovedNodes()}
		if c.Group == agent.Group {
			c.excerpt.own = whole.Agents[agent.Agent-1]
			for i, name := range whole.NodesOf(agent.Agent) {
				c.excerpt.names, c.excerpt.classes = append(c.excerpt.names, name), append(c.excerpt.classes, whole.Nodes[i].Class)
			}
		}
		narrow.Clusters = append(narrow.Clusters, &c)
	}
	return &narrow
}

// AgentCount returns how many agents the cluster has.
func (c *Cluster) AgentCount() int {
	if c.excerpt != nil {
		return c.excerpt.agents
	}
	return len(c.Agents)
}

// RemovedNodes returns the names of the nodes that have been removed, by number. It works for an agent too.
func (c *Cluster) RemovedNodes() map[int]string {
	if c.excerpt != nil {
		return c.excerpt.removed
	}
	removed := map[int]string{}
	for i, node := range c.Nodes {
		if node.Removed {
			removed[i] = node.Name
		}
	}
	return removed
}

// HostOf returns an agent's Host.
func (c *Cluster) HostOf(agent int) string {
	if c.excerpt != nil {
		return c.excerpt.own.Host
	}
	return c.Agents[agent-1].Host
}

// GPUsOf returns how many GPUs one of the cluster's nodes has. For an agent, that must be one of its own.
func (c *Cluster) GPUsOf(name string) int {
	if c.excerpt != nil {
		return c.Classes[c.excerpt.classes[slices.Index(c.excerpt.names, name)]].GPUs
	}
	return c.Classes[c.Nodes[slices.IndexFunc(c.Nodes, func(n Node) bool { return n.Name == name })].Class].GPUs
}

// NodesOf yields the numbers and names of an agent's nodes.
func (c *Cluster) NodesOf(agent int) iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		if c.excerpt != nil {
			for i, node := range c.excerpt.own.Nodes {
				if !yield(node, c.excerpt.names[i]) {
					return
				}
			}
			return
		}
		for _, node := range c.Agents[agent-1].Nodes {
			if !yield(node, c.Nodes[node].Name) {
				return
			}
		}
	}
}
