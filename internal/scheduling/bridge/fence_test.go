package bridge

import (
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/coretest"
	"tutti/internal/contract/wire"
)

// guard has a node's guard call, and returns the answer.
func (f *flown) guard(node string, swept bool) *wire.PilotOrders {
	return coretest.Call(f.Bridge, "", &wire.PilotCall{Token: f.call.Token, Guard: node, Swept: swept}).Response.(*wire.PilotOrders)
}

// giveUpSecondNode has Slurm end the job without n1.
func (f *flown) giveUpSecondNode() {
	j := f.slurm.job(f.pilot)
	f.slurm.state.Nodes[1].Down = true
	j.State, j.Verdict, j.End = Over, nodeFailure, f.env.Time
}

// endUnswept ends the script, with no word from the guard of n1, which empties that within a minute.
func (f *flown) endUnswept(outcome wire.Outcome) {
	f.call.Share.Lease = int64(time.Hour)
	f.book.find(1000, 1).lease = int64(time.Hour)
	f.pass(1)
	f.endScript(outcome, 0)
	f.call.Swept, f.call.Findings = false, &wire.Findings{Silent: "n1", Lingers: int64(time.Minute)}
	f.pass(1)
}

func (f *flown) wantFence(unheard, when string) {
	f.Helper()
	if piece := f.piece(); piece.Ended == 0 || piece.Unheard != unheard || (piece.Fence != 0) != (unheard != "") {
		f.Fatalf("%s the piece is %v, want a fence for %q", when, piece, unheard)
	}
}

// emptyings are the ways in which n1 comes to be known as empty.
var emptyings = map[string]func(*flown){
	"its guard's word": func(f *flown) { f.guard("n1", true); f.pass(2) },
	"its return":       func(f *flown) { f.slurm.state.Nodes[1].Down = false; f.pass(10) },
	"an admin's word":  func(f *flown) { coretest.Call(f.Bridge, "", &tuttiv1.DrainRequest{Nodes: "n1", Dead: true}); f.pass(1) },
	"the fence":        func(f *flown) { f.pass(40) },
}

func TestEveryOutcomeWaitsUntilEachNodeIsKnownToBeEmpty(t *testing.T) {
	for outcome := completed; outcome <= wire.Outcome_OUTCOME_REQUEUED; outcome++ {
		for story, empty := range emptyings {
			f := started(t)
			f.endUnswept(outcome)
			f.giveUpSecondNode()
			f.pass(15)
			f.changeLeader()
			f.pass(15)
			f.wantFence("n1", "after "+outcome.String())
			empty(f)
			f.wantFence("", "after "+story)
		}
	}
}

func TestAGuardWithTasksOutweighsSlurmsWordThatItsNodeIsInService(t *testing.T) {
	f := started(t)
	if orders := f.guard("n1", true); orders.Kill != 0 || orders.Dismissed {
		t.Errorf("while its script may begin another step, a guard is told %v", orders)
	}
	f.endUnswept(nodeFailure)
	f.giveUpSecondNode()
	f.slurm.state.Nodes[1].Down = false
	for range 20 {
		if f.pass(1); f.guard("n1", false).Kill == 0 {
			t.Fatal("the guard is not told that the piece is over")
		}
	}
	f.wantFence("n1", "with tasks on n1")
	f.pass(10)
	f.wantFence("", "with its guard gone")
}

func TestACancelledPieceWhosePilotIsSilentHasAFenceThatNoGuardLifts(t *testing.T) {
	f := started(t)
	f.silent, f.slurm.state.Nodes[0].Down = true, true
	f.say(&wire.ToChild{Body: &wire.ToChild_Release{Release: &wire.Release{Job: 1000, Attempt: 1, Outcome: wire.Outcome_OUTCOME_CANCELLED}}})
	f.pass(20)
	f.guard("n0", true)
	f.pass(2)
	f.wantFence("n0", "with its script unheard")
}

// stagingIn returns a rig whose pilot has been told to run a prepare command.
func stagingIn(t *testing.T) *flown {
	f, part := &flown{rig: newRig(t)}, partOf(1000, 2)
	part.Pieces[0].PrepareLimit = 290
	f.commit(part, 375)
	f.book.standing[1000].row.Tasks[0].PrepareLimit = int64(290 * time.Second)
	f.reachGate()
	if f.pass(3); !f.wasToldToStage() {
		t.Fatal("the pilot was not told to stage in")
	}
	f.call.Staging = &wire.Staging{}
	f.pass(1)
	return f
}

func (f *flown) wasToldToStage() bool { return f.lastOrders().GetStage() != nil }

func TestAnAttemptLingersUntilItsAbandonedStageInHasStopped(t *testing.T) {
	for story, empty := range emptyings {
		f := stagingIn(t)
		f.slurm.state.Nodes[1].Down = true
		f.release()
		f.pass(5)
		f.changeLeader()
		if f.pass(15); f.report().Phase != wire.Phase_PHASE_ENDED || !f.report().Lingers {
			t.Fatalf("the report is %v", f.report())
		}
		if empty(f); f.report().Lingers {
			t.Errorf("it lingers after %s", story)
		}
	}
}

