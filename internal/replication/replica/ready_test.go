package replica_test

import (
	"testing"
	"time"
)

func TestAFollowerThatIsReadyCanLeadAtOnce(t *testing.T) {
	t.Parallel()
	g := running(t, 3)
	old := g.leader()
	for range 100 {
		g.must(g.ledger.submit(old, 256<<10))
	}
	g.loadCost = 20 * time.Millisecond
	for _, m := range g.followers() {
		m.restartOn(m.disk)
		g.await(time.Minute, "the follower to be ready", m.replica.Ready)
	}
	if err := old.replica.Close(); err != nil {
		t.Fatal(err)
	}
	old.crash()
	g.settle(300 * time.Millisecond)
}
