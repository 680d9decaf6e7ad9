package child

import (
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/lobby"
)

// loseNode fails a03 under whatever runs there, and mends it.
func (r *rig) loseNode(times int) {
	for range times {
		r.agent.SetDown([]string{"a03"}, true)
		r.mendNode(r.host.Time.Sub(zero).Seconds() + 1)
	}
}

func (r *rig) wantRunning(id uint64) {
	r.Helper()
	if got := r.summary(id); got.State != tuttiv1.State_STATE_RUNNING {
		r.Fatalf("want it running: %v", got)
	}
}

func TestAJobThatKeepsLosingNodesIsHeldUntilItIsReleased(t *testing.T) {
	r := newRig(t)
	id := r.submit(spec("u", 16, 1000, 1000))
	for range 2 {
		r.loseNode(lobby.MaxTries - 1)
		r.wantRunning(id)
		r.lead(r.site)
		r.loseNode(1)
		r.wantCause(id, tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES)
		if reason := r.summary(id).Reason; !strings.Contains(reason, "node a03 failed") {
			t.Errorf("the reason is %q", reason)
		}
		r.wantCode(0, "u", held(id, false))
		r.until(r.host.Time.Sub(zero).Seconds() + 1)
	}
}

func TestATaskThatIsHeldAfterItsTriesMakesWayForTheNext(t *testing.T) {
	r, s := newRig(t), spec("u", 16, 1000, 1000)
	s.Array = &tuttiv1.Array{Indices: "0-1", Throttle: 1}
	array := r.submit(s)
	r.loseNode(lobby.MaxTries)
	r.wantCause(jobspec.TaskID(array, 0), tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES)
	r.wantRunning(jobspec.TaskID(array, 1))
}

func TestAnOrderThatComesTooLateCostsNoTry(t *testing.T) {
	r := newRig(t)
	blocker := r.submit(spec("u", 16, 1000, 1000))
	id := r.submit(spec("u", 16, 1000, 1000))
	r.cancelJob(r.jobs.get(blocker), "")
	// Each order is on its way for longer than its window, as when the leader stalls.
	for r.findJob(id).Attempt <= 2*lobby.MaxTries && r.host.Time < zero.Add(time.Hour) {
		r.host.Settle(r.Child)
		r.host.Time = r.host.Time.Add(5 * time.Second)
		r.agentHost.Time = r.host.Time
		for _, sent := range r.host.Drain() {
			if sent.To == agentPeer {
				r.agent.Receive(agentPeer, sent.Message)
			}
		}
		r.agentHost.Settle(r.agent)
		for _, sent := range r.agentHost.Drain() {
			r.Receive(agentPeer, sent.Message)
		}
	}
	r.settle()
	if r.wantRunning(id); r.findJob(id).Attempt <= 2*lobby.MaxTries {
		t.Errorf("too few orders were late: %v", r.findJob(id))
	}
}
