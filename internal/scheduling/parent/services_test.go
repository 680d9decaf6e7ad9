package parent

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"tutti/api/tuttiv1"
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

func TestAServiceMayFailAsItsModelHangsUp(t *testing.T) {
	for when, want := range map[float64]tuttiv1.State{104.997: tuttiv1.State_STATE_COMPLETED, 104.5: tuttiv1.State_STATE_FAILED} {
		for seed := range uint64(20) {
			t.Run(fmt.Sprint(when, " ", seed), func(t *testing.T) {
				r := serviceGoing(t)
				r.until(130)
				r.hearInAnyOrder(rand.New(rand.NewPCG(seed, 0)), map[int]*wire.Report{a: stopped(a, completed, 105, 0), b: stopped(b, failed, when, 0)})
				r.wantSummary(r.job().Summary, want, "")
			})
		}
	}
}

func TestAServiceThatCrashesJustBeforeItsModelEndsFailsTheWorkflow(t *testing.T) {
	for code, want := range map[int32]tuttiv1.State{139: tuttiv1.State_STATE_FAILED, 141: tuttiv1.State_STATE_COMPLETED} {
		r, service := serviceGoing(t), stopped(b, failed, 104.997, 0)
		service.Pieces[0].ExitCode = code
		r.until(130)
		r.report(b, service)
		r.report(a, stopped(a, completed, 105, 0))
		r.wantSummary(r.job().Summary, want, "")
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
