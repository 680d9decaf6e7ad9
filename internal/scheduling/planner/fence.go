package planner

import "time"

// A job that waits out a silent machine is reserved from its fence. But the machine may be heard, or declared dead, at any
// moment. So the nodes that the job would then have are undecided room, and are lent only briefly.

// briefLoan is enough for a job of a minute.
const briefLoan = 75 * time.Second

// roomBeforeFence comes before an entry is reserved.
func (p *pass) roomBeforeFence(e *Entry) Span {
	if e.Fenced && !enough(e.Needs, p.planner.expected) {
		return Span{}
	}
	return p.fencedRoom(e)
}

func (s *sweep) fencedRoom(e *Entry) Span {
	from := s.now + int64(briefLoan)
	if !e.Fenced || e.NotBefore <= from {
		return Span{}
	}
	return Span{e.ID, from, e.NotBefore, asManyAs(s.lots.Needs(e.Needs), s.line.Free(from, e.NotBefore, nil), s.capacity)}
}

// keepUntilFence keeps what is free of that.
func (p *pass) keepUntilFence(room Span) {
	if !room.empty() {
		p.slips = true
		p.keepUndecided(clipToFree(&p.line.Timeline, room)...)
	}
}
