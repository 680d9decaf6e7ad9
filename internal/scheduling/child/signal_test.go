package child

import (
	"testing"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/coretest"
	"tutti/internal/scheduling/jobspec"
)

func TestNoSignalIsTakenThatANodeWhichIsAwayWouldMiss(t *testing.T) {
	const many = 4200
	for _, away := range []bool{false, true} {
		r := newRig(t)
		id, taken := r.submit(spec("u", 16, 100, 100)), 0
		if away {
			r.Disconnected(agentPeer)
		}
		for i := range int32(many) {
			answer := coretest.Call(r.Child, "admin", &tuttiv1.SignalRequest{Id: id, Signal: &tuttiv1.Signal{Number: 18 + i%2}})
			if r.settle(); answer.Err == nil {
				taken++
			}
		}
		kept := len(jobspec.SignalsAfter(r.fleet.Signals(r.jobs.get(id).runID()), 0))
		if away && (kept != taken || taken == 0) || !away && taken != many {
			t.Errorf("with away = %v, %d were taken and %d are kept", away, taken, kept)
		}
	}
}

func TestAnotherUserIsNotPermittedToRestartAPiece(t *testing.T) {
	r := newRig(t)
	request := &tuttiv1.SignalRequest{Id: r.submit(spec("u", 1, 100, 100)), Signal: &tuttiv1.Signal{Restart: true}}
	answer := coretest.Call(r.Child, "other", request)
	if r.settle(); connect.CodeOf(answer.Err) != connect.CodePermissionDenied {
		t.Error(answer.Err)
	}
}
