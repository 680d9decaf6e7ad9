package child

import (
	"math"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/fleet"
	"tutti/internal/scheduling/plan"
)

type booking = rows.ChildHold_Booking

type attemptID struct {
	job     uint64
	attempt uint32
}

// A hold is one attempt of a workflow on this cluster, from its first tentative
// booking until the parent has heard of its end.
//
// Until it is armed, it has a part in the queue and spans in base. From then on
// it has runs instead.
type hold struct {
	id  attemptID
	row *rows.ChildHold

	part         *part
	spans, spare []span
	lapse, arm   timers.Timer
	// doubt fires at doubtUntil, if that is set.
	doubt      timers.Timer
	doubtUntil core.Time
	// movesUntil is the time from which the start can no longer come earlier.
	movesUntil int64

	runs []*fleet.Run
	// nodes is the host list that was last witnessed.
	nodes      string
	unreported bool
}

func (h *hold) spanOf(b *booking) span {
	from := b.GetStart() - int64(core.ArmLead)
	return span{h.id.job, from, from + int64(core.HoldLength(time.Duration(h.row.Part.Limit))), b.GetTake()}
}

func (h *hold) committed() span { return h.spanOf(h.row.Committed) }

// bookings returns those that there are, with the committed one first.
func (h *hold) bookings() []*booking {
	return slices.DeleteFunc([]*booking{h.row.Committed, h.row.Tentative}, func(b *booking) bool { return b == nil })
}

func (h *hold) key() core.Key { return core.NumberKey(tableHolds, h.id.job, uint64(h.id.attempt)) }

func (c *Child) addHold(row *rows.ChildHold) *hold {
	h := &hold{id: attemptID{row.Part.Job, row.Attempt}, row: row}
	c.holds[h.id] = h
	if !row.Armed && !row.Ended {
		h.part = c.partFor(row.Part)
		c.setHold(h.part, h)
		c.booked = append(c.booked, h)
	}
	return h
}

// restoreHolds takes up saved holds. If nodes have been added since, there may be
// more lots than a hold counts, and its counts may have come to mean other lots.
func (c *Child) restoreHolds(saved []*rows.ChildHold) {
	grown := false
	for _, row := range saved {
		h := c.addHold(row)
		for _, b := range h.bookings() {
			if more := len(c.capacity) - len(b.Take); more > 0 {
				b.Take, grown = append(b.Take, make([]int32, more)...), true
			}
		}
		if h.part != nil {
			c.lay(h)
		} else if row.Armed {
			for _, task := range row.Tasks {
				c.followPiece(h, c.fleet.Run(h.runID(task)))
			}
		}
	}
	if grown && c.lots != nil {
		c.rebook(nil, "nodes were added, and its own could not be kept")
	}
}

// lay makes base, the timers and the part's state agree with the hold's bookings.
func (c *Child) lay(h *hold) {
	c.lift(h)
	c.laySpans(h)
	committed, tentative := h.row.Committed, h.row.Tentative
	if committed != nil {
		held := h.committed()
		if tentative == nil && !h.row.Part.FixedStart {
			h.movesUntil = held.from - int64(core.MoveGain(0))
		}
		c.timers.Set(&h.arm, core.Time(held.from), func() { c.arming = append(c.arming, h) })
		c.become(h.part, watching)
	}
	if tentative != nil {
		c.timers.Set(&h.lapse, core.Time(tentative.Placed).Add(core.TentativeLife), func() {
			c.dropTentative(h, "it lapsed")
			c.report(h)
		})
	}
}

func (c *Child) laySpans(h *hold) {
	bookings := h.bookings()
	spans := []span{h.spanOf(bookings[0])}
	if h.row.Committed != nil {
		c.setSpare(h, spareFor(spans[0]))
	}
	for _, move := range bookings[1:] {
		spans = append(spans, h.spanOf(move).beyond(spans[0])...)
	}
	c.setSpans(h, spans)
}

// lift undoes lay.
func (c *Child) lift(h *hold) {
	c.setSpans(h, nil)
	c.setSpare(h, nil)
	h.movesUntil = math.MinInt64
	c.timers.Stop(&h.arm)
	c.timers.Stop(&h.lapse)
	c.arming = without(c.arming, h)
	c.replan()
}

// unbook takes a hold out of the plan, and returns its part.
func (c *Child) unbook(h *hold) *part {
	pt := h.part
	c.lift(h)
	c.booked, h.part = without(c.booked, h), nil
	return pt
}

func without(holds []*hold, h *hold) []*hold {
	return slices.DeleteFunc(holds, func(other *hold) bool { return other == h })
}

