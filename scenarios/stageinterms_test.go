package scenarios

import (
	"fmt"
	"testing"

	"connectrpc.com/connect/v2"

	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

func TestAStageInCountsAgainstTheUrgentRight(t *testing.T) {
	s := onShift(t, sim.Options{})
	s.RunUntil(1)
	s.wantRefused(hurried("u", staging(on("a", 4), 6*hour)), connect.CodeFailedPrecondition, "urgent_node_hours")
}

func TestAWorkflowWithNoTimeForItsStageInIsRefused(t *testing.T) {
	s := onShift(t, sim.Options{})
	s.RunUntil(1)
	s.wantRefused(due(40, 10, job("w", "ann", 1, staging(on("a", 1), minute), on("b", 1))), connect.CodeFailedPrecondition, "prepare_limit")
	s.send(2, due(40, 10, job("brief", "ann", 1, staging(on("a", 1), 10), on("b", 1))))
	s.finish(minute).wantCompleted("brief")
}

func TestAnUrgentJobPreemptsAStageIn(t *testing.T) {
	s := onShift(t, sim.Options{})
	s.send(0, preemptible("p", 30, staging(on("a", 8), hour)))
	s.send(100, hurried("u", on("a", 8)))
	r := s.finish(4 * hour)
	r.wantStart("u", 100, 110)
	r.wantCompleted("p", "u")
}

func TestANewLeaderChargesWhatTheLastHadNotOfAStageIn(t *testing.T) {
	for name, pieces := range map[string][]trace.Piece{"workflow": {staging(on("a", 4), 400), on("b", 2)}, "ordinary": {staging(on("a", 4), 400)}} {
		for _, at := range []float64{50, 110} {
			t.Run(fmt.Sprint(name, at), func(t *testing.T) {
				s := onShift(t, sim.Options{Full: true})
				s.send(1, job("w", "ann", 1, pieces...))
				s.send(at, fault(trace.Kill, "a", trace.Leader, 5))
				s.RunUntil(500)
				s.wantCharge("w", 4*201, 20)
			})
		}
	}
}

// The stage-in ends at 11 s, and waits for its start for longer than its limit. Then one of its nodes is lost, and another stages in.
func TestAllLeadersTogetherChargeAStageInForAtMostItsLimit(t *testing.T) {
	s := newStage(t, 4, sim.Options{Full: true})
	s.send(1, job("w", "ann", 1, staging(on("a", 2), 20), staging(on("a", 1), 400)))
	s.send(100, fault(trace.Kill, "a", trace.Leader, 5))
	s.send(120, nodeDown("a1", hour))
	s.wantAt(300, "w", completed)
	s.wantCharge("w", 2*(20+1)+200+1, 2)
}

func TestAJobWhoseStageInWouldOutlastItsReservationIsRefused(t *testing.T) {
	s := bookingStage(t, sim.Options{})
	s.send(1, reservation("night", 100, 100, on("a", 2)))
	s.RunUntil(150)
	s.wantRefused(tenant("j", 5, staging(on("a", 1), minute)), connect.CodeFailedPrecondition, "prepare_limit")
}

func slowEpilogs() *trace.Line {
	line := prolog("a[1-8]", 0, 0)
	line.Epilog = []float64{40, 40}
	return line
}

func TestANewLeaderWaitsForTheEpilogOfAMachineThatItHasNotHeard(t *testing.T) {
	s := machines(t)
	line := slowEpilogs()
	line.Prolog = "a[1-4]"
	s.send(0, line)
	next := job("next", "ann", 100, on("c", 1))
	next.AfterOK = []string{"j"}
	s.send(3, job("j", "ann", 10, on("a", 1)))
	s.send(4, next)
	s.RunUntil(10)
	node := s.nodeOf("j", 0)
	s.RunUntil(20)
	s.silence(trace.Isolate, node, 20)
	s.send(21, fault(trace.Kill, "a", trace.Leader, 5))
	s.wantAt(50, "next", pending)
	s.wantAt(65, "next", running)
}

func TestANewLeaderDoesNotWaitForAnEpilogThatHasEnded(t *testing.T) {
	s := machines(t)
	quick, slow := slowEpilogs(), slowEpilogs()
	quick.Prolog, quick.Epilog, slow.Prolog = "a1", []float64{1, 1}, "a[2-4]"
	s.send(0, quick)
	s.send(0, slow)
	next := job("next", "ann", 100, on("c", 1))
	next.AfterOK = []string{"j"}
	s.send(3, job("j", "ann", 10, on("a", 4)))
	s.send(4, next)
	s.RunUntil(20)
	s.silence(trace.Die, "a1", 0)
	s.send(25, fault(trace.Kill, "a", trace.Leader, 5))
	s.wantAt(50, "next", pending)
	s.wantAt(65, "next", running)
}
