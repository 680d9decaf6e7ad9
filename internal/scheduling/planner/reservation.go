package planner

import (
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/site"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/plan"
)

// A reservation has room in each of its slots, by count. Its tenants are the workflows that name it. The invariants:
//  1. At all times the room is taken by tenants, or covered by preemptible runs, or idle. What is idle is in every layer.
//  2. So no other work is given nodes that a tenant could not have within a grace.
//  3. A granted slot takes all its room, even if that overbooks the plan. The first nodes to come free are then its own,
//     but it takes none from a run, a hold or an older reservation.

// fitEvery is how often an open slot is charged for, and a short one looked at again.
const fitEvery = time.Minute

// A Keeper is the host of reservations.
type Keeper interface {
	// Preparing returns, by reservation and in a fixed order, the nodes that are being made ready for tenants.
	Preparing() map[string][]Span
	SaveReservation(*rows.ChildReservation)
	// Fitted follows each look at what the slots lack.
	Fitted([]*wire.Lacks_Lack)
	ChargeIdle(r *wire.Reserved, nodeSeconds float64)
}

type reservations struct {
	keeper Keeper
	// list is oldest first.
	list []*reservation
	// fittedTo is the capacity that the slots were fitted to, or nil before that is known. unfit is set if more than that has changed.
	fittedTo []int32
	unfit    bool
	timer    timers.Timer
	// laidAt is the version for which the idle room was found, and stale is set if preemptible runs have changed since.
	laidAt uint64
	stale  bool
	// lent is the idle room that borrowers may have.
	lent []Span
	// tenants has the parts of each name, oldest first. A part may come before its reservation.
	tenants    map[string][]*part
	reviewedAt uint64
	// resume is pending while a review has left asks unanswered, or has kept room only for a while.
	resume timers.Timer
}

type reservation struct {
	*rows.ChildReservation
	// asked has its needs.
	asked Entry
	slots []slot
	// beyond is in padded. It stands for the slots that are too far ahead to be listed.
	beyond []Span
	// Its slots have gaps between them up to solidFrom, which is zero if all have, and then for a while after each of openings.
	solidFrom int64
	openings  []int64
	// idle and cover are those of all its slots, or nil until they are asked for.
	idle, cover *plan.Timeline
	// owed is the idle node-seconds up to owedUntil that have not been charged.
	owed      float64
	owedUntil int64
}

type slot struct {
	Span
	lacks       int32
	idle, cover []Span
}

// ReserveWith must come before Reserve.
func (p *Planner) ReserveWith(k Keeper) { p.reservations.keeper = k }

// Reserve replaces the reservations, oldest first. The planner changes only their takes.
func (p *Planner) Reserve(all []*rows.ChildReservation) {
	p.liftReservations()
	var list []*reservation
	for _, row := range all {
		r := &reservation{ChildReservation: row}
		r.asked.Describe(p.cluster, row.Spec.Pieces, 0, 0, 0)
		r.preferFirstClasses(p.cluster)
		list = append(list, r)
	}
	p.reservations.list = list
	p.Replan()
}

// preferFirstClasses puts the reservation's own first, since its tenants were checked against only those.
func (r *reservation) preferFirstClasses(cluster *site.Cluster) {
	for i, piece := range r.Spec.Pieces {
		r.asked.Needs[i].Classes = slices.Concat(jobspec.ReservedClasses(cluster, piece, r.Classes))
	}
}

func (all *reservations) named(name string) int {
	return slices.IndexFunc(all.list, func(r *reservation) bool { return r.Spec.Name == name })
}

// liftReservations takes them out of the plan until they are next fitted.
func (p *Planner) liftReservations() {
	all := &p.reservations
	for _, r := range all.list {
		if r.accrue(int64(p.env.Now())); r.owed > 0 {
			all.keeper.ChargeIdle(r.Spec, r.owed)
		}
		for i := range r.slots {
			p.setIdle(&r.slots[i], nil)
		}
		swap(p.padded, r.beyond, nil)
		r.slots, r.beyond, r.idle, r.owed = nil, nil, nil, 0
	}
	all.unfit, all.lent, p.memo = true, nil, memo{}
}

