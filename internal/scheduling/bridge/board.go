package bridge

import (
	"cmp"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/plan"
)

// A span is a time in which a node is taken.
type span struct{ from, until core.Time }

// A board says when each named node is taken. Slurm reserves nodes by name, so counting
// them, as a plan.Timeline does, would promise room that no set of nodes has.
type board struct {
	nodes   []Node
	classes int
	// now is the first instant that matters.
	now core.Time
	// taken has each node's spans, by their beginnings. No list ever changes, so neighbours and clones share them.
	taken [][]span
	// pauses has, for the nodes of reservations that repeat, the longest that each is free after all that is taken.
	pauses map[int32]time.Duration
	// repeating has the reservations that come again after all that is taken.
	repeating []*Reservation
	// prices, if there are any, has one for each node.
	prices []price
}

func newBoard(s *Scan, now core.Time) *board {
	return &board{nodes: s.Nodes, classes: len(s.Classes), now: floor(now), taken: make([][]span, len(s.Nodes))}
}

// lasts reports whether a node's gap, if it seems endless, ever has room for a length.
func (b *board) lasts(n int, gap span, length time.Duration) bool {
	if gap.until != core.Never {
		return true
	}
	pause, repeats := b.pauses[int32(n)]
	return !repeats || length <= pause
}

func (b *board) clone() *board {
	c := *b
	c.taken = slices.Clone(b.taken)
	return &c
}

// within returns a board on which only some nodes, in order, are ever free. It is b itself if none is given.
func (b *board) within(nodes []int32) *board {
	if nodes == nil {
		return b
	}
	c := b.clone()
	never := []span{{0, core.Never}}
	for n := range c.taken {
		c.taken[n] = never
	}
	for _, n := range nodes {
		c.taken[n] = b.taken[n]
	}
	return c
}

func (b *board) take(nodes []int32, s span) {
	if s.until <= b.now {
		return
	}
	var before, after []span
	for _, n := range nodes {
		if after == nil || !sameList(b.taken[n], before) {
			before = b.taken[n]
			at, _ := slices.BinarySearchFunc(before, s.from, func(s span, from core.Time) int { return cmp.Compare(s.from, from) })
			after = slices.Insert(slices.Clip(before), at, s)
		}
		b.taken[n] = after
	}
}

func sameList(a, b []span) bool { return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0]) }

// runs yields the first of each row of neighbours that are alike in every way, and how many it has.
// Jobs mostly have such rows, so a search costs as much as there are jobs, and not nodes.
func (b *board) runs(yield func(first, count int) bool) {
	for first, n := 0, 1; first < len(b.nodes); n++ {
		if n < len(b.nodes) && b.alike(first, n) {
			continue
		} else if !yield(first, n-first) {
			return
		}
		first = n
	}
}

func (b *board) alike(m, n int) bool {
	x, y := &b.nodes[m], &b.nodes[n]
	return sameList(b.taken[m], b.taken[n]) && x.Class == y.Class && x.Down == y.Down && x.Drained == y.Drained && x.Blocked == y.Blocked &&
		(len(b.pauses) == 0 || b.pauses[int32(m)] == b.pauses[int32(n)]) && (b.prices == nil || b.prices[m] == b.prices[n])
}

// gaps calls visit with each time in which a node is free.
func (b *board) gaps(n int, visit func(span)) {
	if b.nodes[n].Down || b.nodes[n].Drained {
		return
	}
	free := max(b.now, b.nodes[n].Blocked)
	for _, s := range b.taken[n] {
		if s.from > free {
			visit(span{free, s.from})
		}
		free = max(free, s.until)
	}
	if free != core.Never {
		visit(span{free, core.Never})
	}
}

// freeSince returns when the gap that holds all of s begins, if a node has one.
func (b *board) freeSince(n int, s span) (since core.Time, free bool) {
	b.gaps(n, func(gap span) {
		if gap.from <= max(s.from, b.now) && s.until <= gap.until && b.lasts(n, gap, s.until.Sub(s.from)) {
			since, free = gap.from, true
		}
	})
	return since, free
}

