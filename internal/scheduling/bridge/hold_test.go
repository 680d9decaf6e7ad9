package bridge

import (
	"errors"
	"strings"
	"testing"

	"tutti/internal/contract/wire"
)

func TestCommitIsReportedOnceSlurmHasSavedIt(t *testing.T) {
	r := newRig(t, running(1, 600, 0, 1, 2, 3))
	r.commit(partOf(1000, 2), 675)
	r.wantDone("reserve 1000-1-1 n[0-1] from 600")
	r.until(4)
	// A crash loses it, so the count begins again.
	r.slurm.state.Reservations = nil
	r.until(10)
	r.wantDone("reserve 1000-1-1 n[0-1] from 600")
	if report := r.report(); report.Revision != 0 || report.Tentative != 1 || report.Lasting {
		t.Fatalf("5 s after the repair, the report is %v", report)
	}
	r.until(11)
	if report := r.report(); report.Revision != 1 || report.Phase != wire.Phase_PHASE_COMMITTED {
		t.Fatalf("6 s after the repair, the report is %v", report)
	}
}

func TestHoldThatSlurmRefusesIsRefused(t *testing.T) {
	r := newRig(t)
	r.slurm.refusal = errors.New("requested nodes are busy")
	if r.hold(partOf(1000, 2), 75) || last(r, (*wire.ToParent).GetHeld) == nil || len(r.book.holds) > 0 {
		t.Errorf("the parent heard %v", r.heard)
	}
}

func TestHoldGoesIfItDelaysAHigherJob(t *testing.T) {
	r := newRig(t, running(1, 600, 0, 1), running(2, 200, 2, 3), pending(3, 2, 900, 200, 2, 3), pending(4, 2, 3600, 600, 0, 1))
	r.commit(partOf(1000, 2), 1100+60+75)
	r.wantDone("reserve 1000-1-1 n[2-3] from 1160")
	r.until(29)
	// The next pass gives the first job other nodes, and the second cannot have those that are held.
	*r.slurm.job(3), *r.slurm.job(4) = pending(3, 2, 900, 200, 0, 1), pending(4, 2, 3600, 1100, 0, 1)
	r.slurm.job(1).End, r.slurm.job(2).End = at(200), at(600)
	r.until(31)
	if report := r.report(); report.Phase != wire.Phase_PHASE_ENDED || !strings.Contains(report.Reason, "job 4") {
		t.Fatalf("the report is %v", report)
	}
	r.wantDone("unreserve 1000-1-1")
	if q := r.quote(partOf(1000, 2)); q.Turn {
		t.Error("it was offered another hold before Slurm had planned without the first")
	}
	back := &wire.Hold{Part: partOf(1000, 2), Attempt: 2, Revision: 1, Start: int64(at(1300)), Tasks: []*wire.Task{{}}, FallsBack: true}
	r.say(&wire.ToChild{Body: &wire.ToChild_Hold{Hold: back}})
	if last(r, (*wire.ToParent).GetHeld).GetOk() {
		t.Error("it fell back on an earlier promise, in the same job's way")
	}
}

func TestHoldGoesIfAHigherJobTurnsOutToNeedItsNodes(t *testing.T) {
	r := newRig(t, running(1, 600, 0, 1, 2, 3), pending(3, 1, 3600, 0))
	r.commit(partOf(1000, 3), 675)
	r.wantDone("reserve 1000-1-1 n[1-3] from 600")
	r.slurm.job(1).Nodes = []int32{1, 2, 3}
	*r.slurm.job(3) = pending(3, 1, 3600, 780, 3)
	r.slurm.job(3).Named = true
	r.until(2)
	if report := r.report(); report.Phase != wire.Phase_PHASE_ENDED || !strings.Contains(report.Reason, "job 3") {
		t.Fatalf("the report is %v", report)
	}
}

func TestHoldStaysIfItOnlyAddsSecondsToADrift(t *testing.T) {
	r := newRig(t, running(1, 600, 0, 1), running(2, 650, 2, 3), pending(3, 2, 900, 600, 0, 1))
	r.commit(partOf(1000, 2), 650+75)
	// The job before it is given more time. It could have the held nodes 20 s sooner than its own.
	r.slurm.job(1).End = at(670)
	*r.slurm.job(3) = pending(3, 2, 900, 720, 0, 1)
	r.until(31)
	if report := r.report(); report.Phase != wire.Phase_PHASE_COMMITTED {
		t.Fatalf("the report is %v", report)
	}
}

func TestHoldStaysIfAHigherJobIsDelayedByAnother(t *testing.T) {
	r := newRig(t, running(1, 600, 0, 1, 2, 3), pending(3, 2, 3600, 600, 0, 1))
	r.commit(partOf(1000, 2), 675)
	// An admin takes every node from just after the hold.
	r.slurm.state.Reservations = append(r.slurm.state.Reservations, Reservation{From: at(750), Until: at(800), Nodes: []int32{0, 1, 2, 3}})
	r.slurm.job(3).Start = at(800)
	r.until(31)
	if report := r.report(); report.Phase != wire.Phase_PHASE_COMMITTED {
		t.Fatalf("the report is %v", report)
	}
}

