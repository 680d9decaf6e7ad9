package slurm

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"tutti/api/tuttiv1"
	"tutti/internal/hostlist"
	"tutti/internal/site"
)

// A node is one of a set with the same attributes and state.
type node struct {
	*tuttiv1.NodeSet
	name, cluster string
}

// nodes returns the nodes of each cluster in turn, in order of name.
func (c *command) nodes(ctx context.Context, clusters []string) ([]node, error) {
	lists := make([][]node, len(clusters))
	err := each(ctx, clusters, func(ctx context.Context, i int, cluster string) error {
		answer, err := c.Nodes(ctx, cluster)
		for _, set := range answer.GetSets() {
			names, err := hostlist.Expand(set.Names)
			if err != nil {
				return err
			}
			for _, name := range names {
				lists[i] = append(lists[i], node{set, name, cluster})
			}
		}
		slices.SortFunc(lists[i], func(a, b node) int { return compareNames(a.name, b.name) })
		return err
	})
	return slices.Concat(lists...), err
}

// compareNames puts n9 before n10.
func compareNames(a, b string) int {
	if len(a) == len(b) {
		return cmp.Compare(a, b)
	}
	return cmp.Or(cmp.Compare(strings.TrimRight(a, digits), strings.TrimRight(b, digits)), len(a)-len(b))
}

func (n node) cpus() int { return int(n.Attributes.GetCpus()) }

// nodeStates are in the order of a listing.
var nodeStates = [...]state{
	site.Down: {"down", "down"}, site.Draining: {"draining", "drng"}, site.Drained: {"drained", "drain"},
	site.Busy: {"allocated", "alloc"}, site.InMaintenance: {"maint", "maint"}, site.Idle: {"idle", "idle"},
}

// rank is the place of the node's state in nodeStates.
func (n node) rank() int { return int(site.StateOf(n.NodeSet)) }

// A group is the nodes on one line. They agree in every field shown, but for the summed ones.
type group struct {
	node
	members []node
}

func (g *group) hosts() string {
	names := make([]string, len(g.members))
	for i, n := range g.members {
		names[i] = n.name
	}
	return hostlist.Compress(names)
}

// tally sums an amount over the allocated, the idle, the other and all nodes.
func (g *group) tally(amount func(node) int) (allocated, idle, other, total int) {
	for _, n := range g.members {
		switch total += amount(n); {
		case n.Busy && !n.Down:
			allocated += amount(n)
		case n.rank() == len(nodeStates)-1:
			idle += amount(n)
		}
	}
	return allocated, idle, total - allocated - idle, total
}

// grouped puts the nodes that have the same key on one line. Unless the key has
// names in it, it is the same for a whole set.
func grouped(nodes []node, named bool, key func(*group) string) (groups []*group) {
	byKey := map[string]*group{}
	var last *group
	for i, n := range nodes {
		if named || i == 0 || n.NodeSet != nodes[i-1].NodeSet {
			alone := &group{node: n}
			k := key(alone)
			if byKey[k] == nil {
				byKey[k], groups = alone, append(groups, alone)
			}
			last = byKey[k]
		}
		last.members = append(last.members, n)
	}
	return groups
}

// partitions returns the clusters' nodes, and the longest time limit that the site allows.
func (c *command) partitions(ctx context.Context, clusters []string) ([]node, float64, error) {
	nodes, err := c.nodes(ctx, clusters)
	if err != nil || len(clusters) == 0 {
		return nil, 0, err
	}
	status, err := c.Status(ctx, clusters[0])
	return nodes, status.GetMaxLimit(), err
}
