package scenarios

import (
	"fmt"
	"testing"

	"tutti/internal/contract/knownbug"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// errorIf returns nil unless something is wrong.
func errorIf(wrong bool, format string, args ...any) error {
	if !wrong {
		return nil
	}
	return fmt.Errorf(format, args...)
}

// Jobs of one owner and one length fill the cluster, and the outage loses the orders of some.
func TestJobsThatLoseTheirStartsInAnOutageKeepTheirNodes(t *testing.T) {
	for after := range 8 {
		for _, kind := range []string{trace.Kill, trace.Pause, trace.Isolate} {
			t.Run(fmt.Sprint(kind, " after ", after, " ms"), func(t *testing.T) {
				s := replicated(t)
				s.send(0, job("first", "ann", 5, on("a", 8)))
				for i, nodes := range []int32{3, 1, 4, 1, 2, 1} {
					s.send(1+float64(i)/10, job(fmt.Sprint(i), "ann", 100, on("a", nodes)))
				}
				s.RunUntil(4)
				s.On(sim.RunEnded, func(sim.Sighting) {
					s.At(s.Now()+float64(after)/1000, func() { s.Inject(fault(kind, "a", trace.AllReplicas, 6)) })
				})
				r := s.finish(60)
				for _, run := range r.Runs {
					if run.ID >= "3" && run.ID != "first" {
						t.Errorf("job %s started at %.3f", run.ID, run.Start)
					}
				}
				r.wantStart("0", 5, 30)
				r.wantStart("1", 5, 30)
				r.wantStart("2", 5, 30)
			})
		}
	}
}

func TestKnownAJobWhoseOrderIsLostStartsAfterALaterOne(t *testing.T) {
	s := machines(t)
	s.At(4.9, func() { s.silence(trace.Isolate, "a1", 6) })
	s.send(5, job("earlier", "ann", 100, on("a", 1)))
	s.send(5.1, job("later", "ann", 100, on("a", 3)))
	r := s.finish(60)
	earlier, later := r.runs("earlier")[0].Start, r.runs("later")[0].Start
	knownbug.Expect(t, "a lost order", errorIf(later < earlier, "it started at %.1f, and its owner's later job at %.1f", earlier, later))
}

// The cancel brings the joint start forward to now, and a hears of that only after the lower job.
func TestKnownALowerJobPassesAJointStartThatHasJustMoved(t *testing.T) {
	s := machines(t)
	s.send(0, job("b1", "ann", 2*hour, on("b", 4)))
	s.send(1, from(2000, ranked(5, job("w", "cy", hour, on("a", 4), on("b", 4)))))
	s.send(10, &trace.Line{Cancel: "b1"})
	s.send(10.001, job("low", "dee", hour, on("a", 4)))
	s.RunUntil(20)
	state := s.get("low").Summary.State
	knownbug.Expect(t, "a stale joint start", errorIf(state == running, "the lower job runs, and the workflow could have started in 2,000 s"))
}

// The decoy keeps three nodes idle for its reserved start, and is cancelled when its owner's real job comes.
func TestKnownNodesThatIdleForACancelledJobAreFree(t *testing.T) {
	s := machines(t)
	s.send(0, job("busy", "ann", hour, on("a", 1)))
	s.send(1, job("decoy", "eve", hour, on("a", 4)))
	s.send(2, job("other", "ann", 2*hour, on("a", 3)))
	s.wantAt(600, "other", pending)
	s.send(601, job("real", "eve", 2*hour, on("a", 3)))
	s.send(602, &trace.Line{Cancel: "decoy"})
	s.wantAt(610, "real", running)
	charge := s.get("decoy").Summary.NodeSeconds
	knownbug.Expect(t, "a decoy", errorIf(charge == 0, "three nodes idled for ten minutes, at no charge"))
}

func TestANewLeaderKnowsOfAWorkflowThatHadJustCome(t *testing.T) {
	s := machines(t)
	s.send(19.999, from(2*hour, ranked(5, job("w", "bob", hour, on("a", 4), on("b", 4)))))
	s.send(20, fault(trace.Kill, parent, trace.AllReplicas, 8))
	s.send(20, fault(trace.Kill, "a", trace.Leader, 1))
	s.send(22, job("low", "cy", day, on("a", 2)))
	s.wantAt(40, "w", waiting)
	if s.get("w").Summary.Submitted > s.get("low").Summary.Submitted {
		t.Fatal("the workflow was not saved before the fault")
	}
	s.wantAt(41, "low", pending)
}
