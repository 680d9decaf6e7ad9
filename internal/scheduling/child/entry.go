package child

import (
	"encoding/binary"
	"slices"
	"sort"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/contract/timers"
	"tutti/internal/scheduling/fairshare"
	"tutti/internal/scheduling/plan"
)

// An entry is what a pass sees of an ordinary job or a workflow's part.
// Forecasts read its request on other goroutines, so that never changes.
type entry struct {
	fairshare.Item[*entry]
	request
	// Exactly one of these is set.
	job  *job
	part *part

	// shape is set while the entry would start, or nudge, if it fitted now.
	shape *shape
	begin timers.Timer
}

// A request is nodes for a length of time.
type request struct {
	length    int64
	notBefore int64
	needs     []plan.Need
	nodes     int32
	kind      int32
}

func (c *Child) requestFor(pieces []*tuttiv1.Piece, notBefore core.Time, length int64) request {
	r := newRequest(c.cluster, pieces, notBefore, length)
	r.kind = c.sieve.kindOf(r.needs)
	return r
}

// newRequest leaves out the kind, so that any goroutine may call it.
func newRequest(cluster *site.Cluster, pieces []*tuttiv1.Piece, notBefore core.Time, length int64) request {
	r := request{length: length, notBefore: int64(notBefore), needs: make([]plan.Need, len(pieces))}
	for i, piece := range pieces {
		r.needs[i] = plan.Need{Nodes: piece.Nodes, Classes: cluster.Matching(piece)}
		r.nodes += piece.Nodes
	}
	return r
}

// possible reports whether enough nodes are up for the request ever to start.
func (r *request) possible(capacity []int32) bool {
	_, ok := plan.Assign(r.needs, capacity)
	return ok
}

func (c *Child) enqueue(e *entry) {
	e.Length, e.Kind = e.length, e.kind
	e.Enqueue()
	c.version++
	c.offer(e)
}

func (c *Child) dequeue(e *entry) {
	e.Dequeue()
	c.retract(e)
	c.replan()
}

// offer makes a queued entry a candidate to start, from its begin time on.
func (c *Child) offer(e *entry) {
	// Most entries have no begin time, and a child that has not started has no clock.
	begin := core.Time(e.notBefore)
	if begin <= 0 || c.loaded.started && begin <= c.env.Now() {
		c.shapes.add(e)
		return
	}
	if turn := begin.Add(-c.beginHorizon()); e.part != nil && turn > c.env.Now() {
		begin = turn
	}
	c.timers.Set(&e.begin, begin, func() {
		c.offer(e)
		c.replan()
	})
}

// retract undoes offer.
func (c *Child) retract(e *entry) {
	c.timers.Stop(&e.begin)
	c.shapes.remove(e)
}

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

func (x *shapeIndex) add(e *entry) {
	if e.shape != nil {
		return
	}
	x.key = x.key[:0]
	for _, need := range e.needs {
		x.key = appendClasses(binary.AppendUvarint(x.key, uint64(need.Nodes)), need.Classes)
	}
	s := x.byKey[string(x.key)]
	if s == nil {
		s = &shape{key: string(x.key), needs: e.needs, nodes: e.nodes}
		at := sort.Search(len(x.list), func(i int) bool { return x.list[i].nodes > s.nodes })
		x.byKey[s.key], x.list = s, slices.Insert(x.list, at, s)
	}
	i, found := slices.BinarySearch(s.lengths, e.length)
	if !found {
		s.lengths, s.counts = slices.Insert(s.lengths, i, e.length), slices.Insert(s.counts, i, 0)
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

func (x *shapeIndex) remove(e *entry) {
	s := e.shape
	if s == nil {
		return
	}
	i, _ := slices.BinarySearch(s.lengths, e.length)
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
