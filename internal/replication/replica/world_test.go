package replica_test

import (
	"fmt"
	"hash"
	"hash/fnv"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/replication/replica"
	"tutti/internal/replication/session"
)

const (
	epoch   = core.Time(1_800_000_000 * time.Second)
	dataDir = "data"
)

func siteOf(t testing.TB, name string, replicas int, clusters ...string) *site.Site {
	text := fmt.Sprintf("name = %q\n", name)
	for _, cluster := range clusters {
		text += fmt.Sprintf("[[cluster]]\nname = %q\nreplicas = %d\n[[cluster.nodes]]\nnames = \"%s1\"\ncpus = 1\nmemory = \"1G\"\n",
			cluster, replicas, cluster)
	}
	s, err := site.Parse("site.toml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func addrOf(number int) core.Addr {
	if number == 0 {
		return core.Addr{Peer: core.Peer{Group: 1, Agent: 1}}
	}
	return core.Addr{Peer: core.Peer{Group: 1}, Replica: number}
}

// A group is one cluster's replicas and its agent, in virtual time.
type group struct {
	t      *testing.T
	site   *site.Site
	random *rand.Rand
	now    core.Time
	events timers.Queue
	// machines[0] is the agent, and the rest are indexed by replica number.
	machines []*machine
	ledger   *ledger
	log      strings.Builder
	// trace digests every envelope and when it was sent.
	trace hash.Hash64

	logBytes      uint64
	delay, jitter time.Duration
	// loss is the chance that an envelope is lost, and stray that it comes again much later.
	loss, stray float64
	cut         map[[2]int]bool
	// The scheduler takes loadCost to load one row, and serveCost to serve one call.
	loadCost, serveCost time.Duration
	// followed is how many jobs its Start pretends to look at.
	followed int
}

// A machine outlives the processes that run on it.
type machine struct {
	group  *group
	number int
	disk   *vfs.MemFS
	// broken makes every write fail.
	broken      atomic.Bool
	diskDelay   time.Duration
	pausedUntil core.Time
	trustDisk   bool
	// bandwidth, if set, is the bytes that reach it in a second. Its link is busy until freeAt.
	bandwidth float64
	freeAt    core.Time
	// least is what its credential says of the last restore.
	least *wire.Descent
	// failure is why the last process stopped, if it did so by itself.
	failure error
	*process
}

// A process is one run of a replica or agent, and its core.World.
type process struct {
	// env is that of its latest scheduler.
	env core.SchedulerEnv

	// busyUntil is what its clock shows in a batch that has taken time.
	busyUntil core.Time
	batches   int

	machine *machine
	core    core.Process
	replica *replica.Replica
	timer   timers.Timer
}

func newGroup(t *testing.T, seed uint64, replicas int) *group {
	g := &group{
		t: t, site: siteOf(t, "test", replicas, "a"), random: rand.New(rand.NewPCG(seed, 0)), now: core.Time(time.Hour),
		trace: fnv.New64a(), delay: 100 * time.Microsecond, cut: map[[2]int]bool{},
	}
	g.ledger = newLedger(g)
	for number := range replicas + 1 {
		m := &machine{group: g, number: number, disk: vfs.NewCrashableMem(), diskDelay: time.Millisecond}
		g.machines = append(g.machines, m)
		if number > 0 {
			if err := replica.Init(m.config()); err != nil {
				t.Fatal(err)
			}
		}
	}
	t.Cleanup(func() {
		for _, m := range g.replicas() {
			m.crash()
		}
		if t.Failed() {
			t.Log(g.log.String())
		}
		// The testing package keeps this function until the last seed has run.
		*g = group{}
	})
	agent := &process{machine: g.machines[0]}
	g.machines[0].process = agent
	agent.core = session.NewAgentHost(agent, g.site, 1, 1, func(core.AgentEnv) core.StateMachine { return listener{g.ledger} })
	agent.after(0, func() {})
	return g
}

func (g *group) replicas() []*machine { return g.machines[1:] }

func (g *group) startAll() {
	for _, m := range g.replicas() {
		m.start()
	}
}

func (g *group) after(d time.Duration, f func()) { g.events.Set(&timers.Timer{}, g.now.Add(d), f) }

func (g *group) upTo(d time.Duration) time.Duration {
	return time.Duration(g.random.Int64N(int64(d) + 1))
}

func (g *group) note(format string, args ...any) {
	fmt.Fprintf(&g.log, "%.3f %s\n", g.now.Seconds(), strings.TrimSpace(fmt.Sprintf(format, args...)))
}

func (g *group) Write(line []byte) (int, error) {
	_, rest, _ := strings.Cut(string(line), " ")
	g.note("%s", rest)
	return len(line), nil
}

// runUntil reports whether done came true in time.
func (g *group) runUntil(limit time.Duration, done func() bool) bool {
	end := g.now.Add(limit)
	for !done() {
		if g.events.Next() > end {
			g.now = end
			return false
		}
		g.now = max(g.now, g.events.Next())
		g.events.Run(g.now)
	}
	return true
}

func (g *group) run(d time.Duration) { g.runUntil(d, func() bool { return false }) }

func (g *group) await(limit time.Duration, what string, done func() bool) {
	g.t.Helper()
	if !g.runUntil(limit, done) {
		g.t.Fatalf("waited %s for %s", limit, what)
	}
}

func (g *group) leader() *machine {
	for _, m := range g.replicas() {
		if m.process != nil && m.replica.Serving() {
			return m
		}
	}
	return nil
}

// settle waits for a leader, and for every running replica to recover.
func (g *group) settle(limit time.Duration) *machine {
	g.t.Helper()
	g.await(limit, "the group to settle", func() bool {
		for _, m := range g.replicas() {
			if m.process != nil && !m.replica.Recovered() {
				return false
			}
		}
		return g.leader() != nil
	})
	return g.leader()
}

// followers returns the replicas other than the leader.
func (g *group) followers() (others []*machine) {
	for _, m := range g.replicas() {
		if m != g.leader() {
			others = append(others, m)
		}
	}
	return others
}

func (g *group) isolate(m *machine) {
	for _, other := range g.machines {
		g.cut[[2]int{m.number, other.number}], g.cut[[2]int{other.number, m.number}] = true, true
	}
}

func (m *machine) config() replica.Config {
	fs := errorfs.Wrap(m.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if m.broken.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return syscall.ENOSPC
		}
		return nil
	}))
	g := m.group
	return replica.Config{
		Site: g.site, Addr: addrOf(m.number), FS: fs, Dir: dataDir, LogBytes: g.logBytes, TrustDisk: m.trustDisk,
		Least: m.least, Counter: replica.Counter{Key: core.NumberKey('a'), Number: countIn},
		Log: slog.New(slog.NewTextHandler(g, nil)).With("replica", m.number),
	}
}

