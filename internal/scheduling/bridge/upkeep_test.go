package bridge

import (
	"testing"
	"time"

	"tutti/internal/contract/wire"
)

func TestAReservationThatACrashBringsBackCostsNoStart(t *testing.T) {
	r := newRig(t, running(1, 600, 0, 1, 2, 3))
	r.commit(partOf(1000, 4), 675)
	r.until(10)
	r.slurm.did, r.slurm.state.Reservations = nil, []Reservation{{Label: "7000-1-1", From: at(600), Until: at(1000), Nodes: []int32{0, 1, 2, 3}}}
	r.until(20)
	if r.wantDone("unreserve 7000-1-1, reserve 1000-1-1 n[0-3] from 600"); r.report().Phase != wire.Phase_PHASE_COMMITTED {
		t.Errorf("the report is %v", r.report())
	}
}

func TestThePulseOutlastsALongVisit(t *testing.T) {
	r := newRig(t, running(1, 600, 0, 1, 2, 3))
	r.commit(partOf(1000, 4), 675)
	r.clerk.away = true
	if r.until(60); r.slurm.aliveUntil < at(60).Add(pulseLife-pulsePeriod) {
		t.Errorf("after a minute the reaper would wait until %v", r.slurm.aliveUntil.Sub(zero))
	}
}

func TestOnlyWhatIsGuessedOfALeadGivesWayToADeadline(t *testing.T) {
	r, part := newRig(t), partOf(1000, 2)
	r.slurm.state.Prologs = 1
	r.until(10)
	for deadline, start := range map[float64]float64{9000: 705, 400: 310, 150: 105} {
		part.Deadline = int64(at(deadline))
		if lead := r.view.lead(part); lead != time.Duration(start-10)*time.Second {
			t.Errorf("with a deadline at %g s the lead is %v", deadline, lead)
		}
	}
}

func TestNothingIsHeldThatNoReaperWouldRemove(t *testing.T) {
	r, part := newRig(t), partOf(1000, 2)
	r.slurm.pulseRefusal = ErrNoReaper
	if q := r.quote(part); q.Turn || r.hold(part, 75) {
		t.Errorf("a hold would outlast the bridge, after the quote %v", q)
	}
	r.slurm.pulseRefusal = nil
	r.until(5)
	r.commit(part, 80)
}

func TestANewLeaderHoldsNothingThatNoReaperWouldRemove(t *testing.T) {
	r := newRig(t, running(1, 600, 0, 1, 2, 3))
	r.commit(partOf(1000, 2), 675)
	r.slurm.pulseRefusal, r.slurm.state.Unreaped = ErrNoReaper, ErrNoReaper
	r.Bridge = New(r.env, r.site, 1, r.slurm)
	r.env.Restart(t, r.Bridge)
	r.Connected(parent)
	r.env.DiskStalled = true // Its first pulse waits for that.
	r.until(0)
	r.hold(partOf(2000, 2), 675)
	if r.book.find(2000, 1) != nil {
		t.Error("a hold would outlast the bridge")
	}
}

func TestAHoldLeavesANodeThatSlurmKeepsCompleting(t *testing.T) {
	for leaves, want := range map[float64]string{640: "n[0-1]", 680: "n[1-2]"} {
		r := newRig(t, running(1, 600, 0, 1, 2, 3))
		r.commit(partOf(1000, 2), 675)
		r.until(620)
		*r.slurm.job(1) = Job{ID: 1, State: Completing, End: at(620), Nodes: []int32{0}}
		if r.until(640); leaves == 640 {
			r.slurm.job(1).State = Over
		}
		r.until(655)
		if nodes := r.book.find(1000, 1).row.Committed.Reservation.Nodes[0]; nodes != want {
			t.Errorf("if the job leaves at %g s, the hold has %s", leaves, nodes)
		}
	}
}
