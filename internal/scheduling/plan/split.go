package plan

// A split shares nodes among needs that compete for classes. It is a maximum flow: a need gets into
// a full class by moving other needs out of it. It keeps what it has shared out when the free
// counts change, so that a small change costs little.
type split struct {
	needs []Need
	take  [][]int32 // by need, then class
	got   []int32   // by need
	used  []int32   // by class
	left  []int32   // by class

	// A search for a chain of moves reaches each class and each need at most once. What it has reached
	// stays so if it fails, since no later chain can lead through that either.
	reached, moving []bool
	// via is, for each class that has been reached, the need that would move into it and from where.
	via   []move
	queue []int32
	// work counts the cells that have been looked at.
	work int
}

type move struct{ need, from int32 }

func newSplit(needs []Need, classes int) *split {
	cells, flags := make([]int32, (len(needs)+3)*classes+len(needs)), make([]bool, classes+len(needs))
	s := &split{
		needs: needs, take: make([][]int32, len(needs)), work: len(cells),
		reached: flags[:classes], moving: flags[classes:], via: make([]move, classes),
	}
	row := func(n int) (r []int32) {
		r, cells = cells[:n:n], cells[n:]
		return r
	}
	for i := range needs {
		s.take[i] = row(classes)
	}
	s.used, s.left, s.queue, s.got = row(classes), row(classes), row(classes), row(len(needs))
	return s
}

// give changes what a need has of a class.
func (s *split) give(need int, class, n int32) {
	s.take[need][class] += n
	s.got[need] += n
	s.used[class] += n
	s.left[class] -= n
}

// place finds some split of free, and reports whether it meets every need. If not, see bottleneck.
func (s *split) place(free []int32) bool {
	s.work += len(free) + len(s.needs)
	for class, n := range free {
		s.left[class] = max(n, 0) - s.used[class]
		for i := 0; s.left[class] < 0; i++ {
			s.give(i, int32(class), max(s.left[class], -s.take[i][class]))
			s.work++
		}
	}
	for i, need := range s.needs {
		if lacking := need.Nodes - s.got[i]; lacking > 0 && s.grow(i, lacking) < lacking {
			return false
		}
	}
	return true
}

// bottleneck follows a place that failed. It returns some classes, and all the nodes that must
// come from them, which is more than they had.
func (s *split) bottleneck() (n Need) {
	for class, reached := range s.reached {
		if reached {
			n.Classes = append(n.Classes, int32(class))
		}
	}
	for i, moving := range s.moving {
		if moving {
			n.Nodes += s.needs[i].Nodes
		}
	}
	return n
}

// settle turns a whole split into the preferred one. Each need in turn picks
// again, and may move only the needs after it.
func (s *split) settle() {
	for i, need := range s.needs {
		s.shrink(i, need.Nodes)
		s.forget(i)
		for k := range need.Classes {
			s.fill(i, need.Classes[k:k+1], need.Nodes-s.got[i], i+1)
		}
	}
}

// spare returns how many nodes, up to most, a whole split could lose from any classes: the
// least by which any one need could grow.
func (s *split) spare(most int32) int32 {
	for i := range s.needs {
		most = s.grow(i, most)
		s.shrink(i, most)
	}
	return most
}

// grow gives a need up to want more nodes, and returns how many.
func (s *split) grow(i int, want int32) int32 {
	s.forget(i)
	return s.fill(i, s.needs[i].Classes, want, 0)
}

// shrink takes so many nodes from a need.
func (s *split) shrink(i int, n int32) {
	for _, class := range s.needs[i].Classes {
		less := min(n, s.take[i][class])
		s.give(i, class, -less)
		n -= less
	}
	s.work += len(s.needs[i].Classes)
}

// forget begins the searches for one need.
func (s *split) forget(asker int) {
	clear(s.reached)
	clear(s.moving)
	s.moving[asker] = true
}

// fill gives need i up to want more nodes of some classes, and returns how many. It may move
// the needs from index movable on.
func (s *split) fill(i int, classes []int32, want int32, movable int) (got int32) {
	for _, class := range classes {
		n := min(want-got, s.left[class])
		s.give(i, class, n)
		got += n
	}
	s.work += len(classes)
	for got < want {
		end := s.findChain(i, classes, movable)
		if end < 0 {
			break
		}
		got += s.moveAlong(end, want-got)
	}
	return got
}

// findChain looks for a shortest chain of moves that makes room in one of some full classes. It
// returns the class with free nodes at which that ends, or -1.
func (s *split) findChain(asker int, classes []int32, movable int) int32 {
	s.queue = s.queue[:0]
	s.reach(classes, move{int32(asker), -1})
	for done := 0; done < len(s.queue); {
		class := s.queue[done]
		done++
		s.work += len(s.needs)
		for j := movable; j < len(s.needs); j++ {
			if s.moving[j] || s.take[j][class] == 0 {
				continue
			}
			s.moving[j] = true
			if end := s.reach(s.needs[j].Classes, move{int32(j), class}); end >= 0 {
				s.forget(asker)
				return end
			}
		}
	}
	return -1
}

// reach queues the classes that are new to the search, until one has free nodes. It returns that, or -1.
func (s *split) reach(classes []int32, by move) int32 {
	s.work += len(classes)
	for _, class := range classes {
		if s.reached[class] {
			continue
		}
		s.reached[class], s.via[class], s.queue = true, by, append(s.queue, class)
		if s.left[class] > 0 {
			return class
		}
	}
	return -1
}

// moveAlong moves up to want nodes along the chain that ends at a class, and returns how many.
func (s *split) moveAlong(end, want int32) int32 {
	n := min(want, s.left[end])
	for m := s.via[end]; m.from >= 0; m = s.via[m.from] {
		n = min(n, s.take[m.need][m.from])
	}
	for class := end; class >= 0; class = s.via[class].from {
		m := s.via[class]
		s.give(int(m.need), class, n)
		if m.from >= 0 {
			s.give(int(m.need), m.from, -n)
		}
	}
	return n
}
