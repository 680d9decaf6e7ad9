package scenarios

import (
	"fmt"
	"testing"

	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// The workflow wants all of a, once the first job has ended. The long job would be in its way, and the short one would not.
func TestRoomThatAnOutageLeavesUndecidedHoldsNoJobBackForLong(t *testing.T) {
	for kind, workflow := range map[string]func() *trace.Line{
		"plain":   func() *trace.Line { return job("w", "bea", hour, on("a", 8), on("b", 8)) },
		"choice":  func() *trace.Line { return job("w", "bea", hour, either(on("a", 8), on("c", 8)), on("b", 8)) },
		"booking": func() *trace.Line { return booking("w", "bea", 2*hour, hour, on("a", 8), on("b", 8)) },
	} {
		for _, step := range []sim.Step{sim.Quote, sim.Held} {
			for _, outage := range [][2]string{{trace.Kill, parent}, {trace.Isolate, parent}, {trace.Kill, "b"}, {trace.Pause, "b"}} {
				t.Run(fmt.Sprint(kind, " ", step, outage), func(t *testing.T) {
					s := bookingStage(t, sim.Options{Full: true})
					s.send(0, job("first", "zed", hour, on("a", 4)))
					s.send(0, job("other", "zed", 9*hour, on("c", 8)))
					s.send(2, workflow())
					s.atStep(step, fault(outage[0], outage[1], trace.AllReplicas, hour))
					s.send(2.5, job("long", "zed", 5*hour, on("a", 4)))
					s.send(3, job("short", "zed", 10*minute, on("a", 4)))
					s.RunUntil(35)
					if s.get("long").Summary.State == pending && s.get("short").Summary.State == pending {
						t.Error("four nodes are idle")
					}
				})
			}
		}
	}
}

// Each workflow has room on a at once, but must wait for b. Each urgent job there changes every joint start.
func TestAStreamOfWorkflowsAndOfJointStartsStarvesNoJob(t *testing.T) {
	for _, gap := range []float64{0.05, 0.3, 1.5} {
		for _, nodes := range []int32{1, 8} {
			t.Run(fmt.Sprint(gap, " ", nodes), func(t *testing.T) {
				s := replicated(t)
				s.send(0, job("full", "cy", 20*hour, on("b", 8)))
				s.send(0, job("used", "zed", 1, on("a", 8)))
				for at := 1.0; at < 12; at += gap {
					s.send(at, ranked(9, job(fmt.Sprint("urgent", at), "cy", hour, on("b", 8))))
					s.send(at, ranked(1, job(fmt.Sprint("w", at), fmt.Sprint("u", int(100*at)), hour, on("a", nodes), on("b", 1))))
				}
				s.send(5, job("low", "zed", hour, on("a", 8)))
				s.finish(12).wantStart("low", 5, 7.5)
			})
		}
	}
}
