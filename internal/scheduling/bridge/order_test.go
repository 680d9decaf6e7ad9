package bridge

import (
	"testing"
	"time"

	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
)

func TestReservationOfADroppedRoundIsNotTakenForTheNext(t *testing.T) {
	r := newRig(t)
	part := partOf(1000, 2)
	r.hold(part, 3000)
	r.wantDone("reserve 1000-1-1 n[0-1] from 2925")
	// Both come before the next visit to Slurm.
	r.Receive(parent, &wire.Message{Body: &wire.Message_ToChild{ToChild: &wire.ToChild{
		Body: &wire.ToChild_Abort{Abort: &wire.Abort{Job: 1000, Attempt: 1, Revision: 1}},
	}}})
	r.hold(part, 600)
	r.until(3)
	r.wantDone("unreserve 1000-1-1, reserve 1000-1-1 n[0-1] from 525")
	if !last(r, (*wire.ToParent).GetHeld).GetOk() {
		t.Error("the hold was refused")
	}
}

func TestJobsWithoutAPlanKeepOnlyTheNodesThatTheyMayNeed(t *testing.T) {
	array := pending(2, 1, 3600, 600, 3)
	array.Count = 100
	r := newRig(t, running(1, 600, 3), array)
	r.slurm.state.Classes, r.slurm.state.Nodes[3].Class = []site.Class{{Count: 3, CPUs: 1}, {Count: 1, CPUs: 1, GPUs: 2}}, 1
	r.until(11)
	r.wantQuote(partOf(1000, 2), true, 11+75)
	if q := r.quote(partOf(2000, 4)); q.Turn {
		t.Error("a part that needs the array's node has its turn")
	}
}

func TestHigherJobOfAnotherPartitionKeepsItsStart(t *testing.T) {
	other := pending(2, 6, 3600, 0)
	other.Start, other.Usable, other.Beyond = at(2*86400), []int32{0, 1, 2, 3}, true
	r := newRig(t, running(1, 2*86400, 0), other)
	r.wantQuote(partOf(1000, 4), true, 2*86400+3600+60+75)
	r.wantQuote(partOf(2000, 3), true, 75)

	// One that needs no other nodes is due at once if these come free, whatever start Slurm still shows.
	other.Size, other.Beyond = 4, false
	newRig(t, other).wantQuote(partOf(1000, 4), true, 3600+60+75)
}

func TestWorkflowAgesNoFasterThanSlurmsJobs(t *testing.T) {
	older, younger := pending(2, 4, 3600, 600, 0, 1, 2, 3), pending(3, 4, 3600, 4200, 0, 1, 2, 3)
	older.Priority, younger.Priority, younger.Submitted = probePriority, probePriority, at(1)
	r := newRig(t, running(1, 600, 0, 1, 2, 3), older, younger)
	settings := &r.slurm.state.Settings
	settings.ByArrival, settings.AgeWeight, settings.MaxAge, settings.AgePeriod = false, 100_000, time.Hour, 5*time.Minute
	r.until(60)
	r.wantQuote(partOf(1000, 4), true, 600+3600+60+75)
}

func TestAPartWaitsOneCycleForThePlansOfTheHigherJobsThatCameBeforeIt(t *testing.T) {
	r, part := newRig(t), partOf(1000, 2)
	arrive := func(id uint64) {
		j := pending(id, 1, 60, 0)
		j.Eligible, j.Usable = r.env.Time, []int32{3}
		r.slurm.state.Jobs = append(r.slurm.state.Jobs, j)
	}
	arrive(1)
	for id, seconds := range []float64{10, 20, 30, 41} {
		if r.until(seconds); r.quote(part).Turn != (seconds > 40) {
			t.Errorf("at %g s the quote is %v", seconds, r.quote(part))
		}
		r.until(seconds + 1)
		arrive(uint64(id + 2))
	}
}

func TestJobOfAnotherPartitionIsGuessedOnlyOntoTheNodesThatItShares(t *testing.T) {
	other := pending(2, 1, 4*3600, 0)
	other.Start, other.Usable = at(2*86400), []int32{3}
	newRig(t, running(1, 2*86400, 3), other).wantQuote(partOf(1000, 3), true, 75)
}

func TestArrayKeepsOnlyTheNodesThatItCanUse(t *testing.T) {
	array := pending(2, 1, 1800, 3600, 3)
	array.Count, array.Usable = 100, []int32{3}
	r := newRig(t, running(1, 3600, 3), array)
	part := partOf(1000, 3)
	part.Limit = int64(2 * time.Hour)
	r.wantQuote(part, true, 75)
	if q := r.quote(partOf(2000, 4)); q.Turn {
		t.Error("a part that needs the array's node has its turn")
	}
}

