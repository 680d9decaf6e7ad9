package planner

import (
	"slices"
	"time"

	"tutti/internal/scheduling/plan"
)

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
	return e.fencedRoom(&s.line.Timeline, s.now, s.lots, s.capacity)
}

func (e *Entry) fencedRoom(line *plan.Timeline, now int64, lots plan.Lots, capacity []int32) Span {
	from := now + int64(briefLoan)
	if !e.Fenced || e.NotBefore <= from {
		return Span{}
	}
	return Span{e.ID, from, e.NotBefore, asManyAs(lots.Needs(e.Needs), line.Free(from, e.NotBefore, nil), capacity)}
}

// keepUntilFence keeps what is free of that.
func (p *pass) keepUntilFence(room Span) {
	if !room.empty() {
		p.slips = true
		p.keepUndecided(clipToFree(&p.line.Timeline, room)...)
	}
}

// KeeperOf returns what does the same in a rehearsal, on any goroutine, or nil if the entry keeps no such room.
func (p *Planner) KeeperOf(e *Entry) func(line *plan.Timeline, now int64) {
	if !e.Fenced || e.capped() || !enough(e.Needs, p.expected) {
		return nil
	}
	lots, capacity := p.lots, slices.Clone(p.capacity)
	return func(line *plan.Timeline, now int64) {
		swap(line, nil, clipToFree(line, e.fencedRoom(line, now, lots, capacity)))
	}
}