func TestDownNodeIsReplacedAndTheStartIsKept(t *testing.T) {
	r := newRig(t, running(1, 600, 0, 1, 2, 3))
	r.commit(partOf(1000, 3), 675)
	r.until(10)
	r.wantDone("reserve 1000-1-1 n[0-2] from 600")
	r.slurm.state.Nodes[1].Down = true
	r.until(12)
	r.wantDone("unreserve 1000-1-1, reserve 1000-1-2 n[0,2-3] from 600, reserve 1000-1-2-twin n[0,2-3] from 600")
	if report := r.report(); report.Phase != wire.Phase_PHASE_COMMITTED {
		t.Fatalf("the report is %v", report)
	}
	r.slurm.state.Nodes[0].Drained = true
	r.until(14)
	if report := r.report(); report.Reason != "its node n0 is drained" {
		t.Fatalf("with no node to spare, the report is %v", report)
	}
}

func TestNodesThatSlurmHasYetToHearFromCostNoStart(t *testing.T) {
	r := newRig(t, running(1, 600, 0, 1, 2, 3))
	r.commit(partOf(1000, 3), 675)
	r.until(10)
	r.slurm.did = nil
	hush := func(unheard bool, nodes ...int) {
		for _, n := range nodes {
			r.slurm.state.Nodes[n].Down, r.slurm.state.Nodes[n].Unheard = unheard, unheard
		}
	}
	hush(true, 0, 1, 2, 3)
	r.until(540)
	if r.wantDone(""); r.report().Phase != wire.Phase_PHASE_COMMITTED {
		t.Fatalf("the report is %v", r.report())
	}
	hush(false, 0, 2, 3)
	r.until(545)
	r.wantDone("unreserve 1000-1-1, reserve 1000-1-2 n[0,2-3] from 600, reserve 1000-1-2-twin n[0,2-3] from 600")
}

func TestOnlyWhatHasALabelAndNoUseIsRemoved(t *testing.T) {
	r := newRig(t, running(1, 600, 0), pending(2, 4, 60, 600, 0, 1, 2, 3))
	r.commit(partOf(1000, 1), 75)
	r.wantDone("reserve 1000-1-1 n1 from 0, submit 1000-1-1-0")
	r.slurm.state.Reservations = append(r.slurm.state.Reservations,
		Reservation{From: at(5000), Until: at(6000), Nodes: []int32{3}}, Reservation{Label: "7000-1-1", From: at(900), Until: at(1000), Nodes: []int32{3}})
	r.slurm.state.Jobs = append(r.slurm.state.Jobs,
		Job{ID: 50, Label: "7000-1-1-0", User: "ann"}, Job{ID: 51, Label: "1000-1-1-0", User: "eve", State: Running, End: at(60), Nodes: []int32{2}})
	r.until(3)
	r.wantDone("cancel 50, cancel 51, unreserve 7000-1-1")
}

func TestLeaderThatCannotSaveChangesNothing(t *testing.T) {
	r := newRig(t)
	r.env.DiskStalled = true
	r.slurm.state.Reservations = []Reservation{{Label: "7000-1-1", From: at(900), Until: at(1000), Nodes: []int32{3}}}
	r.until(60)
	r.wantDone("")
	r.env.DiskStalled = false
	r.until(61)
	r.wantDone("unreserve 7000-1-1")
}

func TestHoldOutlivesItsLinkOnlyByTheLease(t *testing.T) {
	r := newRig(t, running(1, 600, 0, 1, 2, 3))
	r.commit(partOf(1000, 2), 675)
	r.Disconnected(parent)
	r.until(20)
	r.Bridge = New(r.env, r.site, 1, r.slurm)
	r.env.Restart(t, r.Bridge)
	r.until(24)
	r.wantDone("reserve 1000-1-1 n[0-1] from 600")
	r.until(25)
	r.wantDone("unreserve 1000-1-1")
}

func TestThePulseOfABridgeThatIsCutOffEndsWithTheLease(t *testing.T) {
	r := newRig(t, running(1, 600, 0, 1, 2, 3))
	r.commit(partOf(1000, 2), 675)
	r.Disconnected(parent)
	for _, now := range []float64{12, 24.7} {
		if r.until(now); r.slurm.aliveUntil != at(25) {
			t.Errorf("after %g s the reaper would wait until %v", now, r.slurm.aliveUntil.Sub(zero))
		}
	}
	r.Connected(parent)
	if r.until(24.7); r.slurm.aliveUntil != at(24.7).Add(pulseLife) {
		t.Errorf("with the parent back, the reaper would wait until %v", r.slurm.aliveUntil.Sub(zero))
	}
}

func TestFailureOfAPulseIsForgottenOnceNoneIsNeeded(t *testing.T) {
	r := newRig(t)
	r.slurm.pulseRefusal = errors.New("job 7 is no longer the bridge's")
	r.commit(partOf(1000, 2), 75)
	if r.until(5); r.clerk.pulseFailure == nil {
		t.Fatal("no pulse has failed")
	}
	r.say(&wire.ToChild{Body: &wire.ToChild_Release{Release: &wire.Release{Job: 1000, Attempt: 1, Outcome: wire.Outcome_OUTCOME_CANCELLED}}})
	if r.until(120); r.clerk.pulseFailure != nil {
		t.Errorf("it still warns: %v", r.clerk.pulseFailure)
	}
}

func TestAHoldKeepsClearOfARepeatThatIsNotYetListed(t *testing.T) {
	r := newRig(t)
	r.slurm.state.Reservations = hourly(0, 1)
	r.until(11)
	part := partOf(1000, 2)
	part.Begin = int64(at(7400))
	r.commit(part, 7400)
	r.wantDone("reserve 1000-1-1 n[2-3] from 7325")
	r.slurm.state.Reservations = append(r.slurm.state.Reservations, hourly(2, 3)...)
	if r.until(25); r.report().Phase != wire.Phase_PHASE_ENDED {
		t.Errorf("under a new reservation the report is %v", r.report())
	}
}
