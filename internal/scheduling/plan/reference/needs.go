package reference

import (
	"math"
	"slices"
	"sort"
)

// A Need is a count of nodes from any of some classes, in order of preference.
type Need struct {
	Nodes   int32
	Classes []int32
}

// limitsOf returns, for every choice of needs, their nodes together and the
// classes that any of them can use. By Hall's theorem the needs fit exactly when
// each of these does. Of choices with the same classes it keeps the largest.
func limitsOf(needs []Need) []Need {
	var limits []Need
	for _, need := range needs {
		for _, other := range append(slices.Clone(limits), Need{}) {
			classes := slices.Compact(slices.Sorted(slices.Values(slices.Concat(other.Classes, need.Classes))))
			nodes := other.Nodes + need.Nodes
			if i := slices.IndexFunc(limits, func(l Need) bool { return slices.Equal(l.Classes, classes) }); i >= 0 {
				limits[i].Nodes = max(limits[i].Nodes, nodes)
			} else {
				limits = append(limits, Need{nodes, classes})
			}
		}
	}
	return limits
}

func spare(limits []Need, free []int32) int32 {
	least := int32(math.MaxInt32)
	for _, limit := range limits {
		var have int32
		for _, class := range limit.Classes {
			have += max(free[class], 0)
		}
		least = min(least, have-limit.Nodes)
	}
	return least
}

// Spare returns how many of the free nodes could be lost, from any classes, with
// the needs still met. It is negative if they are not met.
func Spare(needs []Need, free []int32) int32 { return spare(limitsOf(needs), free) }

// Assign returns what each need takes from each class, or nil if they do not fit.
// Each need in turn takes the most of each of its classes that lets the rest fit.
func Assign(needs []Need, free []int32) [][]int32 {
	if Spare(needs, free) < 0 {
		return nil
	}
	needs, free = slices.Clone(needs), slices.Clone(free)
	takes := make([][]int32, len(needs))
	for i := range needs {
		takes[i] = make([]int32, len(free))
		for _, class := range needs[i].Classes {
			want, have := needs[i].Nodes, max(free[class], 0)
			try := func(n int32) { needs[i].Nodes, free[class] = want-n, have-n }
			takes[i][class] = int32(sort.Search(int(min(want, have)), func(n int) bool {
				try(int32(n) + 1)
				return Spare(needs, free) < 0
			}))
			try(takes[i][class])
		}
	}
	return takes
}

// Take returns what the needs take from each class together, or nil if they do not fit.
func Take(needs []Need, free []int32) []int32 {
	takes := Assign(needs, free)
	if takes == nil {
		return nil
	}
	total := make([]int32, len(free))
	for _, take := range takes {
		for class, n := range take {
			total[class] += n
		}
	}
	return total
}
