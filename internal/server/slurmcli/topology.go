package slurmcli

import (
	"cmp"
	"slices"
	"strings"

	"tutti/internal/text/hostlist"
)

// takeTopology takes scontrol's lines of switches or blocks. Slurm has rules for which blocks a job may span, and
// any nodes of one block meet them. Any other kind of topology has rules that the bridge does not know.
func (c *config) takeTopology(output string) {
	var switches strings.Builder
	for line := range strings.Lines(output) {
		switch kind, _, found := strings.Cut(strings.TrimSpace(line), "="); {
		case !found, kind == "AggregatedBlock", kind == "AlphaStepRank": // The last is a flat topology's.
		case kind == "SwitchName":
			switches.WriteString(line)
		case kind == "BlockName":
			c.trees = append(c.trees, pairs(line).text("Nodes"))
		default:
			c.refuse("Slurm's topology has a %s, and a bridge knows only switches and blocks: give it a partition with such a Topology, or a flat one", kind)
			return
		}
	}
	if !c.optionalSwitches {
		c.trees = append(c.trees, readTrees(switches.String())...)
	}
}

// readTrees takes scontrol's lines of switches, and returns the host lists of those that are below no other.
func readTrees(output string) (trees []string) {
	var switches []record
	below := map[string]bool{}
	for line := range strings.Lines(output) {
		r := pairs(line)
		names, _ := hostlist.Expand(r.text("Switches")) // Slurm wrote it.
		for _, name := range names {
			below[name] = true
		}
		switches = append(switches, r)
	}
	for _, r := range switches {
		if !below[r["SwitchName"]] && r.text("Nodes") != "" {
			trees = append(trees, r["Nodes"])
		}
	}
	return trees
}

// islands returns the partition's nodes in each tree, or nil if one has them all. A node of two trees counts for the larger.
func (p *partition) islands(trees []string) (islands [][]int32) {
	var sets [][]int32
	for _, tree := range trees {
		sets = append(sets, p.among(tree).nodes)
	}
	slices.SortStableFunc(sets, func(a, b []int32) int { return cmp.Compare(len(b), len(a)) })
	placed := make([]bool, len(p.scan.Nodes))
	for _, nodes := range sets {
		if len(nodes) == len(placed) {
			return nil
		}
		if nodes = slices.DeleteFunc(nodes, func(n int32) bool { return placed[n] }); len(nodes) > 0 {
			islands = append(islands, nodes)
		}
		for _, n := range nodes {
			placed[n] = true
		}
	}
	return islands
}
