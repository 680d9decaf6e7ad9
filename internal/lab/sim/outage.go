package sim

import (
	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/scheduling/agent"
	"tutti/internal/text/hostlist"
)

// outages keeps track of the nodes that have failed in one way. Their failures may overlap.
type outages struct {
	// verb is for the log, and set tells an agent.
	verb string
	set  func(a *agent.Agent, nodes []string, failed bool)
	// agents gives each node's agent. It is filled in at the first failure.
	agents map[string]core.Peer
	// failures counts the lines that keep each node failed.
	failures map[string]int
}

// on returns an agent's nodes that are down.
func (o *outages) on(cluster *site.Cluster, number int) (names []string) {
	for _, node := range cluster.Agents[number-1].Nodes {
		if name := cluster.Nodes[node].Name; o.failures[name] > 0 {
			names = append(names, name)
		}
	}
	return names
}

// failNodes fails a host list, and returns what brings it back.
func (s *Sim) failNodes(o *outages, list string) (undo func()) {
	if o.agents == nil {
		o.agents, o.failures = map[string]core.Peer{}, map[string]int{}
		for _, cluster := range s.site.Clusters {
			for _, node := range cluster.Nodes {
				o.agents[node.Name] = core.Peer{Group: cluster.Group, Agent: node.Agent}
			}
		}
	}
	names, err := hostlist.Expand(list)
	if err != nil {
		s.fail("a node failure: %w", err)
	}
	s.logf("FAULT %s %s", list, o.verb)
	s.countFailures(o, names, 1)
	return func() { s.countFailures(o, names, -1) }
}

// countFailures tells each agent, in one call, of the nodes whose state changes.
func (s *Sim) countFailures(o *outages, names []string, change int) {
	var agents []core.Peer
	changed := map[core.Peer][]string{}
	for _, name := range names {
		peer, ok := o.agents[name]
		if !ok {
			s.fail("a node failure: the site has no node %s", name)
			return
		}
		before := o.failures[name]
		o.failures[name] += change
		if before == 0 || before+change == 0 {
			if changed[peer] == nil {
				agents = append(agents, peer)
			}
			changed[peer] = append(changed[peer], name)
		}
	}
	for _, peer := range agents {
		s.backend.onAgent(peer, func(a *agent.Agent) { o.set(a, changed[peer], change > 0) })
	}
}