func TestJobThatIsPlannedPartlyOutsideIsNotGuessedSooner(t *testing.T) {
	other := pending(2, 5, 3600, 7200, 0)
	other.Usable, other.Beyond = []int32{0, 1}, true
	newRig(t, other).wantQuote(partOf(1000, 4), true, 75)
}

func TestArrayThatCannotStartKeepsNoIdleNode(t *testing.T) {
	for story, obstruct := range map[string]func(*Scan){
		"a window": func(s *Scan) {
			s.Reservations = []Reservation{{From: at(1800), Until: at(7200), Nodes: []int32{0, 1, 2, 3}}}
		},
		"a drain": func(s *Scan) { s.Nodes[3].Drained = true },
	} {
		t.Run(story, func(t *testing.T) {
			array := pending(2, 4, 3600, 0)
			array.Count = 100
			r := newRig(t, array)
			obstruct(&r.slurm.state)
			r.until(30)
			r.wantQuote(partOf(1000, 2), true, 105)
		})
	}
}

func TestAnArrayDeepInTheQueueKeepsOnlyTheRoomThatItCouldUse(t *testing.T) {
	var jobs []Job
	for id := range uint64(2*maxGuesses + 1) {
		jobs = append(jobs, pending(id+1, 4, 3600, 0))
		jobs[id].Start = at(7200)
	}
	array := &jobs[len(jobs)-1]
	array.Count, array.Start = 100, 0
	r := newRig(t, jobs...)
	r.slurm.state.Reservations = []Reservation{{From: at(1800), Until: at(7200), Nodes: []int32{0, 1, 2, 3}}}
	r.until(30)
	if q := r.quote(partOf(1000, 2)); !q.Turn {
		t.Errorf("on idle nodes it waits: %s", q.Reason)
	}
	r.slurm.job(array.ID).Limit = time.Minute
	r.until(45)
	if r.quote(partOf(1000, 2)).Turn {
		t.Error("it has its turn before an array that would fit now")
	}
}

func TestAJobThatAsksForATotalIsGuessedOnlyOntoNodesLikeThoseOfItsPlan(t *testing.T) {
	for _, planned := range [][]int32{{0, 3}, nil} {
		total := pending(2, 2, 4*3600, 0)
		total.Start, total.Nodes, total.Totals = at(36000), planned, true
		r := newRig(t, running(1, 36000, 3), total)
		r.slurm.state.Classes, r.slurm.state.Nodes[3].Class = []site.Class{{Count: 3, CPUs: 1, GPUs: 1}, {Count: 1, CPUs: 1, GPUs: 4}}, 1
		r.until(11)
		r.wantQuote(partOf(1000, 3), true, 11+75)
	}
}

func TestAPieceWaitsAtItsGateForThePlansOfTheHigherJobsThatCameBeforeItsHold(t *testing.T) {
	higher := pending(1, 1, 60, 0)
	higher.Eligible, higher.Usable = at(1), []int32{3}
	f := atGate(t, higher)
	f.pass(15)
	f.wantQuote(partOf(1000, 2), true, 41)
	later := higher
	later.ID, later.Eligible = 2, f.env.Time
	f.slurm.state.Jobs = append(f.slurm.state.Jobs, later)
	f.slurm.job(1).Start, f.slurm.job(1).Nodes = f.env.Time, []int32{3}
	f.pass(2)
	f.wantQuote(partOf(1000, 2), true, 19)
}

func TestAHoldGivesWayToAHigherJobThatItsScanHadMissed(t *testing.T) {
	f := atGate(t)
	higher := pending(1, 1, 60, 0)
	higher.Eligible, higher.Usable = at(0), []int32{3}
	f.slurm.state.Jobs = append(f.slurm.state.Jobs, higher)
	f.pass(15)
	f.wantQuote(partOf(1000, 2), true, 40)
}

func TestAJobWithNoPlanIsGuessedOntoAsManyOfAFeatureAsItCounts(t *testing.T) {
	counting := pending(2, 2, 4*3600, 0)
	counting.Totals, counting.Counted = true, []FeatureCount{{"rare", 1}}
	r := newRig(t, running(1, 36000, 3), counting)
	r.slurm.state.Classes, r.slurm.state.Nodes[3].Class = []site.Class{{Count: 3, CPUs: 1}, {Count: 1, CPUs: 1, Features: []string{"rare"}}}, 1
	r.until(11)
	r.wantQuote(partOf(1000, 3), true, 11+75)
}

func TestNoStartIsQuotedWithinTheFirstCycleOfAHigherJob(t *testing.T) {
	r, part := newRig(t), partOf(1000, 2)
	r.slurm.state.Cycle = 5 * time.Minute
	r.wantQuote(part, true, 75)
	r.until(10)
	higher := pending(1, 1, 60, 0)
	higher.Eligible, higher.Usable = at(10), []int32{3}
	r.slurm.state.Jobs = append(r.slurm.state.Jobs, higher)
	r.until(12)
	r.wantQuote(part, true, 10+300+10)
}
