package replica_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "the first seed of TestRandomFaults")
	seeds     = flag.Uint64("seeds", 40, "how many seeds TestRandomFaults runs")
)

func TestRandomFaults(t *testing.T) {
	for i := range *seeds {
		t.Run(fmt.Sprint(*firstSeed+i), func(t *testing.T) {
			t.Parallel()
			runFaults(t, *firstSeed+i)
		})
	}
}

func TestASeedRepeatsExactly(t *testing.T) {
	for seed := range uint64(4) {
		if first, second := runFaults(t, seed), runFaults(t, seed); first != second {
			t.Errorf("seed %d sent different messages on its second run", seed)
		}
	}
}

// chaos injects faults. It spoils a disk only when the last one that it spoiled
// has recovered, which is as much as a group promises to survive.
type chaos struct {
	*group
	over    bool
	backups map[*machine]*vfs.MemFS
	spoiled *machine
	// calmUntil holds off faults.
	calmUntil core.Time
	// growing spares every disk.
	growing bool
}

// runFaults returns a digest of the run.
func runFaults(t *testing.T, seed uint64) uint64 {
	return newChaos(newGroup(t, seed, []int{3, 3, 3, 5, 3, 3, 5, 1}[seed%8])).play()
}

func newChaos(g *group) *chaos { return &chaos{group: g, backups: map[*machine]*vfs.MemFS{}} }

func (c *chaos) play() uint64 {
	g := c.group
	g.logBytes = pick(g, uint64(0), 1000, 20_000)
	g.delay, g.jitter = pick(g, 100*time.Microsecond, 20*time.Millisecond), pick(g, 0, time.Millisecond, 50*time.Millisecond)
	g.loss, g.stray = pick(g, 0, 0.01, 0.15), pick(g, 0, 0.05)
	for _, m := range g.replicas() {
		c.backups[m] = m.copyDisk()
	}
	g.startAll()
	c.every(40*time.Millisecond, c.request)
	c.every(pick(g, 500*time.Millisecond, 3*time.Second), c.fault)
	g.run(40 * time.Second)

	g.note("healing")
	c.over, g.loss, g.stray = true, 0, 0
	clear(g.cut)
	for _, m := range g.replicas() {
		m.diskDelay = time.Millisecond
		if m.broken.Swap(false) {
			m.crash()
		}
	}
	g.startAll()
	g.run(8 * time.Second)
	g.settle(20 * time.Second)
	g.submit(1)
	// Each replica in turn must be able to do without the leader.
	for range 2 {
		g.checkNothingLost()
		old := g.leader()
		if old.crash(); len(g.replicas()) > 1 {
			g.settle(5 * time.Second)
		}
		old.start()
		g.settle(20 * time.Second)
	}
	g.checkNothingLost()
	return g.trace.Sum64()
}

func pick[T any](g *group, choices ...T) T { return choices[g.random.IntN(len(choices))] }

func (c *chaos) every(longest time.Duration, f func()) {
	c.after(c.upTo(longest), func() {
		if !c.over {
			f()
			c.every(longest, f)
		}
	})
}

func (c *chaos) request() {
	for _, m := range c.replicas() {
		switch draw := c.random.IntN(1000); {
		case draw == 0:
			c.ledger.submit(m, 1_200_000)
		case draw < 400:
			c.ledger.submit(m, 50)
		case draw < 800:
			c.ledger.call(m, &tuttiv1.StatusRequest{})
		}
	}
}

func (c *chaos) fault() {
	if c.now < c.calmUntil {
		return
	}
	m := pick(c.group, c.replicas()...)
	if leader := c.leader(); leader != nil && c.random.IntN(3) == 0 {
		m = leader
	}
	length := c.upTo(pick(c.group, 5*time.Millisecond, 300*time.Millisecond, 3*time.Second))
	kind := pick(c.group, "crash", "power cut", "spoil", "spoil", "spoil in a power cut", "back up", "pause",
		"isolate", "cut one way", "slow disk", "broken disk")
	c.note("fault: %s, replica %d, %s", kind, m.number, length)
	undo := c.startAll
	switch kind {
	case "crash":
		m.crash()
	case "spoil":
		c.spoil(m)
	case "spoil in a power cut":
		c.spoil(m)
		fallthrough
	case "power cut":
		for _, each := range c.replicas() {
			each.crash()
		}
	case "back up":
		c.backups[m] = m.copyDisk()
	case "pause":
		m.pause(length)
	case "isolate":
		c.isolate(m)
		length, undo = length+time.Second, func() { clear(c.cut) }
	case "cut one way":
		link := [2]int{m.number, pick(c.group, c.replicas()...).number}
		c.cut[link] = true
		length, undo = 2*length+time.Second, func() { delete(c.cut, link) }
	case "slow disk":
		m.diskDelay = c.upTo(time.Second)
		length, undo = length+time.Second, func() { m.diskDelay = time.Millisecond }
	case "broken disk":
		// A compaction would meet the fault at a moment that no seed decides.
		for m.process != nil && !m.broken.Load() && m.replica.Compacting() {
			time.Sleep(time.Millisecond)
		}
		m.broken.Store(true)
		undo = func() {
			if m.broken.Swap(false) {
				m.crash()
			}
			m.start()
		}
	}
	c.after(length, undo)
}

func (c *chaos) spoil(m *machine) {
	last := c.spoiled
	if len(c.replicas()) == 1 || c.growing || last != nil && last != m && (last.process == nil || !last.replica.Recovered()) {
		return
	}
	m.crash()
	c.spoiled = m
	switch c.random.IntN(3) {
	case 0:
		m.disk = vfs.NewCrashableMem()
	default:
		m.disk = c.backups[m].CrashClone(vfs.CrashCloneCfg{})
	}
}
