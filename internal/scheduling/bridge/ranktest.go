package bridge

import (
	"cmp"
	"fmt"
	"time"

	"tutti/internal/contract/core"
)

// Only backfill knows all that a pending job needs. So a new reservation is tested against its next pass, and goes if
// that shows it to delay a higher job. No start is promised before its reservation has passed, and a move leaves the
// old one standing until then. So no promise is ever taken back for rank.

// moveTestTime is the longest that a move waits for a pass, since its partners may keep an undecided hold for only 30 s.
const moveTestTime = 20 * time.Second

// A rankTest is that of a hold's newest reservation. A new leader knows only what is in the row.
type rankTest struct {
	number uint32
	// replanned is set once backfill has had a pass with the reservation in place.
	replanned, passed bool
	// soonest is the best start that this cluster had for the part when the test began.
	soonest core.Time
}

// untested returns the reservation whose start has yet to be promised, or nil.
func (h *hold) untested() *reservation {
	switch row := h.row; {
	case row.Tentative != nil && (row.Committed == nil || h.owesHeld):
		return row.Tentative.Reservation
	case row.Kept == 0:
		return row.Committed.GetReservation()
	}
	return nil
}

func (h *hold) hasPassed(r *reservation) bool {
	return len(r.Higher) == 0 || h.test.number == r.Number && h.test.passed
}

// testRank takes a new scan, before h.seen does. It returns a higher job that the hold's untested reservation delays, or zero.
func (b *book) testRank(h *hold) (delayed uint64) {
	r, v := h.untested(), b.view
	if r == nil {
		return 0
	}
	if h.test.number != r.Number {
		h.test = rankTest{number: r.Number, soonest: b.line.parts[h.id.Job].outlook.start}
	}
	if b.noteUnseen(h, r); len(r.Higher) == 0 {
		return 0
	}
	patience := v.Cycle + passTime
	if h.row.Kept != 0 {
		patience = min(patience, moveTestTime)
	}
	h.test.replanned = h.stands(r) && (h.test.replanned || h.seen[r.Number] != 0 && v.replanned)
	// Like a job that backfill starts, a piece whose nodes are free need only keep clear of the plans that there are.
	since := core.Time(r.Chosen)
	if h.row.Kept == 0 && b.large() {
		since = cmp.Or(h.seen[r.Number], v.at) // It may have waited for a lull.
	}
	over := h.test.replanned || v.at >= min(since.Add(patience), core.Time(r.From).Add(-launchAhead))
	h.test.passed = over && v.testedBy(r) <= v.at
	return b.delayedBy(h, r)
}

// isOvertaken reports whether a move that is being tested keeps the workflow from a much better one, as when a job has ended early.
func (b *book) isOvertaken(h *hold) bool {
	if h.row.Kept == 0 || !h.owesHeld || h.hasPassed(h.row.Tentative.Reservation) {
		return false
	}
	o := b.line.lookAtRank(h.row.Part)
	return o.turn && h.test.soonest.Sub(o.start) >= core.MoveGain(h.test.soonest.Sub(b.env.Now()))
}

// giveWay drops a reservation for a job that it has delayed. There is no other until backfill has had a pass without it.
func (b *book) giveWay(h *hold, delayed uint64) {
	if h.row.Kept != 0 {
		h.staysUntil = b.env.Now().Add(b.view.Cycle + passTime)
		b.dropTentative(h)
		return
	}
	h.fallback = nil
	b.bar(h, ban{reason: fmt.Sprintf("its hold delayed Slurm's job %d, which ranks higher", delayed), outranked: true})
}

// testedBy is plannedBy for the higher jobs that were there when a reservation's nodes were chosen. It does not yield to later ones.
func (v *view) testedBy(r *reservation) core.Time {
	due := dueBeside(r)
	var higher []waiter
	for i := 0; i < len(v.queue) && len(due) > 0; i++ {
		if w := v.queue[i]; due[w.ID] != 0 {
			higher = append(higher, w)
			delete(due, w.ID)
		}
	}
	return v.plannedBy(higher)
}

// notePass sets replanned if backfill has given any job another start since the last view, which may be nil.
func (v *view) notePass(last *view) {
	v.starts = map[uint64]core.Time{}
	for _, w := range v.queue {
		if w.Start != 0 {
			v.starts[w.ID], v.replanned = w.Start, v.replanned || last != nil && last.starts[w.ID] != w.Start
		}
	}
}
