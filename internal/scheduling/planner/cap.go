package planner

import (
	"cmp"
	"slices"

	"tutti/internal/contract/site"
	"tutti/internal/contract/timers"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/plan"
)

// A cap on an owner's nodes admits entries to the plan, like a throttle. The invariants:
//  1. The owner's runs, holds and admitted entries fit the cap together, so no plan need heed it.
//  2. Any other entry is capped: no plan sees it, so it keeps no nodes here or, having no joint start, on its other clusters.
//  3. Owners take turns by fair-share. That differs by cluster, so once a workflow that spans clusters has passed in vain,
//     those go in an order that all share, at every site, for a while and until one is promised. So no two wait for each other.
//     Nor does one then pass a job for which an older one may wait under an earlier quota.
//  4. An entry that cannot start yet, for its begin time, for nodes that are out or for its cap elsewhere, is late. It can have no node or hold.
//     It is planned if the runs leave it room then, and keeps the cap only from lower entries that would not.
//  5. An ordinary job that has so lent its cap during an absence stays late, and so planned, until it has that back.
//
// Parts that are booked or evict have rights of their own. They are always admitted, and count only once they run.

// A quota is one cap on this cluster.
type quota struct {
	site.Cap
	// busy counts the nodes of its runs and holds, and admitted those of the seats that have passed.
	busy, admitted int
	// lines are never empty, and passed of their seats have passed.
	lines  []*line
	passed int
	stale  bool
	timer  timers.Timer
	// byAge is set while the workflows that span clusters go in the order that all share. That ends with the first promise after byAgeUntil.
	byAge      bool
	byAgeUntil int64
	// turning is set for a while after byAge is, since the other clusters may turn to that order a little later.
	turning timers.Timer
	// held has the seats that have holds.
	held     []*seat
	yielding timers.Timer
	// later is the same cap for the entries that are late, and has present in its place. Both have the room that the runs leave.
	later, present *quota
	afterRuns      *plan.Timeline
}

// A line has one owner's seats in order: either those of workflows that span clusters, or the rest.
type line struct {
	owner *Member
	spans bool
	seats []*seat
}

// A seat is an entry under some quotas. It is in the line of each that it has passed, and of the next.
type seat struct {
	*Entry
	quotas       []*quota
	stage, nodes int
	// These fix its place in the lines.
	priority, since int64
	tieBreak        uint64
	late            bool
	// held is set if it is in no line, and counts as busy. over is a quota that it can never pass, or nil.
	held bool
	over *quota
	// spare is what each quota had left after its turn, if it is a part.
	spare []int
	// inVainFrom is zero unless it has passed, and its workflow has had no joint start since then.
	inVainFrom int64
	// lentUntil is zero unless it has passed while its nodes were absent. The lower jobs that it has let in end by then.
	lentUntil int64
}

type quotas struct {
	site     *site.Site
	byHolder map[site.Cap]*quota
	stale    []*quota
	// misplaced has the entries that may have become late, or ceased to be.
	misplaced []*Entry
}

func (all *quotas) of(owner *Member) (list []*quota) {
	for _, c := range all.site.Caps(owner.User, owner.Account) {
		if c.Nodes > 0 && all.byHolder[c] == nil {
			q := &quota{Cap: c, afterRuns: plan.NewTimeline([]int32{int32(min(c.Nodes, 1<<30))})}
			all.byHolder[c], q.later = q, &quota{Cap: c, present: q, afterRuns: q.afterRuns}
		}
		if c.Nodes > 0 {
			list = append(list, all.byHolder[c])
		}
	}
	return list
}

// count adds to the busy nodes of some quotas, and has them reviewed.
func (all *quotas) count(nodes int, list ...*quota) {
	for _, q := range list {
		if q.busy += nodes; !q.stale {
			q.stale, all.stale = true, append(all.stale, q)
		}
		if q.present != nil {
			all.count(0, q.present)
		} else if nodes < 0 && q.later.passed > 0 {
			all.count(0, q.later)
		}
	}
}

// CountNodes adds to the nodes that an owner's runs and preparations have.
func (q *Queue) CountNodes(owner *Member, nodes int32) {
	q.quotas.count(int(nodes), q.quotas.of(owner)...)
}

// CountRun moves the time until which a run has so many of those. That is zero before it begins, and once it has ended.
func (q *Queue) CountRun(owner *Member, nodes int32, was, until int64) {
	for _, under := range q.quotas.of(owner) {
		under.afterRuns.Add(0, 0, was, nodes)
		if under.afterRuns.Add(0, 0, until, -nodes); len(under.later.lines) > 0 {
			q.quotas.count(0, under.later)
		}
	}
}

// RoomUnderCaps returns how many of some more nodes an owner may have, beside all that its caps have admitted.
func (q *Queue) RoomUnderCaps(owner *Member, nodes int32) int32 {
	for _, under := range q.quotas.of(owner) {
		nodes = int32(max(0, min(int(nodes), under.Nodes-under.busy-under.admitted)))
	}
	return nodes
}

// takes is what a seat keeps from the others, once it has passed.
func (s *seat) takes() int {
	if s.part != nil && s.part.isAlternative() {
		return 0
	}
	return s.nodes
}

func (s *seat) spans() bool {
	return s.part != nil && int(s.part.spec.AllPieces) != len(s.part.spec.Pieces)
}

func (s *seat) compare(other *seat) int {
	return cmp.Or(cmp.Compare(other.priority, s.priority), cmp.Compare(s.since, other.since), cmp.Compare(s.tieBreak, other.tieBreak), cmp.Compare(s.ID, other.ID))
}

