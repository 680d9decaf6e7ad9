package planner

import (
	"encoding/binary"
	"slices"
	"sort"

	"tutti/internal/scheduling/plan"
)

// A shapeIndex sums up the candidates in the queue, so that a pass can tell
// without visiting them that none of them fits now.
type shapeIndex struct {
	byKey map[string]*shape
	// list is in order of size. emptied is set if it may hold an empty shape.
	list    []*shape
	emptied bool
	key     []byte
}

// A shape is the candidates that have the same needs.
type shape struct {
	key   string
	needs []plan.Need
	nodes int32
	// lengths is sorted, and counts says how many candidates have each.
	lengths []int64
	counts  []int32
}

func (x *shapeIndex) add(e *Entry) {
	if e.shape != nil {
		return
	}
	x.key = x.key[:0]
	for _, need := range e.Needs {
		x.key = appendClasses(binary.AppendUvarint(x.key, uint64(need.Nodes)), need.Classes)
	}
	s := x.byKey[string(x.key)]
	if s == nil {
		s = &shape{key: string(x.key), needs: e.Needs, nodes: e.Nodes}
		at := sort.Search(len(x.list), func(i int) bool { return x.list[i].nodes > s.nodes })
		x.byKey[s.key], x.list = s, slices.Insert(x.list, at, s)
	}
	i, found := slices.BinarySearch(s.lengths, e.Length)
	if !found {
		s.lengths, s.counts = slices.Insert(s.lengths, i, e.Length), slices.Insert(s.counts, i, 0)
	}
	s.counts[i]++
	e.shape = s
}

func appendClasses(key []byte, classes []int32) []byte {
	for _, class := range classes {
		key = binary.AppendUvarint(key, uint64(class)+1)
	}
	return append(key, 0)
}

func (x *shapeIndex) remove(e *Entry) {
	s := e.shape
	if s == nil {
		return
	}
	i, _ := slices.BinarySearch(s.lengths, e.Length)
	if s.counts[i]--; s.counts[i] == 0 {
		s.lengths, s.counts = slices.Delete(s.lengths, i, i+1), slices.Delete(s.counts, i, i+1)
	}
	e.shape, x.emptied = nil, x.emptied || len(s.lengths) == 0
}

// prune drops empty shapes. A pass keeps a position in the list, so this waits
// until the start of the next one.
func (x *shapeIndex) prune() {
	if !x.emptied {
		return
	}
	x.emptied = false
	x.list = slices.DeleteFunc(x.list, func(s *shape) bool {
		if len(s.lengths) == 0 {
			delete(x.byKey, s.key)
		}
		return len(s.lengths) == 0
	})
}
