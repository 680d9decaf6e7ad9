package bridge

import (
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/plan"
)

// Slurm starts no job on nodes that no switch joins. So where there are islands, each class is
// divided by them, and a piece of several nodes is tried on one island at a time.

// A part is given about mostLayouts, which are looked for in at most mostTries for each island.
const mostLayouts, mostTries = 64, 1000

// divided returns the number of one island's share of a class. The nodes of no island come last.
func (v *view) divided(class, island int) int { return class*(len(v.Islands)+1) + island }

// byIsland returns a board whose classes are those of layouts. It shares what is taken with b.
func (v *view) byIsland(b *board) *board {
	if v.Islands == nil {
		return b
	}
	c := *b
	c.nodes, c.classes = slices.Clone(b.nodes), v.divided(b.classes, 0)
	for n := range c.nodes {
		c.nodes[n].Class = v.divided(b.nodes[n].Class, len(v.Islands))
	}
	for island, nodes := range v.Islands {
		for _, n := range nodes {
			c.nodes[n].Class = v.divided(b.nodes[n].Class, island)
		}
	}
	return &c
}

// layouts returns a part's needs once for each way to put its pieces on islands that are large enough.
func (v *view) layouts(spec *wire.Part) [][]plan.Need { return v.layOut(spec, v.needs(spec)) }

func (v *view) layOut(spec *wire.Part, needs []plan.Need) (all [][]plan.Need) {
	if v.Islands == nil {
		return [][]plan.Need{needs}
	}
	whole := v.byIsland(&board{nodes: v.Nodes, classes: len(v.Classes)})
	sizes := make([]int32, whole.classes)
	for _, node := range whole.nodes {
		sizes[node.Class]++
	}
	// The pieces that need an island begin on any, and are then confined one by one.
	var bound []int
	layout := make([]plan.Need, len(needs))
	for i, need := range needs {
		layout[i] = v.onIslands(need, 0, len(v.Islands))
		if need.Nodes > 1 || jobspec.HasRange(spec.Pieces[i]) {
			bound = append(bound, i)
		}
	}
	if bound == nil {
		return [][]plan.Need{layout}
	}
	var tries, enough int
	var confine func(layout []plan.Need, bound []int, island int)
	confine = func(layout []plan.Need, bound []int, island int) {
		layout, tries = slices.Clone(layout), tries+1
		layout[bound[0]] = v.onIslands(needs[bound[0]], island, island)
		if _, fits := plan.Assign(layout, sizes); fits && len(bound) == 1 {
			all = append(all, layout)
		} else if fits {
			for next := 0; next < len(v.Islands) && len(all) < enough && tries < mostTries; next++ {
				confine(layout, bound[1:], (island+next)%len(v.Islands))
			}
		}
	}
	for island := range v.Islands {
		tries, enough = 0, len(all)+max(1, mostLayouts/len(v.Islands))
		confine(layout, bound, island)
	}
	return all
}

// onIslands returns a need that only the islands from first to last can meet.
func (v *view) onIslands(need plan.Need, first, last int) plan.Need {
	on := plan.Need{Nodes: need.Nodes}
	for _, class := range need.Classes {
		for island := first; island <= last; island++ {
			on.Classes = append(on.Classes, int32(v.divided(int(class), island)))
		}
	}
	return on
}

// either returns the steps of the greater of two rooms, as [board.room] does.
func either(a, b []step, most int) (steps []step) {
	if a == nil {
		return b
	}
	var rooms [2]int32
	for lists, last := [2][]step{a, b}, int32(0); len(lists[0])+len(lists[1]) > 0; {
		at := core.Never
		for _, list := range lists {
			if len(list) > 0 {
				at = min(at, list[0].from)
			}
		}
		for i, list := range lists {
			if len(list) > 0 && list[0].from == at {
				rooms[i], lists[i] = list[0].room, list[1:]
			}
		}
		switch room := max(rooms[0], rooms[1]); {
		case room == last:
		case len(steps) == most:
			return append(steps, step{at, 0})
		default:
			steps, last = append(steps, step{at, room}), room
		}
	}
	return steps
}
