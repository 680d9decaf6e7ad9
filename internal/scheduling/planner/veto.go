package planner

import (
	"math"
	"slices"

	"tutti/internal/scheduling/plan"
)

// Some room is undecided: a workflow may be about to take it, or may never. That is a start that has been offered or quoted,
// a move, a fallback, a presumed part, a reservation that is not yet granted, and a joint start that is not known or has not settled. To reserve it would push
// higher jobs back, and a lower one might then seem to fit before them. A start is for good.
//
// So the pass that starts jobs has none of it in its line. It only vetoes a start that would take that room. The job
// keeps its reserved start of now, so nothing passes it meanwhile.
type vetoes struct {
	// room has the undecided nodes as negative counts. It is nil while there have been none.
	room    *plan.Timeline
	byJob   map[uint64][]Span
	margins []margin
	// cast is set once a start has been held back, or given other nodes.
	cast bool
}

// A margin is how many of a lot's nodes may yet go to jobs that would run past a time.
type margin struct {
	lot  int32
	from int64
	left int32
}

// limit adds a margin, unless another is as strict.
func (v *vetoes) limit(m margin) {
	if v.left(m.lot, m.from+1) > max(0, m.left) {
		v.margins = append(v.margins, m)
	}
}

// left returns how many of a lot's nodes the margins leave for a job that ends at a time.
func (v *vetoes) left(lot int32, until int64) int32 {
	left := int32(math.MaxInt32)
	for _, m := range v.margins {
		if m.lot == lot && m.from < until {
			left = min(left, max(0, m.left))
		}
	}
	return left
}

// forbid reports whether the margins leave a family too few nodes until a time. A pass need not go on for such entries.
func (v *vetoes) forbid(f *family, nodes int32, until int64) bool {
	for _, lot := range f.lots {
		if nodes -= v.left(lot, until); nodes <= 0 {
			return false
		}
	}
	v.cast = true
	return true
}

// eachStep calls f for every stretch of [from, until) in which a lot has undecided nodes.
func (v *vetoes) eachStep(lot int32, from, until int64, f func(from, until int64, nodes int32)) {
	for v.room != nil && from < until {
		end := min(until, v.room.StepEnd(lot, from))
		if nodes := -v.room.Lowest(lot, from, end); nodes > 0 {
			f(from, end, nodes)
		}
		from = end
	}
}

// withdraw takes a job's spans out of the undecided room, and returns them.
func (v *vetoes) withdraw(job uint64) []Span {
	spans := v.byJob[job]
	delete(v.byJob, job)
	swap(v.room, spans, nil)
	return spans
}

// keepUndecided takes spans that are not in the line. A quote must leave them out, so a pass that quotes reserves them.
func (p *pass) keepUndecided(spans ...Span) {
	if p.quotes {
		swap(&p.line.Timeline, nil, spans)
		p.keep(spans)
		return
	}
	for _, s := range spans {
		s.From = max(s.From, p.now)
		for lot, n := range s.Take {
			if n > 0 {
				p.noteMargins(int32(lot), s)
			}
		}
		p.addUndecided(s)
	}
}

// addUndecided leaves the margins to its caller.
func (p *pass) addUndecided(spans ...Span) {
	v := &p.vetoes
	for _, s := range spans {
		if s.From = max(s.From, p.now); s.empty() {
			continue
		}
		if v.room == nil {
			v.room, v.byJob = plan.NewTimeline(make([]int32, len(p.capacity))), map[uint64][]Span{}
		}
		v.byJob[s.Job] = append(v.byJob[s.Job], s)
		s.reserve(v.room)
	}
}

// keepFromAll begins a pass with the room that no rank may take: the holds' undecided room, the starts that were just quoted, and endings.
// There may be thousands of those, so they get their margins together.
func (p *pass) keepFromAll() {
	keep := p.keepUndecided
	if !p.quotes {
		keep = p.addUndecided
		keep(p.liftUndecided(p.planner)...)
	}
	for _, pt := range p.planner.parts.pinned {
		keep(pt.pin...)
	}
	for _, s := range p.planner.endedRoom(p.now) {
		keep(s)
		p.passAgainAt(s.Until)
	}
	for lot := range int32(len(p.capacity)) {
		least := int32(math.MaxInt32)
		p.vetoes.eachStep(lot, p.now, plan.Never, func(from, until int64, nodes int32) {
			for ; from < until && least > 0; p.work += lookWork {
				if left := p.line.Lowest(lot, from, from+1) - nodes; left < least {
					least, p.vetoes.margins = left, append(p.vetoes.margins, margin{lot, from, left})
				}
				from = p.line.StepEnd(lot, from)
			}
		})
	}
}

