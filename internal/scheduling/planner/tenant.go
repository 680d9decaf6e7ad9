package planner

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/plan"
)

// Passes skip the tenants, which are served from their reservation's room, oldest first. In each slot the first that
// has not started may hold any start. The others have their turn when they can start as soon as the slot lets them.
// Each that waits keeps its first room from the younger ones, in a later slot if it must.

// mostTenants bounds those of one slot that a review looks at unasked.
const mostTenants = 256

func (pt *part) isTenant() bool { return pt.spec.Reservation != "" }

func byAge(a, b *part) int {
	return cmp.Or(cmp.Compare(a.Submitted, b.Submitted), cmp.Compare(a.ID, b.ID))
}

func (all *reservations) enlist(pt *part) {
	pt.Cost, pt.From, pt.wide = 1, plan.Never, false
	line := all.tenants[pt.spec.Reservation]
	i, _ := slices.BinarySearchFunc(line, pt, byAge)
	all.tenants[pt.spec.Reservation] = slices.Insert(line, i, pt)
}

func (all *reservations) delist(pt *part) {
	line := all.tenants[pt.spec.Reservation]
	i, _ := slices.BinarySearchFunc(line, pt, byAge)
	switch name := pt.spec.Reservation; {
	case len(line) == 1:
		delete(all.tenants, name)
	case i < len(line)/2:
		copy(line[1:], line[:i])
		line[0], all.tenants[name] = nil, line[1:]
	default:
		all.tenants[name] = slices.Delete(line, i, i+1)
	}
}

// refileTenant also keeps it among the parts that evict for as long as it has a hold.
func (p *Planner) refileTenant(pt *part) {
	kind := int32(kindIdle)
	if pt.hold != nil {
		kind = kindFixed
	}
	if c := &p.clearing; kind == kindFixed && pt.Kind != kind {
		c.parts = append(c.parts, pt)
	} else if pt.Kind == kindFixed && pt.Kind != kind {
		c.parts = slices.DeleteFunc(c.parts, func(other *part) bool { return other == pt })
	}
	pt.SetKind(kind)
	p.retract(&pt.Entry)
	p.index.fileOther(&pt.Entry, plan.Never)
	p.version++
}

// AsTenant frees in base the idle room that a job may have, if it is a tenant that has nodes or a hold, until undo.
func (p *Planner) AsTenant(job uint64) (undo func()) {
	return lift(p.base, idleOf(p.reservations.list[p.housing(job):]))
}

// roomIn returns the room that a reservation's tenants have left and could really have, once a tenant's own spans
// are lifted, and any line of victims' nodes is added.
func (p *Planner) roomIn(index int, victims *plan.Timeline, own []Span) *plan.Timeline {
	list := p.reservations.list
	idle, cover := p.linesOf(list[index])
	line, whole := idle.Plus(cover), p.base.Plus(idle)
	swap(whole, slices.Concat(idleOf(list[index+1:]), own), nil)
	if victims != nil {
		whole = whole.Plus(victims)
	}
	for _, s := range list[index].slots {
		for _, span := range own {
			line.Release(max(s.From, span.From), min(s.Until, span.Until), span.Take)
		}
	}
	return line.Combine(whole, func(left, free int32) int32 { return min(left, max(0, free)) })
}

// begunBy leaves out, in place, the spans that begin at a time or later.
func begunBy(end int64, spans []Span) []Span {
	return slices.DeleteFunc(spans, func(s Span) bool { return s.From >= end })
}

// hasRoomBefore reports whether a hold's nodes are to spare until its span begins, in the plan and in any reservation that it names.
func (p *Planner) hasRoomBefore(h *Hold, now int64) bool {
	held, line := h.Committed(), p.padded
	if h.Row.Committed.ClearBy != 0 || h.part.isTenant() {
		line = p.base // It keeps those nodes itself.
	}
	if h.part.isTenant() {
		if !p.memo.laid {
			p.layReservations()
		}
		i := p.reservations.named(h.Row.Part.Reservation)
		if i < 0 || !within(held.Take, p.roomIn(i, nil, nil).Free(now, held.From, nil)) {
			return false
		}
		defer lift(p.base, begunBy(held.From, idleOf(p.reservations.list[i:])))()
	}
	defer swap(line, p.layBookings(line, now), nil)
	return within(held.Take, line.Free(now, held.From, nil))
}

