package child

import (
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
)

// silentScript starts a job on both agents, and silences the one with its script. The other's share ends at a time.
func silentScript(t *testing.T, limit, end float64, outcome wire.Outcome) (*rig, uint64) {
	script := &obliging{}
	r := withTwoAgents(t, halved, script)
	job := spec("u", 16, limit, limit)
	job.Priority, job.Runtime, job.Pieces[0].Script = 1, nil, &tuttiv1.Script{Text: "true"}
	id, share := r.startOnBoth(job)
	script.state.Started, script.news = at(0), []*wire.ShareState{script.state}
	r.until(1)
	r.Disconnected(agentPeer)
	r.untilAlone(end)
	share.Phase, share.Outcome, share.Ended = wire.ShareState_PHASE_ENDED, outcome, at(end)
	r.tellAs(secondPeer, share)
	return r, id
}

func TestNoStartIsLostToNodesThatASilentScriptKeeps(t *testing.T) {
	r, _ := silentScript(t, 10, 10, wire.Outcome_OUTCOME_TIMEOUT)
	r.host.Sent = withoutMarks(r.host.Sent)
	part := r.partOf(1000, "v", 8, time.Minute)
	r.book(part, 1, 17)
	r.untilAlone(17)
	if h := r.Child.book.find(1000, 1); len(h.runs) == 0 {
		t.Errorf("it has no nodes at its start: %v", h.Row)
	}
}

func TestThePlanHasTheNodesThatASilentScriptKeepsFromItsFence(t *testing.T) {
	r, id := silentScript(t, 3600, 125, wire.Outcome_OUTCOME_NODE_FAILURE)
	r.untilAlone(130)
	fence := r.findJob(id).Fence
	r.cancelJob(r.jobs.get(id), "")
	r.leadAlone(r.site)
	r.hearSecondAgent()
	next := r.submit(spec("v", 8, 10, 10))
	r.untilAlone(600)
	if got := r.stored(next).Summary; got.State != tuttiv1.State_STATE_PENDING || int64(got.Start) != fence/int64(time.Second) {
		t.Errorf("with a fence at %d, the next job is %v", fence, got)
	}
	r.untilAlone(time.Duration(fence-at(0)).Seconds() + 1)
	if r.jobs.get(next).queued() {
		t.Error("it has not started after the fence")
	}
}
