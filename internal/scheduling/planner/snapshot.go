package planner

import "iter"

// A Snapshot is a copy of all that a plan of the whole queue rests on. It costs little
// to take, however long the queue, and may be planned once, on any goroutine.
type Snapshot struct {
	sweep
	reserving map[*part]bool
}

// A Slot is an entry's reserved start, or NoRoom, and how many entries reserve before it.
type Slot struct {
	Start int64
	Ahead int32
}

// Snapshot copies the queue and the plan as they are.
func (p *Planner) Snapshot(now int64) *Snapshot {
	s := &Snapshot{reserving: make(map[*part]bool, len(p.parts.byJob))}
	s.beginPlan(p, now, nil)
	s.walk.Detach()
	for _, pt := range p.parts.byJob { //nolint:gocritic // it fills a map
		s.reserving[pt] = pt.inLine()
	}
	return s
}

// Plan yields each entry with its slot, in order of rank.
func (s *Snapshot) Plan() iter.Seq2[*Entry, Slot] {
	return func(yield func(*Entry, Slot) bool) {
		var ahead int32
		for e := s.next(); e != nil; e = s.next() {
			slot := Slot{s.earliest(e, s.limit()), ahead}
			if e.part == nil || s.reserving[e.part] {
				s.reserve(e, slot.Start)
				ahead++
			}
			if !yield(e, slot) {
				return
			}
		}
	}
}
