package fleet

import (
	"testing"
	"time"

	"tutti/internal/contract/wire"
)

func TestARunOnARemovedNodeKeepsItsAddress(t *testing.T) {
	cluster := newCluster(8, 1, 1)
	cluster.Agents[0].Host = "192.0.2.1"
	w := newWorld(t, cluster)
	w.do(func(f *Fleet) {
		if _, err := f.Launch(job1, &wire.Task{Limit: int64(time.Hour), Runtime: int64(time.Hour)}, []int32{1}); err != nil {
			t.Fatal(err)
		}
	})
	w.pass(time.Second)
	cluster.Nodes[0].Removed, cluster.Agents[0].Host = true, "127.0.0.1"
	w.failOver()
	w.connectAll()
	w.pass(time.Second)
	if host := w.fleet.hostOf(w.fleet.runs[job1].shares[0].agent); host != "192.0.2.1" {
		t.Errorf("a restart would announce it at %s", host)
	}
}
