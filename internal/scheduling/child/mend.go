package child

import (
	"cmp"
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

// A lot of at least standbyAmong nodes keeps one idle for each standbyFrom that runs which replace their lost nodes have
// of it, up to as many as may fail together, and to one in standbyShare of its own. Or it keeps one, and another
// for each standbyEach, if that is more. journal/outliving-a-node.md has what that gains and costs.
const (
	standbyAmong = 64
	standbyFrom  = 8
	standbyEach  = 512
	standbyShare = 25
	failTogether = 4
)

// recountPause is the least time between two counts of those runs.
const recountPause = time.Second

// A mender finds nodes for the runs that have lost some.
type mender struct {
	// runs has those that replace their lost nodes, and short those of them that want some, oldest want first.
	runs  map[fleet.RunID]*occupant
	short []*occupant
	// kept is what they keep from the queue, and priority the highest of theirs. Stale is set if they have changed since.
	kept     []planner.Span
	priority int64
	stale    bool
	// counted is when that was worked out, for so many lots. Partial is set if a run was left out, having overtaken another.
	counted core.Time
	lots    int
	partial bool
	recount timers.Timer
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
		if o.run.Wants() == 0 || c.fleet.StagesAstray(o.run.ID.Job) {
			continue
		}
		need := plan.Need{Nodes: o.run.Wants(), Classes: c.cluster.Matching(o.piece)}
		undo := c.planner.AsTenant(o.run.ID.Job)
		take := c.planner.RoomForRun(need, o.priority(), int64(o.until), c.fleet.Free())
		if undo(); planner.Total(take) > 0 {
			c.fleet.Replace(o.run, take)
			c.occupancy.reserve(o, o.until)
			c.planner.Replan()
		}
	}
	m.short = slices.DeleteFunc(m.short, func(o *occupant) bool { return o.run.Wants() == 0 })
	now := c.env.Now()
	switch rested := now.Sub(m.counted).Abs() >= recountPause; {
	case rested && (m.stale || m.partial) || m.lots != len(c.fleet.Free()):
		m.count(c.planner, now)
	case m.stale && !m.recount.Pending():
		c.after(&m.recount, recountPause, func() {})
	}
	c.planner.KeepForRuns(m.kept, m.priority)
}

// count keeps each lot's standby nodes, and one more for each that is wanted.
func (m *mender) count(p *planner.Planner, now core.Time) {
	inherited := m.lots == 0
	m.kept, m.priority, m.stale, m.counted, m.lots, m.partial = nil, -core.KeptPriority, false, now, len(p.Capacity()), false
	p.ForgetOvertaken()
	nodes, wanted, until := make([]int32, m.lots), make([]int32, m.lots), make([]int64, m.lots)
	for o := range maps.Values(m.runs) {
		if inherited && !p.Overtook(o.run.ID.Job) {
			p.PresumeOvertaken(planner.Span{Job: o.run.ID.Job, From: cmp.Or(o.run.Status.Started, int64(now)), Until: int64(o.until), Take: o.take})
		}
		overtook := p.Overtook(o.run.ID.Job)
		m.priority, m.partial = max(m.priority, o.priority()), m.partial || overtook
		for lot, n := range o.take {
			if n > 0 && !overtook {
				nodes[lot], until[lot] = nodes[lot]+n, max(until[lot], int64(o.until))
			}
		}
		if wants := o.run.Wants(); wants > 0 && planner.Total(o.take) > 0 {
			lot := slices.Index(o.take, slices.Max(o.take))
			wanted[lot], until[lot] = wanted[lot]+wants, max(until[lot], int64(o.until))
		}
	}
	for lot, n := range wanted {
		if nodes[lot] >= standbyFrom && p.Capacity()[lot] >= standbyAmong {
			n += max(1+nodes[lot]/standbyEach, min(nodes[lot]/standbyFrom, failTogether, p.Capacity()[lot]/standbyShare))
		}
		if n > 0 {
			take := make([]int32, m.lots)
			take[lot] = n
			m.kept = append(m.kept, planner.Span{Until: until[lot], Take: take})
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