// A letting is one review of a reservation's tenants.
type letting struct {
	*Planner
	*reservation
	// age is its place in the list, or -1 with no reservation.
	age int
	now int64
	// telling is how soon victims could be told.
	telling time.Duration
	// victims and line are found when first needed. The line is that of the tenants that have no hold, and has kept.
	victims *plan.Timeline
	line    *plan.Timeline
	// kept is the room that tenants keep while they wait, or the parent decides.
	kept []Span
	// againAt is when another review is due with no other change, or zero.
	againAt int64
}

func (p *Planner) newLetting(name string) *letting {
	l := &letting{Planner: p, age: p.reservations.named(name), now: int64(p.env.Now()), telling: tellingTime}
	if l.age >= 0 {
		l.reservation = p.reservations.list[l.age]
	}
	return l
}

func (p *Planner) aimTenant(pt *part, start int64) {
	pt.partnersFrom = start
	p.version++
}

// slotOf returns the first in which a part could end, or -1.
func (l *letting) slotOf(pt *part) int {
	for i := 0; l.reservation != nil && i < len(l.slots); i++ {
		if l.Spec.Begins[i]+l.Spec.Length >= max(l.now, pt.spec.Begin)+pt.spec.Limit {
			return i
		}
	}
	return -1
}

// lineFor returns the room that a tenant has.
func (l *letting) lineFor(pt *part, overVictims bool) *plan.Timeline {
	var victims *plan.Timeline
	var own []Span
	if overVictims {
		if l.victims == nil {
			l.victims = l.uncovered(l.freedIn(l.telling, l.now), l.reservations.list[:l.age])
		}
		victims = l.victims
	}
	if pt.hold != nil {
		own = pt.hold.spans
	}
	line := l.roomIn(l.age, victims, own)
	swap(line, nil, l.kept)
	return line
}

// earliest returns the first room that a tenant has in a slot, from a time on. It has no take if there is none.
func (l *letting) earliest(pt *part, s *slot, from int64) Span {
	line := l.line
	if line == nil || pt.hold != nil {
		line = l.lineFor(pt, pt.seeksVictims())
	}
	if pt.hold == nil {
		l.line = line
	}
	return l.earliestOn(line, pt, s, from)
}

func (l *letting) earliestOn(line *plan.Timeline, pt *part, s *slot, from int64) Span {
	first, last := max(l.now, pt.NotBefore, from), s.Until-pt.Length
	at, ok := line.Earliest(pt.Needs, first, last, pt.Length)
	if !ok || first > last {
		return Span{}
	}
	take, _ := line.Take(pt.Needs, at, pt.Length, nil)
	return Span{pt.ID, at, at + pt.Length, take}
}

// reviewTenants answers and nudges for them, and lends the slots that none is waiting for.
func (p *Planner) reviewTenants() {
	all := &p.reservations
	if p.layReservations(); all.reviewedAt == p.version || all.list == nil && len(all.tenants) == 0 {
		return
	}
	wanted, againAt := map[*slot]int{}, int64(0)
	p.NextStage()
	for _, name := range slices.Sorted(maps.Keys(all.tenants)) {
		l := p.newLetting(name)
		l.review(slices.Clone(all.tenants[name]), wanted)
		againAt = earlierOf(againAt, l.againAt)
	}
	if againAt != 0 {
		p.timers.Set(&all.resume, max(core.Time(againAt), p.env.Now().Add(time.Millisecond)), func() { all.reviewedAt = 0 })
	}
	var lent []Span
	for _, r := range all.list {
		for i := range r.slots {
			if s := &r.slots[i]; wanted[s] == 0 && r.Spec.Granted {
				lent = s.lend(lent)
			}
		}
	}
	if !sameFrom(int64(p.env.Now()), lent, all.lent) {
		p.Replan()
	}
	all.lent, all.reviewedAt = lent, p.version
}

