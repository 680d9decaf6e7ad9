package fleet

import "math/bits"

// stretches finds unbroken stretches of free places in a row. Marking a place costs O(1), and a
// search costs O(log n) for itself and for each 64 places that have changed since the last.
type stretches struct {
	free []uint64 // a bit for each place; its length is a power of two
	// tree[1] sums up the row, tree[2i] and tree[2i+1] the halves of tree[i], and the leaves a word each.
	tree []stretchSum
	// changed lists the words whose leaves are out of date, and isChanged marks them.
	changed   []int
	isChanged []bool
}

// A stretchSum has the lengths of the free stretches at a range's ends, and of its longest.
type stretchSum struct{ head, tail, longest int }

func newStretches(places int) stretches {
	words := 1 << bits.Len(uint(places/64))
	return stretches{free: make([]uint64, words), tree: make([]stretchSum, 2*words), isChanged: make([]bool, words)}
}

func (s *stretches) mark(place int, free bool) {
	word, bit := place/64, uint64(1)<<(place%64)
	s.free[word] &^= bit
	if free {
		s.free[word] |= bit
	}
	if !s.isChanged[word] {
		s.isChanged[word], s.changed = true, append(s.changed, word)
	}
}

// longest returns the length of the longest stretch.
func (s *stretches) longest() int {
	s.refresh()
	return s.tree[1].longest
}

// first returns where the first stretch of at least n places begins. There must be one.
func (s *stretches) first(n int) int {
	s.refresh()
	i, from := 1, 0
	for half := 32 * len(s.free); i < len(s.free); half /= 2 {
		switch left, right := s.tree[2*i], s.tree[2*i+1]; {
		case left.longest >= n:
			i = 2 * i
		case left.tail+right.head >= n:
			return from + half - left.tail
		default:
			i, from = 2*i+1, from+half
		}
	}
	starts := s.free[i-len(s.free)]
	for range n - 1 {
		starts &= starts >> 1
	}
	return from + bits.TrailingZeros64(starts)
}

func (s *stretches) refresh() {
	for _, word := range s.changed {
		s.isChanged[word] = false
		i := len(s.free) + word
		s.tree[i] = sumOfWord(s.free[word])
		for half := 64; i > 1; half *= 2 {
			i /= 2
			s.tree[i] = sumOfHalves(s.tree[2*i], s.tree[2*i+1], half)
		}
	}
	s.changed = s.changed[:0]
}

func sumOfWord(word uint64) stretchSum {
	sum := stretchSum{head: bits.TrailingZeros64(^word), tail: bits.LeadingZeros64(^word)}
	for ; word != 0; word &= word >> 1 {
		sum.longest++
	}
	return sum
}

func sumOfHalves(left, right stretchSum, half int) stretchSum {
	sum := stretchSum{left.head, right.tail, max(left.longest, right.longest, left.tail+right.head)}
	if left.head == half {
		sum.head += right.head
	}
	if right.tail == half {
		sum.tail += left.tail
	}
	return sum
}
