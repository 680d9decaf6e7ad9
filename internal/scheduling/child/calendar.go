package child

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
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
// named. A class with no nodes has one lot, like any other that is whole. A calendar never changes.
type calendar struct {
	// windows are in order of time.
	windows []window
	// lotOf is by node, and nil if no window has been booked.
	lotOf []int32
	lots  plan.Lots
	// marks is by lot.
	marks []mark
	// closed has a span for each window, which takes all of each of its lots.
	closed []planner.Span
	// margin widens each window by as much as the time may be wrong. With anyError their nodes are closed at all times.
	margin time.Duration
}

// A mark is what the nodes of a lot have in common: a class, and a bit for each window that they are in.
type mark struct {
	class int
	in    uint64
}

func (a mark) compare(b mark) int { return cmp.Or(a.class-b.class, cmp.Compare(b.in, a.in)) }

// wholeClasses returns the calendar of a cluster that has had no window.
func wholeClasses(cluster *site.Cluster) *calendar {
	cal := &calendar{}
	for class := range cluster.Classes {
		cal.marks = append(cal.marks, mark{class: class})
	}
	return cal
}

// newCalendar numbers lots by class, and then with the earliest window first. So a
// job that ends in time takes the nodes that are about to close, and leaves the
// others to jobs that do not.
func newCalendar(cluster *site.Cluster, windows []window, margin time.Duration) *calendar {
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
	lots, peopled := slices.Compact(slices.Clone(marks)), make([]bool, len(cluster.Classes))
	for _, m := range lots {
		peopled[m.class] = true
	}
	for class := range peopled {
		if !peopled[class] {
			lots = append(lots, mark{class: class})
		}
	}
	slices.SortFunc(lots, mark.compare)
	lots = slices.Compact(lots)

	cal := &calendar{windows: windows, lotOf: make([]int32, len(marks)), marks: lots, margin: margin}
	for i, m := range marks {
		cal.lotOf[i] = cal.lotLike(m)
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
		closed := planner.Span{Until: plan.Never, Take: take}
		if margin != anyError {
			closed.From, closed.Until = w.from()-int64(margin), w.until()+int64(margin)
		}
		cal.closed = append(cal.closed, closed)
	}
	return cal
}

// allowsFor reports whether the calendar suits a clock that may be so wrong. A small change is not worth a new plan.
func (cal *calendar) allowsFor(wrong time.Duration) bool {
	return len(cal.windows) == 0 || (cal.margin-wrong).Abs() < time.Second
}

// lotLike returns the lot that has a mark or, if none has, the first of its class.
func (cal *calendar) lotLike(m mark) int32 {
	lot, found := slices.BinarySearchFunc(cal.marks, m, mark.compare)
	if !found {
		lot, _ = slices.BinarySearchFunc(cal.marks, mark{m.class, math.MaxUint64}, mark.compare)
	}
	return int32(min(lot, len(cal.marks)-1))
}

// heirs returns, for each lot, the lots of next that have its nodes. An empty lot's heir is its like.
func (cal *calendar) heirs(cluster *site.Cluster, next *calendar) plan.Lots {
	heirs := make(plan.Lots, len(cal.marks))
	for i, heir := range next.lotOf {
		lot := cluster.Nodes[i].Class
		if cal.lotOf != nil {
			lot = int(cal.lotOf[i])
		}
		if at, known := slices.BinarySearch(heirs[lot], heir); !known {
			heirs[lot] = slices.Insert(heirs[lot], at, heir)
		}
	}
	for lot, m := range cal.marks {
		if heirs[lot] == nil {
			heirs[lot] = []int32{next.lotLike(m)}
		}
	}
	return heirs
}

// recount returns counts by the calendar's lots, given counts by some saved ones. Where it is not
// known what those were, it keeps their numbers as far as it can.
func (cal *calendar) recount(take []int32, saved []*rows.ChildLot) []int32 {
	counts := make([]int32, len(cal.marks))
	for lot, n := range take {
		heir := int32(min(lot, len(counts)-1))
		if lot < len(saved) {
			heir = cal.lotLike(markOf(saved[lot]))
		}
		counts[heir] += n
	}
	return counts
}

func markOf(row *rows.ChildLot) mark { return mark{int(row.Class), row.Windows} }

// numbers reports whether the calendar has exactly the saved lots.
func (cal *calendar) numbers(saved []*rows.ChildLot) bool {
	return slices.EqualFunc(cal.marks, saved, func(m mark, row *rows.ChildLot) bool { return m == markOf(row) })
}

func (cal *calendar) rows() (saved []*rows.ChildLot) {
	for _, m := range cal.marks {
		saved = append(saved, &rows.ChildLot{Class: int32(m.class), Windows: m.in})
	}
	return saved
}

// count is the number of lots.
func (cal *calendar) count() int { return len(cal.marks) }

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
