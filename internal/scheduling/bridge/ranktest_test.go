package bridge

import (
	"testing"

	"tutti/internal/contract/wire"
)

func TestNoStartIsPromisedBeforeBackfillHasPlannedAroundItsHold(t *testing.T) {
	r := newRig(t, running(1, 600, 0, 1, 2, 3), pending(3, 1, 3600, 0))
	r.slurm.job(3).Eligible = at(-1)
	r.until(1)
	r.commit(partOf(1000, 3), 675)
	if r.until(25); r.report().Phase == wire.Phase_PHASE_COMMITTED {
		t.Fatal("it is promised, though the next pass may take that back")
	}
	*r.slurm.job(3) = pending(3, 1, 3600, 600, 0)
	if r.until(27); r.report().Phase != wire.Phase_PHASE_COMMITTED {
		t.Fatalf("after the pass the report is %v", r.report())
	}
	// What comes of later passes is no fault of the hold's.
	r.slurm.job(1).Nodes = []int32{1, 2, 3}
	*r.slurm.job(3) = pending(3, 1, 3600, 780, 3)
	r.slurm.job(3).Named = true
	if r.until(35); r.report().Phase != wire.Phase_PHASE_COMMITTED {
		t.Errorf("its promise was taken back: %v", r.report())
	}
}

// moving returns a rig whose workflow is promised 3,075 s, and has asked to move to 675 s beside a higher job with no plan.
func moving(t *testing.T) *rig {
	r, part := newRig(t, running(1, 3000, 0, 1, 2, 3)), partOf(1000, 3)
	r.commit(part, 3075)
	r.until(50)
	higher := pending(3, 1, 3600, 0)
	higher.Eligible = at(50)
	r.slurm.job(1).End, r.slurm.state.Jobs = at(600), append(r.slurm.state.Jobs, higher)
	r.until(52)
	r.heard, r.slurm.did = nil, nil
	r.say(&wire.ToChild{Body: &wire.ToChild_Hold{Hold: &wire.Hold{Part: part, Attempt: 1, Revision: 2, Start: int64(at(675))}}})
	r.until(60)
	if r.wantDone("reserve 1000-1-2 n[0-2] from 600"); last(r, (*wire.ToParent).GetHeld) != nil {
		t.Fatal("the move was answered before backfill's pass")
	}
	return r
}

func TestAMoveIsAgreedOnceBackfillHasPlannedAroundIt(t *testing.T) {
	r := moving(t)
	*r.slurm.job(3) = pending(3, 1, 3600, 600, 3)
	if r.until(62); !last(r, (*wire.ToParent).GetHeld).GetOk() || !r.report().Lasting {
		t.Errorf("the parent has heard %v", r.heard)
	}
}

func TestAMoveThatDelaysAHigherJobLeavesTheEarlierPromise(t *testing.T) {
	r := moving(t)
	*r.slurm.job(3) = pending(3, 1, 3600, 780, 0)
	r.slurm.job(3).Named = true
	r.until(63)
	r.wantDone("unreserve 1000-1-2")
	if held, h := last(r, (*wire.ToParent).GetHeld), r.book.standing[1000]; held == nil || held.Ok || h == nil || h.start() != at(3075) {
		t.Fatalf("the parent has heard %v", r.heard)
	}
	// It does not try again while the job's plan is the one that it spoiled.
	r.wantQuote(partOf(1000, 3), true, 3075)
}

func TestAMoveIsNotTestedToTheEndOnceThereIsAMuchBetterOne(t *testing.T) {
	r := moving(t)
	r.slurm.job(1).End = at(200)
	r.until(62)
	if r.wantDone("unreserve 1000-1-2"); last(r, (*wire.ToParent).GetHeld) == nil {
		t.Error("the parent still waits")
	}
	r.wantQuote(partOf(1000, 3), true, 275)
}
