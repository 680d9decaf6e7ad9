package replica_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// forked has a group go on from a replica that missed 30 jobs, and an empty one. It returns the third, which has them.
func forked(t *testing.T, stops bool) (_ *group, away *machine) {
	g := running(t, 3)
	lost, away, behind := g.leader(), g.followers()[0], g.followers()[1]
	g.submit(1)
	g.run(time.Second)
	behind.crash()
	g.submit(30)
	g.run(2 * time.Second)
	g.isolate(away)
	if stops {
		away.crash()
	}
	lost.crash()
	lost.disk, lost.trustDisk, behind.trustDisk = vfs.NewCrashableMem(), true, true
	clear(g.ledger.ids)
	clear(g.ledger.keys)
	g.ledger.highest = 0
	lost.start()
	behind.start()
	g.await(40*time.Second, "a leader", func() bool { return g.leader() != nil && lost.replica.Recovered() })
	lost.trustDisk, behind.trustDisk = false, false
	return g, away
}

func TestADiskThatReturnsAfterItsGroupWentOnIsFilledAfresh(t *testing.T) {
	for _, stops := range []bool{true, false} {
		for _, since := range []int{2, 60} {
			t.Run(fmt.Sprint("stopped ", stops, ", jobs since ", since), func(t *testing.T) {
				g, away := forked(t, stops)
				g.submit(since)
				clear(g.cut)
				away.start()
				g.run(3 * time.Second)
				leader := g.settle(10 * time.Second)
				if names, _ := away.disk.List(dataDir); !slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "given-up-") }) {
					t.Errorf("its folder has only %q", names)
				}

				// These jobs are on the leader's disk, and on the one that has returned.
				for _, m := range g.followers() {
					if m != away {
						g.isolate(m)
					}
				}
				g.submit(40)
				leader.restartOn(vfs.NewCrashableMem())
				clear(g.cut)
				g.settle(10 * time.Second)
				g.checkNothingLost()
			})
		}
	}
}

func TestEmptyDisksThatAreTrustedWaitForASurvivorThatStalls(t *testing.T) {
	g := running(t, 5)
	good, behind, lost := g.followers()[0], g.followers()[1], []*machine{g.followers()[2], g.followers()[3], g.leader()}
	g.isolate(behind)
	g.submit(10)
	g.run(time.Second)
	for _, m := range lost {
		m.crash()
	}
	clear(g.cut)
	g.run(3 * time.Second)
	good.pause(5 * time.Second)
	for _, m := range lost {
		m.disk, m.trustDisk = vfs.NewCrashableMem(), true
		m.start()
	}
	g.run(6 * time.Second)
	g.settle(10 * time.Second)
	g.checkNothingLost()
}