func (m *machine) start() {
	if m.process != nil {
		return
	}
	p, config := &process{machine: m}, m.config()
	config.World = p
	config.NewScheduler = func(env core.SchedulerEnv) core.Scheduler {
		g := m.group
		p.env = env
		return &counter{
			env: env, t: g.t, loaded: func() { m.pause(g.loadCost) }, served: func() { p.spend(g.serveCost) },
			claims: func() int { return g.followed }, started: func() { p.spend(time.Duration(g.followed) * 2 * time.Microsecond) },
		}
	}
	if p.replica, m.failure = replica.Open(config); m.failure != nil {
		if !m.broken.Load() {
			m.group.t.Fatal(m.failure)
		}
		return
	}
	m.process, p.core = p, p.replica
	p.after(0, func() {})
}

// copyDisk returns what a power cut would leave.
func (m *machine) copyDisk() *vfs.MemFS { return m.disk.CrashClone(vfs.CrashCloneCfg{}) }

func (m *machine) crash() {
	if p := m.process; p != nil {
		m.process, m.disk = nil, m.copyDisk()
		_ = p.replica.Close()
	}
}

func (m *machine) pause(d time.Duration) { m.pausedUntil = max(m.pausedUntil, m.group.now).Add(d) }

func (p *process) after(d time.Duration, f func()) { p.machine.group.after(d, func() { p.batch(f) }) }

// batch runs f and then Advance, once the machine is awake.
func (p *process) batch(f func()) {
	m, g := p.machine, p.machine.group
	if m.process != p {
		return
	}
	if g.now < m.pausedUntil {
		p.after(m.pausedUntil.Sub(g.now), f)
		return
	}
	f()
	// Events that come close together share a batch.
	g.events.Set(&p.timer, g.now.Add(g.upTo(20*time.Microsecond)), p.advance)
}

// spend takes time within a batch.
func (p *process) spend(d time.Duration) {
	if m := p.machine; d > 0 {
		m.pause(d)
		// As in a real loop, what came meanwhile goes before the next batch.
		p.busyUntil = m.pausedUntil + 1
	}
}

func (p *process) advance() {
	m, g := p.machine, p.machine.group
	if m.process != p {
		return
	}
	if g.now < m.pausedUntil {
		g.events.Set(&p.timer, m.pausedUntil, p.advance)
		return
	}
	p.batches++
	due, err := p.core.Advance()
	if err != nil {
		if m.failure = err; !m.broken.Load() {
			g.t.Fatal(err)
		}
		m.crash()
	} else if due != core.Never {
		g.events.Set(&p.timer, max(due, g.now+1), p.advance)
	}
}

func (p *process) Mono() core.Time  { return max(p.machine.group.now, p.busyUntil) }
func (p *process) Boot() uint64     { return 1 }
func (p *process) Wall() core.Time  { return epoch + p.Mono() }
func (p *process) Truth() core.Time { return p.Wall() }
func (p *process) Random() uint64   { return p.machine.group.random.Uint64() }
func (p *process) Witnessing() bool { return true }

func (p *process) Witness(w *wire.Witness) { p.machine.group.ledger.witness(w) }

// Background goes on during a pause, as it does while the process is busy.
func (p *process) Background(work, done func()) {
	half := p.machine.diskDelay / 2
	p.machine.group.after(half, func() {
		if p.machine.process == p {
			work()
			p.after(half, done)
		}
	})
}

func (p *process) Send(to core.Addr, envelope *wire.Envelope) {
	from, g := p.machine, p.machine.group
	if from.process != p || to.Group != 1 || g.cut[[2]int{from.number, to.Replica}] || g.random.Float64() < g.loss {
		return
	}
	fmt.Fprint(g.trace, g.now, to, proto.Size(envelope))
	deliver := func() {
		if receiver := g.machines[to.Replica].process; receiver != nil {
			receiver.batch(func() { receiver.core.Deliver(addrOf(from.number), envelope) })
		}
	}
	var queued time.Duration
	if m := g.machines[to.Replica]; m.bandwidth != 0 {
		m.freeAt = max(g.now, m.freeAt).Add(core.DurationOf(float64(proto.Size(envelope)) / m.bandwidth))
		queued = m.freeAt.Sub(g.now)
	}
	g.after(queued+g.delay+g.upTo(g.jitter), deliver)
	if g.random.Float64() < g.stray {
		g.after(g.upTo(5*time.Second), deliver)
	}
}