// noteMargins lets starts take no more of a lot than leaves a span its nodes at its rank. They count the other undecided room too.
func (p *pass) noteMargins(lot int32, s Span) {
	least, nodes := int32(math.MaxInt32), s.Take[lot]
	if p.vetoes.left(lot, s.From+1) == 0 {
		return
	}
	for from, step := s.From, 1; from < s.Until && least > nodes; step++ {
		// Room is mostly scarcest at first, so the rest can soon be ruled out whole.
		if p.work += lookWork; step > 1 && step&(step-1) == 0 && p.surelyLeft(lot, from, s.Until) >= least {
			return
		}
		until := min(s.Until, p.line.StepEnd(lot, from))
		room := p.surelyLeft(lot, from, until)
		if room < nodes {
			room = min(p.line.Lowest(lot, from, until), p.leftBeside(lot, from, until, nodes))
		}
		if room < least {
			least = room
			p.vetoes.limit(margin{lot, from, room - nodes})
		}
		from = until
	}
}

// surelyLeft returns a number of a lot's nodes that are always free beside the undecided room.
func (p *pass) surelyLeft(lot int32, from, until int64) int32 {
	left := p.line.Lowest(lot, from, until)
	if p.vetoes.room != nil {
		left += p.vetoes.room.Lowest(lot, from, until)
	}
	return left
}

// leftBeside returns the fewest nodes of a lot that are free beside the undecided room, at the times when least are.
// At other times that room would move some reserved start, whatever else is started.
func (p *pass) leftBeside(lot int32, from, until int64, least int32) int32 {
	fewest := int32(math.MaxInt32)
	p.vetoes.eachStep(lot, from, until, func(from, until int64, nodes int32) {
		if left := p.line.Lowest(lot, from, until) - nodes; left >= least {
			fewest = min(fewest, left)
		}
		p.work += lookWork
	})
	return fewest
}

// besideUndecided runs look while the line has the undecided room on a family's lots.
func (p *pass) besideUndecided(f *family, look func()) {
	if p.vetoes.room == nil {
		look()
		return
	}
	p.line.Beside(p.vetoes.room, f.lots, look)
}

// allowedNow takes a job's span from now, which is not yet in the line. It returns one that no undecided room vetoes: the same,
// or else one on other lots. If there is none it returns the same, and false.
func (p *pass) allowedNow(e *Entry, due Span) (Span, bool) {
	v := &p.vetoes
	if v.room == nil {
		return due, true
	}
	free := make([]int32, len(due.Take))
	for _, lot := range e.family.lots {
		free[lot] = min(p.line.Lowest(lot, due.From, due.Until), p.leftBeside(lot, due.From, due.Until, 0), v.left(lot, due.Until))
	}
	p.work += len(v.margins)
	if !within(due.Take, free) {
		v.cast = true
		other := Span{e.ID, due.From, due.Until, takeFrom(p.lots.Needs(e.Needs), free)}
		if other.Take == nil || !p.sure(other) {
			p.vetoLater(e, due)
			return due, false
		}
		due = other
	}
	for i, m := range v.margins {
		if m.from < due.Until {
			v.margins[i].left -= due.Take[m.lot]
		}
	}
	return due, true
}

// vetoLater follows a veto. The job's reserved start overbooks the undecided room, which must not let a later job have it.
func (p *pass) vetoLater(e *Entry, due Span) {
	for _, lot := range e.family.lots {
		p.vetoes.eachStep(lot, due.From, due.Until, func(from, until int64, nodes int32) {
			if left := p.line.Lowest(lot, from, until) - nodes; left >= 0 && left < e.Nodes {
				p.vetoes.limit(margin{lot, from, left})
			}
		})
	}
}

// isUndecided reports whether the parent has yet to commit a first hold, for which no room was reserved before.
func (h *Hold) isUndecided(now int64) bool {
	return h.Row.Committed == nil && h.part != nil && h.part.settledFrom(h.part.From, now) == plan.Never
}

// heldRoom yields all that padded has for holds.
func (p *Planner) heldRoom(now int64, yield func(spans []Span, decided bool)) {
	for _, h := range p.holds.placed {
		decided, first := !h.isUndecided(now), min(1, len(h.spans))
		yield(h.spans[:first], decided)
		yield(h.spans[first:], false)
		yield(h.spare, decided)
	}
	for _, h := range p.holds.armed {
		yield(h.spare, true)
	}
	yield(p.forRuns, true)
	yield(p.standInRoom(), false)
	for _, f := range p.holds.fallbacks {
		yield(f.spans, false)
	}
}

// liftUndecided follows beginPlan. It takes the undecided room of holds and reservations off the line, and returns it.
func (s *sweep) liftUndecided(p *Planner) (lifted []Span) {
	p.heldRoom(s.now, func(spans []Span, decided bool) {
		if !decided {
			lifted = append(lifted, spans...)
		}
	})
	for i, r := range p.reservations.list {
		if !r.Spec.Granted {
			lifted = slices.Concat(lifted, idleOf(p.reservations.list[i:i+1]), r.beyond)
		}
	}
	swap(&s.line.Timeline, lifted, nil)
	for i := range s.obstacles {
		switch o := &s.obstacles[i]; {
		case o.kind == keptAsFallback, o.hold.isUndecided(s.now):
			o.spans = nil
		case o.kind == claimed:
			o.spans = o.spans[:1]
		}
	}
	return lifted
}
