package replica_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// wantEpochs checks how many have begun, and that further elections begin none.
func (g *group) wantEpochs(want int32) {
	g.t.Helper()
	for range 4 {
		leader := g.settle(time.Minute)
		if got := g.status().Running; got != want {
			g.t.Fatalf("%d epochs have begun, and not %d", got, want)
		}
		leader.trustDisk = false
		leader.restartOn(leader.copyDisk())
	}
	g.settle(time.Minute)
}

func TestOneDiskAsARestoreMadeItBeginsNoEpoch(t *testing.T) {
	t.Parallel()
	g := running(t, 3)
	g.restore(restoredAt, true)
	g.submit(3)
	g.run(time.Minute)
	g.powerCut()
	g.replicas()[2].restore(restoredAt)
	g.startAll()
	g.wantEpochs(0)
}

func TestOneEmptyDiskBeginsNoEpochEvenIfItIsTrusted(t *testing.T) {
	t.Parallel()
	g := running(t, 3)
	g.submit(3)
	g.powerCut()
	g.replicas()[0].disk, g.replicas()[0].trustDisk = vfs.NewCrashableMem(), true
	g.startAll()
	g.wantEpochs(0)
}

func TestVotesOfEmptyDisksBeginOneEpochWheneverTheFirstLeaderDies(t *testing.T) {
	t.Parallel()
	for after := time.Duration(0); after < 40*time.Millisecond; after += time.Millisecond {
		g := running(t, 3)
		for loss := range int32(2) {
			g.submit(3)
			g.run(time.Second)
			g.powerCut()
			survivor := g.replicas()[loss]
			for _, m := range g.replicas() {
				if m != survivor {
					m.disk, m.trustDisk = vfs.NewCrashableMem(), true
				}
			}
			g.startAll()
			g.await(time.Minute, "an election", survivor.replica.Leads)
			g.run(after)
			survivor.restartOn(survivor.copyDisk())
			g.wantEpochs(loss + 1)
		}
	}
}

func TestAReplicaThatReturnsAfterALossBeginsNoSecondEpoch(t *testing.T) {
	t.Parallel()
	g, away := forked(t, true)
	clear(g.cut)
	away.start()
	g.wantEpochs(1)
}
