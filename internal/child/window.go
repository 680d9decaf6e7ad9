package child

import (
	"cmp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/core"
	"tutti/internal/plan"
	"tutti/internal/site"
	"tutti/internal/timers"
)

// A cluster has at most maxWindows, one for each bit of a mask. Each lot slows every
// search of the plan, so they may add at most maxSplits.
const (
	maxWindows = 64
	maxSplits  = 64
)

// A window is a maintenance window. It never changes.
type window struct {
	*tuttiv1.Window
	nodes []int32
}

// from is when the plan closes the nodes. An ordinary job may start later than it
// was planned to, and so end later.
func (w window) from() int64 { return int64(core.TimeOf(w.From).Add(-core.StartDeadline)) }

func (w window) until() int64 { return int64(core.TimeOf(w.Until)) }

func (w window) key() core.Key { return core.TextKey(tableWindows, w.Name) }

// A calendar is the windows that have not ended, and the lots that they divide the
// nodes into. A lot is the nodes of one class that are in the same windows. So its
// nodes are as good as each other at all times, and whatever fits by count can be
// named. A calendar never changes.
type calendar struct {
	// windows are in order of time.
	windows []window
	// lotOf is by node, and nil if no window has been booked.
	lotOf []int32
	lots  plan.Lots
	count int
	// closed has a span for each window, which takes all of each of its lots.
	closed []span
}

// upkeep is a child's maintenance windows.
type upkeep struct {
	*calendar
	expiry timers.Timer
}

// newCalendar numbers lots by class, and then with the earliest window first. So a
// job that ends in time takes the nodes that are about to close, and leaves the
// others to jobs that do not.
func newCalendar(cluster *site.Cluster, windows []window) *calendar {
	type mark struct {
		class int
		in    uint64
	}
	slices.SortFunc(windows, func(a, b window) int { return cmp.Or(cmp.Compare(a.From, b.From), strings.Compare(a.Name, b.Name)) })
	bit := func(window int) uint64 { return 1 << (maxWindows - 1 - window) }
	marks := make([]mark, len(cluster.Nodes))
	for i, w := range windows {
		for _, node := range w.nodes {
			marks[node].in |= bit(i)
		}
	}
	for i, node := range cluster.Nodes {
		marks[i].class = node.Class
	}
	order := func(a, b mark) int { return cmp.Or(a.class-b.class, cmp.Compare(b.in, a.in)) }
	lots := slices.Compact(slices.Clone(marks))
	slices.SortFunc(lots, order)
	lots = slices.Compact(lots)

	cal := &calendar{windows: windows, lotOf: make([]int32, len(marks)), count: len(lots)}
	for i, m := range marks {
		lot, _ := slices.BinarySearchFunc(lots, m, order)
		cal.lotOf[i] = int32(lot)
	}
	if len(lots) > len(cluster.Classes) {
		cal.lots = make(plan.Lots, len(cluster.Classes))
		for lot, m := range lots {
			cal.lots[m.class] = append(cal.lots[m.class], int32(lot))
		}
	}
	for _, w := range windows {
		take := make([]int32, len(lots))
		for _, node := range w.nodes {
			take[cal.lotOf[node]]++
		}
		cal.closed = append(cal.closed, span{from: w.from(), until: w.until(), take: take})
	}
	return cal
}

// heirs returns, for each lot, the lots of next that have its nodes.
func (cal *calendar) heirs(cluster *site.Cluster, next *calendar) plan.Lots {
	heirs := make(plan.Lots, cal.count)
	for i, heir := range next.lotOf {
		lot := cluster.Nodes[i].Class
		if cal.lotOf != nil {
			lot = int(cal.lotOf[i])
		}
		if at, known := slices.BinarySearch(heirs[lot], heir); !known {
			heirs[lot] = slices.Insert(heirs[lot], at, heir)
		}
	}
	return heirs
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
	heirs := c.calendar.heirs(c.cluster, cal)
	c.calendar = cal
	c.fleet.Divide(cal.lotOf, cal.count, cal.lots)
	c.capacity, c.occupancy.busy, c.occupancy.endSum = make([]int32, cal.count), make([]int32, cal.count), 0
	c.layers = newLayers(c.capacity, cal.lots)
	for _, layer := range c.everyLayer() {
		swap(layer, nil, cal.closed)
	}
	for _, o := range c.occupancy.inOrder() {
		o.take = nil
		c.reserve(o, o.until)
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
	c.timers.Stop(&c.expiry)
	if len(cal.windows) > 0 {
		first := slices.MinFunc(cal.windows, func(a, b window) int { return cmp.Compare(a.Until, b.Until) })
		c.timers.Set(&c.expiry, core.Time(first.until()), func() { c.dropWindow(first.Name) })
	}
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

// dropWindow only joins lots and frees nodes, so every hold stays as it is.
func (c *Child) dropWindow(name string) {
	i := c.windowNamed(name)
	if i < 0 {
		return
	}
	c.env.Delete(c.windows[i].key())
	heirs := c.adopt(newCalendar(c.cluster, slices.Delete(slices.Clone(c.windows), i, i+1)))
	for _, h := range c.booked {
		for _, b := range h.bookings() {
			b.Take = bequeath(b.Take, heirs, c.calendar.count)
		}
		c.laySpans(h)
		c.saveHold(h)
	}
}

func (cal *calendar) windowNamed(name string) int {
	return slices.IndexFunc(cal.windows, func(w window) bool { return w.Name == name })
}

// reasonToWaitUntil explains a start at the end of a window, and is empty for any other.
func (cal *calendar) reasonToWaitUntil(start int64) string {
	for i, closed := range cal.closed {
		if closed.until == start {
			return "maintenance " + cal.windows[i].Name + ": " + nodesBusy
		}
	}
	return ""
}
