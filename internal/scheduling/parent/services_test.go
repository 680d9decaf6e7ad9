package parent

import (
	"errors"
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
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

func TestAServiceThatFailsAsItsModelHangsUpHasTheWorkflowHeld(t *testing.T) {
	for _, code := range []int32{1, 141, 255} {
		if job := endTogether(t, code); job.Cause != tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES || !strings.Contains(job.Reason, "just as the other pieces completed") {
			t.Errorf("after exit code %d it is %v", code, job)
		}
	}
}

func TestKnownAServiceThatFailsAsItsModelHangsUpKeepsTheWorkflowFromCompleting(t *testing.T) {
	var wrong error
	if job := endTogether(t, 1); job.State != tuttiv1.State_STATE_COMPLETED {
		wrong = errors.New(job.Reason)
	}
	knownbug.Expect(t, "F25", wrong)
}

func TestAPieceThatFailsInACutFromItsPartnerIsHeldUnlessThatWasLost(t *testing.T) {
	for name, partner := range map[string]*wire.Report{
		"unharmed": released(stopped(b, failed, 112, 0)), "lost": stopped(b, wire.Outcome_OUTCOME_NODE_FAILURE, 105, 0),
	} {
		r, model := serviceGoing(t), stopped(a, failed, 110, 0)
		model.Pieces[0].ExitCode, model.Pieces[0].CutFrom = 1, []int32{1}
		r.until(130)
		r.report(a, model)
		r.report(b, partner)
		if job := r.job(); job.Ended != 0 || (job.Summary.Cause == tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES) != (name == "unharmed") {
			t.Errorf("with a partner that was %s, it is %v", name, job.Summary)
		}
	}
}

func TestKnownAFailureIsHeldForACutFromAPieceThatHadCompleted(t *testing.T) {
	r, model := serviceGoing(t), stopped(a, failed, 118, 0)
	model.Pieces[0].ExitCode, model.Pieces[0].CutFrom = 3, []int32{1}
	r.until(130)
	r.report(b, stopped(b, completed, 101, 0))
	r.report(a, model)
	var wrong error
	if job := r.job().Summary; job.State != tuttiv1.State_STATE_FAILED {
		wrong = errors.New(job.Reason)
	}
	knownbug.Expect(t, "T28-4", wrong)
}

func TestAModelHasAMomentToEndAfterItsServiceFails(t *testing.T) {
	r := serviceGoing(t)
	r.report(a, running(a, core.LeaseStep))
	r.until(101)
	r.report(b, stopped(b, failed, 101, 0))
	atOnce := r.job().Summary.Reason
	r.until(101.3)
	if later := r.job().Summary.Reason; strings.HasPrefix(atOnce, "stopping") || !strings.HasPrefix(later, "stopping") {
		t.Errorf("its reason is %q, and then %q", atOnce, later)
	}
}
