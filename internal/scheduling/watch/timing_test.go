package watch

import (
	"testing"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

func TestNoWordOfALateScriptTakesANodePastItsWindow(t *testing.T) {
	order := &wire.StartShare{Window: &wire.Window{Closes: int64(4 * time.Second)}}
	w := &Watchdog{order: order, state: &wire.ShareState{Ran: true, Started: int64(time.Second)}}
	if w.heed(&wire.Timing{Age: -int64(time.Hour)}, core.Time(time.Minute)); w.fence.Overtime != 3*time.Second {
		t.Errorf("it has %v more", w.fence.Overtime)
	}
}

func TestOnlyANearFenceIsSharedAndOnlyUntilARenewal(t *testing.T) {
	const minute = core.Time(time.Minute)
	f := fence{Fence: agent.Fence{At: 12 * minute}, granted: 12 * minute}
	for _, change := range []struct{ granted, shared, want core.Time }{
		{shared: minute, want: 12 * minute},
		{shared: 11 * minute, want: 11 * minute},
		{shared: 9*minute + minute/2, want: 11 * minute},
		{granted: 12 * minute, want: 11 * minute},
		{granted: 22 * minute, want: 22 * minute},
		{shared: 23 * minute, want: 22 * minute},
	} {
		if change.shared != 0 {
			f.share(change.shared)
		} else {
			f.extend(agent.Fence{At: change.granted})
		}
		if f.At != change.want {
			t.Fatalf("after %+v it is at %d", change, f.At)
		}
	}
}
