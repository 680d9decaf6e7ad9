package scenarios

import (
	"fmt"
	"testing"

	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// The workflow has room on b at once, and would push the wide job back there if it could start on a too.
func TestRoomThatAWorkflowNeverTakesLetsNoLowerJobPass(t *testing.T) {
	for name, c := range map[string]struct {
		fullFor  float64
		workflow *trace.Line
	}{
		"it waits":          {40 * hour, job("w", "bea", 10*hour, on("a", 1), on("b", 1))},
		"it is promised":    {20 * hour, job("w", "bea", 10*hour, on("a", 1), on("b", 1))},
		"it is turned down": {40 * hour, booking("w", "bea", 2*minute, 10*hour, on("a", 1), on("b", 1))},
	} {
		t.Run(name, func(t *testing.T) {
			s := bookingStage(t, sim.Options{})
			s.send(0, job("full", "cy", 20*hour, on("a", 8)))
			if c.fullFor > 20*hour {
				s.send(1, job("still full", "dee", 20*hour, on("a", 8)))
			}
			s.send(0, job("first", "ann", hour, on("b", 6)))
			s.send(2, job("wide", "ann", hour, on("b", 8)))
			s.send(3, job("low", "ann", 9*hour, on("b", 1)))
			s.send(minute, c.workflow)
			s.finish(3*hour).wantStart("wide", hour, hour+10)
		})
	}
}

// Both workflows are at first told the start that the cancel has freed, which only one can have.
func TestAJointStartThatLastsAMomentLetsNoLowerJobPass(t *testing.T) {
	s := newStage(t, 4, sim.Options{Full: true})
	s.send(0, job("first", "ann", 2*hour, on("a", 2)))
	for i, length := range []float64{30 * minute, 30 * minute, 10 * hour} {
		s.send(float64(i), job(fmt.Sprint("ahead", i), "ann", length, on("b", 4)))
	}
	s.send(4, job("w1", "ann", 5*hour, on("b", 4), on("c", 1)))
	s.send(5, job("w2", "ann", 5*hour, on("b", 4), on("a", 1)))
	s.send(10, job("wide", "ann", 3*hour, on("a", 4)))
	s.send(11, job("low", "ann", 5.5*hour, on("a", 1)))
	s.send(20, &trace.Line{Cancel: "ahead2"})
	s.RunUntil(minute)
	if low := s.get("low").Summary; low.State != pending {
		t.Errorf("the lower job is %v", low.State)
	}
}

func TestAJointStartThatLastsAMomentDisplacesNoHold(t *testing.T) {
	s := newStage(t, 4, sim.Options{Full: true})
	urgent := func(at float64, line *trace.Line) {
		line.Priority = 5
		s.send(at, line)
	}
	s.send(0, job("first", "ann", 2*hour, on("a", 2)))
	for i, length := range []float64{30 * minute, 30 * minute, 10 * hour} {
		urgent(float64(i), job(fmt.Sprint("ahead", i), "ann", length, on("b", 4)))
	}
	fixed := job("fixed", "ann", 3*hour, on("a", 4), on("c", 1))
	fixed.FixedStart = true
	s.send(4, fixed)
	urgent(5, job("w1", "ann", 5*hour, on("b", 4), on("c", 1)))
	urgent(6, job("w2", "ann", 5*hour, on("b", 4), on("a", 1)))
	s.send(20, &trace.Line{Cancel: "ahead2"})
	s.RunUntil(minute)
	if history := s.get("fixed").History; len(history) != 2 || history[1].Start == 0 {
		t.Errorf("its history is %v", history)
	}
}

func TestTheRoomThatAWorkflowHasMovedFromLetsNoLowerJobPass(t *testing.T) {
	s := newStage(t, 8, sim.Options{})
	s.send(0, job("early", "cy", 5*hour, on("a", 8)))
	s.send(0, job("first", "ann", 2*hour, on("b", 4)))
	s.send(1, job("w", "bob", 3*hour, on("a", 1), on("b", 1)))
	s.send(2, job("wide", "ann", 2.5*hour, on("b", 8)))
	s.send(3, job("low", "ann", 7*hour, on("b", 1)))
	s.send(minute, &trace.Line{Cancel: "early"})
	r := s.finish(4 * hour)
	r.wantStart("w", minute, minute+10)
	r.wantStart("wide", 3*hour, 3*hour+2*minute)
}

// passedOnAThirdCluster has a workflow come for a and b. Until it has a joint start, b's surveys
// count it from now, and push an earlier workflow back on c too.
func passedOnAThirdCluster(s *stage) bool {
	for cluster, length := range map[string]float64{"a": 40 * hour, "b": hour} {
		s.send(0, job("first"+cluster, "zed", length, on(cluster, 8)))
		s.send(1, ranked(9, job("second"+cluster, "zed", hour, on(cluster, 8))))
	}
	s.send(2, job("w1", "ann", hour, on("b", 8), on("c", 8)))
	s.send(6, job("low", "ann", 5*hour, on("c", 1)))
	s.send(10, ranked(5, job("w2", "bob", 5*hour, on("a", 8), on("b", 8))))
	s.RunUntil(45)
	return s.get("low").Summary.State != pending
}

func TestAJointStartThatIsLaterForAMomentLetsNoLowerJobPass(t *testing.T) {
	if passedOnAThirdCluster(replicated(t)) {
		t.Error("the lower job has started")
	}
}

func TestAWorkflowForAClusterThatIsDownLetsNoLowerJobPass(t *testing.T) {
	s := replicated(t)
	s.send(9, fault(trace.Kill, "a", trace.AllReplicas, minute))
	if passedOnAThirdCluster(s) {
		t.Error("the lower job has started")
	}
}

// The urgent job puts the workflow off, which leaves the lower job a gap on a.
func TestAJointStartCountsAsSoonAsTheSiteHasSettled(t *testing.T) {
	s := replicated(t)
	s.send(0, job("busy", "zed", hour, on("b", 8)))
	s.send(1, ranked(9, job("next", "zed", hour, on("b", 8))))
	s.send(2, job("w", "ann", hour, on("a", 8), on("b", 8)))
	s.send(3, job("low", "ann", 5*hour, on("a", 1)))
	s.send(10, ranked(9, job("urgent", "zed", 9*hour, on("b", 8))))
	s.finish(15).wantStart("low", 10, 10.5)
}
