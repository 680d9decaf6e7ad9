package planner

import (
	"cmp"
	"container/heap"

	"tutti/internal/scheduling/fairshare"
)

// turns goes through a quota's lines together, which must not change meanwhile.
type turns struct {
	owned cursors
	// shared has the lines with no owner, and sharedCosts those of each owner's seats there so far.
	shared      []*cursor
	sharedCosts map[*Member]int64
}

// A cursor is the rest of a line, and what the seats so far add to the usage of its next one's owner.
type cursor struct {
	line
	cost int64
}

func (c *cursor) before(other *cursor) bool {
	a, b := c.seats[0], other.seats[0]
	if order := cmp.Or(cmp.Compare(b.priority, a.priority), fairshare.CompareUse(a.Owner, b.Owner, c.cost, other.cost)); order != 0 {
		return order < 0
	}
	return a.compare(b) < 0
}

type cursors []*cursor

func (h *cursors) Len() int           { return len(*h) }
func (h *cursors) Less(i, j int) bool { return (*h)[i].before((*h)[j]) }
func (h *cursors) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *cursors) Push(c any)         { *h = append(*h, c.(*cursor)) }

func (h *cursors) Pop() (last any) {
	last, *h = (*h)[len(*h)-1], (*h)[:len(*h)-1]
	return last
}

func newTurns(lines []*line) *turns {
	t := &turns{sharedCosts: map[*Member]int64{}}
	for _, l := range lines {
		if c := (&cursor{line: *l}); l.owner == nil {
			t.shared = append(t.shared, c)
		} else {
			t.owned = append(t.owned, c)
		}
	}
	heap.Init(&t.owned)
	return t
}

// next returns nil after the last.
func (t *turns) next() *seat {
	var first *cursor
	if len(t.owned) > 0 {
		first = t.owned[0]
	}
	for _, c := range t.shared {
		if len(c.seats) == 0 {
			continue
		}
		// One owner's usage must not put back the others in a shared line, so nothing younger passes that.
		if c.cost = t.sharedCosts[c.seats[0].Owner]; first == nil || c.before(first) || len(c.owners) > 1 && c.seats[0].compare(first.seats[0]) < 0 {
			first = c
		}
	}
	if first == nil {
		return nil
	}
	s := first.seats[0]
	if first.seats = first.seats[1:]; s.Queued() && s.takes() > 0 {
		first.cost += s.Cost
	}
	switch {
	case first.owner == nil:
		t.sharedCosts[s.Owner] = first.cost
	case len(first.seats) == 0:
		heap.Pop(&t.owned)
	default:
		heap.Fix(&t.owned, 0)
	}
	return s
}
