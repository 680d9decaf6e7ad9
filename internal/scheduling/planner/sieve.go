package planner

import (
	"slices"

	"tutti/internal/scheduling/plan"
)

// An entry's kind tells a pass's walk when it may skip the entry.
const (
	kindIdle    = iota // it reserves nothing, so always
	kindVisited        // it awaits an answer or has a hold, so never
	kindMixed          // it has several needs, so only if it is longer than the time to the wall
	firstKind
	// Other entries have a kind for their classes and their size, up to sizeKinds.
	sizeKinds = 32
)

// A sieve holds the longest entry of each kind that might still fit before a
// pass's wall. It learns from those that do not: nor can a larger or longer one.
type sieve struct {
	byClasses map[string]int32
	longest   []int64
	key       []byte
}

func (s *sieve) kindOf(needs []plan.Need) int32 {
	if len(needs) > 1 {
		return kindMixed
	}
	s.key = appendClasses(s.key[:0], needs[0].Classes)
	first, ok := s.byClasses[string(s.key)]
	if !ok {
		first = firstKind + int32(len(s.byClasses))*sizeKinds
		s.byClasses[string(s.key)] = first
	}
	return first + min(needs[0].Nodes, sizeKinds) - 1
}

func (s *sieve) reset() []int64 {
	kinds := firstKind + len(s.byClasses)*sizeKinds
	s.longest = slices.Grow(s.longest[:0], kinds)[:kinds]
	for kind := range s.longest {
		s.longest[kind] = plan.Never
	}
	s.longest[kindIdle] = 0
	return s.longest
}

func (s *sieve) wallIn(length int64) {
	for kind := kindMixed; kind < len(s.longest); kind++ {
		s.longest[kind] = min(s.longest[kind], length)
	}
}

// missed notes that r cannot start between now and the wall.
func (s *sieve) missed(r *Entry) {
	if r.kind < firstKind || r.Nodes > sizeKinds {
		return
	}
	for kind := r.kind; kind <= r.kind+sizeKinds-r.Nodes; kind++ {
		s.longest[kind] = min(s.longest[kind], r.Length-1)
	}
}
