package scenarios

import (
	"fmt"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// The workflow of moving is promised oldStart, and may move once a's job ends at freed.
const (
	freed    = 6.0
	oldStart = 67.0
)

// moving has a workflow move to its begin time, or at once if that has passed. Long jobs
// of a lower rank wait on both clusters, to take whatever it lets go.
func moving(t *testing.T, begin float64) *stage {
	s := newStage(t, 4, sim.Options{Full: true})
	early := job("early", "bob", freed-1, on("a", 4))
	early.Limit = oldStart - 10
	s.send(1, early)
	w := job("w", "wendy", 2, on("a", 4), on("b", 4))
	w.Begin = &begin
	s.send(2, w)
	for _, cluster := range []string{"a", "b"} {
		long := job("long-"+cluster, "bob", 10*minute, on(cluster, 4))
		long.Priority = -1
		s.send(3, long)
	}
	return s
}

// The outage begins at each millisecond of the move, and of the start if that follows at once.
func TestAnOutageDuringAMoveKeepsTheNewStartOrTheOld(t *testing.T) {
	run := 0
	for _, victim := range groups[:3] {
		for _, begin := range []float64{0, freed + 8, freed + 30} {
			for after := 0.0; after < 16; after++ {
				run++
				kind := []string{trace.Isolate, trace.Kill, trace.Pause, trace.Isolate, trace.Isolate}[run%5]
				length := []float64{3, 10, 20}[run%3]
				t.Run(fmt.Sprintf("%s %s for %g s, %g ms into a move to %g", kind, victim, length, after, begin), func(t *testing.T) {
					s := moving(t, begin)
					s.RunUntil(freed - 1)
					if start := s.shownStart("w", tuttiv1.State_STATE_PROMISED); start < oldStart-1 || start > oldStart+1 {
						t.Fatalf("it was promised %.3f", start)
					}
					s.On(sim.Quote, func(sim.Sighting) {
						s.At(s.Now()+after/1000, func() { s.Inject(fault(kind, victim, trace.AllReplicas, length)) })
					})
					r := s.finish(oldStart + 4)
					r.wantCompleted("w")
					r.wantNoHolds()
				})
			}
		}
	}
}

// The last workflow ranks first, which puts the others past the front of the queue. Their holds fill a, and their new starts overlap them.
func TestPromisedWorkflowsThatFillAClusterMoveWhenItEmpties(t *testing.T) {
	for name, lower := range map[string]int{"alone": 0, "before lower jobs": 4} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, 4, sim.Options{})
			s.send(0, job("used-ann", "ann", 3, on("a", 1), on("b", 1)))
			s.send(0, job("used-bob", "bob", 2, on("a", 1), on("b", 1)))
			s.send(10, job("blocker", "zed", 3000, on("a", 4)))
			for i, user := range []string{"ann", "bob", "cy"} {
				s.send(11+float64(i), job(user, user, hour, on("a", 2), on("b", 2)))
			}
			for i := range lower {
				s.send(20, ranked(-1, job(fmt.Sprint("low", i), "zed", 2500, on("a", 1))))
			}
			s.wantAt(29, "cy", tuttiv1.State_STATE_PROMISED)
			s.send(30, &trace.Line{Cancel: "blocker"})
			s.wantAt(40, "bob", running)
			s.wantAt(40, "ann", running)
			s.finish(50)
		})
	}
}

// The promised workflow has had room on a all along, and waits for b. The first frees both at once.
func TestAPromisedWorkflowGetsTheRoomThatAnotherLeavesOnAllItsClusters(t *testing.T) {
	for name, first := range map[string]*trace.Line{
		"a running one":  job("first", "zed", 3000, on("a", 2), on("b", 4)),
		"a promised one": from(100, fixed(ranked(10, job("first", "zed", 250, on("a", 2), on("b", 4))))),
	} {
		t.Run(name, func(t *testing.T) {
			s := machines(t)
			s.send(0, first)
			s.send(1, ranked(10, job("held", "ann", hour, on("a", 2), on("b", 2))))
			s.send(2, job("low", "bob", 200, on("a", 4)))
			s.wantAt(9, "held", tuttiv1.State_STATE_PROMISED)
			s.send(10, &trace.Line{Cancel: "first"})
			s.wantAt(15, "held", running)
			s.finish(20)
		})
	}
}

// The promised workflow could move by 30 s, which is too little to be done. The short one fits before it only as it stands.
func TestAMoveThatIsTooSmallToMakeKeepsNoRoom(t *testing.T) {
	s := newStage(t, 4, sim.Options{})
	s.send(0, job("early", "ann", 439, on("c", 3)))
	s.send(1, from(418, job("w", "bob", 7000, on("c", 3), on("a", 2))))
	s.wantAt(2, "w", tuttiv1.State_STATE_PROMISED)
	s.send(2.5, &trace.Line{Cancel: "early"})
	s.send(5, job("short", "cy", 403, on("c", 2), on("a", 1)))
	r := s.finish(3 * hour)
	r.wantStart("short", 5, 10)
	r.wantStart("w", 417.9, 450)
}
