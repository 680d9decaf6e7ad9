// Package slurmsim is a model of one partition of Slurm 22.05, in virtual time. It schedules as Slurm does, with the
// main scheduler, backfill and multifactor priority. It has the habits that a bridge must live with: plans that are
// coarse and old, limits that are checked every 30 s, reservations that ignore pending jobs, and a crash that undoes the last 5 s.
//
// A test in e2e holds it and a real Slurm to the same answers. docs/simulator.md gives its error.
package slurmsim

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/bridge"
	"tutti/internal/scheduling/pilot"
	"tutti/internal/text/hostlist"
)

const (
	// The controller checks limits, looks for reservations that have begun, and saves its state, so often.
	limitPeriod       = 30 * time.Second
	reservationPeriod = 5 * time.Second
	savePeriod        = 5 * time.Second
	// reaperDelay is how long after the pulse's deadline the reaper acts, and reaperGrace how
	// long after the controller's return at the soonest.
	reaperDelay = 2 * time.Second
	reaperGrace = 10 * time.Second
)

// A Clock is virtual time.
type Clock interface {
	Now() core.Time
	After(d time.Duration, event func())
}

// A Program is what a job runs. It calls exit once, when it ends. It returns what Slurm calls to
// end it: first in a way that it may ignore, and then by force, after which exit is not needed.
type Program func(exit func(code int32)) (stop func(force bool))

// Sleep returns a program that takes some time. A stubborn one ends early only by force.
func Sleep(clock Clock, d time.Duration, stubborn bool) Program {
	return func(exit func(int32)) func(bool) {
		clock.After(d, func() { exit(0) })
		return func(bool) {
			if !stubborn {
				exit(143)
			}
		}
	}
}

// Config describes a cluster.
type Config struct {
	Name  string
	Nodes int
	Clock Clock
	Seed  uint64
	// Conf is nil for Slurm's defaults. If it has nodes, they take the place of Nodes.
	Conf *Conf
	// NeverCrashes spares it the work of saving its state.
	NeverCrashes bool
	// Priorities has the users', in place of Conf's rule.
	Priorities map[string]int64
	// OwnFeatures gives each node a feature of its own name. Only the bridge heeds that.
	OwnFeatures bool
	// MinJobAge is how long a job is listed after its end. The default is Slurm's, 5 minutes.
	MinJobAge time.Duration
	// GuardsGiveUp returns when the guards of a pilot that has just died cancel its job.
	GuardsGiveUp func(ticket *wire.PilotTicket) core.Time
	// RefuseReceipts has it take no job from a node.
	RefuseReceipts bool
	// Prolog and Epilog, unless they are nil, return how long one job's takes.
	Prolog, Epilog func() time.Duration
	// BarsRoot has a reaper start only by a job of some user's.
	BarsRoot bool
	// MaxJobs, unless it is zero, is how many jobs one user may run.
	MaxJobs int
	// OnLimit, unless it is nil, is told whenever that keeps a job out of its reservation.
	OnLimit func(label string)
	// GraceTime and ExemptTime are those of preemptible jobs. OnNotice is told of each one that a pilot preempts.
	GraceTime, ExemptTime time.Duration
	OnNotice              func(pilot string, nodes int)
	// Pilot returns the program of a job with a ticket.
	Pilot func(ticket *wire.PilotTicket, job Surroundings) Program
}

// Surroundings are what a job's first process can see and do.
type Surroundings struct {
	Label string
	// Node is the first of the host list Nodes.
	Node, Nodes string
	// File is one try at leaving a receipt.
	File func(*wire.PilotReceipt) pilot.Filing
	// RunsOn reports whether the controller says that the job is running.
	RunsOn func() bool
	// Dead returns the first of its other nodes to have died, or "".
	Dead func() (node string, at core.Time)
}

