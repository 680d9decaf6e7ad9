package step

import (
	"testing"

	"tutti/internal/contract/wire"
)

func TestACrashOutranksTheAbortOfARankThatFeltIt(t *testing.T) {
	for name, c := range map[string]struct {
		code, want int
		stopped    bool
	}{
		"a crash":                  {code: 137, want: 137},
		"a write to the aborter":   {code: 141, want: 14},
		"an exit of its own":       {code: 255, want: 14},
		"a kill by the step's end": {code: 137, want: 14, stopped: true},
	} {
		set := &taskSet{launch: &wire.Launch{Tasks: []*wire.Launch_Member{{Rank: 0}, {Rank: 1}}}}
		d := &driver{tasks: []*task{{}, {}}, codes: make([]int, 2), stop: func() {}}
		d.hub = newHub(d.tasks, []*taskSet{set}, d.collapsed, func(string) {})
		for rank := range int32(2) {
			d.hub.hear(set, &wire.WireUp{Rank: rank, Body: &wire.WireUp_Joined{Joined: wire.WireUp_PROTOCOL_PMIX}})
		}
		d.hub.hear(set, Abort(0, 14, Aborted(14)))
		d.exited(0, 14)
		if c.stopped {
			d.hub.stopping()
		}
		d.exited(1, c.code)
		d.settleBlame()
		if code, err := d.verdict(); code != c.want {
			t.Errorf("after %s, the step exits with %d, not %d: %v", name, code, c.want, err)
		}
	}
}
