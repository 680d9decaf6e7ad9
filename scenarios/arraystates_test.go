package scenarios

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/lobby"
)

// twoTasks submits an array whose tasks run one at a time, each on all of its clusters' nodes.
func (s *stage) twoTasks(group string, clusters ...string) (describe func() *tuttiv1.Summary) {
	spec := &tuttiv1.JobSpec{Limit: hour, Array: &tuttiv1.Array{Indices: "1-2", Throttle: 1}}
	for _, cluster := range clusters {
		spec.Pieces = append(spec.Pieces, &tuttiv1.Piece{Cluster: cluster, Nodes: 8})
	}
	id := ask[*tuttiv1.SubmitResponse](s, group, &tuttiv1.SubmitRequest{Spec: spec}).Job.Id
	return func() *tuttiv1.Summary {
		return ask[*tuttiv1.GetResponse](s, group, &tuttiv1.GetRequest{Id: id}).Job.Summary
	}
}

func TestAnArrayWhoseOnlyStartIsUnconfirmedIsUnknown(t *testing.T) {
	s := replicated(t)
	s.RunUntil(3)
	s.silence(trace.Pause, "a[1-8]", 30)
	describe := s.twoTasks("a", "a")
	for _, at := range []float64{5, 10, 20} {
		s.RunUntil(at)
		if array := describe(); array.State != tuttiv1.State_STATE_UNKNOWN || array.Start != 0 {
			t.Errorf("at %g s it is %v", at, array)
		}
	}
}

func TestAnArrayKeepsItsStartThroughARequeue(t *testing.T) {
	for group, clusters := range map[string][]string{"a": {"a"}, parent: {"a", "b"}} {
		t.Run(group, func(t *testing.T) {
			s := replicated(t)
			s.RunUntil(3)
			describe := s.twoTasks(group, clusters...)
			s.RunUntil(20)
			start := describe().Start
			s.Inject(nodeDown("a1", hour))
			s.RunUntil(60)
			s.Inject(fault(trace.Kill, group, trace.Leader, 1))
			s.RunUntil(70)
			if array := describe(); start == 0 || array.State != tuttiv1.State_STATE_RUNNING || array.Start != start {
				t.Errorf("it started at %f, and is now %v", start, array)
			}
		})
	}
}

// withSerialArray gives a test the tasks of an array of two, of which the first has started.
func withSerialArray(t *testing.T, test func(s *stage, group string, task func(place int) *tuttiv1.Job)) {
	t.Helper()
	for group, clusters := range map[string][]string{"a": {"a"}, parent: {"a", "b"}} {
		t.Run(group, func(t *testing.T) {
			s := newStage(t, 8, longFence)
			s.RunUntil(3)
			spec := &tuttiv1.JobSpec{Limit: hour, Array: &tuttiv1.Array{Indices: "1-2", Throttle: 1}}
			for _, cluster := range clusters {
				spec.Pieces = append(spec.Pieces, &tuttiv1.Piece{Cluster: cluster, Nodes: 1})
			}
			array := ask[*tuttiv1.SubmitResponse](s, group, &tuttiv1.SubmitRequest{Spec: spec}).Job.Id
			s.RunUntil(10)
			test(s, group, func(place int) *tuttiv1.Job {
				return ask[*tuttiv1.GetResponse](s, group, &tuttiv1.GetRequest{Id: jobspec.TaskID(array, place)}).Job
			})
		})
	}
}

func TestATaskThatIsHeldForItsTriesKeepsItsSeatWhileItMayBeRunning(t *testing.T) {
	withSerialArray(t, func(s *stage, group string, task func(int) *tuttiv1.Job) {
		for range lobby.MaxTries - 1 {
			s.silence(trace.Isolate, task(0).Runs[0].Nodes, 200)
			s.RunUntil(s.Now() + 300)
		}
		s.silence(trace.Isolate, task(0).Runs[0].Nodes, 0)
		s.RunUntil(s.Now() + 200)
		s.Inject(fault(trace.Kill, group, trace.Leader, 1))
		s.RunUntil(s.Now() + 20)
		if first, second := task(0).Summary, task(1).Summary; first.Cause != tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES || second.Cause != tuttiv1.Cause_CAUSE_THROTTLE {
			s.t.Fatalf("during the fence they are %v and %v", first, second)
		}
		s.RunUntil(s.Now() + 12*minute)
		if first, second := task(0).Summary, task(1).Summary; first.Cause != tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES || second.State != running {
			s.t.Errorf("after the fence they are %v and %v", first, second)
		}
	})
}

func TestATaskThatWasHeldWhileItRanKeepsItsSeatWhileItMayBeRunning(t *testing.T) {
	withSerialArray(t, func(s *stage, group string, task func(int) *tuttiv1.Job) {
		ask[*tuttiv1.UpdateResponse](s, group, &tuttiv1.UpdateRequest{Id: task(0).Summary.ArrayId, Held: new(true)})
		ask[*tuttiv1.UpdateResponse](s, group, &tuttiv1.UpdateRequest{Id: task(1).Summary.Id, Held: new(false)})
		s.silence(trace.Isolate, task(0).Runs[0].Nodes, 0)
		s.RunUntil(220)
		if first, second := task(0).Summary, task(1).Summary; first.Cause != tuttiv1.Cause_CAUSE_HELD || second.Cause != tuttiv1.Cause_CAUSE_THROTTLE {
			s.t.Fatalf("during the fence they are %v and %v", first, second)
		}
		if s.RunUntil(15 * minute); task(1).Summary.State != running {
			s.t.Errorf("after the fence, the next is %v", task(1).Summary)
		}
	})
}