// A Cluster is a bridge.Slurm, and what its other users and its faults can do.
type Cluster struct {
	Config
	random *rand.Rand
	// phase is how far into each second the controller does its periodic work, and priorityOffset shifts the seconds in which it adds priorities up.
	phase          time.Duration
	priorityOffset int
	state
	// saved is what the controller would have after a crash.
	saved     state
	everSaved []string
	// upSince is core.Never while the controller is down.
	upSince core.Time
	// CutOff keeps the bridge from Slurm, and Mute only keeps Slurm's answers from it.
	CutOff, Mute bool
	// LostAnswers is how many more of the jobs that it takes are not acknowledged, and Unlisted keeps the bridge's out of scans.
	LostAnswers int
	Unlisted    bool
	// MaxSubmitJobs bounds a user's jobs, and MaxWall the limit of one that is to start, unless they are zero.
	MaxSubmitJobs int
	MaxWall       time.Duration
	// Taken counts the pilots that it has taken.
	Taken int
	down  []bool
	// sick has the nodes whose prologs fail or hang, and drained those that Slurm has found out.
	sick    map[int32]Sickness
	drained map[int32]bool
	// sponsored is when such a job was last offered.
	sponsored core.Time
	// tasks has what runs on the nodes, whether or not the controller knows of it.
	tasks  []*task
	serial int

	// names and placeOf are for host lists. Tiers has the nodes of each weight, lightest first.
	names   hostlist.Table
	placeOf map[string]int32
	tiers   []nodeSet
	fitting map[string]fitting
	tree    fairTree
	// The main scheduler last ran at scheduled. It is called for by nodesFreed, and less urgently by batchWaits.
	scheduled, scheduledBatch, scheduledAll core.Time
	nodesFreed, batchWaits                  bool
	// pass is backfill's, or nil until nextPass. It keeps all others waiting until lockedUntil, and watches changes.
	pass                  *pass
	nextPass, lockedUntil core.Time
	changes               struct{ jobs, reservations int }
	answeredAt            core.Time
	Stats                 Stats
	// Scans counts the bridge's, and Denied lists what it has tried without the right.
	Scans  int
	Denied []string
}

// state is all that the controller knows.
type state struct {
	lastID uint64
	// queue has the jobs that wait for nodes outside any reservation, by rank, and jobs has all the others.
	queue        []*job
	jobs         []job
	reservations []reservation
	// deadline is the time in the pulse.
	deadline core.Time
}

type job struct {
	bridge.Job
	// serial is never given out again, as an id may be.
	serial         int
	owner, account string
	association    *association
	// charged is until when its use of nodes has been.
	charged     core.Time
	usable      nodeSet
	watch       func(*bridge.Job)
	reservation string
	named       []int32
	small       bool
	program     Program
	ticket      *wire.PilotTicket
	// An urgent job preempts one that yields. Preempted is when it last did so, or when it was given notice.
	urgent, yields bool
	preempted      core.Time
	// minLimit, unless it is zero, is the least to which backfill may cut its limit.
	minLimit time.Duration
	// owed is the last end that the bridge gave it.
	owed core.Time
}

type reservation struct {
	bridge.Reservation
	name, user string
	// idleSince is when it was found begun and without a job, or zero.
	idleSince core.Time
	begun     bool
}

// A task is a job's program on its nodes.
type task struct {
	serial int
	nodes  []int32
	stop   func(force bool)
	// exited is set with code, until the controller hears.
	exited bool
	code   int32
	// died is when the first of its nodes did, which is dead, or zero. It is headless once the one with its program has.
	died     core.Time
	dead     int32
	headless bool
	// prepared is when its prolog ends, which may be core.Never.
	prepared core.Time
	// tidied is when its epilog ends, once that has begun.
	tidied core.Time
}

