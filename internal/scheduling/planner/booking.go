package planner

import (
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/plan"
)

// A booked part starts at its begin time or never. While it has no hold it is reserved from then,
// whatever has become of the parent and its partners, and the host keeps it for the next leader.
// It may be days away, so it counts as no work ahead of others, nor against its owner.

// reserveBooking follows newPart for a booked part that is about to be queued.
func (p *Planner) reserveBooking(pt *part) {
	pt.Cost, pt.From = 1, pt.NotBefore
	p.parts.bookings = append(p.parts.bookings, pt)
	p.host.SaveBooking(pt.spec)
	pt.lapse = &timers.Timer{}
	p.timers.Set(pt.lapse, core.Time(pt.spec.Begin).Add(core.StartDeadline), func() { p.Withdraw(pt.ID) })
}

// dropBooking undoes reserveBooking.
func (p *Planner) dropBooking(pt *part) {
	p.timers.Stop(pt.lapse)
	p.parts.bookings = slices.DeleteFunc(p.parts.bookings, func(other *part) bool { return other == pt })
	p.host.DeleteBooking(pt.ID)
}

// MayProlong is like MayStay, and also leaves room for any booking that has no hold just now. A tenant may have its own reservation's idle room.
func (p *Planner) MayProlong(job uint64, take []int32, from, latest int64) int64 {
	p.layReservations()
	if all, i := p.reservations.list, p.housing(job); i < len(all) {
		defer lift(p.base, idleOf(all[i:i+1]))()
	}
	defer swap(p.base, p.layBookings(p.base, int64(p.env.Now())), nil)
	return p.MayStay(take, from, latest)
}

// layBookings gives room on a line to the bookings that have no hold, and returns it.
func (p *Planner) layBookings(line *plan.Timeline, now int64) (spans []Span) {
	for _, pt := range p.parts.bookings {
		if from := max(now, pt.NotBefore); pt.hold == nil {
			s := Span{pt.ID, from, from + pt.Length, asManyAs(p.lots.Needs(pt.Needs), line.Free(from, from+pt.Length, nil), p.capacity)}
			s.reserve(line)
			spans = append(spans, s)
		}
	}
	return spans
}

// RestoreBooking queues a part that an earlier leader saved, unless its hold has done that.
func (p *Planner) RestoreBooking(spec *wire.Part) { p.partFor(spec) }

// WithdrawUnmentionedBookings must wait until the parent has named all its parts, however long that takes.
func (p *Planner) WithdrawUnmentionedBookings() {
	for _, pt := range slices.Clone(p.parts.bookings) {
		if pt.session < p.parts.session {
			p.Withdraw(pt.ID)
		}
	}
}

// asRequeued returns the part that waits once its hold is lost. Nothing may pass a booking then, unless it has had its start.
func (p *Planner) asRequeued(h *Hold) *wire.Part {
	spec := h.Row.Part
	if spec.Booked && !spec.NoRequeue && int64(p.env.Now()) >= spec.Begin {
		spec = proto.CloneOf(spec)
		if spec.Booked, spec.FixedStart, spec.WasBooked = false, false, true; spec.Priority == core.KeptPriority {
			spec.Priority = core.BookingPriority
		}
	} else if spec.Booked {
		spec = proto.CloneOf(spec)
		spec.Priority = core.KeptPriority
		if take := h.Row.Committed.GetTake(); len(take) == len(p.capacity) {
			spec.Had = slices.Clone(p.lots.ByClass(take))
		}
	}
	return spec
}

// needsAsHeld returns the kinds of node that a booking's lost hold took, or nil if those are not known to suit it.
func (p *Planner) needsAsHeld(pt *part) []plan.Need {
	had := pt.spec.Had
	if len(had) != len(p.cluster.Classes) || !pt.Possible(had) {
		return nil
	}
	return exactly(had)
}

// reserveAsHeld reserves a booking on the kinds of node that it held, if they are free, beside the spans that it has.
// The lost holds all fitted together, but one that now chose afresh could take the only kind that suits another.
func (s *sweep) reserveAsHeld(e *Entry, own ...Span) (asHeld Span, more []Span) {
	if e.part == nil || e.part.asHeld == nil {
		return Span{}, nil
	}
	return s.reserveAlso(e, func() (int64, []plan.Need) {
		if from := max(s.now, e.NotBefore); s.line.Fits(e.part.asHeld, from, e.Length) {
			return from, e.part.asHeld
		}
		return NoRoom, nil
	}, own...)
}