func (r *reservation) accrue(now int64) {
	for _, s := range r.slots {
		for _, idle := range s.idle {
			r.owed += float64(max(0, Total(idle.Take)-s.lacks)) * time.Duration(max(0, min(idle.Until, now)-max(idle.From, r.owedUntil))).Seconds()
		}
	}
	r.owedUntil = now
}

// KeepReservations comes before any nodes are given out. It must wait until it is known which are up.
func (p *Planner) KeepReservations() {
	if all := &p.reservations; all.list != nil && !slices.Equal(all.fittedTo, p.capacity) {
		all.fittedTo, all.unfit = slices.Clone(p.capacity), true
	}
	if p.layReservations(); p.moveOpenings() {
		p.reservations.unfit = true
		p.layReservations()
		p.Replan()
	}
}

// fitReservations chooses each slot's lots, and finds what it lacks.
func (p *Planner) fitReservations(now int64, mayTrade bool) {
	p.liftReservations()
	all, line, next := &p.reservations, p.firmLine(now), int64(plan.Never)
	var lacks []*wire.Lacks_Lack
	for _, r := range all.list {
		if t := p.tenancies[r.Spec.Name]; t != nil {
			line = line.Combine(t.line, func(free, taken int32) int32 { return free - taken })
		}
		own := p.fit(r, line, now)
		if lacks = append(lacks, own...); own != nil {
			next = now
		} else if len(r.slots) > 0 {
			next = min(next, r.slots[0].From)
		}
	}
	if lacks != nil && mayTrade && p.tradeKinds(line) {
		p.fitReservations(now, false)
		return
	}
	if next != plan.Never {
		p.timers.Set(&all.timer, core.Time(max(now, next)).Add(fitEvery), func() { all.unfit = true })
	}
	all.unfit, all.stale = false, true
	all.keeper.Fitted(lacks)
}

// tradeKinds gives other kinds of node to the slots whose own are overbooked in a line, if enough are free, and their
// tenants have none of those that they would give up. It reports whether there were any.
func (p *Planner) tradeKinds(line *plan.Timeline) (traded bool) {
	for _, r := range p.reservations.list {
		tenants := p.takenFrom(r)
		for i, s := range r.slots {
			s.release(line)
			free := line.Free(s.From, s.Until, nil)
			if !within(s.Take, free) {
				used := tenants.Free(s.From, s.Until, nil)
				for lot := range used {
					used[lot] = -used[lot]
				}
				if take := takeFrom(p.lots.Needs(r.asked.Needs), free); take != nil && within(used, take) {
					s.Take, r.Takes[i].Nodes, traded = take, slices.Clone(p.lots.ByClass(take)), true
					p.reservations.keeper.SaveReservation(r.ChildReservation)
				}
			}
			s.reserve(line)
		}
	}
	return traded
}

// firmLine has what no reservation may take: all that runs and cannot be preempted, or has been promised.
func (p *Planner) firmLine(now int64) *plan.Timeline {
	line := p.base.Clone()
	swap(line, clipToFree(p.yielding, p.everything(now)), nil)
	for _, f := range p.holds.fallbacks {
		swap(line, nil, f.spans)
	}
	p.layBookings(line, now)
	return line
}

// everything is all the nodes that are up, from a time on.
func (l *layers) everything(from int64) Span {
	return Span{From: from, Until: plan.Never, Take: l.capacity}
}

