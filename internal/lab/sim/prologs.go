package sim

import (
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/agent"
	"tutti/internal/text/hostlist"
)

// A prologSetting is a prolog line, as far as it bears on one agent.
type prologSetting struct {
	line  *trace.Line
	nodes []string
}

func newSicknesses() (all []*outages) {
	for _, how := range trace.Sicknesses {
		set := func(a *agent.Agent, nodes []string, sick bool) { a.SetAilment(nodes, agent.Ailment(how), sick) }
		all = append(all, &outages{verb: "falls sick: " + how, set: set})
	}
	return all
}

// setProlog tells the agents, and keeps the line for those that start later.
func (s *Sim) setProlog(line *trace.Line) {
	s.logf("PROLOG on %s takes %v, and an epilog %v", line.Prolog, line.Takes, line.Epilog)
	s.builder.Prologs(line, s.now)
	s.tellOfProlog(line)
}

// tellRelayedOfPrologs comes before the backlog, which takes no time. An agent's word needs some to pass a relay.
func (s *Sim) tellRelayedOfPrologs(backlog []*trace.Line) {
	for _, line := range backlog {
		if line.Kind() == trace.KindProlog && slices.ContainsFunc(s.site.Clusters, (*site.Cluster).Relayed) {
			s.tellOfProlog(line)
		}
	}
}

func (s *Sim) tellOfProlog(line *trace.Line) {
	if s.options.Scripts != nil {
		return // The machines have had theirs from the start.
	}
	names, err := hostlist.Expand(line.Prolog)
	if err != nil {
		s.fail("a prolog: %w", err)
	}
	agents, nodes := s.byAgent(names)
	for _, peer := range agents {
		setting := prologSetting{line, nodes[peer]}
		s.prologs[peer] = append(s.prologs[peer], setting)
		s.backend.onAgent(peer, setting.apply)
	}
}

func (p prologSetting) apply(a *agent.Agent) {
	a.SetProlog(p.nodes, agent.TakesOf(p.line.Takes), agent.TakesOf(p.line.Epilog))
}

// byAgent sorts nodes by their agents, which it lists in order of first mention.
func (s *Sim) byAgent(names []string) (agents []core.Peer, nodes map[core.Peer][]string) {
	if s.agentOf == nil {
		s.agentOf = map[string]core.Peer{}
		for _, cluster := range s.site.Clusters {
			for _, node := range cluster.Nodes {
				s.agentOf[node.Name] = core.Peer{Group: cluster.Group, Agent: node.Agent}
			}
		}
	}
	nodes = map[core.Peer][]string{}
	for _, name := range names {
		peer, ok := s.agentOf[name]
		if !ok {
			s.fail("the site has no node %s", name)
			return nil, nil
		}
		if nodes[peer] == nil {
			agents = append(agents, peer)
		}
		nodes[peer] = append(nodes[peer], name)
	}
	return agents, nodes
}
