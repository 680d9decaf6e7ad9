package replica_test

import (
	"strings"
	"testing"
	"time"
)

func TestAReplicaThatMissedTheUndoingOfAnEditCannotLead(t *testing.T) {
	g := newGroup(t, 1, 3)
	withLayouts := func(layouts ...string) {
		g.site = siteOf(t, "test", 3, "a")
		g.site.Clusters[0].Layouts = layouts
	}
	withLayouts("four", "three", "four")
	g.startAll()
	g.settle(time.Second)
	stale := g.followers()[0]
	withLayouts("four", "three", "four", "three")
	for _, m := range []*machine{g.followers()[1], g.leader()} {
		m.restartOn(m.disk)
		g.settle(5 * time.Second)
	}
	if g.leader() == stale {
		stale.pause(2 * time.Second)
		g.run(3 * time.Second)
	}
	g.submit(1)
	for range 4 {
		leader := g.settle(5 * time.Second)
		if leader == stale {
			t.Fatal("the replica with the older file leads")
		}
		leader.crash()
		g.run(2 * time.Second)
		leader.start()
	}
	if !strings.Contains(g.log.String(), "cannot lead") {
		t.Error("it does not say that it cannot lead")
	}
}
