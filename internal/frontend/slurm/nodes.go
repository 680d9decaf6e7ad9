package slurm

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/contract/site"
	"tutti/internal/frontend/sbatch"
	"tutti/internal/text/hostlist"
)

// A node is one of a set with the same attributes and state.
type node struct {
	*tuttiv1.NodeSet
	name, cluster string
}

func (n node) machine() string {
	return hostlist.Naming(n.GetAttributes().GetSlices() > 0).Machine(n.name)
}

// nodes returns the nodes of each cluster in turn, in order of name. No clusters means all.
func (c *command) nodes(ctx context.Context, clusters []string) ([]node, error) {
	return client.Each(ctx, c.Client, clusters, func(ctx context.Context, cluster string) (nodes []node, _ error) {
		answer, err := c.Nodes(ctx, cluster)
		for _, set := range answer.GetSets() {
			names, err := hostlist.Expand(set.Names)
			if err != nil {
				return nil, err
			}
			for _, name := range names {
				nodes = append(nodes, node{set, name, cluster})
			}
		}
		slices.SortFunc(nodes, func(a, b node) int { return compareNames(a.name, b.name) })
		return nodes, err
	})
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
	site.Down: {"down", "down"}, site.Unknown: {"unknown", "unk"}, site.Draining: {"draining", "drng"}, site.Drained: {"drained", "drain"},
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
		total += amount(n)
		switch {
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

// partitions returns the nodes in a scope, and the longest time limit that the site allows.
func (c *command) partitions(ctx context.Context, s *scope) ([]node, map[string]float64, error) {
	if err := s.settle(ctx, c); err != nil || !s.everywhere() && len(s.clusters) == 0 {
		return nil, nil, err
	}
	nodes, err := c.nodes(ctx, s.clusters)
	if err != nil || len(nodes) == 0 {
		return nil, nil, err
	}
	var clusters []string
	for _, n := range nodes {
		clusters = append(clusters, n.cluster)
	}
	clusters = slices.Compact(clusters)
	longest, err := longestLimits(ctx, c.Client, clusters)
	limits := map[string]float64{}
	for i, limit := range longest {
		limits[clusters[i]] = limit
	}
	return nodes, limits, err
}

// longestLimits returns the longest time limit of each of some clusters.
func longestLimits(ctx context.Context, c *client.Client, clusters []string) ([]float64, error) {
	limits, err := client.Each(ctx, c, clusters, func(ctx context.Context, cluster string) ([]float64, error) {
		described, err := sbatch.Live(ctx, c).Describe(cluster)
		return []float64{described.MaxLimit.Seconds()}, err
	})
	if err != nil {
		return nil, err
	}
	return limits, nil
}
