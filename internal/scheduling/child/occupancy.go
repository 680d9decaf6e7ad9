package child

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/timers"
	"tutti/internal/scheduling/fairshare"
	"tutti/internal/scheduling/fleet"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/planner"
)

// occupancy is the plan's account of the nodes that the fleet has given out.
type occupancy struct {
	env        core.SchedulerEnv
	timers     *timers.Queue
	planner    *planner.Planner
	forecaster *forecaster

	runs   map[fleet.RunID]*occupant
	mender mender
	// preemptible has, by job, those that are so and have not been told to stop. Their owners pay preemptibleRate.
	preemptible     map[uint64][]*occupant
	preemptibleRate float64
	// remains counts those that have ended, and keep nodes for a script that may be alive.
	remains int
	// jobs counts the ordinary jobs that have runs, or have finished and are fenced.
	jobs int
	busy []int32
	// endSum adds up, over busy nodes, the second at which each comes free.
	endSum int64
	// sure has the usage that was saved before the clock became a guess, if it is one.
	sure map[*planner.Member]*rows.ChildUsage
}

// An occupant is a run, as the plan and fair-share count it.
type occupant struct {
	run   *fleet.Run
	owner *planner.Member
	nodes int32
	cost  int64
	// piece is what it asked for, and priority returns its job's.
	piece    *tuttiv1.Piece
	priority func() int64
	// reservation is the one whose tenant it is, if any.
	reservation string
	// changed is told of every change to the run. It is nil for the remains of one that has ended.
	changed func()
	askers  askers
	// seenStarting is when a drain or a window first waited for it to start, or zero.
	seenStarting core.Time

	// take is what base has reserved until the given time.
	take  []int32
	until core.Time
	// capUntil is that time as its owner's caps have it, or zero. They count capNodes.
	capUntil core.Time
	capNodes int32
	// planned is what until was before any overtime.
	planned core.Time
	overdue timers.Timer
}

type listener struct{ *Child }

// RunChanged implements fleet.Listener.
func (l listener) RunChanged(run *fleet.Run) {
	o := l.occupancy.runs[run.ID]
	switch {
	case o == nil:
		return
	case o.changed == nil:
		l.occupancy.followRemains(run)
		return
	case run.Status.GetEnded() != 0:
		l.occupancy.vacate(o)
		l.expectRerun(run)
		l.occupancy.followRemains(run)
	case !slices.Equal(run.Take, o.take):
		l.occupancy.reserve(o, o.until)
	}
	l.occupancy.resizeUnderCaps(o, run.Size(o.nodes, o.capNodes))
	l.occupancy.mender.follow(o)
	l.occupancy.followPreemptible(o)
	o.changed()
	l.noteNews(o)
}

// occupy counts a run in the plan until the given time, and in full against its
// owner.
func (y *occupancy) occupy(o *occupant, limit time.Duration, until core.Time) {
	o.cost = fairshare.Cost(o.machines(), limit)
	o.owner.AddRunning(o.cost)
	y.resizeUnderCaps(o, o.run.Size(o.nodes, o.nodes))
	y.runs[o.run.ID] = o
	y.forecaster.Started(o.run.ID.Job)
	o.planned = until
	y.reserve(o, until.Add(o.run.Overtime()))
	y.mender.follow(o)
	y.addPreemptible(o)
}

// allowOvertime lets a run make up the time that it was frozen, as far as no hold or
// maintenance window needs its nodes.
func (y *occupancy) allowOvertime(run *fleet.Run, wanted time.Duration) time.Duration {
	o := y.runs[run.ID]
	from, latest := max(o.until, y.env.Now()), o.planned.Add(wanted)
	until := min(latest, core.Time(y.planner.MayStay(o.take, int64(from), int64(latest))))
	if until > o.until {
		y.reserve(o, until)
	}
	return until.Sub(o.planned)
}

// reserve replaces the run's span in base with its present nodes.
func (y *occupancy) reserve(o *occupant, until core.Time) {
	if o.take != nil {
		y.unreserve(o)
	}
	o.take, o.until = append(o.take[:0], o.run.Take...), until
	y.planner.Occupy(o.take, int64(o.until))
	y.count(o, 1)
	y.countUnderCaps(o, until)
	y.watchOverdue(o, o.until, firstOverstay)
}

// firstOverstay is short, since the starts behind a run slip by as much as the plan expects it to outstay its span.
const firstOverstay = 250 * time.Millisecond

// watchOverdue keeps a run in the plan if it outstays its span, as one on a
// silent agent does. The longer it stays, the longer it is expected to.
func (y *occupancy) watchOverdue(o *occupant, at core.Time, extra time.Duration) {
	y.timers.Set(&o.overdue, at, func() {
		y.reserve(o, y.env.Now().Add(extra))
		y.watchOverdue(o, o.until, min(2*extra, time.Hour))
	})
}

