package child

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/scheduling/fairshare"
	"tutti/internal/scheduling/fleet"
	"tutti/internal/scheduling/jobspec"
)

// occupancy is the plan's account of the nodes that the fleet has given out.
type occupancy struct {
	runs map[fleet.RunID]*occupant
	// jobs counts the runs that are ordinary jobs.
	jobs int
	busy []int32
	// endSum adds up, over busy nodes, the second at which each comes free.
	endSum int64
}

// An occupant is a run, as the plan and fair-share count it.
type occupant struct {
	run   *fleet.Run
	owner *fairshare.Node[*entry]
	nodes int32
	cost  int64
	// changed is told of every change to the run.
	changed func()
	askers  askers

	// take is what base has reserved until the given time. That is due, unless a silent
	// agent's script keeps the nodes for longer.
	take       []int32
	due, until core.Time
	overdue    timers.Timer
}

type listener struct{ *Child }

// RunChanged implements fleet.Listener.
func (l listener) RunChanged(run *fleet.Run) {
	o := l.occupancy.runs[run.ID]
	if o == nil {
		return
	}
	if run.Status.GetEnded() != 0 {
		l.vacate(o)
	} else if !slices.Equal(run.Take, o.take) || max(o.due, run.KeptUntil()) != o.until {
		l.reserve(o, o.due)
	}
	o.changed()
	l.noteLaunch(o)
}

// occupy counts a run in the plan until the given time, and in full against its
// owner.
func (c *Child) occupy(o *occupant, limit time.Duration, until core.Time) {
	o.cost = fairshare.Cost(o.nodes, limit)
	o.owner.Book(o.cost)
	c.occupancy.runs[o.run.ID] = o
	c.reserve(o, until)
}

// reserve replaces the run's span in base with its present nodes.
func (c *Child) reserve(o *occupant, due core.Time) {
	if o.take != nil {
		c.unreserve(o)
	}
	o.take, o.due, o.until = append(o.take[:0], o.run.Take...), due, max(due, o.run.KeptUntil())
	for _, layer := range c.everyLayer() {
		layer.Reserve(0, int64(o.until), o.take)
	}
	c.occupancy.count(o, 1)
	c.version++
	c.watchOverdue(o, o.until, time.Second)
}

// watchOverdue keeps a run in the plan if it outstays its span, as one on a
// silent agent does. The longer it stays, the longer it is expected to.
func (c *Child) watchOverdue(o *occupant, at core.Time, extra time.Duration) {
	c.timers.Set(&o.overdue, at, func() {
		c.reserve(o, c.env.Now().Add(extra))
		c.watchOverdue(o, o.until, min(2*extra, time.Hour))
	})
}

func (c *Child) unreserve(o *occupant) {
	for _, layer := range c.everyLayer() {
		layer.Release(0, int64(o.until), o.take)
	}
	c.occupancy.count(o, -1)
	c.replan()
}

// vacate removes an ended run, and charges its owner for what it really used.
func (c *Child) vacate(o *occupant) {
	c.unreserve(o)
	c.timers.Stop(&o.overdue)
	delete(c.occupancy.runs, o.run.ID)
	o.owner.Book(-o.cost)
	if used := jobspec.Used(o.nodes, o.run.Status); used > 0 {
		c.tree.Decay(c.env.Now()) // or the time before now would decay this too
		o.owner.Spend(used)
		c.saveUsage(o.owner)
	}
}

func (y *occupancy) count(o *occupant, sign int32) {
	for class, n := range o.take {
		y.busy[class] += sign * n
		y.endSum += int64(sign*n) * (int64(o.until) / int64(time.Second))
	}
}

func (y *occupancy) inOrder() []*occupant {
	return slices.SortedFunc(maps.Values(y.runs), func(a, b *occupant) int {
		x, y := a.run.ID, b.run.ID
		return cmp.Or(cmp.Compare(x.Job, y.Job), cmp.Compare(x.Attempt, y.Attempt), cmp.Compare(x.Piece, y.Piece))
	})
}

// workLeft returns the node-seconds that runs may still use.
func (y *occupancy) workLeft(now core.Time) float64 {
	return max(0, float64(y.endSum)-float64(total(y.busy))*now.Seconds())
}

// countCapacity brings base up to date with nodes that have failed or returned.
func (c *Child) countCapacity() {
	for class, free := range c.fleet.Free() {
		if delta := free + c.occupancy.busy[class] - c.capacity[class]; delta != 0 {
			c.capacity[class] += delta
			for _, layer := range c.everyLayer() {
				layer.Resize(class, delta)
			}
			c.replan()
		}
	}
}
