package bridge

import (
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
)

// Hold makes a tentative claim. The parent hears yes once its reservation stands in Slurm.
func (b *book) Hold(m *wire.Hold) {
	h, made := b.find(m.Part.Job, m.Attempt), &claim{Revision: m.Revision, Start: m.Start, Placed: int64(b.env.Now())}
	atGate := false
	switch {
	case b.obstacleTo(m.Part) != "":
	case h == nil && b.unprivileged():
		if b.standing[m.Part.Job] == nil && len(m.Tasks) == len(m.Part.Pieces) {
			h = b.claimPilots(m)
			atGate = h != nil
		}
	case h == nil && b.standing[m.Part.Job] == nil && !b.crowded(m.Part) && (b.unreaped == nil || m.FallsBack) && len(m.Tasks) == len(m.Part.Pieces):
		made.Reservation = b.reserve(m)
		if made.Reservation != nil {
			h = b.add(&rows.BridgeHold{Part: b.asSubmitted(m.Part), Attempt: m.Attempt, Tasks: m.Tasks})
			h.number(made.Reservation)
		}
	case h == nil || !h.mayMove() || core.Time(m.Start) >= h.start():
	case h.row.Phase == launched:
		made.Reservation, atGate = h.row.Committed.Reservation, true
	default:
		made.Reservation = b.reserve(m)
		if made.Reservation != nil {
			h.number(made.Reservation)
		}
	}
	b.line.reconsider(m.Part.Job)
	if made.Reservation == nil && !atGate {
		b.sendHeld(&wire.Held{Job: m.Part.Job, Attempt: m.Attempt, Revision: m.Revision})
		return
	}
	h.row.Tentative, h.owesHeld = made, true
	h.save()
	if atGate {
		b.answerHold(h, true)
	}
	b.wake(h)
}

// number makes a reservation the hold's next.
func (h *hold) number(r *reservation) {
	h.row.Reservations++
	r.Number = h.row.Reservations
	nodes, _ := h.view.find(r.Nodes...)
	for _, n := range nodes {
		r.Overlap = r.Overlap || slices.ContainsFunc(h.view.occupancies[n], func(c occupancy) bool {
			return h.owns(c.label) && c.from < core.Time(r.Until) && core.Time(r.From) < c.until
		})
	}
}

// reserve chooses nodes for a hold, or returns nil. They delay no higher job, unless they
// are for a start that was promised before.
func (b *book) reserve(m *wire.Hold) *reservation {
	spec, start := b.asSubmitted(m.Part), core.Time(m.Start)
	left, lead := start.Sub(b.env.Now()), b.view.lead(spec)
	s := b.view.spanFor(spec, start)
	switch {
	case b.barred[spec.Job].outranked:
		return nil
	case m.FallsBack && left >= leastLeadTime:
		return b.reserveOn(b.board(spec), spec, s)
	case left < lead-core.TentativeLife:
		return nil
	}
	board, higher, _ := b.line.boardAtRank(spec)
	r := b.reserveOn(board, spec, s)
	if r != nil {
		r.Chosen = int64(b.env.Now())
		noteHigher(r, higher, board.now)
	}
	return r
}

func noteHigher(r *reservation, higher []waiter, now core.Time) {
	for _, w := range higher {
		if w.nodes != nil {
			r.Higher = append(r.Higher, &rows.BridgeHold_Higher{Job: w.ID, Start: int64(max(w.start, w.Start, now))})
		}
	}
}

// noteUnseen adds the higher jobs that came before a reservation was chosen, too late for the scan that it was chosen by.
func (b *book) noteUnseen(h *hold, r *reservation) {
	v, chosen, had := b.view, core.Time(r.Chosen), len(r.Higher)
	if h.row.Part.Evicts || v.at > chosen.Add(v.Cycle+passTime) {
		return
	}
	probe, due := b.line.probeJob(h.row.Part), dueBeside(r)
	if probe == nil && !v.ByArrival {
		return
	}
	noteHigher(r, slices.DeleteFunc(slices.Clone(v.higher(core.Time(h.row.Part.Submitted), probe)), func(w waiter) bool {
		return due[w.ID] != 0 || w.Start != 0 || w.Eligible > chosen
	}), v.at)
	if len(r.Higher) > had {
		h.save()
	}
}

func (b *book) reserveOn(board *board, spec *wire.Part, s span) *reservation {
	var chosen [][]int32
	board = b.view.priced(b.view.byIsland(board.withRepeats(s.from)), spec, max(s.from, board.now))
	for _, needs := range slices.Concat(append(b.view.layoutsWithSpares(spec), b.view.layouts(spec))...) {
		if chosen = board.choose(needs, s); chosen != nil {
			break
		}
	}
	if chosen == nil {
		return nil
	}
	r := &reservation{From: int64(max(s.from, board.now)), Until: int64(s.until)}
	for _, nodes := range chosen {
		r.Nodes = append(r.Nodes, b.view.names(nodes))
	}
	return r
}

// answerHold says what became of the tentative claim, if the parent is waiting to hear.
func (b *book) answerHold(h *hold, ok bool) {
	if h.owesHeld {
		h.owesHeld = false
		b.sendHeld(&wire.Held{Job: h.id.Job, Attempt: h.id.Number, Revision: h.row.Tentative.Revision, Ok: ok})
	}
}

func (b *book) sendHeld(held *wire.Held) {
	b.link.Send(&wire.ToParent{Body: &wire.ToParent_Held{Held: held}})
}

func (b *book) Commit(m *wire.Commit) (found bool) {
	h := b.find(m.Job, m.Attempt)
	if h == nil {
		return false
	}
	if h.row.AfterEpilogs != m.AfterEpilogs {
		h.row.AfterEpilogs = m.AfterEpilogs
		h.save()
	}
	if row := h.row; row.Tentative.GetRevision() == m.Revision {
		row.Committed, row.Tentative, h.owesHeld = row.Tentative, nil, false
		h.save()
		b.Settle(m.Job)
		h.fallback = m.Fallback
		b.line.reconsider(m.Job)
	}
	if m.Evict {
		h.evictsFor = m.Revision
	}
	h.reported = nil
	b.wake(h)
	return true
}

func (b *book) Abort(m *wire.Abort) {
	h := b.find(m.Job, m.Attempt)
	if h == nil || h.row.Phase >= going {
		return
	} else if m.Overtaken {
		b.overtake(h, m.Revision)
		return
	}
	// A parent that lost its first decision takes a commit that it has not heard of as tentative.
	if row := h.row; row.Kept == 0 && row.Committed.GetRevision() == m.Revision {
		row.Tentative, row.Committed = row.Committed, nil
	}
	if h.row.Tentative.GetRevision() == m.Revision {
		h.owesHeld = false
		b.dropTentative(h)
	}
}

func (b *book) dropTentative(h *hold) {
	b.answerHold(h, false)
	h.row.Tentative = nil
	switch {
	case h.row.Committed != nil:
		h.save()
		b.wake(h)
	case h.queued():
		b.unclaim(h)
	default:
		b.remove(h)
	}
	if !b.link.Up() {
		// Only the next session can say whether it still waits.
		b.line.Withdraw(h.id.Job)
	}
	b.line.reconsider(h.id.Job)
}