// review counts in wanted the tenants of each slot that could start sooner than they are sure to.
func (l *letting) review(tenants []*part, wanted map[*slot]int) {
	for _, pt := range tenants {
		if pt.state == pinned {
			l.kept = append(l.kept, pt.inRoom...)
		}
	}
	for _, pt := range tenants {
		i := l.slotOf(pt)
		if i < 0 {
			if pt.state == asked {
				l.answer(pt, &wire.Quote{Job: pt.spec.Job, Estimate: pt.spec.Begin, Reason: "it waits for its reservation's slot"})
			}
			continue
		}
		s, h := &l.slots[i], pt.hold
		waits := h == nil || h.Row.Tentative == nil && !pt.spec.FixedStart && pt.gainsEnough(h.Committed(), max(l.now, pt.NotBefore), l.now)
		if waits {
			wanted[s]++
		}
		reserves := h == nil && !pt.isAlternative() && !pt.ask.GetDry() && wanted[s] <= mostTenants
		kept := pt.state == pinned
		if pt.state == asked || waits && wanted[s] <= mostTenants && (pt.state == watching || pt.state == offered) {
			if h == nil || l.MayStep() {
				kept = l.serve(pt, s, wanted[s] == 1)
			}
			if pt.state == asked { // It is left for the next batch.
				l.againAt = l.now
			}
		}
		if reserves && !kept {
			l.reserve(pt, i, wanted)
		}
	}
}

// reserve keeps a waiting tenant's first room, from some slot on. It keeps none for one that has had its turn, if its partners have no start or have missed it.
func (l *letting) reserve(pt *part, first int, wanted map[*slot]int) {
	from := pt.partnersFrom
	if from != 0 && !pt.state.inLine() {
		if from == plan.Never || from+int64(overdue) <= l.now {
			return
		}
		l.againAt = earlierOf(l.againAt, from+int64(overdue))
	} else if from == plan.Never {
		from = 0
	}
	room, i := l.firstRoom(pt, from-pt.Lead())
	hoped := l.roomWithAbsent(pt, &l.slots[first], from-pt.Lead())
	if room.Take != nil {
		if l.keep(room); i > first {
			wanted[&l.slots[i]]++
		}
	}
	if hoped.Take != nil && (room.Take == nil || hoped.From < room.From) {
		for _, more := range hoped.beyond(room) {
			l.keep(clipToFree(l.line, more)...)
		}
	}
}

// roomWithAbsent follows earliest for a tenant with no hold. It returns the room that it would have in a short slot, if the absent nodes came back.
func (l *letting) roomWithAbsent(pt *part, s *slot, from int64) Span {
	if s.lacks <= 0 || l.absences.absent == nil {
		return Span{}
	}
	line, lacks := l.line.Clone(), s.lacks
	for _, need := range l.asked.Needs {
		for _, class := range need.Classes {
			back := min(lacks, l.absences.absent[class])
			if lots := l.LotsFor(plan.Need{Classes: []int32{class}}); len(lots) > 0 {
				line.Add(lots[0], s.From, s.Until, back)
				lacks -= back
			}
		}
	}
	return l.earliestOn(line, pt, s, from)
}

// firstRoom is earliest for any slot, and returns that too.
func (l *letting) firstRoom(pt *part, from int64) (Span, int) {
	for i := l.slotOf(pt); i < len(l.slots); i++ {
		if room := l.earliest(pt, &l.slots[i], from); room.Take != nil {
			return room, i
		}
	}
	return Span{}, -1
}

func (l *letting) keep(spans ...Span) {
	if l.kept = append(l.kept, spans...); l.line != nil {
		swap(l.line, nil, spans)
	}
}

