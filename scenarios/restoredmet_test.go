package scenarios

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/jobspec"
)

func TestARestoredJobIsSetApartIfAnotherSchedulerRunsItsDependent(t *testing.T) {
	onA, onB, onBoth := []trace.Piece{on("a", 1)}, []trace.Piece{on("b", 1)}, []trace.Piece{on("a", 1), on("b", 1)}
	for name, c := range map[string]struct {
		restored, away string
		first, next    []trace.Piece
		arrays, brief  bool
	}{
		"a cluster's":                 {restored: "a", first: onA, next: onB},
		"the parent's":                {restored: parent, first: onBoth, next: onB},
		"of a workflow":               {restored: "a", first: onA, next: []trace.Piece{on("b", 1), on("b", 1)}},
		"task by task":                {restored: "a", first: onA, next: onB, arrays: true},
		"once it is back":             {restored: "a", first: onA, next: onB, away: "b"},
		"finished":                    {restored: "a", first: onA, next: onB, brief: true},
		"a finished workflow":         {restored: "a", first: onA, next: []trace.Piece{on("b", 1), on("b", 1)}, brief: true},
		"finished tasks":              {restored: "a", first: onA, next: onB, arrays: true, brief: true},
		"a workflow's finished tasks": {restored: "a", first: onA, next: []trace.Piece{on("b", 1), on("b", 1)}, arrays: true, brief: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := replicated(t)
			s.restore(c.restored, 10, 50, 60)
			first, next := notBefore(20, job("first", "ann", 5, c.first...)), job("next", "ann", hour, c.next...)
			if c.brief {
				next = job("next", "ann", 2, c.next...)
			}
			if next.AfterOK = []string{"first"}; c.arrays {
				first.Tasks, next.Tasks, next.AfterOK, next.AfterCorr = 2, 2, nil, next.AfterOK
			}
			waiting := job("waiting", "ann", 5, c.next...)
			waiting.AfterOK = []string{"later"}
			for i, line := range []*trace.Line{first, next, notBefore(hour, job("later", "ann", 5, c.first...)), waiting} {
				s.send(float64(1+i), line)
			}
			if c.away != "" {
				s.send(55, fault(trace.Kill, c.away, trace.AllReplicas, 20))
			}
			s.RunUntil(90)
			ended := s.Number("first")
			if c.arrays {
				ended = jobspec.TaskID(ended, 1)
			}
			for id, want := range map[uint64]tuttiv1.Cause{ended: tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES, s.Number("later"): tuttiv1.Cause_CAUSE_HELD_AFTER_RESTORE} {
				if got := ask[*tuttiv1.GetResponse](s, c.restored, &tuttiv1.GetRequest{Id: id}).Job.Summary; got.Cause != want {
					t.Errorf("want %v, got %v", want, got)
				}
			}
		})
	}
}

func TestADependencyThatWasReplacedAfterTheBackupCancelsNoRunningJob(t *testing.T) {
	s := replicated(t)
	s.restore("a", 10, 30, 35)
	s.send(1, notBefore(hour, job("old", "ann", 5, on("b", 1))))
	for _, id := range []string{"mended", "doomed"} {
		line := job(id, "ann", hour, on("a", 1))
		line.AfterOK = []string{"old"}
		s.send(3, line)
	}
	s.RunUntil(15)
	ask[*tuttiv1.UpdateResponse](s, "a", &tuttiv1.UpdateRequest{Id: s.Number("mended"), After: &tuttiv1.Dependencies{}})
	ask[*tuttiv1.CancelResponse](s, "b", &tuttiv1.CancelRequest{Id: s.Number("old")})
	s.RunUntil(29)
	s.silence(trace.Isolate, s.nodeOf("mended", 0), 20)
	s.RunUntil(70)
	s.release("mended")
	s.wantFate("mended", pending, "tutti after")
	s.update("mended", &tuttiv1.UpdateRequest{After: &tuttiv1.Dependencies{}})
	s.wantAt(75, "mended", running)
	s.wantFate("doomed", tuttiv1.State_STATE_CANCELLED, "it needed")
}

func TestADependentThatARestoreStopsWaitsForItsJobToRunAgain(t *testing.T) {
	s := machines(t)
	s.send(1, job("first", "ann", 30, on("a", 1)))
	s.send(2, gated(saving("next", hour, on("a", 1)), trace.Gates{AfterOK: []string{"first"}}))
	s.restore("a", 10, 60, 65)
	s.RunUntil(70) // The dependent is in its grace, and has yet to be reported.
	s.release("first")
	s.release("next")
	s.RunUntil(95)
	s.wantHeld("first", heldApart)
	s.release("first")
	s.wantAt(100, "first", running)
	s.wantAt(100, "next", pending)
}
