package scenarios

import (
	"fmt"
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/trace"
)

// forLater is a job of Bea's with a priority.
func forLater(begin float64, pieces ...trace.Piece) *trace.Line {
	line := ranked(1, job(fmt.Sprint("at ", begin), "bea", 5*minute, pieces...))
	line.Begin = &begin
	return line
}

func TestAJobThatBeginsLaterIsReservedOnlyIfItsCapWillHaveRoom(t *testing.T) {
	for runtime, want := range map[float64]tuttiv1.State{minute: pending, 20 * hour: running} {
		t.Run(fmt.Sprint(runtime), func(t *testing.T) {
			eachKind(t, func(t *testing.T, partners []trace.Piece) {
				s := cappedStage(t)
				s.send(0, job("first", "bo", runtime, on("a", 1)))
				s.send(1, forLater(5*hour, append(partners, on("a", 2))...))
				s.send(10, job("lower", "zed", 6*hour, on("a", 7)))
				s.wantAt(20, "lower", want)
				s.finish(21)
			})
		})
	}
}

func TestJobsThatBeginLaterHoldBackNoneThatFitsBesideThem(t *testing.T) {
	s := cappedStage(t)
	s.send(0, forLater(5*hour, on("a", 2)))
	s.send(0, forLater(hour, on("b", 1)))
	s.send(0, forLater(2*hour, on("b", 1)))
	s.RunUntil(1)
	long := job("long", "bo", 6*hour, on("a", 1))
	if got := ask[*tuttiv1.PlanResponse](s, "a", &tuttiv1.PlanRequest{Spec: long.Spec(s.Zero())}); !strings.Contains(got.Reason, "max_nodes") {
		t.Errorf("the long job is planned as %v", got)
	}
	s.send(2, long)
	s.send(3, job("short", "bo", minute, on("a", 1)))
	s.send(3, job("beside", "bo", 6*hour, on("b", 1)))
	s.wantAt(10, "long", pending)
	s.wantAt(11, "short", running)
	s.wantAt(12, "beside", running)
	s.finish(20)
}

func TestAWorkflowUnderACapDoesNotInheritTheUsageOfAnEarlierOnesOwner(t *testing.T) {
	s := cappedStage(t)
	s.send(0, job("heavy", "bea", 1000, on("a", 2)))
	s.send(1, job("bea's", "bea", 10, on("a", 2), on("b", 1)))
	s.send(2, job("bo's", "bo", 10, on("a", 2), on("b", 1)))
	for i := range 12 {
		s.send(3, job(fmt.Sprint("later", i), "bo", 20, on("a", 2)))
	}
	s.finish(1400).wantStart("bo's", 1000, 1020)
}

func TestAShortBookingKeepsNoMoreNodesThanItNeeds(t *testing.T) {
	s := withGPUs(t, 8, 1, "")
	s.send(0, booking("booked", "bea", hour, 10, on("a", 1), onGPUs(1)))
	s.drainBetween(5, 30*minute, "g1")
	s.send(10, job("beside", "zed", 2*hour, on("a", 7)))
	r := s.finish(hour + 100)
	r.wantStart("beside", 10, 11)
	r.wantStart("booked", hour-0.1, hour+1)
}
