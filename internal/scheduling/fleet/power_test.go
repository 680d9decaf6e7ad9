package fleet

import (
	"testing"
	"time"

	"tutti/internal/contract/core"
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
		w.fleet.UsePowerSwitch(func(int, string, core.Time, func(string)) {})
		w.connectAll()
		w.pass(time.Second)
		w.cut(w.hosts[0])
		w.pass(10 * time.Minute)
		if switching := w.fleet.power.running > 0; switching == removed {
			t.Errorf("with its node removed: %v, it is being switched off: %v", removed, switching)
		}
	}
}

func TestPowerOffMustEndBeforeItsNodesMayReturn(t *testing.T) {
	w := newWorld(t, newCluster(8, 1, 1))
	w.cluster.PowerOff = site.Program{Path: "off", Limit: time.Minute}
	var endsBy core.Time
	w.fleet.UsePowerSwitch(func(_ int, _ string, startBy core.Time, _ func(string)) {
		endsBy = startBy.Add(time.Minute + core.KillGrace)
	})
	w.do(func(f *Fleet) {
		if _, err := f.Launch(job1, &wire.Task{Limit: int64(time.Hour), Runtime: int64(time.Hour)}, []int32{1}); err != nil {
			t.Fatal(err)
		}
	})
	w.pass(time.Second)
	w.cut(w.hosts[0])
	w.pass(10 * time.Minute)
	w.env.Settle(idleMachine{}) // Only now does the leader hear that the drain is saved.
	if returns := core.Time(w.fleet.offencesOf(0).Switching); endsBy == 0 || endsBy >= returns {
		t.Errorf("the program may run until %v, and the node may return at %v", endsBy, returns)
	}
}

type idleMachine struct{ core.StateMachine }

func (idleMachine) Advance() core.Time { return core.Never }
