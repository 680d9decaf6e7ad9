package scenarios

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/trace"
)

func TestAJobThatFailedOnPartOfItsNodesRunsAgain(t *testing.T) {
	s := machines(t)
	s.RunUntil(10)
	s.silence(trace.Isolate, "a4", 9)
	j := job("j", "ann", 6, on("a", 4))
	j.Exit = 1
	s.send(10.1, j)
	s.finish(2*minute).wantRerun("j", 16, minute)
}

func TestWithRoomAJobRunsAgainSoonAfterItsMachineIsDeclaredDead(t *testing.T) {
	for name, pieces := range map[string][]trace.Piece{"job": {on("a", 3)}, "workflow": {on("a", 3), on("b", 2)}} {
		for _, after := range []float64{1, 15, 45, 122, 124, 5 * minute} {
			for _, loses := range []string{"", "a", "parent"} {
				t.Run(fmt.Sprint(name, " ", after, " s later ", loses), func(t *testing.T) {
					s := firewalled(t)
					s.send(0, job("j", "ann", hour, pieces...))
					s.RunUntil(minute)
					node := s.nodeOf("j", int(after)%2)
					s.silence(trace.Die, node, 0)
					s.RunUntil(minute + after)
					ask[*tuttiv1.DrainResponse](s, "a", &tuttiv1.DrainRequest{Nodes: node, Dead: true})
					if loses != "" {
						s.Inject(fault(trace.Kill, loses, trace.Leader, 5))
					}
					s.finish(minute+after+40).wantRerun("j", minute+after, minute+after+30)
				})
			}
		}
	}
}

// The job's reserved start is at its fence, but its other nodes are not lent until then.
func TestAJobWhoseMachineIsDeclaredDeadGoesBeforeThoseThatCameDuringItsFence(t *testing.T) {
	s := firewalled(t)
	s.send(0, ranked(1, job("j", "ann", hour, on("a", 3))))
	s.RunUntil(minute)
	node := s.nodeOf("j", 1)
	s.silence(trace.Die, node, 0)
	s.send(4*minute, job("short", "bob", 3*minute, on("a", 2)))
	s.RunUntil(5 * minute)
	ask[*tuttiv1.DrainResponse](s, "a", &tuttiv1.DrainRequest{Nodes: node, Dead: true})
	s.send(s.Now(), job("next", "bob", 3*minute, on("a", 1)))
	s.finish(10*minute).wantRerun("j", 5*minute, 5*minute+5)
}

func TestACompletionStandsBehindFalseStartsThatAreHeardOfInAnyOrder(t *testing.T) {
	for _, order := range [][]int{{1, 2, 3}, {2, 3, 1}, {3, 2, 1}, {2, 1, 3}} {
		t.Run(fmt.Sprint(order), func(t *testing.T) {
			s := machines(t)
			s.RunUntil(3)
			drain := func(nodes string, resume bool) {
				ask[*tuttiv1.DrainResponse](s, "a", &tuttiv1.DrainRequest{Nodes: nodes, Resume: resume})
			}
			cut := func(node int) {
				s.silence(trace.Isolate, fmt.Sprint("a", node), 20*minute+float64(10*slices.Index(order, node))-s.Now())
			}
			drain("a[2-4]", false)
			s.send(4, job("j", "ann", minute, on("a", 1)))
			s.RunUntil(10)
			cut(1)
			for node := 2; node <= 3; node++ {
				s.RunUntil(float64(node) * 5 * minute)
				cut(node)
				drain(fmt.Sprint("a", node), true)
			}
			s.RunUntil(19 * minute)
			if got := s.get("j"); got.Attempt != 4 {
				t.Fatalf("it is %v", got)
			}
			drain("a[1-3]", false)
			s.RunUntil(21 * minute)
			if got := s.get("j"); got.Summary.State != tuttiv1.State_STATE_COMPLETED {
				t.Errorf("it is %v", got)
			}
		})
	}
}

func TestACancelledJobIsChargedAtOnceUpToItsLastWord(t *testing.T) {
	for group, pieces := range map[string][]trace.Piece{"a": {on("a", 2)}, parent: {on("a", 1), on("b", 1)}} {
		t.Run(group, func(t *testing.T) {
			s := machines(t)
			s.send(0, job("j", "ann", hour, pieces...))
			s.RunUntil(5 * minute)
			s.silence(trace.Isolate, "a[1-4]", hour)
			s.silence(trace.Isolate, "b[1-4]", hour)
			s.RunUntil(6 * minute)
			ask[*tuttiv1.CancelResponse](s, group, &tuttiv1.CancelRequest{Id: s.Number("j")})
			first := ask[*tuttiv1.HistoryResponse](s, group, &tuttiv1.HistoryRequest{}).Jobs[0].NodeSeconds
			s.RunUntil(30 * minute)
			if last := s.get("j").Summary.NodeSeconds; last < 9*minute || math.Abs(first-last) > 1 {
				t.Errorf("the history has %.1f node-seconds, and later %.1f", first, last)
			}
		})
	}
}