// serve quotes or nudges for a tenant, and reports whether it keeps room for that.
func (l *letting) serve(pt *part, s *slot, first bool) bool {
	room, h := l.earliest(pt, s, 0), pt.hold
	clearBy := clearByOf(l.victims, len(l.capacity), room.From, l.now)
	turn := room.Take != nil && (first || h != nil || room.From <= pt.NotBefore || clearBy != 0)
	pt.inRoom = []Span{room}
	if h != nil && turn {
		pt.inRoom = room.beyond(h.spans...)
	}
	switch {
	case pt.state == asked && !turn:
		q := &wire.Quote{Job: pt.spec.Job, Reason: whyNoRoom(s)}
		if later, _ := l.firstRoom(pt, 0); later.Take != nil {
			q.Estimate = pt.StartFor(later.From, l.now)
		}
		l.answer(pt, q)
	case pt.state == asked:
		line := l.line
		if h != nil {
			line = l.lineFor(pt, pt.seeksVictims())
		}
		q := quoteOf(pt, room.From, l.now, line.RoomFor(pt.Needs, 0, room.From, s.Until-pt.Length, pt.Length))
		l.parts.quotes++
		q.Serial, q.KeptUntil, q.ClearBy = l.parts.quotes, room.From+pt.Lead(), clearBy
		l.answer(pt, q)
	case !turn, h != nil && !pt.gainsEnough(h.Committed(), room.From, l.now):
		return false
	case pt.state == watching:
		l.offerTurn(pt)
	}
	if pt.state.keepsStart() {
		l.keep(pt.inRoom...)
	}
	return pt.state.keepsStart()
}

func whyNoRoom(s *slot) string {
	if s.lacks > 0 {
		return "its reservation is short of nodes there"
	}
	return "other jobs have its reservation's nodes"
}

func (l *letting) answer(pt *part, q *wire.Quote) {
	q.Id = pt.ask.Id
	l.host.Quote(q)
	l.closeAsk(pt, q.Turn)
}

func (p *Planner) closeAsk(pt *part, turn bool) {
	dry := pt.ask.Dry
	switch pt.ask = nil; {
	case dry:
		p.Remove(&pt.Entry)
		p.reservations.delist(pt)
	case turn:
		p.become(pt, pinned)
	case pt.hold != nil:
		p.MoveFailed(pt.hold)
	default:
		p.become(pt, watching)
	}
}

func (p *Planner) dropTenantsAsks() {
	for _, name := range slices.Sorted(maps.Keys(p.reservations.tenants)) {
		for _, pt := range slices.Clone(p.reservations.tenants[name]) {
			if pt.state == asked {
				p.closeAsk(pt, false)
			}
		}
	}
}

// chooseInRoom is chooseNodes for a tenant. It prefers nodes that are idle.
func (p *Planner) chooseInRoom(pt *part, start int64) *Claim {
	l, claim := p.newLetting(pt.spec.Reservation), pt.Margins().allowIn(&Claim{Start: start})
	if l.reservation == nil {
		return nil
	}
	l.telling = 0 // The quote has allowed for that.
	span := spanOfClaim(pt.spec, claim)
	from := max(span.From, int64(p.env.Now()))
	for _, overVictims := range []bool{false, pt.seeksVictims()} {
		line := l.roomToChoose(pt, overVictims)
		free := line.Free(from, span.Until, nil)
		if pt.hold == nil && len(pt.inRoom) == 1 && within(pt.inRoom[0].Take, free) {
			free = slices.Clone(pt.inRoom[0].Take) // Older tenants may have reserved the other kinds.
		}
		if claim.Take = takeFrom(p.lots.Needs(pt.Needs), free); claim.Take != nil {
			claim.NoSpare = !p.hasSpare(line, from, claim)
			return claim
		}
	}
	return nil
}

// roomToChoose is lineFor, which the first holds of one batch share.
func (l *letting) roomToChoose(pt *part, overVictims bool) *plan.Timeline {
	if pt.hold != nil {
		return l.lineFor(pt, overVictims)
	}
	key := roomKey{l.Spec.Name, overVictims}
	if l.memo.rooms[key] == nil {
		if !l.memo.laid {
			l.layReservations()
		}
		if l.memo.rooms == nil {
			l.memo.rooms = map[roomKey]*plan.Timeline{}
		}
		l.memo.rooms[key] = l.lineFor(pt, overVictims)
	}
	return l.memo.rooms[key]
}
