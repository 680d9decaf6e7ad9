package parent

import (
	"fmt"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/knownbug"
	"tutti/internal/contract/wire"
)

// serviceGoing has given go to a workflow with a model on a, and a service on b.
func serviceGoing(t *testing.T) *rig {
	r, s := newRig(t), spec("a", "b")
	for _, piece := range s.Pieces {
		piece.Script = &tuttiv1.Script{Text: "true"}
	}
	s.Pieces[1].Service, s.Pieces[1].Name, s.Pieces[0].Needs = true, "db", []string{"db"}
	r.decided(s)
	r.until(98)
	r.report(a, ready(a))
	r.report(b, ready(b))
	r.until(100)
	return r
}

// endTogether returns the workflow whose service is dated to fail 3 ms before its model completes.
func endTogether(t *testing.T, code int32) *tuttiv1.Summary {
	r, service := serviceGoing(t), stopped(b, failed, 104.997, 0)
	service.Pieces[0].ExitCode = code
	r.until(130)
	r.report(b, service)
	r.report(a, stopped(a, completed, 105, 0))
	return r.job().Summary
}

func TestKnownAServiceThatFailsAsItsModelHangsUpFailsTheWorkflow(t *testing.T) {
	var wrong error
	if job := endTogether(t, 1); job.State != tuttiv1.State_STATE_COMPLETED {
		wrong = fmt.Errorf("it is %v: %s", job.State, job.Reason)
	}
	knownbug.Expect(t, "a service that fails as its model ends", wrong)
}

func TestAServiceThatCrashesJustBeforeItsModelEndsFailsTheWorkflow(t *testing.T) {
	if job := endTogether(t, 139); job.State != tuttiv1.State_STATE_FAILED {
		t.Errorf("it is %v", job)
	}
}

func TestATimeoutAfterALateCueToARestartedScriptIsALoss(t *testing.T) {
	for until, want := range map[int64]tuttiv1.State{0: tuttiv1.State_STATE_WAITING, at(115): tuttiv1.State_STATE_WAITING, at(106): tuttiv1.State_STATE_TIMEOUT} {
		r, model, service := serviceGoing(t), stopped(a, timedOut, 120, 0), stopped(b, timedOut, 120, 0)
		service.Pieces[0].Ready, service.Pieces[0].ReadyAt = true, at(100)
		model.Pieces[0].BegunAt, model.Pieces[0].Changes = at(100), &wire.Changes{WaitsAgain: until == 0, WaitedFrom: at(105), WaitedUntil: until}
		r.until(130)
		r.report(a, model)
		r.report(b, service)
		r.wantSummary(r.job().Summary, want, "")
	}
}