// New returns a cluster that is up.
func New(config Config) *Cluster {
	config.MinJobAge = cmp.Or(config.MinJobAge, 5*time.Minute)
	if config.Conf == nil {
		config.Conf = defaultConf()
	}
	config.Nodes = cmp.Or(len(config.Conf.Nodes), config.Nodes)
	c := &Cluster{Config: config, random: rand.New(rand.NewPCG(config.Seed, 9)), down: make([]bool, config.Nodes), sick: map[int32]Sickness{}, drained: map[int32]bool{}}
	c.fitting, c.tree = map[string]fitting{}, fairTree{named: map[[2]string]*association{}, homes: map[string]string{}}
	c.Expect("root", "")
	c.Grow(c.Nodes)
	for _, weight := range slices.Compact(slices.Sorted(slices.Values(c.Conf.Weights))) {
		tier := newNodeSet(c.Nodes)
		for n, own := range c.Conf.Weights {
			if own == weight {
				tier.add(int32(n))
			}
		}
		c.tiers = append(c.tiers, tier)
	}
	// It has been up for some time.
	second := c.random.IntN(30)
	c.nextPass, c.priorityOffset = c.now().Add(c.Conf.Interval*time.Duration(30-second)/30), c.random.IntN(3600)
	c.phase = time.Duration(c.random.Int64N(int64(900 * time.Millisecond)))
	c.tick(second)
	return c
}

// Grow adds nodes until there are so many.
func (c *Cluster) Grow(nodes int) {
	c.Nodes, c.down = nodes, append(c.down, make([]bool, nodes-c.Nodes)...)
	names := make([]string, nodes)
	c.placeOf = make(map[string]int32, nodes)
	for n := range int32(nodes) {
		names[n], c.placeOf[c.nodeName(n)] = c.nodeName(n), n
	}
	c.names = hostlist.NewTable(names)
}

func (c *Cluster) now() core.Time { return floor(c.Clock.Now()) }

func floor(t core.Time) core.Time { return t - t%core.Time(time.Second) }

func (c *Cluster) nodeName(n int32) string {
	if c.Conf.Nodes != nil {
		return c.Conf.Nodes[n].Name
	}
	return fmt.Sprint(c.Name, n+1)
}

// HostList names some nodes.
func (c *Cluster) HostList(nodes []int32) string { return c.names.Compress(nodes) }

// tick is one second of the controller's life.
func (c *Cluster) tick(second int) {
	// Each is at the same point of its second, whatever the clock adds to a wait.
	c.Clock.After(c.now().Add(time.Second).Sub(c.Clock.Now())+c.phase, func() { c.tick(second + 1) })
	if !c.Up() {
		return
	}
	every := func(period time.Duration, offset int) bool { return (second+offset)%int(period/time.Second) == 0 }
	if every(limitPeriod, 11) {
		c.enforceLimits()
		c.purge()
	}
	if every(reservationPeriod, 2) {
		c.noteBegunReservations()
	}
	if m := c.Conf.Multifactor; m != nil && every(m.CalcPeriod, c.priorityOffset) {
		c.reprioritise(m)
	}
	c.attend()
	if c.pass == nil && c.now() >= c.nextPass {
		c.backfill()
	}
	if now := c.Clock.Now(); !c.Conf.Settings.Unprivileged && now > c.deadline.Add(reaperDelay) && now > c.upSince.Add(reaperGrace) && (!c.BarsRoot || c.sponsored != 0) {
		c.reap()
	}
	if every(savePeriod, 0) && !c.NeverCrashes {
		c.save()
	}
	for i := range c.jobs {
		if j := &c.jobs[i]; j.ticket != nil && j.State == bridge.Running {
			c.Stats.PilotSeconds += float64(len(j.Nodes))
		}
	}
}

func (s state) clone() state {
	s.queue, s.jobs, s.reservations = slices.Clone(s.queue), slices.Clone(s.jobs), slices.Clone(s.reservations)
	for i, j := range s.queue {
		s.queue[i] = new(*j)
	}
	return s
}

// Up reports whether the controller is running.
func (c *Cluster) Up() bool { return c.upSince != core.Never }

// UpSince returns when the controller last came up, or core.Never.
func (c *Cluster) UpSince() core.Time { return c.upSince }

// Crash kills the controller. Jobs run on.
func (c *Cluster) Crash() { c.state, c.upSince, c.pass = c.saved.clone(), core.Never, nil }

