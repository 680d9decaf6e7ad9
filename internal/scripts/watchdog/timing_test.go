package watchdog

import (
	"net"
	"strconv"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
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

// outOfReach returns an endpoint's twin that never answers.
func (r *rig) outOfReach(endpoint *wire.Endpoint) *wire.Endpoint {
	mute, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		r.Fatal(err)
	}
	r.Cleanup(func() { mute.Close() })
	endpoint = proto.CloneOf(endpoint)
	endpoint.Address = mute.Addr().String()
	return endpoint
}

func TestANodeThatStandsByOutwaitsAScriptThatFrozeFirst(t *testing.T) {
	for _, cut := range []bool{false, true} {
		t.Run(strconv.FormatBool(cut), func(t *testing.T) {
			r := newRig(t, awaitsEnd)
			// The limit lies between the two fences.
			r.order.Fence, r.order.Task.Limit = int64(Now().Add(10*time.Second)), int64(25*time.Second)
			other := r.another(0)
			endpoint := other.standBy()
			if cut {
				endpoint = r.outOfReach(endpoint)
			}
			r.lead(endpoint)
			other.renew(75*time.Second, 0)
			other.scripts.Extend(&wire.ExtendShare{Share: r.order.Share, Lease: 1})
			other.await(func(s *wire.ShareState) bool { return s.Lease == 1 })
			r.renew(15*time.Second, 0)
			r.await(func(s *wire.ShareState) bool { return s.FrozenAt > r.order.Fence })
			time.Sleep(core.Time(r.state.Started + r.order.Task.Limit).Add(time.Second).Sub(Now()))
			for _, node := range []*rig{other, r} {
				node.renew(time.Hour, time.Hour)
				node.await(func(s *wire.ShareState) bool { return s.FrozenAt == 0 })
			}
			if other.state.Stopped != 0 || r.state.Stopped != 0 {
				t.Errorf("the script has time in hand, and they are %v and %v", r.state, other.state)
			}
		})
	}
}

func TestALateScriptsTasksHaveItsWholeLimitOnANodeThatIsCutOff(t *testing.T) {
	r := newRig(t, awaitsEnd)
	r.order.Task.Limit = int64(15 * time.Second)
	other := r.another(0)
	endpoint := other.standBy()
	time.Sleep(2 * time.Second)
	r.lead(r.outOfReach(endpoint))
	if left := r.state.Started + r.order.Task.Limit - other.awaitEnd(wire.Outcome_OUTCOME_TIMEOUT).Stopped; left > 0 {
		t.Errorf("they were stopped with %v of the limit left", time.Duration(left))
	}
}

func TestAScriptWhoseTasksMayBeFrozenHasNotTimedOut(t *testing.T) {
	for fence, want := range map[time.Duration]string{time.Minute: jobspec.CutShort, time.Hour: ""} {
		t.Run(fence.String(), func(t *testing.T) {
			r := newRig(t, awaitsEnd)
			r.order.Fence, r.order.Task.Limit = int64(Now().Add(30*time.Second)), int64(5*time.Second)
			r.lead(&wire.Endpoint{Trouble: "it is out of reach"})
			r.renew(fence, 0)
			if end := r.await(func(s *wire.ShareState) bool { return s.Stopped != 0 }); end.Detail != want || jobspec.Lost(end.Outcome) != (want != "") {
				t.Errorf("it ended as %v", end)
			}
		})
	}
}
