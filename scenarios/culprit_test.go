package scenarios

import (
	"fmt"
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/site"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

func TestAJobWhosePrologFailsEverywhereIsHeldBeforeItEmptiesItsCluster(t *testing.T) {
	for name, pieces := range map[string][]trace.Piece{"a job": {on("a", 1)}, "a workflow": {on("a", 2), on("b", 1)}, "a job on all nodes": {on("a", 64)}} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, 64, sim.Options{})
			s.send(0, prolog("a[1-64]", 1, 2))
			s.send(0, &trace.Line{NodeSick: "a[1-64]", How: "prolog", For: 5 * minute})
			s.send(1, job("j", "jo", 10, pieces...))
			s.RunUntil(5 * minute)
			if shown := s.get("j").Summary; shown.Cause != tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES || !strings.Contains(shown.Reason, "failed on every node") {
				t.Fatalf("it is %v", shown)
			}
			s.send(s.Now()+1, job("other", "wendy", 10, on("a", 64)))
			s.send(20*minute, &trace.Line{Update: "j", Gates: trace.Gates{Held: new(false)}})
			played := s.finish(hour)
			played.wantStart("other", 5*minute, 6*minute)
			played.wantCompleted("j", "other")
		})
	}
}

// While only one user has jobs, nodes that are all sick look just like a prolog that fails for that user.
func TestManyJobsOfOneUserWhosePrologsFailDoNotEmptyTheCluster(t *testing.T) {
	for name, tasks := range map[string]int{"an array": 100, "single jobs": 0} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, 64, sim.Options{})
			s.send(0, prolog("a[1-64]", 1, 2))
			s.send(0, &trace.Line{NodeSick: "a[1-64]", How: "prolog", For: 20})
			for i := range max(1, 100-tasks) {
				line := job(fmt.Sprint("j", i), "jo", 10, on("a", 1))
				line.Tasks = tasks
				s.send(1, line)
			}
			s.RunUntil(20)
			for _, j := range ask[*tuttiv1.ListResponse](s, "a", &tuttiv1.ListRequest{}).Jobs {
				if j.Cause != tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES {
					t.Fatalf("one is %v", j)
				}
			}
			s.send(s.Now(), job("other", "wendy", 10, on("a", 64)))
			s.finish(10*minute).wantStart("other", 20, 25)
		})
	}
}

func TestASickRackCostsOnlyItsFirstUserAHold(t *testing.T) {
	s := newStage(t, 64, sim.Options{})
	s.send(0, prolog("a[1-64]", 1, 2))
	s.send(0, ailing("a[1-20]", "prolog"))
	s.send(1, job("first", "jo", 10, on("a", 1)))
	s.send(3*minute, job("second", "wendy", 10, on("a", 1)))
	s.finish(6 * minute).wantCompleted("second")
}

func TestABookingWhosePrologFailsEverywhereIsHeld(t *testing.T) {
	s := bookingStageOf(t, 64, sim.Options{})
	s.send(0, prolog("a[1-64]", 1, 2))
	s.send(0, ailing("a[1-64]", "prolog"))
	s.send(1, booking("j", "bea", 15*minute, 10, on("a", 2), on("b", 1)))
	s.RunUntil(20 * minute)
	if shown := s.get("j").Summary; shown.Cause != tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES {
		t.Errorf("it is %v", shown)
	}
	s.send(s.Now(), &trace.Line{Cancel: "j"})
	s.finish(21 * minute)
}

func (s *stage) drained() (count int32) {
	for _, set := range ask[*tuttiv1.NodesResponse](s, "a", &tuttiv1.NodesRequest{}).Sets {
		if set.Reason != "" {
			count += set.Count
		}
	}
	return count
}

func TestAnEpilogThatFailsForOneUserKeepsNoNodeFromAnother(t *testing.T) {
	s := newStage(t, 64, sim.Options{})
	programs := prolog("a[1-64]", 1, 2)
	programs.Epilog = []float64{1, 2}
	s.send(0, programs)
	s.send(0, &trace.Line{NodeSick: "a[1-64]", How: "epilog", For: minute})
	line := job("j", "jo", 5, on("a", 1))
	line.Tasks = 100
	s.send(1, line)
	s.send(minute, job("other", "wendy", 10, on("a", 64)))
	s.finish(10*minute).wantStart("other", minute, minute+5)
}

func TestANewLeaderKnowsWhoIsToBlame(t *testing.T) {
	s := newStage(t, 64, sim.Options{Full: true})
	s.send(0, prolog("a[1-64]", 1, 1))
	s.send(0, ailing("a[1-64]", "prolog"))
	s.send(1, job("first", "jo", 10, on("a", 1)))
	s.send(40, fault(trace.Kill, "a", trace.Leader, 5))
	s.send(50, job("second", "jo", 10, on("a", 1)))
	s.RunUntil(55)
	if shown := s.get("second").Summary; shown.Cause != tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES || s.drained() > 0 {
		t.Errorf("%d nodes are drained, and it is %v", s.drained(), shown)
	}
}

// withRareNodes returns a piece that only those suit.
func withRareNodes(t *testing.T, rare string) (*stage, trace.Piece) {
	t.Parallel()
	const nodes = "[[cluster.nodes]]\nnames = %q\ncpus = %d\nmemory = '1G'\n"
	config, err := site.Parse("kinds.toml", fmt.Appendf(nil, "name = 'kinds'\n[[cluster]]\nname = 'a'\n"+nodes+nodes, "a[1-8]", 1, rare, 2))
	if err != nil {
		t.Fatal(err)
	}
	return stageOf(t, config, sim.Options{}, prolog("a[1-8],"+rare, 1, 2)), trace.Piece{Cluster: "a", Nodes: 1, CPUs: 2}
}

func TestAJobWhosePrologFailsOnTheFewNodesThatSuitItIsHeld(t *testing.T) {
	for _, rare := range []string{"a9", "a[9-10]"} {
		t.Run(rare, func(t *testing.T) {
			s, piece := withRareNodes(t, rare)
			s.send(0, ailing(rare, "prolog"))
			s.send(1, job("j", "jo", 10, piece))
			s.RunUntil(15 * minute)
			if shown := s.get("j").Summary; shown.Cause != tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES {
				t.Errorf("it is %v", shown)
			}
		})
	}
}

func TestTwoFailuresOfALoneNodeWithAPassBetweenHoldNoJob(t *testing.T) {
	s, piece := withRareNodes(t, "a9")
	for i, name := range []string{"first", "second"} {
		s.send(float64(i)*hour, &trace.Line{NodeSick: "a9", How: "prolog", For: minute})
		s.send(float64(i)*hour+1, job(name, "jo", 10, piece))
	}
	s.finish(2*hour).wantCompleted("first", "second")
}
