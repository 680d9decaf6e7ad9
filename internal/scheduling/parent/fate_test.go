package parent

import (
	"testing"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
)

func heldForZero(t *testing.T) *rig {
	r := scriptsGoing(t, false)
	r.until(230)
	r.report(a, doubtful())
	r.report(b, stopped(b, completed, 102, 0))
	r.failOver()
	r.open(a, doubtful())
	r.open(b)
	r.until(1000)
	r.wantState(tuttiv1.State_STATE_WAITING, "it exited with 0")
	return r
}

func TestAWorkflowWhoseScriptsExitedWithZeroCompletesOrIsHeld(t *testing.T) {
	r := heldForZero(t)
	r.report(a, stopped(a, completed, 103, 0))
	r.wantState(tuttiv1.State_STATE_COMPLETED, "")

	for _, started := range []int64{at(100), 0} {
		r, word := heldForZero(t), stopped(a, nodeFailure, 101, 0)
		word.Pieces[0].ExitedWithZero, word.Pieces[0].Started = true, started
		r.report(a, word)
		r.wantState(tuttiv1.State_STATE_WAITING, "it exited with 0")
		r.call("ann", &tuttiv1.UpdateRequest{Id: first, Settle: tuttiv1.State_STATE_COMPLETED})
		if job := r.job(); job.Summary.State != tuttiv1.State_STATE_COMPLETED || job.Attempt != 1 || len(r.losses) > 0 {
			t.Errorf("it is %v, with losses %v", job, r.losses)
		}
	}
}

func TestOnlyTheOwnerSettlesAJobAndOnlyAsCompletedOrFailed(t *testing.T) {
	r := heldForZero(t)
	for _, c := range []struct {
		user    string
		request *tuttiv1.UpdateRequest
		want    connect.Code
	}{
		{"bob", &tuttiv1.UpdateRequest{Settle: tuttiv1.State_STATE_FAILED}, connect.CodePermissionDenied},
		{"ann", &tuttiv1.UpdateRequest{Settle: tuttiv1.State_STATE_RUNNING}, connect.CodeInvalidArgument},
		{"ann", &tuttiv1.UpdateRequest{Settle: tuttiv1.State_STATE_FAILED, Held: new(false)}, connect.CodeInvalidArgument},
		{"ann", &tuttiv1.UpdateRequest{FreeTurn: true}, connect.CodeInvalidArgument},
	} {
		c.request.Id = first
		if err := r.call(c.user, c.request).Err; connect.CodeOf(err) != c.want {
			t.Errorf("%s asked %v, and got %v", c.user, c.request, err)
		}
	}
	r.wantState(tuttiv1.State_STATE_WAITING, "it exited with 0")
}

func TestACompletionThatMayNotBeOneStopsNoPartnerAndIsHeld(t *testing.T) {
	r, piece := scriptsGoing(t, false), stopped(a, completed, 102, 0)
	piece.Pieces[0].Untold = true
	r.until(103)
	r.report(b, running(b, 0))
	r.report(a, piece)
	if reason := r.job().Summary.Reason; reason != "" {
		t.Errorf("its reason is %q", reason)
	}
	r.report(b, stopped(b, completed, 103, 0))
	r.wantState(tuttiv1.State_STATE_WAITING, "may have completed")
}
