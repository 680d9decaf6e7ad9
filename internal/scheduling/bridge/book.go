package bridge

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/uplink"
)

// The book is the uplink.Book. Messages, calls and scans only note facts, and then each hold
// takes whatever step its facts call for.
type book struct {
	*shared
	line   *line
	loaded []*rows.BridgeHold
	holds  map[uplink.Attempt]*hold
	// standing has, by job, the holds that have not had go or ended. A workflow has at most one.
	standing map[uint64]*hold
	// unclaimed counts those that have only pilots in Slurm's queue, and no attempt.
	unclaimed int
	// pilots has the pieces by their tokens.
	pilots map[string]*piece
	// abandoned has those that were given up during their stage-ins, until their nodes are empty.
	abandoned map[string]*piece
	// barred has, by job, the workflows whose holds were given up lately.
	barred map[uint64]ban
	vetoes map[uint64]holdVetoes
	// suspects has the nodes on which pilots have failed lately, oldest first.
	suspects []suspect
	// exiting has until when each pilot that has told of its end is left to exit by itself, so
	// that Slurm's accounts have its own exit code.
	exiting map[jobKey]core.Time
	// spared has, by job, the reservations of lost attempts, for the next to fall back on.
	spared map[uint64]spare
	// hearing tells the bridge's own outages from its pilots' silences.
	hearing hearing
}

func (b *book) start() {
	b.vetoes = map[uint64]holdVetoes{}
	b.barred, b.exiting, b.spared = map[uint64]ban{}, map[jobKey]core.Time{}, map[uint64]spare{}
	b.abandoned = map[string]*piece{}
	for _, row := range b.loaded {
		b.wake(b.add(row))
	}
	b.loaded = nil
}

// find returns a hold, or nil.
func (b *book) find(job uint64, attempt uint32) *hold {
	return b.holds[uplink.Attempt{Job: job, Number: attempt}]
}

func (b *book) add(row *rows.BridgeHold) *hold {
	h := &hold{
		shared: b.shared, id: uplink.Attempt{Job: row.Part.Job, Number: row.Attempt}, row: row,
		seen: map[uint32]core.Time{}, refused: map[uint32]error{},
	}
	b.holds[h.id] = h
	b.followPieces(h)
	for _, row := range row.Abandoned {
		b.followAbandoned(h, row)
	}
	if h.unclaimed() {
		b.unclaimed++
	} else if row.Phase < going {
		b.standing[h.id.Job] = h
		b.line.partFor(row.Part)
		b.link.Tie(h.id, func(reason string) { b.giveUp(h, reason) })
	}
	return h
}

func (b *book) remove(h *hold) {
	if h.unclaimed() {
		b.unclaimed--
	} else if h.row.Phase < going {
		b.leave(h)
	}
	b.dropPieces(h)
	maps.DeleteFunc(b.abandoned, func(_ string, p *piece) bool { return p.hold == h })
	b.timers.Stop(&h.timer)
	delete(b.holds, h.id)
	b.env.Delete(h.key())
	b.changed, b.line.sweepDue = true, true
}

func (b *book) inOrder() []*hold {
	return slices.SortedFunc(maps.Values(b.holds), func(g, h *hold) int { return g.id.Compare(h.id) })
}

// holdsAhead reports whether a user has a reservation that begins after some time.
func (b *book) holdsAhead(user string, after core.Time) bool {
	return slices.ContainsFunc(inOrder(b.standing), func(h *hold) bool {
		return h.row.Part.User == user && slices.ContainsFunc(h.reservations(), func(r *reservation) bool { return core.Time(r.From) > after })
	})
}

// board returns one with all that is running or reserved, but for what a part has or may preempt. The part may be nil.
func (b *book) board(spec *wire.Part) *board {
	board := b.view.board(b.env.Now(), spec)
	for _, h := range inOrder(b.standing) {
		for _, r := range h.reservations() {
			if h.id.Job != spec.GetJob() && !h.stands(r) {
				nodes, _ := b.view.find(r.Nodes...)
				board.take(nodes, span{core.Time(r.From), core.Time(r.Until)})
			}
		}
	}
	return board
}

