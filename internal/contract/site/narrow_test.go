package site_test

import (
	"maps"
	"reflect"
	"testing"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
)

func TestAnAgentKeepsOnlyWhatItNeedsOfItsSite(t *testing.T) {
	s, err := site.Parse("test", []byte(`name = "test"
[[cluster]]
name = "a"
nodes_per_agent = 2
agent_host = "{node}.example.org"
nodes = [{names = "a[1-4000]", cpus = 1, memory = "1G"}]
`))
	if err != nil {
		t.Fatal(err)
	}
	const agent = 1999
	whole, narrow := s.Group(1), s.ForAgent(core.Peer{Group: 1, Agent: agent}).Group(1)
	if len(narrow.Nodes)+len(narrow.Agents) > 0 || !narrow.Relayed() || !reflect.DeepEqual(narrow.BlockOf(agent), whole.BlockOf(agent)) {
		t.Errorf("it has %d nodes, and the block %v", len(narrow.Nodes), narrow.BlockOf(agent))
	}
	for _, c := range []*site.Cluster{whole, narrow} {
		nodes := maps.Collect(c.NodesOf(agent))
		if !maps.Equal(nodes, map[int]string{3996: "a3997", 3997: "a3998"}) || c.HostOf(agent) != "a3997.example.org" || c.AgentCount() != 2000 {
			t.Errorf("one agent of %d has %v, at %s", c.AgentCount(), nodes, c.HostOf(agent))
		}
	}
}
