package plan

import (
	"math"
	"math/bits"
	"slices"
)

// hints hold what searches have proved about needs for one list of classes. They
// are a Fenwick tree over size: entry i covers the sizes in (i - i&-i, i].
type hints struct {
	classes []int32
	next    int32   // in the same bucket
	tree    []stair // its length is one more than a power of two
	touched []int32 // the entries that are not empty
}

// maxHinted bounds the tree. Larger needs use the hints of smaller ones.
const maxHinted = 1 << 16

func (h *hints) reset(classes []int32) {
	h.classes = append(h.classes[:0], classes...)
	for _, i := range h.touched {
		h.tree[i] = stair{h.tree[i].lengths[:0], h.tree[i].floors[:0]}
	}
	h.touched = h.touched[:0]
}

// floor returns a time before which no job of this size and length can start.
func (h *hints) floor(nodes int32, length int64) int64 {
	floor := int64(math.MinInt64)
	for i := min(int(nodes), len(h.tree)-1); i > 0; i &= i - 1 {
		floor = max(floor, h.tree[i].floor(length))
	}
	return floor
}

// record notes that no job of this size and length can start before floor.
func (h *hints) record(nodes int32, length, floor int64) {
	if nodes < 1 || nodes > maxHinted {
		return
	}
	if int(nodes) >= len(h.tree) {
		size := 1<<bits.Len32(uint32(nodes-1)) + 1
		h.tree = append(h.tree, make([]stair, size-len(h.tree))...)
	}
	// Each entry on the way covers the one before, so once one knows better, all do.
	for i := int(nodes); i < len(h.tree); i += i & -i {
		if len(h.tree[i].lengths) == 0 {
			h.touched = append(h.touched, int32(i))
		}
		if !h.tree[i].raise(length, floor) {
			break
		}
	}
}

// A stair gives the floor for each length. Lengths and floors both rise.
type stair struct{ lengths, floors []int64 }

func (s *stair) floor(length int64) int64 {
	if len(s.lengths) == 0 || s.lengths[0] > length {
		return math.MinInt64
	}
	return s.floors[lastAtMost(s.lengths, length)]
}

// raise sets the floor from length on, and reports whether that was news.
func (s *stair) raise(length, floor int64) bool {
	lo := 0
	if len(s.lengths) > 0 && s.lengths[0] <= length {
		lo = lastAtMost(s.lengths, length)
		if s.floors[lo] >= floor {
			return false
		}
		if s.lengths[lo] < length {
			lo++
		}
	}
	hi := lo
	for hi < len(s.floors) && s.floors[hi] <= floor {
		hi++
	}
	s.lengths = slices.Replace(s.lengths, lo, hi, length)
	s.floors = slices.Replace(s.floors, lo, hi, floor)
	return true
}
