package scenarios

import (
	"fmt"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

func due(deadline, limit float64, line *trace.Line) *trace.Line {
	line.Deadline, line.Limit = &deadline, limit
	return line
}

func (s *stage) wantFailedAt(id string, at float64, words string) {
	s.t.Helper()
	j := s.get(id).Summary
	if ended := j.Ended - s.Zero().Seconds(); j.State != tuttiv1.State_STATE_FAILED || ended < at-0.01 || ended > at+1 || !strings.Contains(j.Reason, words) {
		s.t.Errorf("%s is %v since %.2f with the reason %q, want it failed at %v with %q", id, j.State, ended, j.Reason, at, words)
	}
}

func TestAJobFailsForItsDeadlineOnlyOnceThatIsCertain(t *testing.T) {
	s := bookingStage(t, sim.Options{Full: true})
	early, late := job("early", "ann", 50, on("a", 8)), job("late", "ann", 200, on("b", 8))
	early.Limit = hour
	s.send(0, early)
	s.send(0, late)
	held, array := due(130, 30, job("held", "ann", 10, on("c", 1))), due(130, 30, job("array", "ann", 10, on("b", 1)))
	held.Held, array.Tasks = new(true), 600
	for _, line := range []*trace.Line{
		due(130, 30, job("lucky", "ann", 10, on("a", 4))), due(130, 30, job("lucky flow", "ann", 10, on("a", 4), on("c", 1))),
		due(130, 30, job("plain", "ann", 10, on("b", 4))), due(130, 30, job("flow", "ann", 10, on("b", 4), on("c", 1))), held, array,
	} {
		s.send(1, line)
	}
	s.send(20, fault(trace.Kill, "parent", trace.Leader, 5))
	s.send(20, fault(trace.Kill, "b", trace.Leader, 5))
	s.RunUntil(110)
	for _, id := range []string{"plain", "flow", "held"} {
		s.wantFailedAt(id, 100, "deadline")
	}
	s.wantFailedAt("array", 100, "600 failed")
	s.wantRefused(due(130, 30, job("hopeless", "ann", 10, on("a", 1), on("c", 1))), connect.CodeFailedPrecondition, "past its deadline")
	r := s.finish(220)
	r.wantCompleted("lucky", "lucky flow")
	r.wantAppointmentsKept()
}

func TestAnAlternativeThatIsTooLongForTheDeadlineIsNotTaken(t *testing.T) {
	s := bookingStage(t, sim.Options{})
	s.send(0, job("on a", "ann", 100, on("a", 8)))
	s.send(0, job("on b", "ann", 200, on("b", 8)))
	slow := on("a", 8)
	slow.Limit, slow.Or = 500, []trace.Piece{{Cluster: "b", Nodes: 8, Limit: 100}}
	s.send(1, due(550, 500, job("choice", "ann", 50, slow)))
	r := s.finish(600)
	r.wantStart("choice", 200, 206)
}

func TestARequeuedJobFailsIfItsDeadlineLeavesNoTime(t *testing.T) {
	s := bookingStage(t, sim.Options{})
	s.send(0, due(300, 200, job("plain", "ann", 190, on("a", 8))))
	s.send(0, due(300, 200, job("flow", "ann", 190, on("b", 8), on("c", 8))))
	s.send(150, nodeDown("a1,b1", 1))
	s.RunUntil(170)
	s.wantFailedAt("plain", 150, "deadline")
	s.wantFailedAt("flow", 150, "deadline")
	s.finish(400)
}

func TestABookingThatLosesANodeTriesAgainInItsBookedTime(t *testing.T) {
	for _, away := range []float64{20, 2000} {
		t.Run(fmt.Sprint(away), func(t *testing.T) {
			s := bookingStage(t, sim.Options{Full: true})
			beam := booking("beam", "bea", 50, 100, on("a", 8), on("b", 8))
			beam.Limit = 120
			s.send(0, beam)
			s.send(1, job("other", "nick", 300, on("b", 8)))
			s.send(55, fault(trace.Kill, "parent", trace.Leader, 3))
			s.send(60, nodeDown("a1", away))
			if s.RunUntil(200); away > 120 {
				s.wantFailedAt("beam", 170, "within its booked time")
			}
			r := s.finish(220)
			if runs := r.runs("beam"); away < 120 {
				r.wantCompleted("beam")
				if again := runs[len(runs)-1].Start; again > 86 {
					t.Errorf("it started again at %v", again)
				}
			}
		})
	}
}
