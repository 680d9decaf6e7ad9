package replica_test

import (
	"fmt"
	"testing"
	"time"
)

func TestAFollowerWithASlowDiskRecoversUnderSteadyLoad(t *testing.T) {
	g := running(t, 3)
	leader, slow := g.leader(), g.followers()[0]
	var load func()
	load = func() {
		g.ledger.submit(leader, 100)
		g.after(25*time.Millisecond, load)
	}
	load()
	slow.diskDelay = 400 * time.Millisecond
	slow.restartOn(slow.disk)
	g.await(5*time.Second, "the follower to recover", slow.replica.Recovered)
}

// In these seeds a replica reaches its first reports only when the group is a whole snapshot further on.
func TestAReplicaThatIsFarBehindHasNotRecovered(t *testing.T) {
	for _, seed := range []uint64{50045, 50124} {
		runFaults(t, seed)
	}
}

func TestAGroupWithSlowDisksElectsALeader(t *testing.T) {
	const ms = time.Millisecond
	for _, delays := range [][2]time.Duration{{2200 * ms, 2200 * ms}, {5000 * ms, 5000 * ms}, {ms, 4000 * ms}, {4000 * ms, ms}, {ms, 9000 * ms}, {9000 * ms, 1000 * ms}} {
		t.Run(fmt.Sprint(delays), func(t *testing.T) {
			g := running(t, 3)
			for i, m := range g.followers() {
				m.diskDelay = delays[i]
			}
			g.run(20 * time.Second)
			g.leader().crash()
			g.await(5*time.Second+10*max(delays[0], delays[1]), "a leader", func() bool { return g.leader() != nil })
		})
	}
}

func TestAFullLeaderHandsOverBesideASlowFollower(t *testing.T) {
	for _, delay := range []time.Duration{80 * time.Millisecond, time.Second} {
		for slow := range 2 {
			g := running(t, 3)
			full := g.leader()
			g.followers()[slow].diskDelay = delay
			g.run(5 * time.Second)
			full.setFreeSpace(1 << 20)
			if g.run(10 * time.Second); g.settle(time.Second) == full {
				t.Fatalf("it still leads beside a follower that takes %v", delay)
			}
			g.submit(1)
		}
	}
}
