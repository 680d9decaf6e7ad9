package child

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/planner"
)

// A fallback is the claim that a hold had before a move, as in wire.Fallback. It outlives
// its attempt, whose row is not forgotten until it is gone. A workflow has at most one.

// keepFallback makes the hold's committed claim its fallback, if the parent names that one.
func (b *book) keepFallback(h *hold, m *wire.Fallback) {
	if committed := h.Row.Committed; m != nil && committed != nil && sameStart(committed.Start, m.Start) && h.mayMove() {
		b.dropFallback(h.id.Job)
		h.Row.Fallback, h.Row.FallbackUntil = committed, m.Until
	}
}

// layFallback follows any change to a hold that may have one.
func (b *book) layFallback(h *hold) {
	if h.Row.Fallback == nil {
		return
	}
	drop := func() { b.dropFallback(h.id.Job) }
	b.fallbacks[h.id.Job] = h
	b.timers.Set(&h.fallbackEnd, core.Time(h.Row.FallbackUntil), drop)
	failed := h.over() || h.anyRun(func(s *wire.RunStatus) bool { return s.GetOutcome() != 0 })
	b.planner.KeepFallback(&h.Hold, !failed, drop)
}

func (b *book) Settle(job uint64) { b.dropFallback(job) }

func (b *book) dropFallback(job uint64) {
	h := b.fallbacks[job]
	if h == nil {
		return
	}
	delete(b.fallbacks, job)
	b.timers.Stop(&h.fallbackEnd)
	b.planner.DropFallback(&h.Hold)
	h.Row.Fallback, h.Row.FallbackUntil = nil, 0
	b.save(h)
	if h.Row.Phase == ended {
		// The parent answers with the Forget that was put off.
		b.report(h)
	}
}

// fallBack returns the claim that was kept for a start and a part of that size, or nil. It is not checked against
// the plan, which may still count the failed attempt's own runs.
func (b *book) fallBack(m *wire.Hold) *planner.Claim {
	h := b.fallbacks[m.Part.Job]
	if h == nil || !h.released() || !sameStart(h.Row.Fallback.Start, m.Start) || !sameSize(m.Part, h.Row.Part) {
		return nil
	}
	if part := b.planner.Part(m.Part.Job); part != nil && part.Held {
		return nil // Two holds cannot have one place in the queue.
	}
	claim := proto.CloneOf(h.Row.Fallback)
	claim.Start, claim.NoSpare = m.Start, false
	return claim
}

func sameSize(a, b *wire.Part) bool {
	return a.Limit == b.Limit && a.Grace == b.Grace && slices.EqualFunc(a.Pieces, b.Pieces, func(a, b *tuttiv1.Piece) bool { return a.Nodes == b.Nodes })
}