func (b *book) scanned() {
	now := b.env.Now()
	maps.DeleteFunc(b.barred, func(_ uint64, n ban) bool { return now >= n.until })
	maps.DeleteFunc(b.vetoes, func(_ uint64, v holdVetoes) bool {
		return now.Sub(max(v.reservation.last, v.pilot.last)) >= refusalPatience
	})
	b.suspects = slices.DeleteFunc(b.suspects, func(s suspect) bool { return now >= s.until })
	maps.DeleteFunc(b.exiting, func(_ jobKey, until core.Time) bool { return now >= until })
	maps.DeleteFunc(b.spared, func(_ uint64, s spare) bool { return now >= s.until })
	for _, h := range b.inOrder() {
		for _, p := range h.pieces {
			p.noteJob()
			p.noteSilence()
		}
		for _, p := range slices.Concat(h.pieces, h.abandoned) {
			p.noteListed()
		}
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
	if h.unclaimed() {
		b.stepUnclaimed(h)
		return
	}
	if t := h.row.Tentative; t != nil && h.row.Committed == nil && b.reached(h, core.Time(t.Placed).Add(core.TentativeLife)) {
		b.dropTentative(h)
	}
	if t := h.row.Tentative; t != nil && h.row.Committed == nil && !h.queued() && b.canAwaitLull(core.Time(t.Reservation.From)) {
		b.answerHold(h, true) // Its partners cannot wait for the lull, and nothing is promised until the reservation stands.
	} else if t != nil && h.owesHeld && b.large() {
		b.reached(h, core.Time(t.Placed).Add(moveTestTime-pulsePeriod)) // The clerk then watches closely.
	}
	switch {
	case h.row.Phase == going:
		b.stepGoing(h)
	case h.row.Phase != ended && h.row.Committed != nil:
		b.stepCommitted(h)
	}
	b.awaitAbandoned(h)
	for _, p := range h.pieces {
		if p.saveLastWord(); p.row.Status.Unheard != "" {
			b.awaitWord(p)
		}
		b.passOrders(p)
	}
	if !h.owesHeld {
		b.report(h)
	}
}

// report tells the parent of a hold, unless it knows.
func (b *book) report(h *hold) {
	if r := h.describe(); !proto.Equal(r, h.reported) {
		h.reported = proto.CloneOf(r)
		b.link.Report(h.reported)
	}
}

func (b *book) Inventory() (reports []*wire.Report) {
	for _, h := range b.inOrder() {
		if h.unclaimed() {
			continue
		}
		h.owesHeld, h.reported = false, proto.CloneOf(h.describe())
		reports = append(reports, proto.CloneOf(h.reported))
	}
	return reports
}

// leave is for a hold that has had go, or has ended without.
func (b *book) leave(h *hold) {
	delete(b.standing, h.id.Job)
	b.link.Untie(h.id)
}

// giveUp ends an attempt that has not had go. No pilot of it was told to start, or will be.
func (b *book) giveUp(h *hold, reason string) {
	b.env.Witness(&wire.Witness{Kind: wire.Witness_KIND_HOLD_RELEASED, Job: h.id.Job, Attempt: h.id.Number, Reason: reason})
	b.answerHold(h, false)
	b.dropPieces(h)
	b.spare(h)
	row := h.row
	row.Phase, row.Tentative, row.Tasks, row.Pieces, row.Reason = ended, nil, nil, nil, reason
	h.save()
	b.leave(h)
	b.line.Withdraw(h.id.Job)
	b.wake(h)
}

func (b *book) Release(m *wire.Release) (found bool) {
	h := b.find(m.Job, m.Attempt)
	switch {
	case h == nil:
	case h.row.Phase < going:
		h.fallback = cmp.Or(m.Fallback, h.fallback, h.keptRoom())
		b.giveUp(h, "")
	default:
		h.row.Kill, h.reported = cmp.Or(h.row.Kill, m.Outcome), nil
		h.save()
		b.wake(h)
	}
	if m.Outcome != wire.Outcome_OUTCOME_KILLED_ALONE {
		b.Settle(m.Job)
	}
	b.line.Withdraw(m.Job)
	return h != nil
}

// Standby does nothing, since a bridge takes no hetjob.
func (b *book) Standby(*wire.Standby) {}

// Partners does nothing, since Slurm keeps its own queue.
func (b *book) Partners(*wire.Partners) {}

func (b *book) Forget(m *wire.Forget) {
	if h := b.find(m.Job, m.Attempt); h != nil && h.row.Phase == ended {
		b.remove(h)
	}
}