// Pause stops the controller, which loses nothing.
func (c *Cluster) Pause() { c.upSince = core.Never }

// Resume brings the controller back. It kills what it has no record of starting, and gives up
// the jobs whose ends it has lost.
func (c *Cluster) Resume() {
	if c.Up() {
		return
	}
	c.upSince, c.batchWaits = c.Clock.Now(), true
	for _, t := range c.tasks {
		if j := c.bySerial(t.serial); j == nil || j.State < bridge.Running {
			c.kill(t)
		}
	}
	for i := range c.jobs {
		if j := &c.jobs[i]; j.State >= bridge.Running && j.State != bridge.Over && c.taskOf(j) == nil {
			j.State, j.End, j.Verdict = bridge.Over, c.now(), wire.Outcome_OUTCOME_NODE_FAILURE
		}
	}
}

// Fail takes a node down for a while, with the first process of any job on it. The controller
// notices only after a delay.
func (c *Cluster) Fail(node int, delay, outage time.Duration) {
	c.fail(int32(node), delay)
	c.Clock.After(delay+outage, func() { c.mend(int32(node)) })
}

// SetDown takes some nodes down, which the controller notices at once, or brings them back.
func (c *Cluster) SetDown(names []string, down bool) {
	for _, name := range names {
		if down {
			c.fail(c.placeOf[name], 0)
		} else {
			c.mend(c.placeOf[name])
		}
	}
}

func (c *Cluster) mend(n int32) { c.down[n], c.batchWaits = false, true }

func (c *Cluster) fail(n int32, delay time.Duration) {
	for _, t := range c.tasks {
		if slices.Contains(t.nodes, n) && t.died == 0 {
			t.died, t.dead = c.Clock.Now(), n
		}
		if t.nodes[0] == n && !t.exited {
			c.behead(t)
		}
	}
	struck := slices.Clone(c.tasks)
	c.Clock.After(delay, func() {
		c.down[n] = true
		for _, t := range c.tasks {
			if j := c.bySerial(t.serial); j != nil && slices.Contains(t.nodes, n) {
				c.end(j, wire.Outcome_OUTCOME_NODE_FAILURE)
				if t.nodes[0] == n && slices.Contains(struck, t) {
					c.kill(t)
				}
			}
		}
	})
}

// behead kills a job's first process. Its guards on other nodes, if it has any, then cancel it.
func (c *Cluster) behead(t *task) {
	t.stop(true)
	t.stop, t.headless = func(bool) {}, true
	var cancel func()
	cancel = func() {
		if !c.Up() {
			c.Clock.After(time.Second, cancel)
		} else if j := c.bySerial(t.serial); j != nil && !t.exited {
			c.end(j, wire.Outcome_OUTCOME_NODE_FAILURE)
		}
	}
	if j := c.bySerial(t.serial); j != nil && j.ticket != nil && len(t.nodes) > 1 && t.prepared != core.Never {
		c.Clock.After(c.GuardsGiveUp(j.ticket).Sub(c.Clock.Now()), cancel)
	}
}

// Leftovers lists the bridge's reservations, and its jobs that are not over, but for an epilog.
func (c *Cluster) Leftovers() (labels []string) {
	for _, r := range c.reservations {
		if r.Label != "" {
			labels = append(labels, "reservation "+r.Label)
		}
	}
	for j := range c.everyJob {
		if j.Label != "" && j.State != bridge.Over && !c.inEpilog(*j) {
			labels = append(labels, "job "+j.Label)
		}
	}
	return labels
}

// OnlyOnADeadNode reports whether a job has been ended, and has left every node but one that is dead.
func (c *Cluster) OnlyOnADeadNode(label string) bool {
	return slices.ContainsFunc(c.tasks, func(t *task) bool {
		j := c.bySerial(t.serial)
		return t.headless && j != nil && j.Label == label && j.State == bridge.Completing && len(j.Nodes) == 1
	})
}
