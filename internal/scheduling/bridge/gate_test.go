package bridge

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/pilot"
)

// nextNodes returns the nodes that a new workflow's hold gets.
func (r *rig) nextNodes(job uint64, user string, nodes int32) string {
	part := partOf(job, nodes)
	part.User = user
	if !r.hold(part, float64(r.quote(part).Estimate-int64(zero))/1e9) {
		r.Fatal("the hold was refused")
	}
	defer r.say(&wire.ToChild{Body: &wire.ToChild_Abort{Abort: &wire.Abort{Job: job, Attempt: 1, Revision: 1}}})
	return r.book.standing[job].row.Tentative.Reservation.Nodes[0]
}

func TestNodeThatCannotLaunchIsNamedAndAvoided(t *testing.T) {
	for _, test := range []struct {
		strike       func(*flown)
		reason, next string
	}{
		{func(f *flown) {
			j := f.slurm.job(f.pilot)
			j.State, j.ExitCode, f.silent = Over, pilot.ExitNoFolder, true
			f.pass(2)
		}, "temporary folder on n0", "n[1-2]"},
		{func(f *flown) {
			f.call.Ready, f.call.Missing = false, "n1"
			f.pass(80)
		}, "no word from n1", "n[0,2]"},
	} {
		f := atGate(t)
		test.strike(f)
		if given, shown := f.report().Reason, f.quote(partOf(1000, 2)).Reason; !strings.Contains(given, test.reason) || !strings.Contains(shown, test.reason) {
			t.Errorf("the start was given up for %q, and the workflow waits for %q; want %q", given, shown, test.reason)
		}
		f.pass(2)
		got := fmt.Sprintln(f.nextNodes(2000, "ann", 2), f.nextNodes(3000, "bob", 2), f.nextNodes(4000, "ann", 4))
		if want := test.next + " n[0-1] n[0-3]\n"; got != want {
			t.Errorf("the owner, another user, and the owner with no choice get %s, want %s", got, want)
		}
	}
}

func TestJobThatSlurmNeverStartedIsNotBlamedOnANode(t *testing.T) {
	f := atGate(t)
	j := f.slurm.job(f.pilot)
	j.State, j.First, j.Reason, f.silent = Over, "", "BadConstraints", true
	f.pass(2)
	if reason := f.report().Reason; !strings.Contains(reason, "without starting it (BadConstraints)") {
		t.Errorf("the start was given up for %q", reason)
	}
}

func TestNodeThatFailsALaunchAfterGoIsAvoided(t *testing.T) {
	f := started(t)
	f.endScript(wire.Outcome_OUTCOME_NOT_STARTED, 0)
	f.call.Share.Unfit = "no space left on device"
	f.pass(2)
	f.slurm.job(f.pilot).State = Over
	f.pass(2)
	if got := f.nextNodes(2000, "ann", 2); got != "n[1-2]" {
		t.Errorf("the next hold is on %s", got)
	}
}

func TestProbeIsNoWiderThanAPiece(t *testing.T) {
	part := partOf(1000, 2)
	part.Pieces = append(part.Pieces, &tuttiv1.Piece{Cluster: "a", Nodes: 1})
	if size := probesFor(part)[0].Size; size != 2 {
		t.Errorf("the probe asks for %d nodes", size)
	}
}

func TestPieceThatIsTooNarrowForThePartitionIsRefused(t *testing.T) {
	r := newRig(t)
	r.slurm.state.MinNodes = 2
	r.until(11)
	if q := r.quote(partOf(1000, 1)); !q.Refused {
		t.Errorf("the quote is %v", q)
	}
}

func TestOnlyALimitThatACrashHasUndoneIsProlongedAgain(t *testing.T) {
	f := started(t)
	j := f.slurm.job(f.pilot)
	j.End, j.Limit = at(120), 2*time.Minute
	f.pass(3)
	f.wantDone("")
	j.End, j.Limit = at(60), time.Minute
	f.pass(3)
	f.wantDone(fmt.Sprint("prolong ", f.pilot))
}

func TestAProbeAsksForTheGPUsOfItsPiece(t *testing.T) {
	part := partOf(1000, 2)
	part.Pieces[0].Gpus = 4
	if probe := probesFor(part)[0]; probe.GPUs != 4 || probe.Label == probesFor(partOf(1000, 2))[0].Label {
		t.Errorf("the probe is %+v", probe)
	}
}

func TestAProbeGivesWayToItsOwnersPilot(t *testing.T) {
	r := newRig(t)
	r.slurm.mostJobs = 1
	r.commit(partOf(1000, 2), 75)
	r.until(20)
	r.wantDone("reserve 1000-1-1 n[0-1] from 0, submit 1000-1-1-0")
}

func TestAPilotThatGivesUpSinceACrashHasLostItsJobCostsNoStart(t *testing.T) {
	f := atGate(t)
	f.slurm.away = true
	f.endScript(wire.Outcome_OUTCOME_NOT_STARTED, 0)
	f.call.Share.Detail = "its guards ended"
	f.pass(1)
	f.slurm.away, f.silent, f.slurm.state.Jobs = false, true, nil
	f.slurm.did = nil
	if f.pass(3); f.lostStart() != nil {
		t.Fatal(f.lostStart())
	}
	f.wantDone("submit 1000-1-1-0r")
}
