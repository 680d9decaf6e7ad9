package child

import (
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
	tending, noting timers.Timer
}

func (c *Child) calendarOf(windows []window) *calendar {
	if len(windows) == 0 {
		return newCalendar(c.cluster, nil, 0)
	}
	return newCalendar(c.cluster, windows, c.clockError())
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
	c.saveLots()
	c.fleet.Divide(cal.lotOf, cal.count(), cal.lots)
	c.planner.Divide(cal.count(), cal.lots, heirs, cal.closed)
	c.occupancy.recount(cal.count())
	c.preparer.recount()
	c.countCapacity()
	for _, room := range c.planner.Armed() {
		c.book.save(c.book.of(room))
	}
	c.tendLater()
	c.noteClocks()
	return heirs
}

// saveLots must be in the batch that saves the holds by those lots.
func (c *Child) saveLots() {
	c.state.Lots = c.rows()
	c.env.Put(CounterKey, c.state)
}

// tendLater sets the timer for the next window's end, or for another look at the clock.
func (c *Child) tendLater() {
	next, now := core.Never, c.env.Now()
	for _, w := range c.windows {
		next = min(next, core.Time(w.until()))
	}
	if next != core.Never && (c.margin > 0 || next <= now && c.env.Guessing()) {
		next = now.Add(guessPoll)
	}
	c.timers.Stop(&c.tending)
	if next != core.Never {
		c.timers.Set(&c.tending, next, c.tend)
	}
}

// tend drops the windows that have ended, but not by a clock that may yet jump back.
func (c *Child) tend() {
	now, sure := int64(c.env.Now()), !c.env.Guessing()
	c.dropWindows(func(w window) bool { return sure && w.until() <= now })
	c.planner.Replan()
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
	if len(kept) == len(c.windows) && c.allowsFor(c.clockError()) {
		return
	}
	heirs := c.adopt(c.calendarOf(kept))
	for _, room := range c.planner.Placed() {
		c.planner.Inherit(room, heirs)
		c.book.save(c.book.of(room))
	}
	c.planner.RelayFallbacks()
	for _, room := range c.planner.FallingBack() {
		c.book.save(c.book.of(room))
	}
}
