package planner

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/plan"
)

// One batch may quote, place, clear and arm hundreds of holds, and each may depend on every tenant or victim. So those are
// counted once for all of them, and a batch that grows long even so leaves the rest for later.

// A memo has what has been counted in this batch, and is still true.
type memo struct {
	// listed is set once the roll of victims is up to date. evictable is nil until it has been made of them.
	listed    bool
	evictable *evictable
	// laid is set if no tenant or run has changed since the reservations were laid.
	laid bool
	// rooms has what is left for a tenant that has no hold.
	rooms map[roomKey]*plan.Timeline
}

type roomKey struct {
	reservation string
	overVictims bool
}

// A batch is long once it has taken leastSteps costly steps, and longBatch has passed since the first. A simulated one takes no time.
const (
	leastSteps = 4
	longBatch  = 40 * time.Millisecond
)

type stride struct {
	steps int
	began core.Time
}

// MayStep counts a costly step for one hold, unless the batch is too long for another.
func (p *Planner) MayStep() bool {
	s := &p.pace.stride
	if s.steps++; s.steps == 1 {
		s.began = p.env.Now()
	}
	return s.steps <= leastSteps || p.env.Now().Sub(s.began) < longBatch
}

// NextStage gives another kind of step a time of its own, so that no kind is starved.
func (p *Planner) NextStage() { p.pace.stride = stride{} }

// EndBatch follows each.
func (p *Planner) EndBatch() { p.memo, p.pace.stride, p.pace.admitting = memo{}, stride{}, 0 }

// keepMemo follows the laying of a hold, given the spans that it had and the memo from before.
func (p *Planner) keepMemo(h *Hold, had []Span, before memo) {
	if sameFrom(0, had, h.spans) {
		p.memo = before
		return
	}
	for key, line := range before.rooms { //nolint:gocritic // each is by itself
		if had == nil && key.reservation == h.Row.Part.Reservation {
			swap(line, nil, h.spans)
		} else {
			delete(before.rooms, key)
		}
	}
	p.memo.rooms = before.rooms
}
