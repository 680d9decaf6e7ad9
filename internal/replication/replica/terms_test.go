package replica_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAnAgentHearsAGroupThatHasForgottenItsTerms(t *testing.T) {
	for _, c := range []struct {
		name     string
		replicas int
		forget   func(g *group, early *vfs.MemFS)
	}{
		{"restored", 3, func(g *group, _ *vfs.MemFS) { g.restore(restoredAt, true) }},
		{"one old disk", 1, func(g *group, early *vfs.MemFS) { g.replicas()[0].restartOn(early) }},
		{"two empty disks", 3, func(g *group, early *vfs.MemFS) {
			g.powerCut()
			for _, m := range g.replicas() {
				m.disk, m.trustDisk = vfs.NewCrashableMem(), m.number > 1
			}
			g.replicas()[0].disk = early
			g.startAll()
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			g := running(t, c.replicas)
			g.run(time.Second)
			early := g.replicas()[0].copyDisk()
			for range 8 {
				g.powerCut()
				g.startAll()
				g.settle(5 * time.Second)
				g.run(2 * time.Second)
			}
			c.forget(g, early)
			g.settle(10 * time.Second)
			g.run(3 * time.Second)
			heard := g.ledger.heard
			g.submit(1)
			g.await(time.Second, "the agent to hear", func() bool { return g.ledger.heard > heard })
		})
	}
}
