package replica_test

import (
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
