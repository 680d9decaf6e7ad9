package slurmcli

import (
	"cmp"
	"slices"
	"strings"

	"tutti/internal/text/hostlist"
)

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
