// Package child is the scheduler of one cluster. It owns the queue, the plan and
// fair-share, runs ordinary jobs, and books and arms its parts of workflows for
// the parent.
//
// The plan counts nodes. Naming them is left to package fleet, which refuses to
// give a node twice whatever is planned here.
package child

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/site"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/fleet"
	"tutti/internal/scheduling/lobby"
	"tutti/internal/scheduling/planner"
	"tutti/internal/scheduling/uplink"
)

// timersInBatch is the most that one batch fires.
const timersInBatch = 256

// A Child is the core.Scheduler of a cluster. It serves clients and keeps the ordinary jobs
// itself. The link talks to the parent, the book keeps the holds, and the planner the queue.
type Child struct {
	env     core.SchedulerEnv
	site    *site.Site
	cluster *site.Cluster
	timers  timers.Queue
	clock   clockCheck
	state   *rows.ChildState
	loaded  loadedRows
	// machines is pending until the next look at where the agents run.
	machines timers.Timer
	// oldStarts wait for their array tasks to be made.
	oldStarts []fleet.OldStart

	link      link
	book      book
	planner   *planner.Planner
	fleet     *fleet.Fleet
	occupancy occupancy
	upkeep

	jobs jobIndex
	// lobby has the jobs that may not join the queue yet.
	lobby      *lobby.Lobby
	dispatcher dispatcher
	estimator  estimator
	whatIfs    whatIfs
	forecaster forecaster
	preparer   preparer
	keeper     keeper
	times      timekeeper
	lingering  lingering
	epilogs    epilogs
}

var (
	_ core.Scheduler = (*Child)(nil)
	_ core.Follower  = (*Child)(nil)
	_ core.Decoder   = (*Child)(nil)
)

// New returns the scheduler of a site's group, ready for Load.
func New(env core.SchedulerEnv, s *site.Site, group int) *Child {
	cluster := s.Group(group)
	c := &Child{
		env:     env,
		site:    s,
		cluster: cluster,
		clock:   clockCheck{env: env},
		loaded:  loadedRows{launched: map[uint64]*job{}},
		state:   &rows.ChildState{},
		jobs:    newJobIndex(),
		upkeep:  upkeep{calendar: wholeClasses(cluster)},
	}
	c.fleet = fleet.New(env, cluster, s.Policy.NodeTimeout, listener{c})
	c.lobby = lobby.New(env, &c.timers, s, group, host{c}, records)
	c.lobby.TellAgents = c.fleet.TellProgress
	c.lobby.MayLast, c.lobby.MayUseKey, c.fleet.KeyOf = c.mayLast, c.mayUseKey, c.keyOf
	c.lobby.MayLinger = c.mayLinger
	c.planner = planner.New(env, &c.timers, s, cluster, plannerHost{c})
	c.planner.EvictWith(evictor{c})
	c.forecaster = c.newForecaster()
	c.occupancy = occupancy{
		env: env, timers: &c.timers, planner: c.planner, forecaster: &c.forecaster,
		runs: map[fleet.RunID]*occupant{}, busy: make([]int32, len(cluster.Classes)), mender: mender{runs: map[fleet.RunID]*occupant{}},
		preemptible: map[uint64][]*occupant{}, preemptibleRate: s.Policy.PreemptibleRate,
	}
	c.preparer = preparer{Child: c, open: map[uint64]*preparation{}}
	c.times = timekeeper{Child: c, row: &rows.ChildLeads{}, lastTimed: map[int][2]uint64{}}
	c.lingering = lingering{jobs: map[uint64]bool{}, holds: map[uint64][]uplink.Attempt{}}
	c.epilogs = epilogs{Child: c, debts: map[uint64]*epilogDebt{}, untold: map[uint64]bool{}}
	c.fleet.SetChoreTimer(&c.times)
	c.fleet.SetEpilogHost(&c.epilogs)
	c.book = book{
		env: env, timers: &c.timers, clock: &c.clock, fleet: c.fleet, planner: c.planner, occupancy: &c.occupancy, preparer: &c.preparer,
		holds: map[uplink.Attempt]*hold{}, fallbacks: map[uint64]*hold{}, whyNotLonger: c.whyNotLonger, state: c.state,
	}
	c.book.link = uplink.New(env, &c.timers, &c.link, &c.book)
	c.link = link{Link: c.book.link, env: env, timers: &c.timers, state: c.state, planner: c.planner, lobby: c.lobby, fleet: c.fleet, estimate: c.answerEstimates}
	c.link.Marks = func() *wire.JobNews { return c.lobby.Marks(core.ParentGroup) }
	c.link.quotePrepared, c.link.putOff = c.book.quotePrepared, c.putOffWhatIf
	c.keeper.Child, c.link.Reserve, c.link.AllowEpilogs = c, c.keeper.reserve, c.epilogs.allow
	c.planner.ReserveWith(&c.keeper)
	return c
}

