package bridge

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
)

// The book has the holds. Messages, calls and surveys only note facts, and then each hold
// takes whatever step its facts call for.
type book struct {
	*shared
	line   *line
	loaded []*rows.BridgeHold
	holds  map[attemptID]*hold
	// standing has, by job, the holds that have not had go or ended. A workflow has at most one.
	standing map[uint64]*hold
	// pilots has the pieces by their tokens.
	pilots map[string]*piece
	// barred has, by job, when a workflow whose hold was given up may have another.
	barred map[uint64]core.Time
	// exiting has until when each pilot that has told of its end is left to exit by itself, so
	// that Slurm's accounts have its own exit code.
	exiting map[jobKey]core.Time
	// spared has, by job, the reservations of lost attempts, for the next to fall back on.
	spared map[uint64]spare
}

func (b *book) start() {
	b.barred, b.exiting, b.spared = map[uint64]core.Time{}, map[jobKey]core.Time{}, map[uint64]spare{}
	for _, row := range b.loaded {
		b.wake(b.add(row))
	}
	b.loaded = nil
}

func (b *book) add(row *rows.BridgeHold) *hold {
	h := &hold{
		shared: b.shared, id: attemptID{row.Part.Job, row.Attempt}, row: row,
		seen: map[uint32]core.Time{}, refused: map[uint32]error{},
	}
	b.holds[h.id] = h
	b.followPieces(h)
	if row.Phase < going {
		b.standing[h.id.job] = h
		b.line.partFor(row.Part)
	}
	return h
}

func (b *book) remove(h *hold) {
	if h.row.Phase < going {
		delete(b.standing, h.id.job)
	}
	b.dropPieces(h)
	b.timers.Stop(&h.timer)
	delete(b.holds, h.id)
	b.env.Delete(h.key())
	b.changed = true
}

func (b *book) inOrder() []*hold {
	return slices.SortedFunc(maps.Values(b.holds), func(g, h *hold) int {
		return cmp.Or(cmp.Compare(g.id.job, h.id.job), cmp.Compare(g.id.attempt, h.id.attempt))
	})
}

// holdsAhead reports whether a user has a reservation that begins after some time.
func (b *book) holdsAhead(user string, after core.Time) bool {
	return slices.ContainsFunc(inOrder(b.standing), func(h *hold) bool {
		return h.row.Part.User == user && slices.ContainsFunc(h.reservations(), func(r *reservation) bool { return core.Time(r.From) > after })
	})
}

// board returns one with all that is running or reserved, but for what one workflow has.
func (b *book) board(but uint64) *board {
	board := b.view.board(b.env.Now(), func(label string) bool { return owns(but, label) })
	for _, h := range inOrder(b.standing) {
		for _, r := range h.reservations() {
			if h.id.job != but && b.view.reservations[h.label(r)] == nil {
				nodes, _ := b.view.find(r.Nodes...)
				board.take(nodes, span{core.Time(r.From), core.Time(r.Until)})
			}
		}
	}
	return board
}

func (b *book) surveyed() {
	now := b.env.Now()
	maps.DeleteFunc(b.barred, func(_ uint64, until core.Time) bool { return now >= until })
	maps.DeleteFunc(b.exiting, func(_ jobKey, until core.Time) bool { return now >= until })
	maps.DeleteFunc(b.spared, func(_ uint64, s spare) bool { return now >= s.until })
	for _, h := range b.inOrder() {
		if b.trouble == "" && h.row.Phase < going {
			b.inspect(h)
		}
		b.wake(h)
	}
}

// wake has h take a step in this batch.
func (b *book) wake(h *hold) { b.wakeAt(h, b.env.Now()) }

func (b *book) wakeAt(h *hold, at core.Time) {
	if b.holds[h.id] == h && (!h.timer.Pending() || at < h.due) {
		h.due = at
		b.timers.Set(&h.timer, at, func() { b.step(h) })
	}
}

// reached reports whether at has come. If not, h is woken when it does.
func (b *book) reached(h *hold, at core.Time) bool {
	if b.env.Now() < at {
		b.wakeAt(h, at)
	}
	return b.env.Now() >= at
}

func (b *book) step(h *hold) {
	if t := h.row.Tentative; t != nil && h.row.Committed == nil && b.reached(h, core.Time(t.Placed).Add(core.TentativeLife)) {
		b.dropTentative(h)
	}
	switch {
	case h.row.Phase == going:
		b.stepGoing(h)
	case h.row.Phase != ended && h.row.Committed != nil:
		b.stepCommitted(h)
	}
	for _, p := range h.pieces {
		p.passOrders()
	}
	if !h.owesHeld {
		b.report(h)
	}
}

// report tells the parent of a hold, unless it knows.
func (b *book) report(h *hold) {
	if r := h.describe(); !proto.Equal(r, h.reported) {
		h.reported = proto.CloneOf(r)
		b.send(&wire.ToParent{Body: &wire.ToParent_Report{Report: h.reported}})
	}
}

func (b *book) reportUnknown(job uint64, attempt uint32, reason string) {
	r := &wire.Report{Job: job, Attempt: attempt, Phase: wire.Phase_PHASE_ENDED, Reason: reason}
	b.send(&wire.ToParent{Body: &wire.ToParent_Report{Report: r}})
}

func (b *book) inventory() *wire.Inventory {
	inventory := &wire.Inventory{}
	for _, h := range b.inOrder() {
		h.owesHeld, h.reported = false, proto.CloneOf(h.describe())
		inventory.Reports = append(inventory.Reports, h.reported)
	}
	return inventory
}

func (b *book) doubt(m *wire.Doubt) {
	if h := b.holds[attemptID{m.Job, m.Attempt}]; h != nil {
		h.doubtUntil = core.Time(m.Until)
		b.wake(h)
	}
}

// doubtAll gives a deadline to each hold that lacks one.
func (b *book) doubtAll(until core.Time) {
	for _, h := range inOrder(b.standing) {
		if h.doubtUntil == 0 {
			h.doubtUntil = until
			b.wake(h)
		}
	}
}

// expireAll gives up the holds that live on news from the parent. After go, leases see to that.
func (b *book) expireAll(reason string) {
	for _, h := range inOrder(b.standing) {
		b.giveUp(h, reason)
	}
	clear(b.spared)
	b.changed = true
}

// giveUp ends an attempt that has not had go. No pilot of it was told to start, or will be.
func (b *book) giveUp(h *hold, reason string) {
	b.answerHold(h, false)
	b.dropPieces(h)
	b.spare(h)
	row := h.row
	row.Phase, row.Tentative, row.Tasks, row.Pieces, row.Reason = ended, nil, nil, nil, reason
	h.save()
	delete(b.standing, h.id.job)
	b.line.withdraw(h.id.job)
	b.wake(h)
}

func (b *book) release(m *wire.Release) {
	switch h := b.holds[attemptID{m.Job, m.Attempt}]; {
	case h == nil:
		b.reportUnknown(m.Job, m.Attempt, "")
	case h.row.Phase < going:
		h.fallback = cmp.Or(m.Fallback, h.fallback)
		b.giveUp(h, "")
	default:
		h.row.Kill, h.reported = cmp.Or(h.row.Kill, m.Outcome), nil
		h.save()
		b.wake(h)
	}
	if m.Outcome != wire.Outcome_OUTCOME_KILLED_ALONE {
		b.settle(m.Job)
	}
	b.line.withdraw(m.Job)
}

func (b *book) forget(m *wire.Forget) {
	if h := b.holds[attemptID{m.Job, m.Attempt}]; h != nil && h.row.Phase == ended {
		b.remove(h)
	}
}
