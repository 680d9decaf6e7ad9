package slurm

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"tutti/internal/contract/site"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/term"
)

func (c *command) sinfo(ctx context.Context) error {
	var s scope
	var style queueStyle
	var nodeLists, states list
	s.declareClusters(c.flags)
	c.flags.VarP(&s.partitions, "partition", "p", "only these partitions, which are clusters")
	c.flags.VarP(&nodeLists, "nodes", "n", "only these nodes")
	c.flags.VarP(&states, "states", "t", "only nodes in these states")
	style.declare(c.flags)
	summary := c.flags.BoolP("summarize", "s", false, "give each partition one line")
	apart := c.flags.BoolP("Node", "N", false, "give each node one line")
	reasons := c.flags.BoolP("list-reasons", "R", false, "say why nodes are down or drained")
	c.alreadySo("all,a", "exact,e", "federation", "noconvert")
	c.lastCounts()
	if err := c.parse(""); err != nil {
		return err
	}
	if *reasons && len(states) == 0 {
		states = list{"down", "drain"}
	}
	wanted, err := nodeFilter(nodeLists, states)
	if err != nil {
		return err
	}
	return c.connected(ctx, func(ctx context.Context) error {
		nodes, limits, err := c.partitions(ctx, &s)
		if err != nil {
			return err
		}
		all := nodeFields(c.ClusterNames(), limits)
		format, sort := usualNodeFormat(style.long, *summary, *apart, *reasons)
		l, err := queueLayout(c, style, all, withRoomForLastWords(format, nodes))
		if err != nil {
			return err
		}
		order, err := all.ordering(cmp.Or(style.sort, sort))
		if err != nil {
			return err
		}
		nodes = slices.DeleteFunc(nodes, func(n node) bool { return !wanted(n) })
		groups := grouped(nodes, *apart || l.traits()&single != 0, func(g *group) (key string) {
			if *apart {
				return g.cluster + "\n" + g.name
			} else if len(s.named) > 0 {
				key = g.cluster
			}
			for _, column := range l.columns {
				if column.traits&summed == 0 {
					key += "\n" + column.text(g)
				}
			}
			return key
		})
		sections(c, &s, l, order.sorted(groups), func(g *group) string { return g.cluster })
		return nil
	})
}

func usualNodeFormat(long, summary, apart, reasons bool) (format, sort string) {
	switch {
	case summary:
		return "%#P %.5a %.10l %.16F %N", "P"
	case apart && long:
		return "%#N %.6D %.#P %.11T %4c %.8z %.6m %.8d %.6w %.8f %20E", "P"
	case apart:
		return "%#N %.6D %.#P %6t", "P"
	case reasons && long:
		return "%20E %12U %19H %6t %N", "P"
	case reasons:
		return "%20E %9u %19H %N", "P"
	case long:
		return "%#P %.5a %.10l %.10s %.4r %.8h %.10g %.6D %.11T %N", "P,t"
	}
	return "%#P %.5a %.10l %.6D %.6t %N", "P,t"
}

// withRoomForLastWords widens a list of reasons if Tutti wrote any, since the first 20 letters of those say too little.
func withRoomForLastWords(format string, nodes []node) string {
	if rest, ok := strings.CutPrefix(format, "%20E"); ok && slices.ContainsFunc(nodes, func(n node) bool { return jobspec.IsUnfit(n.Reason) }) {
		return "%#E" + rest
	}
	return format
}

// nodeFilter also takes "mixed", which no node is, since jobs have whole ones.
func nodeFilter(nodeLists, states list) (func(node) bool, error) {
	hosts, err := hostSet(nodeLists)
	if err != nil {
		return nil, err
	}
	var ranks []int
	var names []string
	for _, word := range states {
		name := strings.ToLower(word)
		rank := slices.IndexFunc(nodeStates[:], func(s state) bool { return s.long == name || s.short == name })
		if rank < 0 && name != "mix" && name != "mixed" {
			return nil, fmt.Errorf("the node state %.40q is not idle, alloc, mix, drain, draining, drained, down, unknown or maint", word)
		}
		ranks, names = append(ranks, rank), append(names, name)
	}
	// A node is shown in one state, and found by each that is true of it.
	down, drain := slices.Contains(names, "down"), slices.Contains(names, "drain")
	busy := slices.Contains(ranks, int(site.Busy))
	return func(n node) bool {
		also := down && n.Down || drain && n.Drained || busy && n.Busy && !n.Down
		return (hosts == nil || hosts[n.name] || hosts[n.machine()]) && (ranks == nil || also || slices.Contains(ranks, n.rank()))
	}, nil
}