// free reports whether no node among some is taken or out of use in a span.
func (b *board) free(nodes []int32, s span) bool {
	return !slices.ContainsFunc(nodes, func(n int32) bool {
		_, free := b.freeSince(int(n), s)
		return !free
	})
}

// A step says that spans which begin from a time on, until the next step, leave some
// nodes to choose from. There are none if the needs do not fit.
type step struct {
	from core.Time
	room int32
}

// room returns the steps for spans of a length, from the first at which the needs fit.
// It stops after so many, and then ends with a step that has no room.
func (b *board) room(needs []plan.Need, notBefore core.Time, length time.Duration, most int) []step {
	type change struct {
		at        core.Time
		class, by int32
	}
	suits, needed := make([]bool, b.classes), int32(0)
	for _, need := range needs {
		needed += need.Nodes
		for _, class := range need.Classes {
			suits[class] = true
		}
	}
	var changes []change
	for n, count := range b.runs {
		class := b.nodes[n].Class
		b.gaps(n, func(gap span) {
			first, last := max(gap.from, notBefore), gap.until.Add(-length)
			if suits[class] && first <= last && b.lasts(n, gap, length) {
				changes = append(changes, change{first, int32(class), int32(count)})
				if gap.until != core.Never {
					changes = append(changes, change{last + 1, int32(class), -int32(count)})
				}
			}
		})
	}
	slices.SortFunc(changes, func(a, b change) int { return cmp.Compare(a.at, b.at) })

	var steps []step
	var all, last int32
	free := make([]int32, b.classes)
	for i, c := range changes {
		free[c.class] += c.by
		all += c.by
		if i+1 < len(changes) && changes[i+1].at == c.at {
			continue
		}
		if len(steps) == most {
			return append(steps, step{c.at, 0})
		}
		room := int32(0)
		if all >= needed {
			if _, fits := plan.Assign(needs, free); fits {
				room = all
			}
		}
		if room != last {
			steps, last = append(steps, step{c.at, room}), room
		}
	}
	return steps
}

// earliest returns the first time from which the needs fit for a length, or core.Never.
func (b *board) earliest(needs []plan.Need, length time.Duration) core.Time {
	return b.earliestFrom(needs, b.now, length)
}

func (b *board) earliestFrom(needs []plan.Need, notBefore core.Time, length time.Duration) core.Time {
	if steps := b.room(needs, max(b.now, notBefore), length, 1); len(steps) > 0 {
		return steps[0].from
	}
	return core.Never
}

// choose returns each need's nodes for a span, or nil. It takes the cheapest, and then those that would stand
// idle before it for the shortest time.
func (b *board) choose(needs []plan.Need, s span) [][]int32 {
	type run struct {
		first, count int
		since        core.Time
	}
	free, counts := make([][]run, b.classes), make([]int32, b.classes)
	for n, count := range b.runs {
		if since, ok := b.freeSince(n, s); ok {
			class := b.nodes[n].Class
			free[class], counts[class] = append(free[class], run{n, count, since}), counts[class]+int32(count)
		}
	}
	takes, ok := plan.Assign(needs, counts)
	if !ok {
		return nil
	}
	for _, runs := range free {
		slices.SortFunc(runs, func(p, q run) int {
			if b.prices != nil && b.prices[p.first].compare(b.prices[q.first]) != 0 {
				return b.prices[p.first].compare(b.prices[q.first])
			}
			return cmp.Or(cmp.Compare(q.since, p.since), cmp.Compare(p.first, q.first))
		})
	}
	chosen := make([][]int32, len(needs))
	for i, take := range takes {
		for class, count := range take {
			for range count {
				r := &free[class][0]
				chosen[i] = append(chosen[i], int32(r.first))
				if r.first, r.count = r.first+1, r.count-1; r.count == 0 {
					free[class] = free[class][1:]
				}
			}
		}
		slices.Sort(chosen[i])
	}
	return chosen
}
