// Package reference is a slow and obvious planner, against which the real one
// and the passes of a record are checked. It shares no code with package plan.
package reference

import (
	"math"
	"slices"
	"sort"
)

// Never is later than any real time.
const Never = math.MaxInt64

// A Plan is a table of the free nodes of each class, with a row for every time
// at which something has begun or ended.
type Plan struct{ rows []row }

type row struct {
	from int64
	free []int32
}

// New returns a plan on which every node is always free.
func New(capacity []int32) *Plan {
	return &Plan{[]row{{math.MinInt64, slices.Clone(capacity)}}}
}

// rowAt returns the index of the row in force at a time.
func (p *Plan) rowAt(when int64) int {
	return sort.Search(len(p.rows), func(i int) bool { return p.rows[i].from > when }) - 1
}

// Reserve takes nodes of each class over [from, until). Negative counts give them back.
func (p *Plan) Reserve(from, until int64, take []int32) {
	for _, edge := range []int64{from, until} {
		if i := p.rowAt(edge); p.rows[i].from != edge && edge != Never {
			p.rows = slices.Insert(p.rows, i+1, row{edge, slices.Clone(p.rows[i].free)})
		}
	}
	for _, r := range p.rows[p.rowAt(from):] {
		if r.from >= until {
			break
		}
		for class, n := range take {
			r.free[class] -= n
		}
	}
}

// Free returns each class's minimum over length from start.
func (p *Plan) Free(start, length int64) []int32 {
	first := p.rowAt(start)
	least := slices.Clone(p.rows[first].free)
	for _, r := range p.rows[first+1:] {
		if r.from-start >= length {
			break
		}
		for class, n := range r.free {
			least[class] = min(least[class], n)
		}
	}
	return least
}

// Earliest returns the first start, from notBefore on, at which the needs fit for
// length, or Never. Only notBefore and the times of later rows can be the first.
func (p *Plan) Earliest(needs []Need, notBefore, length int64) int64 {
	limits := limitsOf(needs)
	least := make([]int32, len(p.rows[0].free))
candidates:
	for first := p.rowAt(notBefore); first < len(p.rows); first++ {
		if spare(limits, p.rows[first].free) < 0 {
			continue
		}
		start := max(notBefore, p.rows[first].from)
		copy(least, p.rows[first].free)
		for i := first + 1; i < len(p.rows) && p.rows[i].from-start < length; i++ {
			for class, n := range p.rows[i].free {
				least[class] = min(least[class], n)
			}
			if spare(limits, least) < 0 {
				if spare(limits, p.rows[i].free) < 0 {
					first = i // no window can hold this row
				}
				continue candidates
			}
		}
		return start
	}
	return Never
}
