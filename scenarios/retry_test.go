package scenarios

import (
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/trace"
)

func TestAJobIsTriedAgainOnlyAsItsOwnerHasAsked(t *testing.T) {
	for name, pieces := range map[string][]trace.Piece{"job": {on("a", 1)}, "workflow": {on("a", 1), on("b", 1)}} {
		t.Run(name, func(t *testing.T) {
			s := replicated(t)
			for id, exit := range map[string]int32{"listed": 75, "other": 1} {
				line := job(id, "ann", 10, pieces...)
				line.Exit, line.RetryOn, line.Retries = exit, []int32{75, 76}, 2
				s.send(1, line)
			}
			s.send(18, fault(trace.Kill, "a", trace.Leader, 2))
			s.send(19, fault(trace.Kill, "parent", trace.Leader, 2))
			s.RunUntil(120)
			for id, runs := range map[string]uint32{"listed": 3, "other": 1} {
				if job := s.get(id); job.Summary.State != tuttiv1.State_STATE_FAILED || job.Attempt-job.FalseStarts != runs {
					t.Errorf("want %s failed after %d runs: %v", id, runs, job)
				}
			}
			if history := s.get("listed").String(); !strings.Contains(history, "exit code 75, retry 2 of 2") {
				t.Errorf("its history does not say why it ran again: %s", history)
			}
		})
	}
}

func TestAFailureThatIsHeardLateIsTriedAgainToo(t *testing.T) {
	for name, pieces := range map[string][]trace.Piece{"job": {on("a", 1)}, "workflow": {on("a", 1), on("b", 1)}} {
		t.Run(name, func(t *testing.T) {
			s, line := firewalled(t), job("j", "ann", 30, pieces...)
			line.Limit, line.Exit, line.RetryOn, line.Retries = hour, 75, []int32{75}, 1
			s.send(1, line)
			s.RunUntil(20)
			s.silence(trace.Isolate, s.nodeOf("j", 0), 5*minute)
			s.RunUntil(15 * minute)
			if job := s.get("j"); job.Summary.State != tuttiv1.State_STATE_FAILED || job.Attempt-job.FalseStarts != 2 {
				t.Errorf("want it failed after two runs: %v", job)
			}
		})
	}
}
