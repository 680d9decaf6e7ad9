package plan

import "slices"

// A Need is a count of nodes from any of some classes.
type Need struct {
	Nodes int32
	// Classes are distinct, and in order of preference.
	Classes []int32
}

// Assign returns how many nodes each need takes from each class, or false if no
// split of free meets them all. Of the splits that do, it picks the one in which
// the first need has the most of its first class, then of its second, and so on
// through the needs. A negative count in free is taken as zero.
func Assign(needs []Need, free []int32) ([][]int32, bool) {
	s := newSplit(needs, len(free))
	if !s.place(free) {
		return nil, false
	}
	s.settle()
	return s.take, true
}

// Enough reports whether Assign would find a split, at much less cost.
func Enough(needs []Need, free []int32) bool {
	d := newDemand(needs, len(free))
	surplus := -d.nodes
	for _, class := range d.classes {
		surplus += max(free[class], 0)
	}
	return d.fits(free, surplus)
}

// A demand is some needs, made ready for many tests against free counts.
type demand struct {
	nodes   int32   // of all needs together
	classes []int32 // that any need can use
	split   *split  // nil if a plain sum over classes decides
}

func newDemand(needs []Need, classes int) demand {
	if len(needs) == 1 {
		return demand{nodes: needs[0].Nodes, classes: needs[0].Classes}
	}
	var d demand
	usable := make([]bool, classes)
	for _, need := range needs {
		d.nodes += need.Nodes
		for _, class := range need.Classes {
			usable[class] = true
		}
	}
	for class := range usable {
		if usable[class] {
			d.classes = append(d.classes, int32(class))
		}
	}
	if slices.ContainsFunc(needs, func(n Need) bool { return len(n.Classes) < len(d.classes) }) {
		d.split = newSplit(slices.Clone(needs), classes)
	}
	return d
}

// cellsPerLook is how many cells a split looks at in the time that a search takes to look at a class.
const cellsPerLook = 32

// looks is the work that has gone into splits, in a search's measure.
func (d *demand) looks() int {
	if d.split == nil {
		return 0
	}
	return d.split.work / cellsPerLook
}