func (y *occupancy) countUnderCaps(o *occupant, until core.Time) {
	if o.owner != nil {
		y.planner.CountRun(o.owner, o.capNodes, int64(o.capUntil), int64(until))
		o.capUntil = until
	}
}

func (y *occupancy) resizeUnderCaps(o *occupant, nodes int32) {
	if more := nodes - o.capNodes; more != 0 {
		o.capNodes = nodes
		y.planner.CountNodes(o.owner, more)
		y.planner.CountRun(o.owner, more, 0, int64(o.capUntil))
	}
}

func (y *occupancy) unreserve(o *occupant) {
	y.planner.Vacate(o.take, int64(o.until))
	y.count(o, -1)
}

// vacate removes an ended run, and charges its owner for what it really used.
func (y *occupancy) vacate(o *occupant) {
	y.remove(o)
	y.forecaster.ended(o, len(y.runs))
	o.owner.AddRunning(-o.cost)
	y.resizeUnderCaps(o, 0)
	if used := jobspec.Used(o.nodes, o.run.Status); used > 0 {
		y.spend(o.owner, used*y.rateOf(o.run))
	}
}

func (y *occupancy) spend(owner *planner.Member, nodeSeconds float64) {
	y.planner.Tree.Decay(y.env.Now()) // or the time before now would decay this too
	owner.Spend(nodeSeconds)
	y.saveUsage(owner)
}

// correct adds to a charge, or takes some back, as far as that has not decayed.
func (y *occupancy) correct(owner *planner.Member, nodeSeconds float64) {
	if nodeSeconds == 0 {
		return
	}
	y.planner.Tree.Decay(y.env.Now())
	past, _ := y.planner.Tree.Past(owner)
	y.spend(owner, max(nodeSeconds, -past))
	y.planner.Replan()
}

// followRemains counts in the plan the nodes that an ended run still keeps, and nothing against its owner.
func (y *occupancy) followRemains(run *fleet.Run) {
	if o := y.runs[run.ID]; o != nil {
		y.remove(o)
		y.remains--
		y.planner.Replan()
	}
	if until := run.KeptUntil(); until != 0 {
		o := &occupant{run: run}
		y.runs[run.ID] = o
		y.remains++
		y.reserve(o, until)
	}
}

func (y *occupancy) remove(o *occupant) {
	y.unreserve(o)
	y.countUnderCaps(o, 0)
	y.planner.RunEnded()
	y.timers.Stop(&o.overdue)
	delete(y.runs, o.run.ID)
}

func (y *occupancy) count(o *occupant, sign int32) {
	if o.changed != nil && o.run.Preemptible() {
		y.planner.NoteGrace(o.run.Grace())
		y.planner.CountPreemptible(o.take, int64(o.until), sign)
		y.planner.RunChanged(o.run.ID.Job)
	}
	if o.reservation != "" {
		y.countTenant(o, sign)
	}
	if planner.Total(o.take) < o.nodes {
		y.planner.DrainingChanged()
	}
	for class, n := range o.take {
		y.busy[class] += sign * n
		y.endSum += int64(sign*n) * (int64(o.until) / int64(time.Second))
	}
}

func (y *occupancy) countTenant(o *occupant, sign int32) {
	if span := []planner.Span{{Job: o.run.ID.Job, Until: int64(o.until), Take: o.take}}; sign > 0 {
		y.planner.CountTenant(o.reservation, nil, span)
	} else {
		y.planner.CountTenant(o.reservation, span, nil)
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
	return max(0, float64(y.endSum)-float64(planner.Total(y.busy))*now.Seconds())
}

// countCapacity tells the planner of nodes that have failed or returned.
func (y *occupancy) countCapacity(idle []int32) {
	for lot, n := range idle {
		y.planner.Resize(lot, n+y.busy[lot])
	}
}

// recount occupies every run again, once the planner has been given so many new lots.
func (y *occupancy) recount(lots int) {
	y.busy, y.endSum = make([]int32, lots), 0
	for _, o := range y.inOrder() {
		o.take = nil
		y.reserve(o, o.until)
	}
}

func (y *occupancy) spans() (spans []planner.Span) {
	for _, o := range y.inOrder() {
		spans = append(spans, planner.Span{Job: o.run.ID.Job, From: int64(y.env.Now()), Until: int64(o.until), Take: slices.Clone(o.take)})
	}
	return spans
}

func (y *occupancy) saveUsage(member *planner.Member) {
	past, at := y.planner.Tree.Past(member)
	row := &rows.ChildUsage{Account: member.Account, User: member.User, NodeSeconds: past, At: int64(at), HalfLife: int64(y.planner.Tree.HalfLife())}
	if y.env.Guessing() {
		row.Sure = cmp.Or(y.sure[member], &rows.ChildUsage{})
	}
	y.env.Put(core.TextKey(tableUsage, member.Account, member.User), row)
}