// placeHold makes a tentative booking, if the nodes are free at exactly that time.
func (c *Child) placeHold(m *wire.Hold) bool {
	now, h := c.env.Now(), c.holds[attemptID{m.Part.Job, m.Attempt}]
	if h != nil && (h.part == nil || h.row.Tentative != nil || m.Start >= h.row.Committed.Start) {
		return false
	}
	pt := c.partFor(m.Part)
	if pt.hold != h || h == nil && len(m.Tasks) != len(pt.needs) {
		return false
	}
	take := c.chooseNodes(pt, m.Start-int64(core.ArmLead))
	c.become(pt, offered)
	c.replan()
	if take == nil || core.Time(m.Start).Add(core.ArmLead) < now {
		if h != nil {
			c.restAfterFailedMove(pt)
		}
		return false
	}
	if h == nil {
		h = c.addHold(&rows.ChildHold{Part: m.Part, Attempt: m.Attempt, Tasks: m.Tasks})
	}
	h.row.Tentative = &booking{Revision: m.Revision, Start: m.Start, Take: take, Placed: int64(now)}
	c.lay(h)
	c.saveHold(h)
	c.witness(h, h.row.Tentative, &wire.Witness{Kind: wire.Witness_KIND_HOLD_PLACED})
	return true
}

// chooseNodes returns the classes for a hold whose span begins at from, or nil.
// The quote has kept the hold clear of higher jobs' reserved starts, so it is
// refused only for nodes that are really taken.
func (c *Child) chooseNodes(pt *part, from int64) []int32 {
	until := from + pt.length
	from = max(from, int64(c.env.Now()))
	if pt.hold != nil {
		held := pt.hold.committed()
		held.release(c.base)
		defer held.reserve(c.base)
	}
	needs, free := c.lots.Needs(pt.needs), c.base.Free(from, until, nil)
	if pt.view != nil {
		if take := takeFrom(needs, lesser(pt.view.Free(from, until, nil), free)); take != nil {
			return take
		}
	}
	return takeFrom(needs, free)
}

// takeFrom returns the nodes of each class that needs would take together, or nil.
func takeFrom(needs []plan.Need, free []int32) []int32 {
	takes, ok := plan.Assign(needs, free)
	if !ok {
		return nil
	}
	for _, take := range takes[1:] {
		for class, n := range take {
			takes[0][class] += n
		}
	}
	return takes[0]
}

// lesser lowers a to b wherever b is less.
func lesser(a, b []int32) []int32 {
	for class := range a {
		a[class] = min(a[class], b[class])
	}
	return a
}

func (c *Child) commit(m *wire.Commit) {
	h := c.holds[attemptID{m.Job, m.Attempt}]
	if h == nil {
		c.reportUnknown(m.Job, m.Attempt, "its hold lapsed before the commit")
		return
	}
	if row := h.row; row.Tentative.GetRevision() == m.Revision {
		c.witnessRelease(h, row.Committed, "it moved")
		row.Committed, row.Tentative = row.Tentative, nil
		c.lay(h)
		c.saveHold(h)
		c.witness(h, row.Committed, &wire.Witness{Kind: wire.Witness_KIND_HOLD_COMMITTED})
	}
	c.report(h)
}

func (c *Child) abort(m *wire.Abort) {
	if h := c.holds[attemptID{m.Job, m.Attempt}]; h != nil && h.row.Tentative.GetRevision() == m.Revision {
		c.dropTentative(h, "it was aborted")
	}
}

func (c *Child) dropTentative(h *hold, why string) {
	c.witnessRelease(h, h.row.Tentative, why)
	h.row.Tentative = nil
	if h.row.Committed == nil {
		c.setHold(c.unbook(h), nil)
		c.deleteHold(h)
		return
	}
	c.lay(h)
	c.restAfterFailedMove(h.part)
	c.saveHold(h)
}

func (c *Child) saveHold(h *hold) { c.env.Put(h.key(), h.row) }

func (c *Child) deleteHold(h *hold) {
	c.timers.Stop(&h.doubt)
	delete(c.holds, h.id)
	c.env.Delete(h.key())
}

func (c *Child) witness(h *hold, b *booking, w *wire.Witness) {
	if b != nil && c.env.Witnessing() {
		s := h.spanOf(b)
		w.Job, w.Attempt, w.Revision = h.id.job, h.id.attempt, b.Revision
		w.Count, w.From, w.Until = total(b.Take), max(s.from, b.Placed), s.until
		c.env.Witness(w)
	}
}

func (c *Child) witnessRelease(h *hold, b *booking, why string) {
	c.witness(h, b, &wire.Witness{Kind: wire.Witness_KIND_HOLD_RELEASED, Reason: why})
}
