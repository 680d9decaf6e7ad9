package sim

import (
	"slices"

	"tutti/internal/contract/site"
	"tutti/internal/scheduling/agent"
	"tutti/internal/text/hostlist"
)

// outages keeps track of the nodes that have failed in one way. Their failures may overlap.
type outages struct {
	// verb is for the log, and set tells an agent.
	verb string
	set  func(a *agent.Agent, nodes []string, failed bool)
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
	if o.failures == nil {
		o.failures = map[string]int{}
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
	agents, changed := s.byAgent(slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		before := o.failures[name]
		o.failures[name] += change
		return before != 0 && before+change != 0
	}))
	for _, peer := range agents {
		if slurm := s.slurmOf(peer.Group); slurm != nil {
			slurm.SetDown(changed[peer], change > 0)
		} else {
			s.backend.onAgent(peer, func(a *agent.Agent) { o.set(a, changed[peer], change > 0) })
		}
	}
}