// nodeFields stars the first cluster as the default partition.
func nodeFields(clusters []string, limits map[string]float64) fields[group] {
	byCluster := func(g *group) float64 { return float64(slices.Index(clusters, g.cluster)) }
	byState := func(g *group) float64 { return float64(g.rank()) }
	tally := func(format string, amount func(node) int) func(*group) string {
		return func(g *group) string {
			allocated, idle, other, total := g.tally(amount)
			return fmt.Sprintf(format, allocated, idle, other, total)
		}
	}
	one := func(node) int { return 1 }
	return fields[group]{
		word("P Partition", "PARTITION", 0, func(g *group) string {
			if g.cluster == clusters[0] {
				return g.cluster + "*"
			}
			return g.cluster
		}).by(byCluster),
		word("R PartitionName", "PARTITION", 0, func(g *group) string { return g.cluster }).by(byCluster),
		word("V Cluster", "CLUSTER", 0, func(g *group) string { return g.cluster }).by(byCluster),
		word("t StateCompact", "STATE", 0, func(g *group) string { return nodeStates[g.rank()].short }).by(byState),
		word("T StateLong", "STATE", 0, func(g *group) string { return nodeStates[g.rank()].long }).by(byState),
		word("E Reason", "REASON", 0, (*group).reason),
		word("N NodeList", "NODELIST", summed, (*group).hosts),
		word("n NodeHost", "HOSTNAMES", single, func(g *group) string { return g.machine() }),
		count("D Nodes", "NODES", summed, func(g *group) int { return len(g.members) }),
		word("A NodeAI", "NODES(A/I)", summed|whole, tally("%[1]d/%[2]d", one)),
		word("F NodeAIOT", "NODES(A/I/O/T)", summed|whole, tally("%d/%d/%d/%d", one)),
		word("C CPUsState", "CPUS(A/I/O/T)", summed|whole, tally("%d/%d/%d/%d", node.cpus)),
		count("c CPUs", "CPUS", 0, func(g *group) int { return g.cpus() }),
		word("z SocketCoreThread", "S:C:T", 0, func(g *group) string { return fmt.Sprintf("1:%d:1", g.cpus()) }),
		count("m Memory", "MEMORY", 0, func(g *group) int { return int(g.Attributes.GetMemory() / mebibyte) }),
		count("d Disk", "TMP_DISK", 0, func(g *group) int { return int(g.Attributes.GetStorage() / mebibyte) }),
		word("f Features", "AVAIL_FEATURES", 0, (*group).features),
		word("b features_act", "ACTIVE_FEATURES", 0, (*group).features),
		word("G Gres", "GRES", 0, func(g *group) string { return g.gpus(true) }),
		word("GresUsed", "GRES_USED", 0, func(g *group) string { return g.gpus(g.Busy) }),
		word("l Time", "TIMELIMIT", whole, func(g *group) string { return briefly(limits[g.cluster]) }),
		fixed[group]("a Available", "AVAIL", "up"), fixed[group]("B MaxCPUsPerNode", "MAX_CPUS_PER_NODE", "UNLIMITED"),
		fixed[group]("s Size", "JOB_SIZE", "1-infinite"), fixed[group]("r Root", "ROOT", "no"), fixed[group]("g Groups", "GROUPS", "all"),
		fixed[group]("h OverSubscribe", "OVERSUBSCRIBE", "EXCLUSIVE"), fixed[group]("w Weight", "WEIGHT", "1"),
		fixed[group]("u U User", "USER", "Unknown"), fixed[group]("H TimeStamp", "TIMESTAMP", "Unknown"),
	}
}

func (g *group) features() string { return cmp.Or(strings.Join(g.Attributes.GetFeatures(), ","), null) }

func (g *group) reason() string {
	if g.Down && g.Reason == "" {
		return "Not responding"
	}
	return term.Escape(cmp.Or(g.Reason, "none"))
}

// gpus counts all of a node's GPUs, or none.
func (g *group) gpus(all bool) string {
	switch {
	case g.Attributes.GetGpus() == 0:
		return null
	case all:
		return gres(g.Attributes.GpuType, g.Attributes.Gpus)
	}
	return gres(g.Attributes.GpuType, 0)
}
