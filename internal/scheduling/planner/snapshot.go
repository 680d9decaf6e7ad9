package planner

import (
	"iter"
	"maps"

	"tutti/internal/scheduling/plan"
)

// A Snapshot is a copy of all that a plan of the whole queue rests on. It costs little
// to take, however long the queue, and may be planned once, on any goroutine.
type Snapshot struct {
	sweep
	// onWaiter reserves a waiting part.
	onWaiter func(waiter) Span
	movers   map[uint64]mover
	// unlent has the absent nodes that no entry so far would start on by themselves.
	unlent *plan.Pass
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
	s := &Snapshot{movers: p.movers(now)}
	s.onWaiter = func(w waiter) Span { return s.reserveFrom(w) }
	s.beginPlan(p, now)
	s.unlent, s.takes = p.newLoans(now).free, maps.Clone(s.takes)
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
	if early := s.fencedRoom(e); !early.empty() && s.item.Kind != kindCapped && !s.item.Deferred {
		defer func() { swap(&s.line.Timeline, nil, clipToFree(&s.line.Timeline, early)) }()
	}
	switch w := s.waiter(); {
	case e.part == nil:
		reserved = s.reserveFrom(w)
	case s.item.Held:
		if m := s.movers[e.ID]; m.hope.GetStart() != 0 {
			s.reserveHope(e, m.hope, s.limit(), m.room[:1])
		}
	default:
		reserved = s.onWaiter(w)
	}
	return reserved
}

// reserveFrom gives an entry its reserved start.
func (s *Snapshot) reserveFrom(w waiter) Span {
	reserved, _ := s.reserveWaiter(w)
	last := s.limit()
	if reserved.Take != nil {
		last = reserved.From - 1
	}
	if at := s.earliestOnAbsent(w.Entry, w.from, last); at != NoRoom {
		take, _ := s.unlent.Take(w.Needs, at, w.Length, nil)
		s.unlent.Reserve(at, at+w.Length, take)
	}
	return reserved
}

// earliestOnAbsent returns an entry's first start in [from, last] that absent nodes
// alone could give it. It needs no others kept for that, but its partners do.
func (s *Snapshot) earliestOnAbsent(e *Entry, from, last int64) int64 {
	if !s.loans.suffice(e) || from == plan.Never {
		return NoRoom
	}
	if at, ok := s.unlent.Find(e.Needs, max(from, e.NotBefore), last, e.Length); ok {
		return at
	}
	return NoRoom
}
