package scenarios

import (
	"math"
	"slices"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

func TestTheTwoHighestPrioritiesRankApart(t *testing.T) {
	for name, pieces := range map[string][]trace.Piece{"jobs": {on("a", 2)}, "workflows": {on("a", 2), on("b", 2)}} {
		t.Run(name, func(t *testing.T) {
			s := physicsStage(t)
			s.send(0, job("blocker", "zed", 30, on("a", 2)))
			s.send(1, ranked(math.MaxInt32-1, job("second", "ann", 100, pieces...)))
			s.send(2, ranked(math.MaxInt32, job("first", "bob", 100, pieces...)))
			s.wantAt(45, "first", running)
			s.finish(50)
		})
	}
}

// Physics has used less than Bob on a, and one of its users has a workflow for which too few nodes are left on b.
func TestAWorkflowWhoseNodesAreGoneElsewhereDoesNotCountAgainstItsAccount(t *testing.T) {
	s := physicsStage(t)
	for i, user := range []string{"ann", "dee", "bob"} {
		s.send(float64(2*i), job("used-"+user, user, float64(1+i*i), on("a", 1)))
	}
	s.send(12, draining("b2"))
	s.send(15, job("wide", "ann", 10*hour, on("a", 1), on("b", 2)))
	s.send(hour, job("blocker", "zed", 10, on("a", 2)))
	s.send(hour+1, job("dee", "dee", 20, on("a", 2)))
	s.send(hour+2, job("bob", "bob", 20, on("a", 2)))
	s.wantAt(hour+15, "dee", running)
	s.finish(hour + 20)
}

func TestAFarBeginTimeBreaksNoTieBetweenAccounts(t *testing.T) {
	s := physicsStage(t)
	s.send(0, job("blocker", "zed", 10, on("a", 2)))
	s.send(1, from(30*day, job("far", "ann", hour, on("a", 1))))
	s.send(2, job("dee", "dee", 20, on("a", 2)))
	s.send(3, job("bob", "bob", 20, on("a", 2)))
	s.wantAt(15, "dee", running)
	s.finish(20)
}

// The workflow does not fit before the job's begin time, and is first promised a start behind it.
func TestAPromisedWorkflowStaysBehindItsOwnersEarlierJob(t *testing.T) {
	s := newStage(t, 4, sim.Options{})
	s.send(0, from(2000, job("earlier", "ann", 600, on("a", 4))))
	s.send(2, job("w", "ann", 2*hour, on("a", 4), on("b", 4)))
	r := s.finish(2700)
	r.wantStart("earlier", 2000, 2002)
	r.wantStart("w", 2600, 2615)
}

// Ann has ten node-hours on hold. The rival's job, her account-mate's or her own of a higher priority, ranks before that hold.
func TestJobsStartInTheOrderThatSharesShowBesideAHold(t *testing.T) {
	for rival, priority := range map[string]int32{"cy": 0, "ann": -1} {
		t.Run(rival, func(t *testing.T) {
			s := physicsStage(t)
			s.send(0, job("used-ann", "ann", 1, on("a", 1)))
			s.send(0, job("used-bob", "bob", 3, on("a", 1)))
			s.send(15, ranked(priority, from(200, job("w", "ann", 10*hour, on("a", 1), on("b", 1)))))
			s.send(16, job("blocker", "zed", 10, on("a", 2)))
			s.send(17, job("bob", "bob", 20, on("a", 2)))
			s.send(18, job(rival, rival, 20, on("a", 2)))
			s.wantAt(20, "w", tuttiv1.State_STATE_PROMISED)
			shown := ask[*tuttiv1.ShareResponse](s, "a", &tuttiv1.ShareRequest{}).Standings
			first := slices.IndexFunc(shown, func(row *tuttiv1.Standing) bool { return row.User == "bob" || row.User == rival })
			s.wantAt(30, shown[first].User, running)
			s.finish(35)
		})
	}
}

func TestItsOwnersEarlierJobForNextMonthCostsNothingItsRank(t *testing.T) {
	for name, pieces := range map[string][]trace.Piece{"a job": {on("a", 2)}, "a promised workflow": {on("a", 2), on("b", 1)}} {
		t.Run(name, func(t *testing.T) {
			s := physicsStage(t)
			s.send(0, job("used-bob", "bob", 4, on("a", 2)))
			s.send(9, from(30*day, job("far", "eve", 10*hour, on("a", 1))))
			s.send(10, job("blocker", "zed", 3000, on("a", 2)))
			s.send(11, job("high", "eve", hour, pieces...))
			s.send(12, job("low", "bob", 2500, on("a", 2)))
			s.send(20, &trace.Line{Cancel: "blocker"})
			s.wantAt(25, "high", running)
			s.finish(30)
		})
	}
}
