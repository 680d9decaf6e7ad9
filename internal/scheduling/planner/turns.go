package planner

import (
	"cmp"
	"container/heap"
	"slices"
	"time"

	"tutti/internal/scheduling/fairshare"
	"tutti/internal/scheduling/plan"
)

// turns goes through a quota's lines together, which must not change meanwhile.
type turns struct {
	fair cursors
	// byAge has the lines of workflows that span clusters, if they go in the order that all share.
	byAge []*cursor
	// costs has those of the seats so far. If the lines are of several accounts or kinds, one seat may move many lines.
	costs costs
	mixed bool
}

type costs = fairshare.More[*Entry]

// A cursor is the rest of a line.
type cursor struct {
	line
	costs costs
	// hides, unless it is nil, is the first workflow by age under the line's earlier quotas. It may wait there for this line.
	hides *seat
}

func (c *cursor) before(other *cursor) bool {
	return c.seats[0].before(other.seats[0], c.costs)
}

// before adds some costs to the owners' usage.
func (s *seat) before(other *seat, more costs) bool {
	return cmp.Or(cmp.Compare(other.priority, s.priority), fairshare.CompareUse(s.Owner, other.Owner, more), s.compare(other)) < 0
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

func newTurns(q *quota, more ...*line) *turns {
	t, lines, oldest := &turns{costs: costs{}}, append(slices.Clip(q.lines), more...), oldestSpanning{}
	for _, l := range lines {
		t.mixed = t.mixed || l.spans != lines[0].spans || l.seats[0].Owner.Account != lines[0].seats[0].Owner.Account
		if c := (&cursor{line: *l, costs: t.costs}); l.spans && q.byAge {
			t.byAge = append(t.byAge, c)
		} else {
			t.fair = append(t.fair, c)
			if q.byAge {
				c.hides = oldest.before(q, l.seats[0])
			}
		}
	}
	heap.Init(&t.fair)
	return t
}

// oldestSpanning remembers, for each quota, the first seat by age that spans clusters, there or on its way there.
type oldestSpanning map[*quota]*seat

// before returns that of the quota which a seat passes just before another, or nil.
func (known oldestSpanning) before(next *quota, s *seat) *seat {
	stage := slices.Index(s.quotas, next)
	if stage <= 0 {
		return nil
	}
	q := s.quotas[stage-1]
	oldest, ok := known[q]
	if ok {
		return oldest
	}
	for _, l := range q.lines {
		oldest = older(oldest, known.before(q, l.seats[0]))
		if l.spans {
			oldest = older(oldest, l.seats[0])
		}
	}
	known[q] = oldest
	return oldest
}

// older takes seats that may be nil.
func older(s, other *seat) *seat {
	if s == nil || other != nil && other.compare(s) < 0 {
		return other
	}
	return s
}

// hidesOlder reports whether an older workflow than a seat's may wait for the jobs that are left. To pass those could close a circle.
func (t *turns) hidesOlder(s *seat) bool {
	return slices.ContainsFunc(t.fair, func(c *cursor) bool { return older(s, c.hides) != s && c.seats[0].before(c.hides, nil) })
}

// next returns nil after the last.
func (t *turns) next() *seat {
	var first *cursor
	if len(t.fair) > 0 {
		first = t.fair[0]
	}
	fair := true
	if len(t.byAge) > 0 {
		c := slices.MinFunc(t.byAge, func(a, b *cursor) int { return a.seats[0].compare(b.seats[0]) })
		// One owner's usage must not put back the others behind it, so nothing younger passes it then.
		if first == nil || (c.before(first) || len(t.byAge) > 1 && c.seats[0].compare(first.seats[0]) < 0) && !t.hidesOlder(c.seats[0]) {
			first, fair = c, false
		}
	}
	if first == nil {
		return nil
	}
	s := first.seats[0]
	if first.seats = first.seats[1:]; s.Queued() && s.takes() > 0 {
		t.costs.Add(s.Owner, s.Cost)
	}
	switch {
	case !fair:
		t.byAge = slices.DeleteFunc(t.byAge, func(c *cursor) bool { return len(c.seats) == 0 })
	case len(first.seats) == 0:
		heap.Pop(&t.fair)
	default:
		heap.Fix(&t.fair, 0)
	}
	if t.mixed {
		heap.Init(&t.fair)
	}
	return s
}

// jointPatience is how long a workflow that has passed a cap may be without a joint start, before it has passed in vain.
const jointPatience = 5 * time.Second

// leastByAge keeps clusters that go on disagreeing from losing that time for each workflow.
const leastByAge = 10 * time.Minute

// inVainAt returns when that will be so of a seat, or zero.
func (s *seat) inVainAt(now int64) int64 {
	if s.stage == 0 || !s.spans() || !s.part.noJoint {
		s.inVainFrom = 0
		return 0
	}
	s.inVainFrom = cmp.Or(s.inVainFrom, now)
	return s.inVainFrom + int64(jointPatience)
}

// isOnTrial reports whether a seat, which may be nil, has passed by a fair-share on which other clusters may disagree.
func (s *seat) isOnTrial() bool {
	if s == nil || s.held || s.late || s.capped() || !s.spans() {
		return false
	}
	return slices.ContainsFunc(s.quotas, func(q *quota) bool {
		return (!q.byAge || q.turning.Pending()) && slices.ContainsFunc(q.lines, func(l *line) bool { return l.spans && l.owner != s.Owner })
	})
}

// followTrial has a part keep its nodes during that, though it has no joint start. Otherwise lower jobs would take them.
func (p *Planner) followTrial(s *seat) {
	if s.part == nil || !s.part.noJoint {
		return
	}
	from := int64(plan.Never)
	if s.isOnTrial() {
		from = 0
	}
	if s.From != from {
		p.reserveFrom(s.part, from)
		p.refile(s.part)
		p.ReplanFor(s.Entry)
	}
}