func TestAPilotOnOtherNodesStagesInOnlyOnceTheLastOneHasStopped(t *testing.T) {
	f := stagingIn(t)
	old := f.call.Token
	f.giveUpSecondNode()
	f.pass(8)
	f.reachGate()
	f.slurm.job(f.pilot).Nodes, f.dismissed, f.answer = []int32{2, 3}, false, nil
	if f.pass(10); f.call.Token == old || f.wasToldToStage() {
		t.Fatal("a second stage-in may run beside the first")
	}
	coretest.Call(f.Bridge, "", &wire.PilotCall{Token: old, Guard: "n1", Swept: true})
	if f.pass(2); !f.wasToldToStage() {
		t.Error("the second stage-in does not begin")
	}
}

func TestNoStageInBeginsWhileTheLastAttemptsEpilogsMayRun(t *testing.T) {
	f, part := &flown{rig: newRig(t)}, partOf(1000, 2)
	part.Pieces[0].PrepareLimit = 290
	f.commit(part, 375)
	repeatCommit := func(afterEpilogs bool) {
		f.say(&wire.ToChild{Body: &wire.ToChild_Commit{Commit: &wire.Commit{Job: 1000, Attempt: 1, Revision: 1, AfterEpilogs: afterEpilogs}}})
	}
	repeatCommit(true)
	f.book.standing[1000].row.Tasks[0].PrepareLimit = int64(290 * time.Second)
	f.reachGate()
	if f.pass(3); f.wasToldToStage() || !f.report().AfterEpilogs {
		t.Fatalf("its orders are %v, and its report is %v", f.lastOrders(), f.report())
	}
	repeatCommit(false)
	if f.pass(3); !f.wasToldToStage() || f.report().AfterEpilogs {
		t.Errorf("its orders are %v, and its report is %v", f.lastOrders(), f.report())
	}
}

func TestPartnersAreStoppedWhileSlurmClearsUpAfterAPilotThatWasKilled(t *testing.T) {
	for code, stopped := range map[int32]bool{137: true, 0: false} {
		f := started(t)
		j := f.slurm.job(f.pilot)
		f.silent, j.State, j.ExitCode = true, Completing, code
		if f.pass(int(core.SilenceShown.Seconds())); (f.piece().Outcome != 0) != stopped {
			t.Errorf("after an exit with %d the piece is %v", code, f.piece())
		}
	}
}

// A sharedFolder is a Machine that finds one receipt, or none.
type sharedFolder struct {
	Machine
	end *wire.ShareState
}

func (m *sharedFolder) FindReceipt(*wire.Receipt) *wire.Receipt {
	if m.end == nil {
		return &wire.Receipt{Finding: wire.Finding_FINDING_NONE}
	}
	return &wire.Receipt{Finding: wire.Finding_FINDING_FOUND, Exit: m.end}
}

func TestNoFenceOfAnUnheardScriptIsLiftedBeforeALookForItsReceipt(t *testing.T) {
	for story, lift := range map[string]func(*flown){
		"its node's return": func(f *flown) { f.slurm.state.Nodes[0].Down = false },
		"an admin's word":   func(f *flown) { coretest.Call(f.Bridge, "", &tuttiv1.DrainRequest{Nodes: "n0", Dead: true}) },
		"its fence":         func(*flown) {},
	} {
		for _, want := range []wire.Outcome{completed, nodeFailure} {
			f, folder := started(t), &sharedFolder{}
			f.UseMachine(folder)
			f.book.find(1000, 1).row.Tasks[0].Script = &tuttiv1.Script{Text: "true"}
			f.loseFirstNode()
			f.pass(12)
			if want == completed {
				folder.end = &wire.ShareState{Phase: wire.ShareState_PHASE_ENDED, Ran: true, Outcome: completed, Ended: int64(20 * time.Second)}
			}
			lift(f)
			f.pass(60)
			for _, m := range f.heard {
				if runs := m.GetReport().GetPieces(); runs != nil && runs[0].Ended != 0 && runs[0].Fence == 0 && runs[0].Outcome != want {
					t.Fatalf("after %s the parent heard %v, want %v", story, runs[0], want)
				}
			}
			if f.piece().Fence != 0 {
				t.Errorf("after %s the piece is %v", story, f.piece())
			}
		}
	}
}

func TestAnAdminsWordCountsThoughThePieceHasYetToEnd(t *testing.T) {
	f := started(t)
	f.silent, f.slurm.state.Nodes[0].Down, f.slurm.job(f.pilot).State = true, true, Completing
	f.pass(2)
	coretest.Call(f.Bridge, "", &tuttiv1.DrainRequest{Nodes: "n0", Dead: true})
	f.pass(2)
	f.changeLeader()
	f.loseFirstNode()
	f.pass(12)
	f.wantFence("", "with its first node declared dead")
}
