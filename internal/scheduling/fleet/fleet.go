// Package fleet is a child's ledger of named nodes, and its side of the sessions
// with its agents. It does no I/O. The planner deals in counts, and the fleet
// turns them into names, so no mistake in a plan can give a node out twice.
//
// A run is split into shares, one for each agent. A node is free only if no
// share has it, and its agent is connected and has said that it is up and empty.
// Only an agent's word frees a node: the passing of time can end a run, but
// leaves the nodes of a silent agent out of use.
package fleet

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/site"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/plan"
	"tutti/internal/text/hostlist"
)

const (
	// settleTime is how long a new leader waits for agents before it plans.
	settleTime = 1500 * time.Millisecond
	// In a large cluster it goes on for up to longestSettling, while they come less than settlingGap apart.
	longestSettling = 4 * time.Second
	settlingGap     = 200 * time.Millisecond
	// clockRefresh bounds the age, and so the drift, of a reading of an agent's clock.
	clockRefresh = time.Minute
)

// A Listener hears of changes to runs.
type Listener interface {
	// RunChanged says that Ready, Going, Status, Take or KeptUntil may have changed. It is
	// called only at the end of Receive, Disconnected, Drain, CatchUp and Advance, and may call Launch,
	// Arm, Go, Extend, Kill and Forget.
	RunChanged(r *Run)
	// RunCorrected follows it if Status has changed since the run's end was told. was is the status before.
	RunCorrected(r *Run, was *wire.RunStatus)
}

// A Fleet is the nodes, agents and runs of one cluster. It counts free nodes by
// lot, and a lot is a whole class until Divide says otherwise.
//
// Any method may set a timer or queue a change, so Advance must be called last.
type Fleet struct {
	// KeyOf, which may be nil, returns the key of an ordinary job, or nil.
	KeyOf func(job uint64) *wire.StartedKey

	env         core.SchedulerEnv
	cluster     *site.Cluster
	listener    Listener
	nodeTimeout time.Duration
	copiers     copiers

	pool      *pool
	names     hostlist.Table
	lots      plan.Lots
	drained   []int32            // the nodes that are
	shelved   map[int32]string   // the drains of removed nodes
	named     map[string]int32   // nil until it is needed
	sliced    map[string][]int32 // likewise, the slices of each machine
	agents    []peer             // by number, less one
	runs      map[RunID]*Run
	shares    map[uint64]*share
	runsByJob map[uint64][]*Run
	strayOn   map[uint64][]*peer // by job, the agents that have had a stray of it going
	taken     []int32            // by class, the nodes of the shares that are counted

	// slice is usualSlice, except in tests.
	slice  int
	effort effort
	// bundled lists the runs that have bundles, and renamed those whose nodes have changed in this batch.
	bundled, renamed []*Run
	// releasing counts the runs whose kept shares are being retired.
	releasing int

	hearing    hearing
	fanouts    [len(restAfterSlice)]fanoutQueue
	lastShare  uint64
	awaited    int // agents that have neither reported nor been given up on
	loaded     []*Run
	changed    []*Run
	thawing    []*Run
	warnings   []string // nil when out of date
	noCgroup   *string  // likewise
	unconfined []string // likewise

	// welcomedAt is when an agent's inventory last came.
	welcomedAt core.Time

	unfit unfitness
	stepping
	power   power
	polling polling
	// unsaved has the reasons whose drains have changed in this batch.
	unsaved map[string][]int32
	// misfires has the latest, oldest first.
	misfires  []misfire
	exclusion exclusion

	ledSince core.Time
	epoch    epochState

	timers                                              timers.Queue
	settleTimer, refreshTimer, hearingTimer, turnsTimer timers.Timer
	// unsearched has the nodes on which an unplaced stage-in may be.
	unsearched map[int32]bool
	// unrecorded has those that are known to run a stage-in which no row names.
	unrecorded map[int32]bool
}

// New returns a fleet with no runs and no agent connected.
func New(env core.SchedulerEnv, cluster *site.Cluster, nodeTimeout time.Duration, l Listener) *Fleet {
	classOf, names := make([]int32, len(cluster.Nodes)), make([]string, len(cluster.Nodes))
	for i, n := range cluster.Nodes {
		classOf[i], names[i] = int32(n.Class), n.Name
	}
	f := &Fleet{
		env: env, cluster: cluster, listener: l, nodeTimeout: nodeTimeout, slice: usualSlice,
		names:   hostlist.NewTable(names),
		hearing: hearing{row: &rows.FleetSilence{}},
		pool:    newPool(cluster, classOf, len(cluster.Classes)),
		agents:  make([]peer, len(cluster.Agents)),
		runs:    map[RunID]*Run{},
		shelved: map[int32]string{},
		unsaved: map[string][]int32{},
		strayOn: map[uint64][]*peer{}, runsByJob: map[uint64][]*Run{},
		shares:  map[uint64]*share{},
		taken:   make([]int32, len(cluster.Classes)),
		awaited: len(cluster.Agents),

		stepping:   newStepping(len(cluster.Classes)),
		unrecorded: map[int32]bool{},
	}
	for i, n := range cluster.Nodes {
		if n.Removed {
			f.pool.nodes[i].drained = removedReason
		}
	}
	for i := range f.agents {
		f.agents[i].number = i + 1
	}
	return f
}

