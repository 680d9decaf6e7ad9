package scenarios

import (
	"fmt"
	"slices"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/record"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// stageInsAfterRestore restores a at 35 s, while w stages in there. Its first node is cut off from 29 s for some
// seconds, if any. It returns the stage-ins that began later.
func stageInsAfterRestore(t *testing.T, w *trace.Line, away float64) (later []record.Chore) {
	var s *stage
	if w.Book {
		s = bookingStageOf(t, 4, sim.Options{Full: true})
	} else {
		s = machines(t)
		s.send(2, job("filler", "bob", 25, on("c", 4)))
	}
	s.restore("a", 1, 30, 35)
	s.send(5, w)
	if s.RunUntil(29); away > 0 {
		s.silence(trace.Isolate, "a1", away)
	}
	return s.laterStageIns()
}

// laterStageIns plays to the end, and returns those that follow the first attempt's, which must be on a.
func (s *stage) laterStageIns() []record.Chore {
	s.trace.Stop = 15 * minute
	played, err := s.Finish()
	if err != nil {
		s.t.Fatal(err)
	}
	if first := played.Stages[0]; first.Cluster != "a" || first.Start > 29 {
		s.t.Fatalf("the first stage-in is %+v", first)
	}
	return slices.DeleteFunc(played.Stages, func(c record.Chore) bool { return c.Attempt == 1 })
}

func TestAWorkflowWaitsForTheStageInThatARestoreHasForgottenAndNoLonger(t *testing.T) {
	either := staging(on("a", 4), 200)
	either.Or = []trace.Piece{staging(on("c", 4), 200)}
	kinds := map[string]func() *trace.Line{
		"workflow": func() *trace.Line { return job("w", "ann", 10, staging(on("a", 1), 200), on("b", 1)) },
		"choice":   func() *trace.Line { return job("w", "ann", 10, either) },
		"booking":  func() *trace.Line { return booking("w", "bea", 220, 10, staging(on("a", 1), 200), on("b", 1)) },
	}
	for name, line := range kinds {
		for away, within := range map[float64][2]float64{0: {35, 45}, 25: {54, 62}, hour: {35 + 12*minute, 35 + 13*minute}} {
			t.Run(fmt.Sprint(name, away), func(t *testing.T) {
				later := stageInsAfterRestore(t, line(), away)
				if len(later) == 0 && name == "booking" && away == hour {
					return // Its start has passed before the fence.
				}
				if len(later) == 0 || later[0].Start < within[0] || later[0].Start > within[1] {
					t.Errorf("want the next stage-in within %v, got %+v", within, later)
				}
			})
		}
	}
}

func TestAWorkflowsDependentWaitsForTheEpilogThatARestoreHasForgotten(t *testing.T) {
	s := machines(t)
	line := slowEpilogs()
	line.Prolog = "a[1-4]"
	s.send(0, line)
	s.restore("a", 1, 30, 35)
	s.RunUntil(5)
	script := &tuttiv1.Script{Text: "true", Dir: "/"}
	pieces := []*tuttiv1.Piece{{Cluster: "a", Nodes: 1, Script: script}, {Cluster: "b", Nodes: 1, Script: script}}
	submit := func(group string, spec *tuttiv1.JobSpec) uint64 {
		spec.User, spec.Limit = "ann", 10
		return ask[*tuttiv1.SubmitResponse](s, group, &tuttiv1.SubmitRequest{Spec: spec}).Job.Id
	}
	first := submit(parent, &tuttiv1.JobSpec{Pieces: pieces})
	after := []*tuttiv1.Dependency{{Kind: tuttiv1.Dependency_KIND_AFTER_ANY, Job: first}}
	next := &tuttiv1.GetRequest{Id: submit("b", &tuttiv1.JobSpec{Pieces: pieces[1:], After: after})}
	s.RunUntil(80)
	ended := ask[*tuttiv1.GetResponse](s, parent, &tuttiv1.GetRequest{Id: first}).Job.Ended
	if gap := ask[*tuttiv1.GetResponse](s, "b", next).Job.Summary.Start - ended; gap < 39 || gap > 45 {
		t.Errorf("it started %.1f s after the end, with an epilog of 40 s", gap)
	}
}

func TestTheDependentOfARestoredJobThatIsCancelledWaitsForTheEpilogOfItsLostRun(t *testing.T) {
	for _, heard := range []bool{true, false} {
		t.Run(fmt.Sprint("heard ", heard), func(t *testing.T) {
			s := machines(t)
			line := slowEpilogs()
			line.Prolog = "a[1-4]"
			s.send(0, line)
			s.restore("a", 10, 30, 35)
			s.RunUntil(5)
			spec := &tuttiv1.JobSpec{User: "ann", Limit: 5, Begin: s.Zero().Seconds() + 15, Pieces: []*tuttiv1.Piece{{Cluster: "a", Nodes: 1, Script: &tuttiv1.Script{Text: "true", Dir: "/"}}}}
			first := ask[*tuttiv1.SubmitResponse](s, "a", &tuttiv1.SubmitRequest{Spec: spec}).Job.Id
			spec = &tuttiv1.JobSpec{User: "ann", Limit: 5, Pieces: []*tuttiv1.Piece{{Cluster: "b", Nodes: 1}}}
			spec.After = []*tuttiv1.Dependency{{Kind: tuttiv1.Dependency_KIND_AFTER_ANY, Job: first}}
			next := &tuttiv1.GetRequest{Id: ask[*tuttiv1.SubmitResponse](s, "b", &tuttiv1.SubmitRequest{Spec: spec}).Job.Id}
			s.RunUntil(29)
			ended := ask[*tuttiv1.GetResponse](s, "a", &tuttiv1.GetRequest{Id: first}).Job.Ended
			if !heard {
				s.silence(trace.Isolate, "a1", 15)
			}
			s.RunUntil(40)
			ask[*tuttiv1.CancelResponse](s, "a", &tuttiv1.CancelRequest{Id: first})
			s.RunUntil(80)
			if gap := ask[*tuttiv1.GetResponse](s, "b", next).Job.Summary.Start - ended; gap < 39 || gap > 45 {
				t.Errorf("it started %.1f s after the end, with an epilog of 40 s", gap)
			}
		})
	}
}

func TestARestoredParentWaitsForTheStageInOfAnAttemptThatItHasVoided(t *testing.T) {
	s := machines(t)
	either := staging(on("a", 4), 200)
	either.Or = []trace.Piece{staging(on("c", 4), 200)}
	s.send(2, job("filler", "bob", 25, on("c", 4)))
	s.send(5, job("w", "ann", 10, either))
	s.restore(parent, 10, 30, 35)
	s.RunUntil(31)
	s.silence(trace.Isolate, "a1", 19)
	s.RunUntil(40)
	ask[*tuttiv1.UpdateResponse](s, parent, &tuttiv1.UpdateRequest{Id: s.Number("w"), Held: new(false)})
	if later := s.laterStageIns(); len(later) == 0 || later[0].Start < 50 || later[0].Start > 60 {
		t.Errorf("want the next stage-in just after a1 is back at 50 s, got %+v", later)
	}
}
