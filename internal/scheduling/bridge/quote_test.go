package bridge

import (
	"strings"
	"testing"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"

	"tutti/internal/contract/wire"
)

func TestQuoteFollowsHigherJobsAndPassesLowerOnes(t *testing.T) {
	lower := pending(3, 4, 3600, 1200, 0, 1, 2, 3)
	lower.Submitted = at(1)
	r := newRig(t, running(1, 600, 0, 1, 2, 3), pending(2, 4, 600, 600, 0, 1, 2, 3), lower)
	// The higher job may start a minute late, and the lead follows its end.
	r.wantQuote(partOf(1000, 2), true, 1200+60+75)
}

func TestQuoteBackfillsOnlyWhereTheLeadFitsToo(t *testing.T) {
	for gap, start := range map[float64]float64{145: 75, 144: 144 + 600 + 60 + 75} {
		r := newRig(t, running(1, gap, 0, 1), pending(2, 4, 600, gap, 0, 1, 2, 3))
		r.wantQuote(partOf(1000, 2), true, start)
	}
}

func TestQuoteLeavesAHigherJobTheNodesThatHaveJustComeFree(t *testing.T) {
	r := newRig(t, pending(2, 4, 600, 3000, 0, 1, 2, 3))
	r.wantQuote(partOf(1000, 1), true, 600+60+75)
}

func TestQuoteAllowsForAJobThatBackfillHasPlannedIntoAReservation(t *testing.T) {
	r := newRig(t, running(1, 600, 0, 1, 2, 3), pending(2, 4, 300, 600, 0, 1, 2, 3))
	r.slurm.state.Reservations = []Reservation{{From: at(700), Until: at(1000), Nodes: []int32{0, 1, 2, 3}}}
	r.until(10)
	r.wantQuote(partOf(1000, 4), true, 1300+60+75)
}

func TestTurnWaitsUntilEveryHigherJobHasAPlan(t *testing.T) {
	array := pending(2, 1, 60, 0)
	array.Count = 3000
	r := newRig(t, array)
	if q := r.quote(partOf(1000, 1)); q.Turn || !strings.Contains(q.Reason, "in Slurm") {
		t.Fatalf("behind 3,000 tasks, the quote is %v", q)
	}
	r.until(5)
	if last(r, (*wire.ToParent).GetNudge) != nil {
		t.Fatal("it nudged before its turn")
	}
	r.slurm.job(2).Count = 5
	r.until(7)
	if last(r, (*wire.ToParent).GetNudge) == nil {
		t.Fatal("it did not nudge when its turn came")
	}
}

func TestRankIsTheOwnersPriorityAndThePartsAge(t *testing.T) {
	for waited, start := range map[float64]float64{0: 1200 + 60 + 75, 49: 1200 + 60 + 75, 51: 600 + 75} {
		rival := pending(2, 4, 600, 600, 0, 1, 2, 3)
		rival.Priority = probePriority + 500
		r := newRig(t, running(1, 600, 0, 1, 2, 3), rival)
		r.slurm.state.ByArrival, r.slurm.state.AgeWeight, r.slurm.state.MaxAge = false, 1000, 100*time.Hour
		part := partOf(1000, 2)
		part.Submitted = int64(at(-3600 * waited))
		r.wantQuote(part, true, start)
	}
}

func TestOneOwnerHasOnlyOneReservationFarAhead(t *testing.T) {
	r := newRig(t, running(1, 3600, 0, 1, 2, 3))
	r.commit(partOf(1000, 1), 3675)
	r.wantQuote(partOf(2000, 1), false, 3675)
	other := partOf(3000, 1)
	other.User = "bob"
	r.wantQuote(other, true, 3675)
}

func TestOnlyAWorkflowThatNeverFittedIsRefused(t *testing.T) {
	r := newRig(t)
	if q := r.quote(partOf(1000, 5)); !q.Refused || !strings.Contains(q.Reason, "a has 4") {
		t.Errorf("a new part that is too wide got %v", q)
	}
	r.quote(partOf(2000, 4))
	r.slurm.state.MaxNodes = 3
	r.until(61)
	if q := r.quote(partOf(2000, 4)); q.Refused || q.Turn {
		t.Errorf("an old one got %v", q)
	}
}

func TestPartThatFitsBetweenNoTwoRepeatsIsPromisedNothing(t *testing.T) {
	r := newRig(t)
	all := []int32{0, 1, 2, 3}
	r.slurm.state.Reservations = []Reservation{{From: at(0), Until: at(600), Nodes: all}, {From: at(3600), Until: at(4200), Nodes: all, Pause: 50 * time.Minute}}
	r.until(11)
	part := partOf(1000, 2)
	part.Begin = int64(at(9000))
	r.wantQuote(part, true, 9000)
	part = partOf(2000, 2)
	part.Limit = int64(time.Hour)
	if q := r.quote(part); q.Turn || !strings.Contains(q.Reason, "for that long") {
		t.Errorf("the quote is %v", q)
	}
}

func TestPieceThatAsksForMoreMemoryThanAJobMayHaveIsRefused(t *testing.T) {
	for _, caps := range [][2]int64{{2 << 30, 0}, {0, 1 << 30}} {
		r := newRig(t)
		s := &r.slurm.state
		s.Classes, s.MaxMemory, s.MaxMemoryPerCPU = []site.Class{{Count: 4, CPUs: 2, Memory: 4 << 30}}, caps[0], caps[1]
		r.until(11)
		for asked, refused := range map[int64]bool{2 << 30: false, 3 << 30: true} { //nolint:gocritic // in any order
			part := partOf(uint64(1000*(asked>>30)), 1)
			if part.Pieces[0].Memory = asked; r.quote(part).Refused != refused {
				t.Errorf("under %v, a part of %d bytes got %v", caps, asked, r.quote(part))
			}
		}
	}
}

// hourly is a reservation of ten minutes that is listed twice, and comes again at 7200 s.
func hourly(nodes ...int32) []Reservation {
	return []Reservation{{From: at(0), Until: at(600), Nodes: nodes}, {From: at(3600), Until: at(4200), Nodes: nodes, Pause: 50 * time.Minute, Every: time.Hour}}
}

func TestNoStartIsOfferedInsideARepeatThatIsNotYetListed(t *testing.T) {
	for _, begin := range []float64{0, 7400, 1000*3600 + 200} {
		r := newRig(t)
		r.slurm.state.Reservations = hourly(0, 1, 2, 3)
		r.until(11)
		part := partOf(1000, 2)
		part.Begin = int64(at(begin))
		q := r.quote(part)
		if !q.Turn || core.Time(q.Estimate) > at(begin+3600) || q.Room[len(q.Room)-1] != 0 {
			t.Fatalf("from %v s it is quoted %v", begin, q)
		}
		for i, from := range q.From {
			if q.Room[i] > 0 && (core.Time(from).Sub(zero)%time.Hour < 10*time.Minute || q.From[i+1]-from > int64(50*time.Minute)) {
				t.Errorf("from %v s it is offered a start at %v", begin, core.Time(from).Sub(zero))
			}
		}
	}
}

func TestABlockedNodeIsPromisedOnlyForWhenItsBlockerMustHaveEnded(t *testing.T) {
	r := newRig(t)
	r.slurm.state.Nodes[3].Blocked = at(600)
	r.until(11)
	r.wantQuote(partOf(1000, 4), true, 600+75)
}