// Connected implements core.StateMachine.
func (c *Child) Connected(peer core.Peer) {
	if peer.Agent != 0 {
		c.fleet.Connected(peer.Agent)
	} else {
		c.fleet.SetLinked(true)
		c.epilogs.tell()
		c.link.connected()
		c.keeper.connected()
		c.book.presumeAfresh()
	}
}

// Disconnected implements core.StateMachine.
func (c *Child) Disconnected(peer core.Peer) {
	if peer.Agent != 0 {
		c.fleet.Disconnected(peer.Agent)
	} else {
		c.parentLost(core.LostSince(c.env, peer))
	}
}

// Receive implements core.StateMachine.
func (c *Child) Receive(peer core.Peer, msg *wire.Message) {
	if peer.Agent != 0 {
		c.hearAgent(peer.Agent, msg.GetFromAgent())
	} else {
		c.link.Receive(msg.GetToChild())
	}
}

// Advance implements core.StateMachine.
func (c *Child) Advance() core.Time {
	defer c.lobby.Events.EndBatch()
	defer c.planner.EndBatch()
	now := c.env.Now()
	c.fleet.CatchUp()
	c.planner.Age(now)
	c.timers.RunSome(now, timersInBatch)
	c.countCapacity()
	c.followLingering()
	if c.fleet.Settled() {
		c.fleet.Thaw(c.occupancy.allowOvertime)
		c.planner.KeepReservations()
		c.planner.ClearHolds(now)
	}
	c.preparer.fill()
	c.book.armDue(now)
	c.mend()
	if c.mayPlan() && c.timers.Next() > now {
		c.planner.PlanIfDue(now)
	} else if c.link.awaiting.Pending() && c.fleet.Settled() {
		c.planner.PutOffAsks()
	}
	if c.fleet.Settled() {
		c.refreshPlan(now)
	} else {
		c.forgoPlan(now)
	}
	c.planWhatIfs()
	c.forecastArrivals()
	next := c.fleet.Advance()
	if c.preparer.behind() || c.fleet.AnyLeft() {
		next = now
	}
	if c.link.Up() {
		c.epilogs.tell()
	}
	c.book.sendReports()
	c.link.noteParts(now)
	if c.mayPlan() {
		next = min(next, c.planner.NextPass(now))
	}
	return min(next, c.timers.Next(), c.planner.NextBegin())
}

// mayPlan reports whether a pass would see the cluster and the queue whole. Until the agents
// have reported in, the cluster looks smaller than it is, and narrow jobs would overtake wide ones.
func (c *Child) mayPlan() bool {
	return c.fleet.Settled() && !c.fleet.Releasing() && !c.link.awaiting.Pending() && !c.lobby.Midway()
}

func (c *Child) parentLost(since core.Time) {
	c.fleet.SetLinked(false)
	c.epilogs.parentLost()
	c.link.lost(since)
}

func (c *Child) countCapacity() {
	c.preparer.catchUp()
	c.occupancy.countCapacity(c.fleet.Free())
}

func (c *Child) after(t *timers.Timer, d time.Duration, fire func()) {
	c.timers.Set(t, c.env.Now().Add(d), fire)
}
