package replica_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tutti/internal/contract/core"
)

func TestARefillTakesLittleLongerThanItsLinkNeeds(t *testing.T) {
	const rows, size = 120, 100_000
	for _, bandwidth := range []float64{40e3, 200e3, 500e3} {
		t.Run(fmt.Sprint(bandwidth), func(t *testing.T) {
			g := newGroup(t, 1, 3)
			g.logBytes = 1 << 20
			g.startAll()
			leader := g.settle(time.Second)
			for range rows {
				g.wait(g.ledger.submit(leader, size))
			}
			follower := g.followers()[0]
			follower.bandwidth = bandwidth
			follower.restartOn(vfs.NewCrashableMem())
			g.await(core.DurationOf(1.25*rows*size/bandwidth), "the refill", follower.replica.Recovered)
		})
	}
}