func TestHoldingALostTaskDoesNotLetTheNextRunBesideIt(t *testing.T) {
	withSerialArray(t, func(s *stage, group string, task func(int) *tuttiv1.Job) {
		s.silence(trace.Isolate, task(0).Runs[0].Nodes, 0)
		s.RunUntil(200)
		ask[*tuttiv1.UpdateResponse](s, group, &tuttiv1.UpdateRequest{Id: task(0).Summary.Id, Held: new(true)})
		s.RunUntil(220)
		if task(1).Summary.State == running {
			s.t.Error("the next task runs during its fence")
		}
	})
}

// wantSignalTaken sends a signal at a time, as a client does that tries again while the answer is not known.
func (s *stage) wantSignalTaken(id uint64, at, from, until float64) {
	s.t.Helper()
	s.RunUntil(at)
	ask[*tuttiv1.SignalResponse](s, groups[core.GroupOf(id)], &tuttiv1.SignalRequest{Id: id, Signal: &tuttiv1.Signal{Number: 10}})
	if s.Now() < from || s.Now() > until {
		s.t.Errorf("the signal of %g s was taken at %.1f s", at, s.Now())
	}
}

func TestASignalWaitsForWordOfTheStart(t *testing.T) {
	t.Run("a job", func(t *testing.T) {
		s := replicated(t)
		s.RunUntil(3)
		s.silence(trace.Pause, "a[1-8]", 2.5)
		s.send(3, job("j", "ann", hour, on("a", 1)))
		s.RunUntil(3.2)
		s.wantSignalTaken(s.Number("j"), 3.5, 5.5, 8)
	})
	t.Run("a workflow", func(t *testing.T) {
		s := replicated(t)
		s.book(10, hour, 1)
		s.send(9, fault(trace.Pause, "b", trace.AllReplicas, 15))
		s.RunUntil(5)
		s.wantSignalTaken(s.Number("w"), 18, 24, 30)
	})
	// The running tasks do not wait for long on the other's machine.
	t.Run("an array", func(t *testing.T) {
		s := replicated(t)
		s.RunUntil(3)
		s.silence(trace.Pause, "a[7-8]", 60)
		spec := &tuttiv1.JobSpec{Limit: hour, Array: &tuttiv1.Array{Indices: "1-4"}, Pieces: []*tuttiv1.Piece{{Cluster: "a", Nodes: 2}}}
		id := ask[*tuttiv1.SubmitResponse](s, "a", &tuttiv1.SubmitRequest{Spec: spec}).Job.Id
		s.wantSignalTaken(id, 3.5, 3.5, 3.9)
		s.wantSignalTaken(id, 5, 8, 11)
	})
}

func TestATaskThatIsCancelledBeforeWordOfItsStartShowsNone(t *testing.T) {
	s := replicated(t)
	s.RunUntil(3)
	s.silence(trace.Pause, "a[1-8]", 30)
	describe := s.twoTasks("a", "a")
	task := jobspec.TaskID(describe().Id, 0)
	s.RunUntil(5)
	ask[*tuttiv1.CancelResponse](s, "a", &tuttiv1.CancelRequest{Id: task})
	for _, at := range []float64{6, 20} {
		s.RunUntil(at)
		if array, cancelled := describe(), s.summaryOf("a", task); array.State == running || cancelled.Start != 0 {
			t.Errorf("at %g s they are %v and %v", at, array, cancelled)
		}
	}
}

func TestAJobThatIsCancelledInASilenceKeepsItsStart(t *testing.T) {
	s := replicated(t)
	s.send(2, job("j", "ann", hour, on("a", 8)))
	s.RunUntil(10)
	s.silence(trace.Pause, "a[1-8]", 60)
	s.Inject(fault(trace.Kill, "a", trace.Leader, 1))
	s.send(20, &trace.Line{Cancel: "j"})
	s.RunUntil(25)
	if start := s.shownStart("j", tuttiv1.State_STATE_CANCELLED); start < 2 || start > 3 {
		t.Errorf("it started at %.1f", start)
	}
}

func TestAnEnsembleEndsWithItsLastPieceHoweverLateThatIsHeard(t *testing.T) {
	s := replicated(t)
	s.RunUntil(3)
	spec := &tuttiv1.JobSpec{Limit: 5, Array: &tuttiv1.Array{Indices: "1-2"}, Pieces: []*tuttiv1.Piece{{Cluster: "a", Nodes: 1}, {Cluster: "b", Nodes: 1}}}
	array := ask[*tuttiv1.SubmitResponse](s, parent, &tuttiv1.SubmitRequest{Spec: spec}).Job.Id
	s.RunUntil(7)
	s.Inject(fault(trace.Pause, parent, trace.AllReplicas, 30))
	s.RunUntil(50)
	if job := ask[*tuttiv1.GetResponse](s, parent, &tuttiv1.GetRequest{Id: array}).Job; job.Ended == 0 || job.Ended-job.Summary.Start > 6 {
		t.Errorf("got %v", job)
	}
}