// quoteBookingLater answers an ask of which no pass is sure from a plan in the background. To put it off would refuse it.
func (p *Planner) quoteBookingLater(pt *part, ask *wire.Ask) {
	q, session, now := &wire.Quote{Id: ask.Id, Job: pt.spec.Job}, p.parts.session, int64(p.env.Now())
	divisions := p.divisions
	snapshot, at := p.Snapshot(now), int64(NoRoom)
	// Like any quoted view, this is the plan at the part's rank without what yields to it.
	var view *plan.Timeline
	from := max(now, pt.NotBefore)
	lower := spansOf(below(p.obstaclesFor(pt.clout()), pt.clout(), from, from+pt.Length))
	snapshot.onWaiter = func(w waiter) Span {
		if w.part == pt {
			view = snapshot.line.Clone()
		}
		return snapshot.reserveFrom(w)
	}
	p.planBooking(ask, func() {
		for e, slot := range snapshot.Plan(math.MaxInt) {
			if e == &pt.Entry {
				at = slot.Start
				break
			}
		}
	}, func() {
		switch {
		case session != p.parts.session || !ask.Dry && p.parts.byJob[pt.ID] != pt:
			return
		case divisions != p.divisions && !ask.Dry:
			p.quoteBookingLater(pt, ask) // The view is of lots that are gone.
			return
		}
		if at >= 0 {
			q.Estimate = pt.StartFor(at, now)
		}
		if at == from && view != nil {
			swap(view, lower, nil)
			pt.view = view
			p.parts.quotes++
			q.Turn, q.Serial, q.KeptUntil = true, p.parts.quotes, at+pt.Lead()
			q.From, q.Room = []int64{q.Estimate, q.Estimate + 1}, []int32{pt.Nodes, 0}
		}
		p.host.Quote(q)
	})
}

type bookingPlan struct {
	work, done func()
	// Its asker has gone at until.
	until core.Time
}

// planBooking is Background for the plans of bookings, which users can multiply.
func (p *Planner) planBooking(ask *wire.Ask, work, done func()) {
	until := core.Never
	if ask.Dry {
		until = p.env.Now().Add(core.PlanPatience)
	}
	if p.parts.bookingPlans = append(p.parts.bookingPlans, bookingPlan{work, done, until}); len(p.parts.bookingPlans) == 1 {
		p.planNextBooking()
	}
}

func (p *Planner) planNextBooking() {
	line := &p.parts.bookingPlans
	if *line = slices.DeleteFunc(*line, func(b bookingPlan) bool { return b.until <= p.env.Now() }); len(*line) == 0 {
		return
	}
	first := (*line)[0]
	p.env.Background(first.work, func() {
		first.done()
		*line = slices.Delete(*line, 0, 1)
		p.planNextBooking()
	})
}

// dropSparesOnBookings gives up the spares that are all that keeps a booking from its start.
func (p *Planner) dropSparesOnBookings(now core.Time) {
	for _, pt := range p.parts.bookings {
		for _, h := range p.sparesInTheWay(pt, int64(now)) {
			p.setSpare(h, nil)
		}
	}
}

// sparesInTheWay returns the holds whose spares give way to a part, if that is a booking.
func (p *Planner) sparesInTheWay(pt *part, now int64) (holds []*Hold) {
	from := max(now, pt.NotBefore)
	if !pt.spec.Booked || pt.hold != nil || p.padded.Fits(pt.Needs, from, pt.Length) {
		return nil
	}
	// One that was accepted has them even while it is short, or their holds could move there.
	if pt.Priority != core.KeptPriority && !p.base.Fits(pt.Needs, from, pt.Length) {
		return nil
	}
	for _, h := range p.holds.placed {
		if slices.ContainsFunc(h.spare, func(s Span) bool { return s.From < from+pt.Length && from < s.Until }) {
			holds = append(holds, h)
		}
	}
	return holds
}

// isShort reports whether the entry is an accepted booking that has no room at its start.
func (s *sweep) isShort(w waiter) bool {
	return w.clout == core.KeptPriority && w.part != nil && w.part.spec.Booked && !s.line.Fits(w.Needs, max(s.now, w.NotBefore), w.Length)
}

// keepWhatIsLeft keeps all the nodes that a short booking could use, since the rest may return in time.
// After those that are free throughout it takes any that are up, or it would keep nothing if it is short for only a moment.
func (s *sweep) keepWhatIsLeft(e *Entry) []Span {
	from := max(s.now, e.NotBefore)
	left := Span{e.ID, from, from + e.Length, asManyAs(s.lots.Needs(e.Needs), s.line.Free(from, from+e.Length, nil), s.capacity)}
	spans := clipToFree(&s.line.Timeline, left)
	swap(&s.line.Timeline, nil, spans)
	return spans
}

// asManyAs fills needs by lot as far as it can, from the free nodes first.
func asManyAs(needs []plan.Need, free, up []int32) []int32 {
	take := make([]int32, len(free))
	for _, need := range needs {
		for _, most := range [][]int32{free, up} {
			for _, lot := range need.Classes {
				n := min(need.Nodes, max(0, most[lot]-take[lot]))
				need.Nodes, take[lot] = need.Nodes-n, take[lot]+n
			}
		}
	}
	return take
}

// clipToFree returns as much of a span as is free at each time, so that it takes nothing of a higher entry's.
func clipToFree(line *plan.Timeline, s Span) (spans []Span) {
	for i, n := range s.Take {
		for lot, from := int32(i), s.From; n > 0 && from < s.Until; {
			until := min(s.Until, line.StepEnd(lot, from))
			if free := line.Lowest(lot, from, until); free > 0 {
				take := make([]int32, len(s.Take))
				take[lot] = min(n, free)
				spans = append(spans, Span{s.Job, from, until, take})
			}
			from = until
		}
	}
	return spans
}
