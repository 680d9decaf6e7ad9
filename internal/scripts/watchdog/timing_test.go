package watchdog

import (
	"strconv"
	"testing"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

func TestALateScriptsTasksHaveItsWholeLimitOnANodeThatHearsNothing(t *testing.T) {
	r := newRig(t, awaitsEnd)
	r.order.Task.Limit = int64(15 * time.Second)
	other := r.another(0)
	endpoint := other.standBy()
	time.Sleep(2 * time.Second)
	r.lead(endpoint)
	limit := r.state.Started + r.order.Task.Limit
	if end := other.awaitEnd(wire.Outcome_OUTCOME_TIMEOUT); end.Stopped < limit {
		t.Errorf("they were stopped with %v of the limit left", time.Duration(limit-end.Stopped))
	}
}

func TestNoWordOfALateScriptTakesANodePastItsWindow(t *testing.T) {
	order := &wire.StartShare{Window: &wire.Window{Closes: int64(4 * time.Second)}}
	w := &watchdog{order: order, state: &wire.ShareState{Ran: true, Started: int64(time.Second)}}
	if w.heed(&wire.Timing{Age: -int64(time.Hour)}, core.Time(time.Minute)); w.fence.Overtime != 3*time.Second {
		t.Errorf("it has %v more", w.fence.Overtime)
	}
}

func TestAJobsNodesFreezeTogetherInAnOutage(t *testing.T) {
	for _, scriptFirst := range []bool{true, false} {
		t.Run(strconv.FormatBool(scriptFirst), func(t *testing.T) {
			r := newRig(t, awaitsEnd)
			r.order.Fence = int64(Now().Add(10 * time.Second))
			other := r.another(0)
			r.lead(other.standBy())
			first, last := r, other
			if !scriptFirst {
				first, last = other, r
			}
			// The script's own renewal comes second, since it is then at once near its fence.
			fence := Now().Add(15 * time.Second)
			fences := map[*rig]core.Time{first: fence, last: fence.Add(patience + 15*time.Second)}
			other.scripts.Renew(&wire.Renewal{Share: r.order.Share, Fence: int64(fences[other])})
			other.scripts.Extend(&wire.ExtendShare{Share: r.order.Share, Lease: 1})
			other.await(func(s *wire.ShareState) bool { return s.Lease == 1 })
			r.scripts.Renew(&wire.Renewal{Share: r.order.Share, Fence: int64(fences[r])})
			last.await(func(s *wire.ShareState) bool { return s.FrozenAt > r.order.Fence })
			if late := core.Time(last.state.FrozenAt).Sub(fence); late < 0 || late > 5*time.Second {
				t.Errorf("the other froze %v later", late)
			}
			last.renew(time.Hour, 0)
			last.await(func(s *wire.ShareState) bool { return s.FrozenAt == 0 })
		})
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
