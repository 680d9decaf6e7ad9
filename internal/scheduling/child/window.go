package child

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/scheduling/plan"
)

// guessPoll is how often a child with windows asks whether its clock is still a guess.
const guessPoll = 250 * time.Millisecond

// upkeep is a child's maintenance windows.
type upkeep struct {
	*calendar
	// clockSeen is set once this leader's clock has been seen to keep site time.
	clockSeen bool
	tending   timers.Timer
}

// doubtsClock reports whether any window might be open now, for all that this leader knows.
func (c *Child) doubtsClock() bool {
	c.clockSeen = c.clockSeen || !c.env.Guessing() || c.env.InStep(core.ParentGroup)
	return !c.clockSeen
}

func (c *Child) calendarOf(windows []window) *calendar {
	return newCalendar(c.cluster, windows, len(windows) > 0 && c.doubtsClock())
}

func (c *Child) newWindow(row *tuttiv1.Window) (window, error) {
	if row.Nodes != "" {
		nodes, err := c.fleet.Find(row.Nodes)
		return window{row, nodes}, err
	}
	all := make([]int32, len(c.cluster.Nodes))
	for i := range all {
		all[i] = int32(i)
	}
	return window{row, all}, nil
}

func (c *Child) loadWindow(value []byte) error {
	row := &tuttiv1.Window{}
	if err := proto.Unmarshal(value, row); err != nil {
		return err
	}
	w, err := c.newWindow(row)
	c.loaded.windows = append(c.loaded.windows, w)
	return err
}

// adopt lays the plan down again by a new calendar's lots, but for the holds. It
// returns the heirs of the old lots, by which those are still counted.
func (c *Child) adopt(cal *calendar) plan.Lots {
	heirs := c.heirs(c.cluster, cal)
	c.calendar = cal
	c.fleet.Divide(cal.lotOf, cal.count, cal.lots)
	c.capacity, c.occupancy.busy, c.occupancy.endSum = make([]int32, cal.count), make([]int32, cal.count), 0
	c.layers = newLayers(c.capacity, cal.lots)
	for _, layer := range c.everyLayer() {
		swap(layer, nil, cal.closed)
	}
	for _, o := range c.occupancy.inOrder() {
		o.take = nil
		c.reserve(o, o.due)
	}
	c.countCapacity()
	for _, pt := range slices.Clone(c.pinned) {
		c.become(pt, offered)
	}
	for _, h := range c.booked {
		h.spans, h.spare = nil, nil
	}
	for _, h := range c.armed {
		h.spare, h.row.Committed.Take = nil, bequeath(h.row.Committed.Take, heirs, cal.count)
		c.setSpare(h, spareFor(h.committed()))
		c.saveHold(h)
	}
	c.tendLater()
	c.replan()
	return heirs
}

// bequeath gives each lot's count to its first heir.
func bequeath(take []int32, heirs plan.Lots, count int) []int32 {
	next := make([]int32, count)
	for lot, n := range take {
		next[heirs[lot][0]] += n
	}
	return next
}

// tendLater sets the timer for the next window's end, or for another look at the clock.
func (c *Child) tendLater() {
	next, now := core.Never, c.env.Now()
	for _, w := range c.windows {
		next = min(next, core.Time(w.until()))
	}
	if next != core.Never && (c.doubtful || next <= now && c.env.Guessing()) {
		next = now.Add(guessPoll)
	}
	if c.timers.Stop(&c.tending); next != core.Never {
		c.timers.Set(&c.tending, next, c.tend)
	}
}

// tend drops the windows that have ended, but not by a clock that may yet jump back.
func (c *Child) tend() {
	now, sure := int64(c.env.Now()), !c.env.Guessing()
	c.dropWindows(func(w window) bool { return sure && w.until() <= now })
	c.replan()
	c.tendLater()
}

// dropWindows only joins lots and frees nodes, so every hold stays as it is.
func (c *Child) dropWindows(drop func(window) bool) {
	var kept []window
	for _, w := range c.windows {
		if drop(w) {
			c.env.Delete(w.key())
		} else {
			kept = append(kept, w)
		}
	}
	if len(kept) == len(c.windows) && (!c.doubtful || c.doubtsClock()) {
		return
	}
	heirs := c.adopt(c.calendarOf(kept))
	for _, h := range c.booked {
		for _, b := range h.bookings() {
			b.Take = bequeath(b.Take, heirs, len(c.capacity))
		}
		c.laySpans(h)
		c.saveHold(h)
	}
}