// Start is called once, after the last Load.
func (f *Fleet) Start() {
	now := f.env.Now()
	// A counter in a row could be rolled back with its disk, and number two shares alike.
	f.lastShare = f.env.Random()
	for i := range f.agents {
		f.agents[i].silentSince = now
	}
	f.ledSince = now
	f.redate()
	f.startHearing()
	for _, r := range f.loaded {
		r.decidedAt = now
		r.adoptScript()
		f.numberOldRun(r)
		f.noteSilence(r)
		f.reviewSoon(r)
	}
	f.loaded = nil
	for i := range f.agents {
		if p := &f.agents[i]; p.state == silent {
			f.pollSoon(p)
		}
	}
	f.startTraces()
	f.checkUnfitSoon()
	f.switchOffSoon()
	f.timers.Set(&f.settleTimer, now.Add(settleTime), func() { f.settle(now.Add(longestSettling)) })
	if !f.env.Faultless() {
		f.refreshClocks()
	}
}

// CatchUp brings the runs up to date, as far as the present batch has time.
func (f *Fleet) CatchUp() {
	for f.finish(); len(f.renamed) > 0; f.finish() {
		for _, r := range f.renamed {
			f.rename(r)
		}
		f.renamed = nil
	}
}

// Advance ends a batch, and returns when there is next anything to do.
func (f *Fleet) Advance() core.Time {
	f.splitBundles()
	f.advanceFanouts()
	f.CatchUp()
	f.DismissLoose()
	f.saveDrains()
	f.effort = effort{}
	if len(f.bundled) > 0 {
		return f.env.Now()
	}
	return min(f.timers.Next(), f.nextFanout())
}

// Releasing reports whether some nodes are free that a run is in the middle of giving back. They
// must not go to a lower job before the run has ended, and its own job has been requeued.
func (f *Fleet) Releasing() bool { return f.releasing > 0 }

// Settled reports whether every agent that was not known to be silent has
// reported to this leader, or has had long enough. Until then Free is too low.
func (f *Fleet) Settled() bool { return f.awaited == 0 }

// Free returns, for each lot, the nodes that can be given to a run now. The
// slice is the fleet's own, and changes as the fleet does.
func (f *Fleet) Free() []int32 { return f.pool.free }

// Busy returns, for each class, the nodes that runs have, or that are being prepared or tidied.
func (f *Fleet) Busy() []int32 {
	busy := f.aside()
	for class, n := range f.taken {
		busy[class] += n
	}
	return busy
}

// Down returns, for each class, the nodes that are not free, busy or Drained: failed,
// on a silent agent, or not yet known to be empty.
func (f *Fleet) Down() []int32 {
	down, busy, free := f.Drained(), f.Busy(), f.lots.ByClass(f.pool.free)
	for c, class := range f.cluster.Classes {
		down[c] = int32(class.Count) - free[c] - busy[c] - down[c]
	}
	return down
}

// Strays returns, for each class, those of the Down nodes that are up, and run a job which this scheduler does not know of, or may while it is closed.
func (f *Fleet) Strays() []int32 {
	counts := make([]int32, len(f.taken))
	for i := range f.agents {
		if len(f.agents[i].strays) == 0 && !f.pool.closed {
			continue
		}
		for _, node := range f.cluster.Agents[i].Nodes {
			use, state, n := &f.pool.nodes[node], f.State(node), f.cluster.Nodes[node]
			if (use.stray || f.pool.closed && use.step == idle) && use.share == nil && use.drained == "" && !state.Down && !state.Unknown && !n.Removed {
				counts[n.Class]++
			}
		}
	}
	return counts
}

// Unknown returns, for each class, those of the Down nodes whose agents this leader is still to hear from.
func (f *Fleet) Unknown() []int32 {
	counts := make([]int32, len(f.taken))
	if f.Settled() {
		return counts
	}
	for i, n := range f.cluster.Nodes {
		if use := &f.pool.nodes[i]; f.agents[n.Agent-1].state == awaited && use.drained == "" && (use.share == nil || !use.share.counted) {
			counts[n.Class]++
		}
	}
	return counts
}

// Run returns a run that has not been forgotten, or nil.
func (f *Fleet) Run(id RunID) *Run { return f.runs[id] }

// finish fires timers before it tells the listener anything, so that a run that
// needs a spare node has the first pick.
func (f *Fleet) finish() {
	f.timers.RunWhile(f.env.Now(), f.mayStep)
	for i := 0; i < len(f.changed); i++ { //nolint:intrange // The listener may add more.
		r := f.changed[i]
		f.changed[i], r.queued = nil, false
		if f.runs[r.ID] == r {
			f.tell(r)
		}
	}
	f.changed = f.changed[:0]
}

func (f *Fleet) tell(r *Run) {
	was := r.toldEnd
	if r.Status.Ended != 0 {
		r.toldEnd = r.Status
	}
	if r.Status.Fence != 0 {
		f.switchOffSoon()
	}
	f.ReviewEpilogs(r.ID.Job)
	f.listener.RunChanged(r)
	if was != nil {
		if was != r.Status {
			f.listener.RunCorrected(r, was)
		}
		f.dropIfDone(r)
	}
}

func (f *Fleet) notify(r *Run) {
	if !r.queued {
		r.queued = true
		f.changed = append(f.changed, r)
	}
}

// send drops an order for an agent that has not reported. Its inventory will
// show what it has missed. It also drops one to stop a share that must thaw first.
func (f *Fleet) send(p *peer, order *wire.ToAgent) {
	if p.state == present && !f.awaitsThaw(p, order.GetKill().GetShare()) {
		order.Epoch = f.epoch.number
		to := core.Peer{Group: f.cluster.Group, Agent: p.number}
		f.env.Send(to, &wire.Message{Body: &wire.Message_ToAgent{ToAgent: order}})
	}
}
