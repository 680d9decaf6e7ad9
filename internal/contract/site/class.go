package site

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tutti/api/tuttiv1"
	"tutti/internal/text/units"
)

// Matching returns the classes whose nodes meet a piece, least scarce first.
func (c *Cluster) Matching(piece *tuttiv1.Piece) []int32 {
	need := c.Need(piece)
	var classes []int32
	var stocked bool
	for rank := range c.Classes {
		if i := c.ByScarcity(rank); c.Classes[i].Meets(&need) {
			classes, stocked = append(classes, int32(i)), stocked || c.Classes[i].Count > 0
		}
	}
	// A class that an edit has emptied counts only as what a piece waits for, if no other suits it.
	return slices.DeleteFunc(classes, func(i int32) bool { return stocked && c.Classes[i].Count == 0 })
}

// ByScarcity returns the index of the class that has a given rank, counting from 0 for
// the least scarce, which jobs take first.
func (c *Cluster) ByScarcity(rank int) int {
	if c.scarcity == nil {
		return rank
	}
	return c.scarcity[rank]
}

// Need returns the least node that a piece accepts.
func Need(piece *tuttiv1.Piece) Class {
	return Class{
		CPUs: int(piece.GetCpus()), Memory: piece.GetMemory(), GPUs: int(piece.GetGpus()),
		GPUType: piece.GetGpuType(), Storage: piece.GetStorage(), Features: piece.GetFeatures(),
		Slices: int(piece.GetSlices()), Whole: piece.GetExclusive(),
	}
}

// Attributes describes one of c's nodes as the API does. It is the inverse of [Need].
func (c *Class) Attributes() *tuttiv1.Piece {
	return &tuttiv1.Piece{
		Cpus: int32(c.CPUs), Memory: c.Memory, Gpus: int32(c.GPUs), GpuType: c.GPUType, Storage: c.Storage, Features: c.Features,
		Slices: int32(c.Slices),
	}
}

// Meets reports whether c's nodes have everything that need has.
func (c *Class) Meets(need *Class) bool {
	for _, feature := range need.Features {
		if !slices.Contains(c.Features, feature) {
			return false
		}
	}
	return c.CPUs >= need.CPUs && c.Memory >= need.Memory && c.GPUs >= need.GPUs &&
		c.Storage >= need.Storage && (need.GPUType == "" || need.GPUType == c.GPUType) && (!need.Whole || c.Slices == 0)
}

// String describes one node, as "64 CPUs, 512G memory, 4 a100 GPUs".
func (c Class) String() string {
	var parts []string
	if c.CPUs > 0 {
		parts = append(parts, units.Count(c.CPUs, "CPU"))
	}
	if c.Memory > 0 {
		parts = append(parts, units.FormatSize(c.Memory)+" memory")
	}
	if c.GPUs > 0 {
		parts = append(parts, units.Count(c.GPUs, strings.TrimSpace(c.GPUType+" GPU")))
	} else if c.GPUType != "" {
		parts = append(parts, fmt.Sprint(c.GPUType, " GPUs"))
	}
	if c.Storage > 0 {
		parts = append(parts, units.FormatSize(c.Storage)+" storage")
	}
	if c.Slices > 0 {
		parts = append(parts, fmt.Sprintf("1/%d of a machine", c.Slices))
	} else if c.Whole {
		parts = append(parts, "a whole machine")
	}
	return strings.Join(append(parts, c.Features...), ", ")
}

// parseClass is the inverse of String, for a roster. The roster's digest shows any damage.
func parseClass(text string) (c Class) {
	for part := range strings.SplitSeq(text, ", ") {
		words := strings.Split(part, " ")
		switch unit := strings.TrimSuffix(words[len(words)-1], "s"); {
		case len(words) == 1:
			c.Features = append(c.Features, part)
		case unit == "CPU":
			c.CPUs, _ = strconv.Atoi(words[0])
		case unit == "memory":
			c.Memory, _ = units.ParseSize(words[0])
		case unit == "storage":
			c.Storage, _ = units.ParseSize(words[0])
		case unit == "machine":
			c.Slices, _ = strconv.Atoi(strings.TrimPrefix(words[0], "1/"))
		default:
			c.GPUs, _ = strconv.Atoi(words[0])
			c.GPUType = strings.Join(words[1:len(words)-1], " ")
		}
	}
	return c
}

// Size counts the cluster's nodes, less those that have been removed.
func (c *Cluster) Size() (nodes int) {
	for i := range c.Classes {
		nodes += c.Classes[i].Count
	}
	return nodes
}

// orderClasses puts the least scarce classes first: those without GPUs, then slices by size, and
// then those whose work the most nodes could take over. So a class always comes
// before one that has everything it has and more. Ties keep the file's order.
// It returns each one's new number.
func (c *Cluster) orderClasses() []int {
	order := make([]int, len(c.Classes))
	standIns := make([]int, len(c.Classes))
	for i := range c.Classes {
		order[i] = i
		for _, other := range c.Classes {
			if other.Meets(&c.Classes[i]) {
				standIns[i] += other.Count
			}
		}
	}
	slices.SortStableFunc(order, func(a, b int) int {
		return cmp.Or(min(c.Classes[a].GPUs, 1)-min(c.Classes[b].GPUs, 1), c.bySize(&c.Classes[a], &c.Classes[b]), standIns[b]-standIns[a])
	})
	return c.renumberClasses(order)
}

// renumberClasses puts the classes in the given order, and returns each one's new number.
func (c *Cluster) renumberClasses(order []int) []int {
	classes, moved := make([]Class, len(order)), make([]int, len(order))
	for to, from := range order {
		classes[to], moved[from] = c.Classes[from], to
	}
	c.Classes = classes
	for i := range c.Nodes {
		c.Nodes[i].Class = moved[c.Nodes[i].Class]
	}
	return moved
}