func (e *Entry) isLate() bool { return e.seat != nil && e.seat.late }

func (e *Entry) capped() bool {
	return e.seat != nil && !e.seat.held && e.seat.stage < len(e.seat.quotas)
}

// WhyCapped is empty unless a queued entry is, or awaits a cap that it has lent.
func (e *Entry) WhyCapped() string {
	if q := e.seat.lent(); q != nil {
		return jobspec.WhyCapped(q.Cap)
	} else if !e.capped() {
		return ""
	}
	return jobspec.WhyCapped(cmp.Or(e.seat.over, e.seat.quotas[e.seat.stage]).Cap)
}

// WouldBeCapped is WhyCapped for an entry that is only planned. It does not guess at a later begin time.
func (p *Planner) WouldBeCapped(e *Entry) string {
	now := int64(p.env.Now())
	for _, q := range p.quotas.of(e.Owner) {
		own := &seat{Entry: e, nodes: int(e.Nodes), priority: e.Priority, since: now + 1}
		turns, room := newTurns(q, &line{seats: []*seat{own}}), p.roomUnder(q)
		for s := turns.next(); room.open && s != own; s = turns.next() {
			if s.Queued() {
				room.admits(s)
			}
		}
		if !room.admits(own) && e.NotBefore <= now {
			return jobspec.WhyCapped(q.Cap)
		}
	}
	return ""
}

// seat takes an entry that is joining the queue, or whose hold has come or gone.
func (q *Queue) seat(e *Entry) {
	all := &q.quotas
	all.unseat(e)
	pt, list := e.part, all.of(e.Owner)
	if list == nil || pt != nil && (pt.spec.Booked || pt.spec.WasBooked || pt.spec.Evicts || pt.ID != pt.spec.Job) {
		return
	}
	s := &seat{Entry: e, quotas: list, nodes: int(e.Asked()), priority: e.Priority, since: int64(e.Submitted), held: e.Held}
	if e.seat, s.late = s, !e.Held && q.lateUntil(e) != 0; pt != nil {
		if s.held {
			s.nodes += int(Total(pt.extras()))
		}
		if shared := pt.spec.Order; shared != nil {
			s.priority, s.since, s.tieBreak = min(s.priority, shared.MostPriority), int64(shared.Since), shared.TieBreak
		}
	}
	if s.late {
		for i := range list {
			list[i] = list[i].later
		}
	}
	if i := slices.IndexFunc(list, func(q *quota) bool { return q.Nodes < s.nodes }); s.held {
		all.count(s.nodes, list...)
		for _, under := range list {
			under.held = append(under.held, s)
			under.byAge = under.byAge && (!s.spans() || int64(q.planner.env.Now()) < under.byAgeUntil)
		}
	} else if i >= 0 {
		s.over = list[i]
	} else {
		all.join(s, list[0])
		if s.spans() {
			all.count(0, list...) // It may change the turns under those that it has yet to reach.
		}
	}
}

func (all *quotas) unseat(e *Entry) {
	switch s := e.seat; {
	case s == nil, s.over != nil:
	case s.held:
		all.count(-s.nodes, s.quotas...)
		for _, under := range s.quotas {
			under.held = slices.DeleteFunc(under.held, func(other *seat) bool { return other == s })
		}
	default:
		all.putBack(s, 0)
		all.leave(s, s.quotas[0])
	}
	e.seat = nil
}

// lineOf makes the seat's if there is none.
func (q *quota) lineOf(s *seat) *line {
	i := slices.IndexFunc(q.lines, func(l *line) bool { return l.owner == s.Owner && l.spans == s.spans() })
	if i < 0 {
		i, q.lines = len(q.lines), append(q.lines, &line{owner: s.Owner, spans: s.spans()})
	}
	return q.lines[i]
}

func (all *quotas) join(s *seat, q *quota) {
	l := q.lineOf(s)
	i, _ := slices.BinarySearchFunc(l.seats, s, (*seat).compare)
	l.seats = slices.Insert(l.seats, i, s)
	all.count(0, q)
}

// leave moves the shorter end of the line.
func (all *quotas) leave(s *seat, q *quota) {
	l := q.lineOf(s)
	i, _ := slices.BinarySearchFunc(l.seats, s, (*seat).compare)
	if i += slices.Index(l.seats[i:], s); i < len(l.seats)/2 {
		copy(l.seats[1:], l.seats[:i])
		l.seats[0], l.seats = nil, l.seats[1:]
	} else {
		l.seats = slices.Delete(l.seats, i, i+1)
	}
	q.lines = slices.DeleteFunc(q.lines, func(l *line) bool { return len(l.seats) == 0 })
	all.count(0, q)
}

// putBack undoes a seat's passing of its quotas, from one on.
func (all *quotas) putBack(s *seat, stage int) {
	for ; s.stage > stage; s.stage-- {
		s.quotas[s.stage-1].admitted -= s.takes()
		if s.quotas[s.stage-1].passed--; s.stage < len(s.quotas) {
			all.leave(s, s.quotas[s.stage])
		}
	}
}

func (p *Planner) followCap(e *Entry) {
	if pt := e.part; pt == nil {
		e.SetKind(e.kindInLine())
		p.retract(e)
		p.offer(e)
	} else {
		p.tellAgain(pt)
		p.become(pt, watching)
	}
	p.weighDeferral(e)
	p.ReplanFor(e)
	e.Since = p.version
}

func (e *Entry) kindInLine() int32 {
	if e.capped() {
		return kindCapped
	} else if e.Fenced {
		return kindVisited
	}
	return e.family.kindOf(e.Nodes)
}
