package sim

import (
	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/text/hostlist"
)

// outages keeps track of failed nodes, whose failures may overlap.
type outages struct {
	// agents gives each node's agent. It is filled in at the first failure.
	agents map[string]core.Peer
	// failures counts the lines that keep each node down.
	failures map[string]int
}

// on returns an agent's nodes that are down.
func (o *outages) on(cluster *site.Cluster, agent int) (names []string) {
	for _, node := range cluster.Agents[agent-1].Nodes {
		if name := cluster.Nodes[node].Name; o.failures[name] > 0 {
			names = append(names, name)
		}
	}
	return names
}

// failNodes takes a host list down, and returns what brings it back.
func (s *Sim) failNodes(list string) (undo func()) {
	if s.outages.agents == nil {
		s.outages = outages{agents: map[string]core.Peer{}, failures: map[string]int{}}
		for _, cluster := range s.site.Clusters {
			for _, node := range cluster.Nodes {
				s.outages.agents[node.Name] = core.Peer{Group: cluster.Group, Agent: node.Agent}
			}
		}
	}
	names, err := hostlist.Expand(list)
	if err != nil {
		s.fail("node_down: %w", err)
	}
	s.logf("FAULT %s goes down", list)
	s.countFailures(names, 1)
	return func() { s.countFailures(names, -1) }
}

// countFailures tells each agent, in one call, of the nodes whose state changes.
func (s *Sim) countFailures(names []string, change int) {
	var agents []core.Peer
	changed := map[core.Peer][]string{}
	for _, name := range names {
		agent, ok := s.outages.agents[name]
		if !ok {
			s.fail("node_down: the site has no node %s", name)
			return
		}
		before := s.outages.failures[name]
		s.outages.failures[name] += change
		if before == 0 || before+change == 0 {
			if changed[agent] == nil {
				agents = append(agents, agent)
			}
			changed[agent] = append(changed[agent], name)
		}
	}
	for _, agent := range agents {
		s.backend.setDown(agent, changed[agent], change > 0)
	}
}
