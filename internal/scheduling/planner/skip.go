package planner

import (
	"slices"

	"tutti/internal/scheduling/plan"
)

// An entry's kind tells a pass's walk when it may skip the entry.
const (
	kindIdle    = iota // it reserves nothing, so always
	kindVisited        // it awaits an answer or has a hold, so never
	kindFixed          // it has a hold that cannot move, so never either
	kindCapped         // it waits for its owner's cap, so always
	firstKind
	// Other entries have a kind for their family and their size, up to sizeKinds.
	sizeKinds = 32
)

func (f *family) kindOf(nodes int32) int32 {
	return firstKind + int32(f.number)*sizeKinds + min(nodes, sizeKinds) - 1
}

// A skipTable holds the longest entry of each kind that a pass may still need to see. It
// learns from those that cannot start before the cutoffs: nor can a larger or longer one.
type skipTable struct{ longest []int64 }

func (s *skipTable) reset(x *index) []int64 {
	kinds := firstKind + len(x.families)*sizeKinds
	s.longest = slices.Grow(s.longest[:0], kinds)[:kinds]
	s.longest[kindIdle], s.longest[kindVisited], s.longest[kindFixed], s.longest[kindCapped] = 0, plan.Never, plan.Never, 0
	for _, f := range x.active {
		sizes := s.sizes(f, 1)
		for i := range sizes {
			sizes[i] = plan.Never
		}
	}
	return s.longest
}

// sizes returns the limits for a family's entries of at least so many nodes.
func (s *skipTable) sizes(f *family, nodes int32) []int64 {
	return s.longest[f.kindOf(nodes) : f.kindOf(sizeKinds)+1]
}

// limit skips a family's entries that have at least so many nodes, and are longer than length.
func (s *skipTable) limit(f *family, nodes int32, length int64) {
	if nodes > sizeKinds {
		return
	}
	for i, sizes := 0, s.sizes(f, nodes); i < len(sizes) && sizes[i] > length; i++ {
		sizes[i] = length
	}
}
