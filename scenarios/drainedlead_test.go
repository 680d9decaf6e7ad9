package scenarios

import (
	"fmt"
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/knownbug"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

func closedBetween(from, until float64, nodes string) *trace.Line {
	return &trace.Line{ID: "works", Begin: &from, For: until - from, Upkeep: trace.Upkeep{Maintenance: nodes}}
}

// stagingOnA returns a workflow that needs all of b. Its stage-in on a takes five minutes of a lead of ten.
func stagingOnA(nodes int32) *trace.Line {
	return job("w", "bea", 100, staging(on("a", nodes), 10*minute), on("b", 8))
}

func (s *stage) gaveUp(id string) bool {
	return strings.Contains(fmt.Sprint(s.get(id).History), "gave up the start")
}

func TestKnownAWorkflowThatIsBeingPreparedKeepsAStartWithTooFewNodesLeft(t *testing.T) {
	for name, test := range map[string]struct {
		w, loss *trace.Line
	}{
		"a drain of all":           {stagingOnA(2), draining("a[1-8]")},
		"a drain of one too many":  {stagingOnA(6), draining("a[1-3]")},
		"a drain under two pieces": {job("w", "bea", 100, staging(on("a", 4), 600), staging(on("a", 4), 600), on("b", 8)), draining("a8")},
		"a drain in its prologs":   {job("w", "bea", 100, on("c", 8), on("b", 8)), draining("c1")},
		"a window":                 {stagingOnA(6), closedBetween(400, 3*hour, "a[1-3]")},
		"a window over two pieces": {job("w", "bea", 100, staging(on("a", 4), 600), staging(on("a", 2), 600), on("b", 8)), closedBetween(400, 3*hour, "a[1-8]")},
		"a window in its run":      {stagingOnA(6), closedBetween(650, 3*hour, "a[1-3]")},
		"a window, fixed":          {fixed(stagingOnA(6)), closedBetween(400, 3*hour, "a[1-3]")},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, 8, sim.Options{}, prolog("c[1-8]", minute, minute))
			s.send(5, test.w)
			s.wantAt(19, "w", tuttiv1.State_STATE_PROMISED)
			s.send(20, test.loss)
			s.RunUntil(50)
			knownbug.Expect(t, "T37-9", errorIf(!s.gaveUp("w"), "too few nodes are left, and it is still promised"))
		})
	}
}

func TestAWorkflowThatIsBeingPreparedKeepsAStartThatItCan(t *testing.T) {
	for name, loss := range map[string]*trace.Line{
		"other nodes are left by a drain":  draining("a[1-4]"),
		"other nodes are left by a window": closedBetween(400, hour, "a[1-4]"),
		"a window ends in its lead":        closedBetween(30, 90, "a[1-8]"),
		"a window follows its run":         closedBetween(15*minute, hour, "a[1-8]"),
	} {
		t.Run(name, func(t *testing.T) {
			s := bookingStage(t, sim.Options{})
			s.send(1, stagingOnA(4))
			s.send(20, loss)
			r := s.finish(hour)
			r.wantStart("w", 300, 605)
			r.wantNoFalseStart("w")
		})
	}
}

func TestAShortDrainInALeadCostsNoStart(t *testing.T) {
	due, tenant := stagingOnA(8), stagingOnA(8)
	due.Deadline, tenant.Reservation = new(750.0), "night"
	for name, w := range map[string]*trace.Line{
		"plain": stagingOnA(8), "fixed": fixed(stagingOnA(8)), "booked": booking("w", "bea", 620, 100, stagingOnA(8).Pieces...),
		"with a deadline": due, "in a reservation": tenant,
	} {
		t.Run(name, func(t *testing.T) {
			s := bookingStage(t, sim.Options{})
			if w == tenant {
				s.send(0, reservation("night", 0, 800, on("a", 8), on("b", 8)))
			}
			s.send(1, w)
			s.drainBetween(200, 202, "a1")
			s.send(201, closedBetween(2*hour, 3*hour, "a8"))
			r := s.finish(hour)
			r.wantStart("w", 500, 621)
			r.wantNoFalseStart("w")
		})
	}
}

func TestAWindowThatIsRemovedAtOnceCostsAStagingWorkflowNoStart(t *testing.T) {
	s, w := bookingStage(t, sim.Options{}), stagingOnA(8)
	w.Deadline = new(750.0)
	s.send(1, w)
	s.send(200, closedBetween(400, 3*hour, "a1"))
	s.send(201, &trace.Line{ID: "works", Upkeep: trace.Upkeep{Maintenance: "a1", Remove: true}})
	s.finish(hour).wantCompleted("w")
}
