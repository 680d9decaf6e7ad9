package bridge

import (
	"testing"

	"tutti/internal/contract/wire"
)

func TestARestoredBridgeReportsOldReceiptsBeforeItLiftsItsFence(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		outcome wire.Outcome
		code    int32
		stopped bool
	}{{completed, 0, false}, {wire.Outcome_OUTCOME_REQUEUED, 0, false}, {wire.Outcome_OUTCOME_REQUEUED, 143, true}} {
		share := &wire.ShareState{Phase: wire.ShareState_PHASE_ENDED, Ran: true, Outcome: test.outcome, ExitCode: test.code, Killed: test.outcome != completed}
		r := started(t).restored(Job{ID: 7, Label: "2000-1-1-0-end", User: "ann", Receipt: &wire.PilotReceipt{Attempt: 1, Share: share}})
		r.until(60)
		r.wantDone("")
		news := last(r, (*wire.ToParent).GetJobNews)
		if p := news.GetOldPieces(); len(p) != 1 || p[0].Job != 2000 || p[0].Attempt != 1 || p[0].Stopped != test.stopped || !r.state.Fenced {
			t.Fatalf("after %+v the parent hears %v", test, news)
		}
		r.say(&wire.ToChild{Body: &wire.ToChild_JobNews{JobNews: news}})
		r.until(120)
		if r.wantDone("cancel 7"); r.state.Fenced {
			t.Error("the fence still stands")
		}
	}
}

func TestAnOldPilotIsAskedForAReceipt(t *testing.T) {
	t.Parallel()
	old := started(t)
	f := &flown{rig: old.restored(), call: old.call}
	f.endScript(completed, 0)
	if f.pass(1); !f.lastOrders().GetReceipt() {
		t.Errorf("it is told %v", f.lastOrders())
	}
}

func TestARestoredBridgeWaitsForAnOldPilotWithAnotherName(t *testing.T) {
	t.Parallel()
	r := started(t).restored()
	r.slurm.state.OthersPilots = []Job{{ID: 7, Label: "1000-1-1-0", State: Running}}
	r.until(2000)
	if r.wantDone(""); !r.state.Fenced {
		t.Fatal("the fence has gone while that runs")
	}
	r.slurm.state.OthersPilots = nil
	if r.until(2030); r.state.Fenced {
		t.Error("the fence outlasts it")
	}
}

func TestAnExitWithZeroInTheGraceOfARequeueIsReported(t *testing.T) {
	t.Parallel()
	f := started(t)
	f.say(&wire.ToChild{Body: &wire.ToChild_Release{Release: &wire.Release{Job: 1000, Attempt: 1, Outcome: wire.Outcome_OUTCOME_REQUEUED}}})
	f.pass(1)
	f.endScript(wire.Outcome_OUTCOME_REQUEUED, 0)
	f.call.Share.Killed, f.call.Share.Output = true, "run.out"
	f.pass(3)
	if f.wantEnd(wire.Outcome_OUTCOME_REQUEUED, "its exit"); !f.piece().ExitedWithZero {
		t.Errorf("the piece is %v", f.piece())
	}
}
