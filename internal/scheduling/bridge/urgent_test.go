package bridge

import (
	"testing"

	"tutti/internal/contract/wire"
)

func TestAnUrgentPilotWaitsForLeaveAndItsRoomOutlastsALostStart(t *testing.T) {
	victim := running(1, 3600, 1, 2, 3)
	victim.Size, victim.Preemptible = 3, at(-1)
	r, part := newRig(t, victim, running(2, 3600, 0)), partOf(1000, 2)
	r.cluster.Slurm.UrgentQOS = "now"
	r.wantQuote(partOf(2000, 2), true, 3675)
	part.Evicts = true
	r.commit(part, 87)
	r.until(20)
	r.wantDone("reserve 1000-1-1 n[1-2] from 0")
	r.say(&wire.ToChild{Body: &wire.ToChild_Commit{Commit: &wire.Commit{Job: 1000, Attempt: 1, Revision: 1, Evict: true}}})
	if r.wantDone("submit 1000-1-1-0"); r.report().Emptied != 3 {
		t.Errorf("it says %v", r.report())
	}
	r.say(&wire.ToChild{Body: &wire.ToChild_Release{Release: &wire.Release{Job: 1000, Attempt: 1, Outcome: wire.Outcome_OUTCOME_KILLED_ALONE}}})
	r.until(30)
	kept := len(r.slurm.state.Reservations)
	if r.until(40); kept != 1 || len(r.slurm.state.Reservations) != 0 {
		t.Errorf("it had %d reservations after 10 s, and %v after 20 s", kept, r.slurm.state.Reservations)
	}
}

func TestAnUrgentPieceWaitsAtItsGateForNoQueuedJobsPlan(t *testing.T) {
	f, part := &flown{rig: newRig(t, pending(1, 4, 600, 0))}, partOf(1000, 2)
	f.cluster.Slurm.UrgentQOS, part.Evicts, f.slurm.job(1).Eligible = "now", true, at(0)
	f.commit(part, 87)
	f.say(&wire.ToChild{Body: &wire.ToChild_Commit{Commit: &wire.Commit{Job: 1000, Attempt: 1, Revision: 1, Evict: true}}})
	f.reachGate()
	f.pass(15)
	f.wantQuote(part, true, 17)
}
