package planner

import (
	"iter"

	"tutti/internal/scheduling/plan"
)

// A Snapshot is a copy of all that a plan of the whole queue rests on. It costs little
// to take, however long the queue, and may be planned once, on any goroutine.
type Snapshot struct {
	sweep
	// onWaiter reserves a waiting part.
	onWaiter func(waiter) Span
}

// Unplanned stands for the start of an entry that a plan had no time for.
const Unplanned = -2

// A Slot is an entry's reserved start, NoRoom or Unplanned, and how many entries reserve before it.
// A part that reserves nothing has its earliest start.
type Slot struct {
	Start int64
	Ahead int32
}

// Snapshot copies the queue and the plan as they are.
func (p *Planner) Snapshot(now int64) *Snapshot {
	s := &Snapshot{}
	s.onWaiter = func(w waiter) Span { return s.reserveFrom(w.Entry, w.from) }
	s.beginPlan(p, now)
	s.line.Detach()
	s.walk.Detach()
	return s
}

// Plan yields each entry with its slot, in order of rank. Once it has looked at a lot so many
// times, which take 50 to 500 ns each, the rest are Unplanned.
func (s *Snapshot) Plan(looks int) iter.Seq2[*Entry, Slot] {
	return func(yield func(*Entry, Slot) bool) {
		var ahead int32
		for e := s.next(); e != nil; e = s.next() {
			slot := Slot{Unplanned, ahead}
			if s.line.Looks >= looks {
				ahead++
			} else if reserved := s.reserveNext(e); reserved.Take != nil {
				slot.Start = reserved.From
				ahead++
			} else {
				slot.Start = s.earliest(e, 0, s.limit())
			}
			if !yield(e, slot) {
				return
			}
		}
	}
}

func (s *Snapshot) reserveNext(e *Entry) (reserved Span) {
	switch w := (waiter{e, s.item.From}); {
	case e.part == nil:
		reserved = s.reserveFrom(e, 0)
	case !s.item.Held && !s.lineUp.park(w):
		reserved = s.onWaiter(w)
		s.lineUp.pass(e.ID, func(w waiter) { s.onWaiter(w) })
	}
	return reserved
}

// reserveFrom gives an entry its reserved start, from a time on.
func (s *Snapshot) reserveFrom(e *Entry, from int64) Span {
	if from == plan.Never {
		return Span{}
	}
	reserved := s.reserve(e, s.earliest(e, from, s.limit()))
	s.borrow(e, max(from, e.NotBefore), s.limit(), reserved)
	return reserved
}
