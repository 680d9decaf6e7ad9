package child

import (
	"maps"
	"slices"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/fleet"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/plan"
	"tutti/internal/scheduling/planner"
)

// A lot keeps one node idle once runs that replace their lost nodes have standbyFrom of it, and one more for
// each standbyEach. journal/outliving-a-node.md has what that gains and costs.
const (
	standbyFrom = 64
	standbyEach = 512
)

// recountPause is the least time between two counts of those runs.
const recountPause = time.Second

// A mender finds nodes for the runs that have lost some.
type mender struct {
	// runs has those that replace their lost nodes, and short those of them that want some, oldest want first.
	runs  map[fleet.RunID]*occupant
	short []*occupant
	// kept is what they keep from the queue, and priority the highest of theirs. Stale is set if they have changed since.
	kept     planner.Span
	priority int64
	stale    bool
	recount  timers.Timer
}

// follow takes any change to a run.
func (m *mender) follow(o *occupant) {
	if o.piece.GetOnNodeLoss() != tuttiv1.NodeLoss_NODE_LOSS_REPLACE {
		return
	}
	m.runs[o.run.ID], m.stale = o, true
	if o.run.Status.Ended != 0 {
		delete(m.runs, o.run.ID)
	}
	if o.run.Wants() > 0 && !slices.Contains(m.short, o) {
		m.short = append(m.short, o)
	}
}

// mend comes before any pass, so that no lower job takes a node first.
func (c *Child) mend() {
	m := &c.occupancy.mender
	for _, o := range m.short {
		if o.run.Wants() == 0 {
			continue
		}
		need := plan.Need{Nodes: o.run.Wants(), Classes: c.cluster.Matching(o.piece)}
		if take := c.planner.RoomForRun(need, o.priority(), int64(o.until), c.fleet.Free()); planner.Total(take) > 0 {
			c.fleet.Replace(o.run, take)
			c.occupancy.reserve(o, o.until)
			c.planner.Replan()
		}
	}
	m.short = slices.DeleteFunc(m.short, func(o *occupant) bool { return o.run.Wants() == 0 })
	if m.stale && !m.recount.Pending() || m.kept.Take != nil && len(m.kept.Take) != len(c.fleet.Free()) {
		m.count(len(c.fleet.Free()))
		c.after(&m.recount, recountPause, func() {})
	}
	c.planner.KeepForRuns(m.kept, m.priority)
}

// count keeps each lot's standby nodes, and one more for each that is wanted.
func (m *mender) count(lots int) {
	m.kept, m.priority, m.stale = planner.Span{Take: make([]int32, lots)}, -core.KeptPriority, false
	nodes := make([]int32, lots)
	for o := range maps.Values(m.runs) {
		for lot, n := range o.take {
			nodes[lot] += n
		}
		m.kept.Until, m.priority = max(m.kept.Until, int64(o.until)), max(m.priority, o.priority())
	}
	for lot, n := range nodes {
		if n >= standbyFrom {
			m.kept.Take[lot] = 1 + n/standbyEach
		}
	}
	for _, o := range m.short {
		if planner.Total(o.take) > 0 {
			m.kept.Take[slices.Index(o.take, slices.Max(o.take))] += o.run.Wants()
		}
	}
}

// Places passes on where a running attempt's pieces are.
func (b *book) Places(m *wire.Places) {
	if h := b.find(m.Job, m.Attempt); h != nil {
		for _, run := range h.runs {
			b.fleet.Places(run.ID, m.Places)
		}
	}
}

// eventsOf returns what an attempt that has started adds to its job's history.
func eventsOf(run *wire.RunStatus) []*tuttiv1.Event {
	return append([]*tuttiv1.Event{startEvent(run)}, jobspec.ChangesAfter(run, 0)...)
}
