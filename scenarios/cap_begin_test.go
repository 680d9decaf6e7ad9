package scenarios

import (
	"fmt"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/knownbug"
	"tutti/internal/lab/trace"
)

func TestARunThatEndsBeforeAJobsBeginTimeDoesNotCapIt(t *testing.T) {
	eachKind(t, func(t *testing.T, partners []trace.Piece) {
		s := cappedStage(t)
		higher := ranked(5, job("higher", "bea", hour, append(partners, on("a", 2))...))
		higher.Begin = new(1000.0)
		s.send(0, higher)
		s.send(1, job("short", "bo", 900, on("a", 1)))
		s.send(2, job("lower", "zed", 5*hour, on("a", 7)))
		s.finish(7*hour).wantStart("higher", 999.9, 1001)
	})
}

func TestACapKeepsRoomForEveryTaskOfALaterArray(t *testing.T) {
	s := withGPUs(t, 100, 1, "max_nodes = 80")
	later := ranked(5, job("later", "bea", 60, on("a", 1)))
	later.Begin, later.Tasks = new(2*hour), 80
	s.send(0, later)
	s.send(5, job("long", "bo", 5*hour, on("a", 16)))
	s.wantAt(20, "long", pending)
}

// drainUnderACap has a short drain let a brief job have some of a wide one's cap. Another user has a node for some time.
func drainUnderACap(t *testing.T, busy float64, partners ...trace.Piece) *stage {
	s := withGPUs(t, 7, 1, "max_nodes = 8")
	s.send(0, limited(2*hour, job("busy", "zed", busy, on("a", 1))))
	s.send(1, ranked(5, job("higher", "bea", hour, append(partners, on("a", 8))...)))
	s.send(2, limited(10*minute, job("short", "bo", 60, on("a", 1))))
	s.send(3, job("lower", "zed", 20*hour, on("a", 1)))
	s.drainBetween(10, 13, "g1")
	return s
}

func TestAShortDrainCostsACappedJobNoNodes(t *testing.T) {
	for busy, start := range map[float64]float64{12: 70, 40: 70, hour: hour} {
		t.Run(fmt.Sprint(busy), func(t *testing.T) {
			s := drainUnderACap(t, busy)
			s.send(30, job("later", "bo", 2*minute, on("a", 1)))
			s.finish(22*hour).wantStart("higher", start, start+2)
		})
	}
}

func TestAJobThatArrivesCappedDuringADrainLosesNoNodes(t *testing.T) {
	s := withGPUs(t, 7, 1, "max_nodes = 8\n[policy.users.bea]\nmax_nodes = 8")
	s.send(0, job("first", "bo", 30, on("a", 1)))
	s.drainBetween(1, 50, "g1")
	s.send(2, ranked(5, job("higher", "bea", hour, on("a", 8))))
	s.send(3, job("short", "bo", 100, on("a", 1)))
	s.send(60, job("lower", "zed", 20*hour, on("a", 1)))
	s.finish(22*hour).wantStart("higher", 50, 105)
}

func TestKnownAShortDrainCostsACappedWorkflowItsNodes(t *testing.T) {
	s := drainUnderACap(t, hour, on("b", 1))
	s.RunUntil(30)
	knownbug.Expect(t, "T19-16", errorIf(s.get("lower").Summary.State == running, "a lower job has taken a node for 20 hours"))
}

func TestAWorkflowThatBeginsAfterARunHasItsWholeCap(t *testing.T) {
	s := cappedStage(t)
	later := job("later", "bea", 60, upTo(on("a", 1), 2), on("b", 1))
	later.Begin, later.FixedStart = new(200.0), true
	s.send(0, job("run", "bea", 100, on("a", 2)))
	s.send(1, later)
	s.RunUntil(10)
	if s.setLimit(s.Number("run"), hour) == nil {
		t.Error("the run was given time that the workflow needs under the cap")
	}
	if got := s.wantAt(210, "later", running).Where; got != "a:2+b:1" {
		t.Errorf("it runs on %s", got)
	}
}

func TestAHoldKeepsItsCapFromAHigherJobThatCouldNotUseIt(t *testing.T) {
	s := cappedStage(t)
	later := ranked(2, job("later", "bea", 60, on("a", 2)))
	later.Begin = new(hour)
	s.send(0, later)
	s.send(0, job("busy", "zed", 200, on("b", 8)))
	s.send(1, ranked(1, job("long", "bea", 2*hour, on("a", 2))))
	s.send(2, job("promised", "bo", 60, on("a", 2), on("b", 1)))
	s.send(20, job("another", "bo", 2*hour, on("a", 1)))
	s.wantAt(220, "promised", running)
	if attempt := s.get("promised").Attempt; attempt != 1 {
		t.Errorf("it runs as attempt %d", attempt)
	}
}

func TestClustersThatDisagreeUnderACapLoseTimeOnlyOnce(t *testing.T) {
	s := cappedStage(t)
	s.send(0, job("heavy on a", "bea", 100, on("a", 2)))
	s.send(0, job("heavy on b", "bo", 100, on("b", 2)))
	for i := range 6 {
		s.send(1, job(fmt.Sprint("w", i), []string{"bea", "bo"}[i%2], 1, on("a", 2), on("b", 2)))
	}
	s.finish(600).wantStart("w5", 100, 114)
}

func TestKnownAWorkflowBehindAWaitingJobKeepsItsCapElsewhere(t *testing.T) {
	s := cappedStage(t)
	s.send(0, job("busy", "zed", hour, on("b", 8)))
	s.send(1, job("first", "bea", 60, on("b", 2)))
	s.send(2, job("both", "bea", 60, on("a", 2), on("b", 1)))
	s.send(3, job("short", "bea", 60, on("a", 1)))
	s.RunUntil(30)
	knownbug.Expect(t, "T23-6", errorIf(s.get("short").Summary.State == pending, "a short job waits on an idle cluster"))
}

func TestNoLowerJobTakesTheNodesWhileClustersDisagreeUnderACap(t *testing.T) {
	s := cappedStage(t)
	s.send(0, job("others", "zed", 2*hour, on("a", 6)))
	s.send(0, job("heavy on a", "bea", 100, on("a", 2)))
	s.send(0, job("heavy on b", "bo", 99, on("b", 2)))
	s.send(1, ranked(5, job("older", "bea", 100, on("a", 2), on("b", 2))))
	s.send(2, ranked(5, job("younger", "bo", 100, on("a", 2), on("b", 2))))
	s.send(101, job("lower", "nick", hour, on("a", 2)))
	s.finish(3*hour).wantStart("older", 100, 115)
}

func TestMoreTimeUnderACapGoesByWhatAHoldMayNeed(t *testing.T) {
	for nodes, granted := range map[int32]bool{1: true, 2: false} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			s := cappedStage(t)
			later := job("later", "bea", 60, on("a", nodes), on("b", 1))
			later.Begin = new(150.0)
			s.send(0, job("busy", "zed", 280, on("b", 8)))
			s.send(0, job("run", "bea", 100, on("a", 1)))
			s.send(0, job("other", "bea", 100, on("a", 1)))
			s.send(1, later)
			s.wantAt(10, "later", tuttiv1.State_STATE_PROMISED)
			if err := s.setLimit(s.Number("run"), map[bool]float64{true: hour, false: 250}[granted]); granted != (err == nil) {
				t.Errorf("the answer was %v", err)
			}
		})
	}
}
