package bridge

import (
	"testing"

	"tutti/internal/contract/wire"
)

func guestOf(job uint64) *wire.Part {
	part := partOf(job, 1)
	part.Order = &wire.SharedOrder{}
	return part
}

func TestAReservationFollowsAStartThatDriftsButNotOneThatJumps(t *testing.T) {
	for sign, from := range map[float64]string{1: "9012", -1: "8988"} {
		r, part := newRig(t), guestOf(1000)
		part.Begin = int64(at(9085))
		retime := func(by float64) {
			r.say(&wire.ToChild{Body: &wire.ToChild_Retime{Retime: &wire.Retime{Job: 1000, Attempt: 1, Revision: 1, Start: int64(at(9085 + sign*by))}}})
		}
		r.commit(part, 9085)
		r.until(4000)
		r.wantDone("reserve 1000-1-1 n0 from 9000")
		retime(9)
		r.until(4010)
		r.wantDone("")
		retime(12)
		r.until(4020)
		r.wantDone("unreserve 1000-1-1, reserve 1000-1-2 n0 from " + from + ", reserve 1000-1-2-twin n0 from " + from)
		if report := r.report(); report.Phase != wire.Phase_PHASE_COMMITTED || report.Start != int64(at(9085+sign*12)) {
			t.Errorf("after a drift it says %v", report)
		}
		if retime(60); r.report().Phase != wire.Phase_PHASE_ENDED {
			t.Errorf("after a jump it says %v", r.report())
		}
	}
}

func TestARetimeBeforeAnyCommitDoesNothing(t *testing.T) {
	r, part := newRig(t), guestOf(1000)
	r.quote(part)
	r.hold(part, 85)
	r.say(&wire.ToChild{Body: &wire.ToChild_Retime{Retime: &wire.Retime{Job: 1000, Attempt: 1, Start: int64(at(86))}}})
	if h := r.book.find(1000, 1); h.row.Committed != nil || h.row.Tentative.GetStart() != int64(at(85)) {
		t.Errorf("the hold is %v", h.row)
	}
}

func TestGuestsLeaveHoldsForTheSitesOwnWorkflows(t *testing.T) {
	r := newRig(t)
	for i := range uint64(maxHolds / 2) {
		if !r.hold(guestOf(1000*(i+1)), float64(200*(i+1))) {
			t.Fatalf("hold %d was refused", i)
		}
	}
	if r.hold(guestOf(998_000), 200) || !r.hold(partOf(999_000, 1), 200) {
		t.Error("the last holds are not kept for the site's own")
	}
}

func TestOnePartnerLeavesHoldsForTheOthers(t *testing.T) {
	r, held := newRig(t), map[int32]int{}
	for i := range uint64(maxHolds) {
		part := guestOf(1000 * (i + 1))
		if part.Home = 1 + int32(2*i/maxHolds); r.hold(part, float64(200*(i+1))) {
			held[part.Home]++
		}
	}
	if held[1] != maxHolds/4 || held[2] != maxHolds/8 {
		t.Errorf("the partners have %v", held)
	}
}

func TestAStepThatItsReservationHasRoomForKeepsAPromise(t *testing.T) {
	for _, start := range []float64{677, 693} {
		r := newRig(t, running(1, 600, 0, 1, 2, 3))
		r.commit(guestOf(1000), 685)
		r.say(&wire.ToChild{Body: &wire.ToChild_Retime{Retime: &wire.Retime{Job: 1000, Attempt: 1, Revision: 1, Start: int64(at(start))}}})
		if r.until(30); r.lostStart() != nil || r.report().Start != int64(at(start)) {
			t.Errorf("it says %v", r.report())
		}
	}
}
