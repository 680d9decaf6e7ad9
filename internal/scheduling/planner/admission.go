package planner

import (
	"cmp"
	"slices"
	"sort"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/fairshare"
	"tutti/internal/scheduling/plan"
)

// mostLate bounds the late seats of a line that others are held back for.
const mostLate = 64

// admit brings the capped entries up to date. It must not be called during a pass.
func (p *Planner) admit() {
	all := &p.quotas
	for ; len(all.misplaced) > 0; all.misplaced = all.misplaced[1:] {
		if e := all.misplaced[0]; e.Queued() && p.isMisplaced(e) {
			wasCapped := e.capped()
			if p.seat(e); !wasCapped {
				p.followCap(e)
			}
		}
	}
	for ; len(all.stale) > 0; all.stale = all.stale[1:] {
		p.reviewQuota(all.stale[0])
		all.stale[0].stale = false
	}
}

func (q *Queue) isMisplaced(e *Entry) bool {
	return e.seat != nil && !e.seat.held && e.seat.late != (q.lateUntil(e) != 0)
}

// lateUntil is zero unless an entry is late. One that lacks only absent nodes is so until they are gone.
func (q *Queue) lateUntil(e *Entry) int64 {
	switch p := q.planner; {
	case !enough(e.Needs, q.expected):
		return plan.Never
	case !enough(e.Needs, q.up):
		return max(p.absences.until, e.NotBefore, 1)
	case q.isFar(e):
		return e.NotBefore
	}
	return 0
}

// turns goes through some lines together, which must not change meanwhile.
type turns struct {
	rests [][]*seat
	// costs has those of each owner's seats so far.
	costs map[*Member]int64
}

func newTurns(lines []*line) turns {
	t := turns{costs: map[*Member]int64{}}
	for _, l := range lines {
		t.rests = append(t.rests, l.seats)
	}
	return t
}

// next returns nil after the last.
func (t *turns) next() (first *seat) {
	var from int
	for i, rest := range t.rests {
		if len(rest) > 0 && (first == nil || t.compare(rest[0], first) < 0) {
			first, from = rest[0], i
		}
	}
	if first == nil {
		return nil
	}
	if t.rests[from] = t.rests[from][1:]; len(t.rests) > 1 && first.Queued() && first.takes() > 0 {
		t.costs[first.Owner] += first.Cost
	}
	return first
}

func (t *turns) compare(a, b *seat) int {
	if a.late != b.late || a.priority != b.priority {
		return a.compare(b)
	}
	return cmp.Or(fairshare.CompareUse(a.Owner, b.Owner, t.costs[a.Owner], t.costs[b.Owner]), a.compare(b))
}

// reviewQuota lets the front of its lines pass, as far as that fits. An alternative takes nothing, and stops no other.
func (p *Planner) reviewQuota(q *quota) {
	var started []*Entry
	left, open, unseen := q.Nodes-q.busy, true, q.passed
	turns, claims := newTurns(q.lines), p.lateClaims(q)
	for s := turns.next(); s != nil && (open && (left > 0 || len(p.parts.remnants) > 0) || unseen > 0); s = turns.next() {
		stage := slices.Index(s.quotas, q)
		if s.stage > stage {
			unseen--
		}
		if !s.Queued() {
			started = append(started, s.Entry)
			continue
		}
		// Those that its last attempt still has are busy, and it cannot start beside them.
		nodes := max(0, s.nodes-int(Total(p.parts.remnants[s.ID].busy)))
		fits := open && nodes+claims.against(s) <= left
		if p.setPassed(s, stage, fits); s.part == nil || !s.part.isAlternative() {
			open, left = fits, left-nodes
		}
	}
	for _, e := range started {
		p.quotas.unseat(e)
	}
	if p.timers.Stop(&q.timer); claims.changeAt != 0 {
		p.timers.Set(&q.timer, core.Time(claims.changeAt), func() { p.quotas.count(0, q) })
	}
}

// setPassed says whether a seat passes the quota of some stage.
func (p *Planner) setPassed(s *seat, stage int, passes bool) {
	was := s.capped()
	if q := s.quotas[stage]; !passes {
		p.quotas.putBack(s, stage)
	} else if s.stage == stage {
		q.admitted, q.passed = q.admitted+s.takes(), q.passed+1
		if s.stage++; s.stage < len(s.quotas) {
			p.quotas.join(s, s.quotas[s.stage])
		}
	}
	if s.capped() != was {
		p.followCap(s.Entry)
	}
}

// lateClaims are what a quota's late seats will want of it, and from when.
type lateClaims struct {
	seats []*seat
	from  []int64
	// changeAt is when a seat that has been asked about would first run into one more, or zero.
	now, changeAt int64
}

func (p *Planner) lateClaims(q *quota) (c lateClaims) {
	if q.later == nil {
		return c
	}
	for _, l := range slices.Concat(q.lines, q.later.lines) {
		late := l.seats[sort.Search(len(l.seats), func(i int) bool { return l.seats[i].late }):]
		for _, s := range late[:min(len(late), mostLate)] {
			if from := p.lateUntil(s.Entry); from != plan.Never && (s.part == nil || !s.part.isAlternative()) {
				c.seats, c.from, c.now = append(c.seats, s), append(c.from, from), int64(p.env.Now())
			}
		}
	}
	return c
}

// against counts the nodes of those that rank above a seat, and could start before it ended.
func (c *lateClaims) against(s *seat) (nodes int) {
	for i, late := range c.seats {
		switch last := c.from[i] - s.Length; {
		case s.late || late.compareRank(s) > 0:
		case last < max(c.now, s.NotBefore):
			nodes += late.nodes
		default:
			c.changeAt = earlierOf(c.changeAt, last+1)
		}
	}
	return nodes
}