// fit lays a reservation's slots on a line.
func (p *Planner) fit(r *reservation, line *plan.Timeline, now int64) (lacks []*wire.Lacks_Lack) {
	m, moved := p.MarginsFor(&r.asked), false
	lead, from := int64(core.ArmAhead+m.Lead), now
	for i, begin := range r.Spec.Begins {
		s := slot{Span: Span{From: max(from, begin-lead), Until: begin + r.Spec.Length + int64(core.HoldLength(0)+m.Tail)}}
		s.Take, from = p.takeFor(r, r.Takes[i].Nodes, line, s.Span), max(from, s.Until)
		// Nodes pass through epilogs and prologs between one job and the next.
		sure := Span{From: s.From, Until: s.Until}
		if r.Spec.Granted {
			sure.From = max(s.From, now+lead+int64(m.Tail))
		}
		if s.lacks = r.asked.Nodes - Total(lesser(unclaimed(line, sure), s.Take)); s.lacks > 0 && sure.From < sure.Until {
			lacks = append(lacks, &wire.Lacks_Lack{Name: r.Spec.Name, Begin: begin, Nodes: s.lacks, Why: p.whyShort(r, s.Span)})
			if i == 0 && !r.Spec.Granted {
				return lacks
			}
		}
		s.reserve(line)
		r.slots = append(r.slots, s)
		if take := p.lots.ByClass(s.Take); !slices.Equal(take, r.Takes[i].Nodes) {
			r.Takes[i].Nodes, moved = slices.Clone(take), true
		}
	}
	if n := len(r.slots); n > 0 {
		r.beyond = p.unlisted(r, from, lead, int64(core.HoldLength(0)+m.Tail))
	}
	if n := len(r.beyond); n > 0 {
		take := p.takeFor(r, r.Takes[len(r.slots)-1].Nodes, line, Span{From: r.beyond[0].From, Until: r.beyond[n-1].Until})
		for i := range r.beyond {
			r.beyond[i].Take = take
		}
		swap(line, nil, r.beyond)
		swap(p.padded, nil, r.beyond)
	}
	if moved {
		p.reservations.keeper.SaveReservation(r.ChildReservation)
	}
	return lacks
}

// takeFor keeps to the nodes of each class that a slot had, if they are free. For any that it lacks, it prefers those that come free before its end.
func (p *Planner) takeFor(r *reservation, had []int32, line *plan.Timeline, room Span) []int32 {
	free := line.Free(room.From, room.Until, nil)
	if len(had) == len(p.cluster.Classes) && r.asked.Possible(had) {
		if take := takeFrom(p.lots.Needs(exactly(had)), free); take != nil {
			return take
		}
	}
	needs := p.lots.Needs(r.asked.Needs)
	if take := takeFrom(needs, free); take != nil {
		return take
	}
	late := line.Free(room.Until-1, room.Until, nil)
	if take := asManyAs(needs, free, late); Total(take) == r.asked.Nodes {
		return take
	}
	return asManyAs(needs, late, p.capacity)
}

func (p *Planner) whyShort(r *reservation, room Span) string {
	switch {
	case !r.asked.Possible(p.lots.ByClass(p.capacity)):
		return "nodes are down or drained"
	case slices.ContainsFunc(p.closed, room.overlaps):
		return "maintenance is booked then"
	}
	return "running or promised jobs, or older reservations, have the rest"
}

// overbooked returns the idle room of the slots that are short, on the lots of a take. The holds there come first.
func overbooked(list []*reservation, take []int32) (spans []Span) {
	for _, r := range list {
		for _, s := range r.slots {
			for i := 0; s.lacks > 0 && i < len(s.idle); i++ {
				span := s.idle[i]
				span.Take = slices.Clone(span.Take)
				for lot, n := range take {
					span.Take[lot] *= min(n, 1)
				}
				spans = append(spans, span)
			}
		}
	}
	return spans
}

// SlotEnds names a reservation for each time at which a slot gives its nodes back, and for NoRoom if one never does.
func (p *Planner) SlotEnds() (names map[int64]string) {
	for _, r := range p.reservations.list {
		if names == nil {
			names = map[int64]string{}
		}
		for _, s := range r.slots {
			names[s.Until] = r.Spec.Name
		}
		for _, s := range r.beyond {
			if names[s.Until] = r.Spec.Name; s.Until == plan.Never {
				names[NoRoom] = r.Spec.Name
			}
		}
	}
	return names
}

// overbookedFor returns what gives way to a part, if that is an accepted booking that has lost its hold, or has had its victims.
func (p *Planner) overbookedFor(pt *part) []Span {
	if pt.spec.Evicts && !pt.seeksVictims() {
		return p.awaitingVictims(pt.hold)
	}
	if pt.Priority != core.KeptPriority || pt.hold != nil {
		return nil
	}
	return overbooked(p.reservations.list, p.capacity)
}
