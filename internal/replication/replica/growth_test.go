package replica_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// grow starts more replicas, with empty disks. The others get the new site file when they next start.
func (g *group) grow(size int) (old []*machine) {
	old, g.site = slices.Clone(g.replicas()), siteOf(g.t, "test", size, "a")
	for number := len(g.machines); number <= size; number++ {
		g.machines = append(g.machines, &machine{group: g, number: number, disk: vfs.NewCrashableMem(), diskDelay: time.Millisecond})
	}
	for _, m := range g.replicas()[len(old):] {
		m.start()
	}
	return old
}

func TestAGroupGrowsOnceAllItsVotersHaveTheNewSiteFile(t *testing.T) {
	for _, sizes := range [][2]int{{1, 3}, {1, 5}, {3, 5}} {
		t.Run(fmt.Sprint(sizes), func(t *testing.T) {
			g := running(t, sizes[0])
			old := g.grow(sizes[1])
			for _, m := range old {
				if g.run(10 * time.Second); g.voters() != sizes[0] {
					t.Fatalf("there are %d voters, and replica %d knows of only %d", g.voters(), m.number, sizes[0])
				}
				g.submit(1)
				m.restartOn(m.copyDisk())
			}
			g.settle(2 * time.Second)
			for _, m := range old[:min(len(old), sizes[1]/2)] {
				m.crash()
			}
			g.settle(2 * time.Second)
			g.checkNothingLost()
		})
	}
}

func TestADiskFromBeforeItsGroupGrewDoesNotGoOnAlone(t *testing.T) {
	g := running(t, 1)
	first := g.leader()
	old := first.copyDisk()
	g.grow(3)
	first.restartOn(first.copyDisk())
	g.settle(2 * time.Second)
	g.submit(3)
	g.isolate(first)
	first.restartOn(old)
	if g.runUntil(time.Minute, first.replica.Leads) {
		t.Fatal("it leads by itself")
	}
	clear(g.cut)
	g.settle(2 * time.Second)
	g.checkNothingLost()
}

func TestRandomFaultsWhileAGroupGrows(t *testing.T) {
	for i := range *seeds / 2 {
		t.Run(fmt.Sprint(*firstSeed+i), func(t *testing.T) {
			t.Parallel()
			sizes := [][2]int{{1, 3}, {3, 5}, {1, 5}, {3, 5}}[i%4]
			c := newChaos(newGroup(t, *firstSeed+i, sizes[0]))
			c.after(c.upTo(15*time.Second), func() {
				old := c.grow(sizes[1])
				for _, m := range c.replicas()[len(old):] {
					c.backups[m] = vfs.NewCrashableMem()
				}
				// A lone replica's disk counts as the one bad disk until the others have all that it has.
				if c.growing = len(old) == 1; c.growing {
					c.every(100*time.Millisecond, func() {
						c.growing = c.growing && slices.ContainsFunc(c.replicas(), func(m *machine) bool { return m.process == nil || !m.replica.Recovered() })
					})
				}
				for _, m := range old {
					c.after(c.upTo(10*time.Second), func() { m.restartOn(m.copyDisk()) })
				}
			})
			c.play()
		})
	}
}
