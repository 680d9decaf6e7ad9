package plan

import (
	"math"
	"slices"
)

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

// A split shares nodes among needs that compete for classes. It is a maximum
// flow: a need gets into a full class by moving other needs out of it.
type split struct {
	needs []Need
	take  [][]int32 // by need, then class
	left  []int32   // by class
	cells []int32   // the memory behind take and left
	saved []int32
	seen  []bool // classes on the current chain of moves, or known to be stuck
}

func newSplit(needs []Need, classes int) *split {
	s := &split{
		needs: needs,
		take:  make([][]int32, len(needs)),
		cells: make([]int32, (len(needs)+1)*classes),
		seen:  make([]bool, classes),
	}
	for i := range needs {
		s.take[i] = s.cells[i*classes : (i+1)*classes : (i+1)*classes]
	}
	s.left = s.cells[len(needs)*classes:]
	return s
}

// place finds some split of free, and reports whether it meets every need.
func (s *split) place(free []int32) bool {
	clear(s.cells)
	for c, n := range free {
		s.left[c] = max(n, 0)
	}
	for i, need := range s.needs {
		if s.fill(i, need.Nodes, 0) < need.Nodes {
			return false
		}
	}
	return true
}

// settle turns a whole split into the preferred one. Each need in turn picks
// again, and may move only the needs after it.
func (s *split) settle() {
	for i, need := range s.needs {
		for _, c := range need.Classes {
			s.left[c] += s.take[i][c]
			s.take[i][c] = 0
		}
		s.fill(i, need.Nodes, i+1)
	}
}

// spare returns how many nodes a whole split could lose, from any classes: the
// least by which any one need could grow.
func (s *split) spare() int32 {
	s.saved = append(s.saved[:0], s.cells...)
	spare := int32(math.MaxInt32)
	for i := range s.needs {
		spare = s.fill(i, spare, 0)
		copy(s.cells, s.saved)
	}
	return spare
}

// fill gives need i up to want more nodes, best class first, and returns how
// many. It may move the other needs from index movable on.
func (s *split) fill(i int, want int32, movable int) int32 {
	var got int32
	for _, c := range s.needs[i].Classes {
		for got < want {
			clear(s.seen)
			n := s.vacate(c, want-got, i, movable)
			if n == 0 {
				break
			}
			s.take[i][c] += n
			got += n
		}
	}
	return got
}

// vacate claims up to want nodes of a class for the need asker, along one chain
// of moves, and returns how many.
func (s *split) vacate(class, want int32, asker, movable int) int32 {
	if n := min(want, s.left[class]); n > 0 {
		s.left[class] -= n
		return n
	}
	s.seen[class] = true
	for j := movable; j < len(s.needs); j++ {
		if j == asker || s.take[j][class] == 0 {
			continue
		}
		for _, other := range s.needs[j].Classes {
			if s.seen[other] {
				continue
			}
			if n := s.vacate(other, min(want, s.take[j][class]), asker, movable); n > 0 {
				s.take[j][class] -= n
				s.take[j][other] += n
				return n
			}
		}
	}
	return 0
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
	for _, need := range needs {
		d.nodes += need.Nodes
		d.classes = append(d.classes, need.Classes...)
	}
	slices.Sort(d.classes)
	d.classes = slices.Compact(d.classes)
	if slices.ContainsFunc(needs, func(n Need) bool { return len(n.Classes) < len(d.classes) }) {
		d.split = newSplit(slices.Clone(needs), classes)
	}
	return d
}
