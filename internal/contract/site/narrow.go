package site

import "tutti/internal/contract/core"

// ForAgent returns a copy of the site that describes only one agent's nodes. All of its
// cluster keep their numbers. On a large site the rest would be most of that agent's memory.
func (s *Site) ForAgent(agent core.Peer) *Site {
	narrow := *s
	narrow.Clusters = nil
	for _, whole := range s.Clusters {
		c := *whole
		c.Nodes, c.Agents = nil, nil
		if c.Group == agent.Group {
			own := whole.Agents[agent.Agent-1]
			c.Nodes, c.Agents = make([]Node, len(whole.Nodes)), make([]Agent, len(whole.Agents))
			c.Agents[agent.Agent-1] = own
			for _, i := range own.Nodes {
				c.Nodes[i] = whole.Nodes[i]
			}
		}
		narrow.Clusters = append(narrow.Clusters, &c)
	}
	return &narrow
}
