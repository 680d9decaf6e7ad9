package scenarios

import (
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

func TestAJobWhosePrologFailsEverywhereIsHeldBeforeItEmptiesItsCluster(t *testing.T) {
	for name, pieces := range map[string][]trace.Piece{"a job": {on("a", 1)}, "a workflow": {on("a", 2), on("b", 1)}} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, 64, sim.Options{})
			s.send(0, &trace.Line{Prologs: trace.Prologs{Prolog: "a[1-64]", Takes: []float64{1, 2}}})
			s.send(0, &trace.Line{NodeSick: "a[1-64]", How: "prolog", For: 5 * minute})
			s.send(1, job("j", "jo", 10, pieces...))
			s.RunUntil(5 * minute)
			if shown := s.get("j").Summary; shown.Cause != tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES || !strings.Contains(shown.Reason, "passed on none") {
				t.Fatalf("it is %v", shown)
			}
			s.send(s.Now()+1, job("other", "wendy", 10, on("a", 40)))
			s.send(20*minute, &trace.Line{Update: "j", Gates: trace.Gates{Held: new(false)}})
			s.send(21*minute, job("whole", "wendy", 10, on("a", 64)))
			played := s.finish(hour)
			played.wantStart("other", 5*minute, 6*minute)
			played.wantCompleted("j", "whole")
		})
	}
}
