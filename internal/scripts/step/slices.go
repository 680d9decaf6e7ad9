package step

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tutti/internal/scripts/jobenv"
	"tutti/internal/text/hostlist"
)

// readNames takes the group's nodes from its roster, as its script knows them.
func (g *Group) readNames() {
	roster := g.layout.Roster
	list := jobenv.NamingOf(g.layout.Order).ForScript(roster.Nodes)
	g.names = jobenv.NodeNames(list)
	if list == roster.Nodes {
		return
	}
	g.aliases, g.firstGPUs = map[string]string{}, map[int32]int32{}
	byShare := map[int32]int32{}
	for i, name := range jobenv.NodeNames(roster.Nodes) {
		if node, share := int32(i), roster.Endpoint[i]; hostlist.WithSlices.Machine(name) != name {
			g.aliases[name], g.firstGPUs[node] = g.names[i], byShare[share]
			byShare[share] += GPUsOn(g.layout, node)
		}
	}
}

// asNamed lets a user name any slice as the scheduler does.
func (g *Group) asNamed(nodes []string) (names []string) {
	for _, node := range nodes {
		names = append(names, cmp.Or(g.aliases[node], node))
	}
	return names
}

// positionOf takes a node that is not the group's for its first.
func (g *Group) positionOf(node string) int32 {
	return int32(max(0, slices.Index(g.names, cmp.Or(g.aliases[node], node))))
}

func (g *Group) gpusOf(node int32) jobenv.GPURange {
	return jobenv.GPURange{First: int(g.firstGPUs[node]), Count: int(GPUsOn(g.layout, node))}
}

// apart makes names differ before their first dots, where PMIx cuts them. Two pieces may each have a slice that goes by the same machine's.
func apart(names []string) []string {
	seen := make(map[string]bool, len(names))
	for i, name := range names {
		short, _, _ := strings.Cut(name, ".")
		domain := name[len(short):]
		for seen[short] {
			short = fmt.Sprint(short, "-node", i)
		}
		names[i], seen[short] = short+domain, true
	}
	return names
}
