package fleet

import (
	"testing"
	"time"

	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
)

func TestTheMachineOfARemovedNodeIsNotSwitchedOff(t *testing.T) {
	for _, removed := range []bool{false, true} {
		w := newWorld(t, newCluster(8, 1, 1))
		w.do(func(f *Fleet) {
			if _, err := f.Launch(job1, &wire.Task{Limit: int64(time.Hour), Runtime: int64(time.Hour)}, []int32{1}); err != nil {
				t.Fatal(err)
			}
		})
		w.pass(time.Second)
		w.cluster.Nodes[0].Removed, w.cluster.PowerOff = removed, site.Program{Path: "off", Limit: time.Minute}
		w.failOver()
		w.fleet.UsePowerSwitch(func(int, string, func(string)) {})
		w.connectAll()
		w.pass(time.Second)
		w.cut(w.hosts[0])
		w.pass(10 * time.Minute)
		if switching := w.fleet.power.running > 0; switching == removed {
			t.Errorf("with its node removed: %v, it is being switched off: %v", removed, switching)
		}
	}
}
