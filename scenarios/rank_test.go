package scenarios

import (
	"math"
	"testing"

	"tutti/internal/lab/trace"
)

func TestTheTwoHighestPrioritiesRankApart(t *testing.T) {
	for name, pieces := range map[string][]trace.Piece{"jobs": {on("a", 2)}, "workflows": {on("a", 2), on("b", 2)}} {
		t.Run(name, func(t *testing.T) {
			s := physicsStage(t)
			s.send(0, job("blocker", "zed", 30, on("a", 2)))
			s.send(1, ranked(math.MaxInt32-1, job("second", "ann", 100, pieces...)))
			s.send(2, ranked(math.MaxInt32, job("first", "bob", 100, pieces...)))
			s.wantAt(45, "first", running)
			s.finish(50)
		})
	}
}
