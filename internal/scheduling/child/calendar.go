package child

import (
	"cmp"
	"slices"
	"strings"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/scheduling/plan"
	"tutti/internal/scheduling/planner"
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
	closed []planner.Span
	// unsure closes the windows' nodes at all times, since the time is not known.
	unsure bool
}

// newCalendar numbers lots by class, and then with the earliest window first. So a
// job that ends in time takes the nodes that are about to close, and leaves the
// others to jobs that do not.
func newCalendar(cluster *site.Cluster, windows []window, unsure bool) *calendar {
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

	cal := &calendar{windows: windows, lotOf: make([]int32, len(marks)), count: len(lots), unsure: unsure}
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
		closed := planner.Span{From: w.from(), Until: w.until(), Take: take}
		if unsure {
			closed.From, closed.Until = 0, plan.Never
		}
		cal.closed = append(cal.closed, closed)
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

func (cal *calendar) windowNamed(name string) int {
	return slices.IndexFunc(cal.windows, func(w window) bool { return w.Name == name })
}

const unsureReason = "nodes with maintenance booked take no jobs until the parent confirms the time"

// reasonToWaitUntil explains a start at the end of a window, and is empty for any other.
func (cal *calendar) reasonToWaitUntil(start int64) string {
	for i, closed := range cal.closed {
		if closed.Until == start {
			return "maintenance " + cal.windows[i].Name + ": " + nodesBusy
		}
	}
	return ""
}
