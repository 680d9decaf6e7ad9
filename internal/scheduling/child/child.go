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
	"tutti/internal/scheduling/fairshare"
	"tutti/internal/scheduling/fleet"
	"tutti/internal/scheduling/lobby"
)

// A Child is the core.Scheduler of a cluster.
type Child struct {
	env     core.SchedulerEnv
	site    *site.Site
	cluster *site.Cluster
	fleet   *fleet.Fleet
	timers  timers.Queue
	state   *rows.ChildState
	loaded  loadedRows

	// The queue: ordinary jobs, and parts of workflows that are not yet armed.
	tree   *fairshare.Tree[*entry]
	shapes shapeIndex
	sieve  sieve
	jobs   jobIndex
	parts  map[uint64]*part
	// lobby has the jobs that may not join the queue yet.
	lobby *lobby.Lobby

	layers
	upkeep
	capacity  []int32
	occupancy occupancy
	holds     map[attemptID]*hold
	// booked lists the holds that are in base and not yet armed, and covered those of them
	// that have spares for a shortfall.
	booked, covered []*hold
	// armed lists those that are armed, and have not yet turned into runs.
	armed []*hold
	// arming lists the holds that are due to be armed, and reports those that
	// the parent is yet to hear about.
	arming, reports []*hold

	// asks await a pass, and pinned parts await the parent's decision.
	asks, pinned []*part
	quotes       uint64
	link         link

	// dirty is set when a pass might start something. version counts every
	// change that could alter an estimate.
	dirty      bool
	version    uint64
	nextPass   core.Time
	pass       pass
	dispatcher dispatcher
	yielding   yielding
	sampler    sampler
	forecaster forecaster
}

var (
	_ core.Scheduler = (*Child)(nil)
	_ core.Follower  = (*Child)(nil)
	_ core.Decoder   = (*Child)(nil)
)

// New returns the scheduler of a site's group, ready for Load.
func New(env core.SchedulerEnv, s *site.Site, group int) *Child {
	cluster := s.Group(group)
	capacity := make([]int32, len(cluster.Classes))
	c := &Child{
		env:      env,
		site:     s,
		cluster:  cluster,
		loaded:   loadedRows{launched: map[uint64]*job{}, dependents: map[uint64]bool{}},
		state:    &rows.ChildState{},
		tree:     fairshare.NewTree[*entry](s.Accounts, s.Policy.HalfLife),
		shapes:   shapeIndex{byKey: map[string]*shape{}},
		sieve:    sieve{byClasses: map[string]int32{}},
		jobs:     newJobIndex(),
		parts:    map[uint64]*part{},
		layers:   newLayers(capacity, nil),
		upkeep:   upkeep{calendar: &calendar{count: len(capacity)}},
		capacity: capacity,
		occupancy: occupancy{
			runs: map[fleet.RunID]*occupant{},
			busy: make([]int32, len(capacity)),
		},
		holds: map[attemptID]*hold{},
	}
	c.fleet = fleet.New(env, cluster, listener{c})
	c.lobby = lobby.New(env, &c.timers, s, group, host{c})
	c.pass.Child = c
	return c
}

// Connected implements core.Machine.
func (c *Child) Connected(peer core.Peer) {
	if peer.Agent != 0 {
		c.fleet.Connected(peer.Agent)
	} else {
		c.parentConnected()
	}
}

// Disconnected implements core.Machine.
func (c *Child) Disconnected(peer core.Peer) {
	if peer.Agent != 0 {
		c.fleet.Disconnected(peer.Agent)
	} else {
		c.parentLost(c.env.Now())
	}
}

// Receive implements core.Machine.
func (c *Child) Receive(peer core.Peer, msg *wire.Message) {
	if peer.Agent != 0 {
		c.fleet.Receive(peer.Agent, msg.GetFromAgent())
	} else {
		c.fromParent(msg.GetToChild())
	}
}

// Advance implements core.Machine.
func (c *Child) Advance() core.Time {
	now := c.env.Now()
	c.fleet.Advance()
	for _, layer := range c.everyLayer() {
		layer.Trim(int64(now))
	}
	c.tree.Decay(now)
	c.timers.Run(now)
	c.countCapacity()
	c.armDue(now)
	// Until the agents have reported in, the cluster looks smaller than it is,
	// and a pass would let narrow jobs overtake wide ones.
	if c.fleet.Settled() {
		c.planIfDue(now)
		c.refreshForecast(now)
	} else {
		c.forgoForecast(now)
	}
	next := c.fleet.Advance()
	c.sendReports()
	if c.dirty && c.fleet.Settled() {
		next = min(next, max(now, c.nextPass))
	}
	return min(next, c.timers.Next())
}

// planIfDue runs a pass if one is called for. A long pass is followed by a rest,
// or each step of every agreement would queue behind another. Asks do not wait
// for the rest to end: they get a pass that goes only as far as they need.
func (c *Child) planIfDue(now core.Time) {
	brief := now < c.nextPass
	if !c.dirty || brief && len(c.asks) == 0 {
		return
	}
	c.coverShortfalls(now)
	c.yieldToPriority(now)
	c.dirty = brief
	c.pass.run(now, brief)
	if !brief {
		c.nextPass = now.Add(c.pass.rest())
	}
}

// replan asks for a pass, at the end of this batch or of the present rest.
func (c *Child) replan() {
	c.dirty = true
	c.version++
}

func (c *Child) after(t *timers.Timer, d time.Duration, fire func()) {
	c.timers.Set(t, c.env.Now().Add(d), fire)
}

func total(counts []int32) (sum int32) {
	for _, n := range counts {
		sum += n
	}
	return sum
}
