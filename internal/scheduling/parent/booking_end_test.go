package parent

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// bookingGoing brings a booking with scripts, which may not be requeued, to its go.
func bookingGoing(t *testing.T) *rig {
	r, s := newRig(t), spec("a", "b")
	s.Book, s.NoRequeue, s.Begin, s.Account = true, true, core.Time(at(100)).Seconds(), "beam"
	for _, piece := range s.Pieces {
		piece.Script = &tuttiv1.Script{Text: "true"}
	}
	r.call("bea", &tuttiv1.SubmitRequest{Spec: s})
	r.expect("a ask, b ask")
	r.quote(a, first, room(100, 10))
	r.quote(b, first, room(100, 10))
	r.answerHold(a, 1, true)
	r.answerHold(b, 1, true)
	r.report(a, reportIn(wire.Phase_PHASE_COMMITTED))
	r.report(b, reportIn(wire.Phase_PHASE_COMMITTED))
	r.until(98)
	r.report(a, ready(a))
	r.report(b, ready(b))
	return r
}

func TestABookingThatMayHaveCompletedWaitsForWordOfThat(t *testing.T) {
	for name, c := range map[string]struct {
		word   func(*rig)
		state  tuttiv1.State
		reason string
	}{
		"it had lasted": {func(r *rig) { r.report(a, stopped(a, completed, 103, 0)) }, tuttiv1.State_STATE_COMPLETED, ""},
		"it had failed": {func(r *rig) { r.report(a, stopped(a, nodeFailure, 101, 0)) }, tuttiv1.State_STATE_FAILED, "lost a node"},
		"it is released": {func(r *rig) {
			response[*tuttiv1.UpdateResponse](r, r.call("bea", &tuttiv1.UpdateRequest{Id: first, Held: new(false), Rerun: true}))
		}, tuttiv1.State_STATE_FAILED, "may not be requeued"},
	} {
		t.Run(name, func(t *testing.T) {
			r := bookingGoing(t)
			r.until(230)
			r.report(a, doubtful())
			r.report(b, stopped(b, completed, 102, 0))
			r.until(300)
			r.wantState(tuttiv1.State_STATE_WAITING, "cannot run again")
			if r.call("bea", &tuttiv1.UpdateRequest{Id: first, Held: new(false), Limit: new(5.0)}).Err == nil {
				t.Error("its limit was changed")
			}
			c.word(r)
			r.wantState(c.state, c.reason)
			if job := r.job(); job.Attempt != 1 || len(job.Runs) != 2 || job.Summary.Start == 0 {
				t.Errorf("its run is not on record: %v", job)
			}
		})
	}
}

func TestABookingThatCouldNotBeLaunchedSaysWhy(t *testing.T) {
	r := bookingGoing(t)
	r.until(101)
	for _, group := range []int{a, b} {
		report := over(group, nodeFailure, 100)
		run := report.Pieces[0]
		run.Started, run.ScriptUnstarted, run.CostsTry, run.Detail = 0, true, true, "its disk is full"
		r.report(group, report)
	}
	r.wantState(tuttiv1.State_STATE_FAILED, "its disk is full")
}
