package scenarios

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/record"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// served starts at 10. Its service on a is ready at 40, and its model on b then runs until 100.
func served() *trace.Line {
	w := job("w", "wendy", minute, trace.Piece{Cluster: "a", Nodes: 8, Name: "db", Service: true, ReadyAfter: 30},
		trace.Piece{Cluster: "b", Nodes: 4, Name: "model", Needs: []string{"db"}})
	w.Limit, w.Begin, w.FixedStart = hour, new(10.0), true
	return w
}

func (r result) runOn(cluster string) record.Run {
	for _, run := range r.runs("w") {
		if run.Cluster == cluster {
			return run
		}
	}
	r.t.Fatalf("nothing ran on %s", cluster)
	return record.Run{}
}

func TestAServiceIsChargedUntilItsModelEndsAndTheModelFromT(t *testing.T) {
	s := replicated(t)
	s.send(0, served())
	s.RunUntil(2 * minute)
	if got := s.get("w").Summary.NodeSeconds; math.Abs(got-12*90) > 12 {
		t.Errorf("it is charged %.0f node-seconds", got)
	}
	r := s.finish(3 * minute)
	r.wantUndisturbed("w")
	if db, model := r.runOn("a"), r.runOn("b"); model.Start > 11 || *model.Begun-*db.Ready > 0.1 || *db.End-*model.End > 0.1 {
		t.Errorf("the model started at %.3f and began at %.3f; the service was ready at %.3f, and outlived it by %.3f", model.Start, *model.Begun, *db.Ready, *db.End-*model.End)
	}
}

func TestCuesOutlastANewLeaderAtAnyMoment(t *testing.T) {
	for _, group := range groups[:3] {
		for _, at := range []float64{10, 39.99, 40.001, 40.003, 40.006, 40.01, 100, 100.01, 100.02} {
			t.Run(fmt.Sprint(group, at), func(t *testing.T) {
				s := replicated(t)
				s.send(0, served())
				s.At(at, func() { s.Inject(fault(trace.Kill, group, trace.Leader, 20)) })
				r := s.finish(3 * minute)
				r.wantUndisturbed("w")
				if end := *r.runOn("a").End; end > 105 {
					t.Errorf("the service ran until %.3f", end)
				}
			})
		}
	}
}

func TestWhetherALostServiceCountsGoesByWhenItWasLost(t *testing.T) {
	for lostAt, want := range map[float64]string{50: "completed after 1", 98: "waiting after 1: it may have completed", 103: "completed after 0"} {
		t.Run(fmt.Sprint(lostAt), func(t *testing.T) {
			s := replicated(t)
			s.send(0, served())
			s.At(95, func() { s.Inject(fault(trace.Pause, parent, trace.AllReplicas, 12)) })
			s.At(lostAt, func() { s.Inject(nodeDown("a1", 5)) })
			s.RunUntil(5 * minute)
			w := s.get("w")
			got := fmt.Sprintf("%s after %d: %s", strings.ToLower(strings.TrimPrefix(w.Summary.State.String(), "STATE_")), w.Attempt-w.FalseStarts-1, w.Summary.Reason)
			if state, reason, _ := strings.Cut(want, ": "); !strings.HasPrefix(got, state) || !strings.Contains(got, reason) {
				t.Errorf("got %q, want %q", got, want)
			}
			s.finish(6 * minute)
		})
	}
}

func TestAServiceThatIsReadyTooLateFailsItsWorkflow(t *testing.T) {
	s, w := replicated(t), served()
	w.Pieces[0].ReadyLimit = 20
	s.send(0, w)
	s.RunUntil(35)
	if got := s.get("w").Summary; got.State != tuttiv1.State_STATE_FAILED || got.Reason != "piece db on a was not ready within 20s" {
		t.Errorf("got %v", got)
	}
	if begun := s.finish(minute).runOn("b").Begun; begun != nil {
		t.Errorf("the model began at %.3f", *begun)
	}
}

func TestAScriptThatOnlyWaitedHasNotRun(t *testing.T) {
	s, w := replicated(t), served()
	w.NoRequeue, w.Pieces[0].ReadyAfter, w.Pieces[0].Service = true, 0, false
	spec := w.Spec(s.Zero())
	for _, piece := range spec.Pieces {
		piece.Script = &tuttiv1.Script{Text: "true", Dir: "/"}
	}
	id := ask[*tuttiv1.SubmitResponse](s, parent, &tuttiv1.SubmitRequest{Spec: spec}).Job.Id
	s.atStep(sim.Go, fault(trace.Pause, "a", trace.WholeCluster, 8))
	s.RunUntil(12)
	if !s.anyRunOn("b") {
		t.Fatal("the model's nodes did not start alone")
	}
	s.RunUntil(2 * minute)
	if got := ask[*tuttiv1.GetResponse](s, parent, &tuttiv1.GetRequest{Id: id}).Job; got.Summary.State != tuttiv1.State_STATE_COMPLETED || got.Attempt != 2 || got.FalseStarts != 1 {
		t.Errorf("want it completed, and told of no restart: %v", got)
	}
}

func (s *stage) anyRunOn(cluster string) bool { return s.status(cluster).Classes[0].Busy > 0 }

func TestACancelledPieceGivesItsNodesBack(t *testing.T) {
	s, w := replicated(t), served()
	w.Pieces = append(w.Pieces, trace.Piece{Cluster: "b", Nodes: 4, Name: "viewer"})
	s.send(0, w)
	s.send(12, job("next", "nora", 5, on("b", 4)))
	cancel := func(at float64, piece int) { s.send(at, &trace.Line{Cancel: "w", Piece: &piece}) }
	cancel(5, 2)
	cancel(15, 0)
	cancel(20, 2)
	s.At(20.003, func() { s.Inject(fault(trace.Kill, parent, trace.Leader, 20)) })
	r := s.finish(3 * minute)
	r.wantCompleted("w")
	r.wantStart("next", 20, 23)
	for i, want := range []string{"is not running", "model would wait for ever without piece db", ""} {
		if got := r.Cancels[i]; !strings.Contains(got.Error, want) || (got.Answer == record.OK) != (want == "") {
			t.Errorf("cancel %d: got %s, %q", i, got.Answer, got.Error)
		}
	}
}

func TestCancellingTheLastPieceButForServicesCancelsTheJob(t *testing.T) {
	s := replicated(t)
	s.send(0, served())
	s.send(50, &trace.Line{Cancel: "w", Piece: new(1)})
	s.RunUntil(52)
	if state := s.get("w").Summary.State; state != tuttiv1.State_STATE_CANCELLED || s.anyRunOn("a") {
		t.Errorf("it is %v", state)
	}
	s.finish(minute)
}

func TestAPieceStaysCancelledThoughItsClusterNeverHears(t *testing.T) {
	s := replicated(t)
	s.send(0, from(10, job("w", "wendy", 10*minute, on("a", 4), on("b", 4))))
	s.Watch(func(seen sim.Sighting) (lose bool) {
		return seen.Message.GetToChild().GetCues() != nil && seen.To.Group == 2 && s.Now() < 13
	})
	s.At(10.2, func() { s.Inject(fault(trace.Kill, "b", trace.AllReplicas, 5*minute)) })
	s.send(10.1, &trace.Line{Cancel: "w", Piece: new(1)})
	r := s.finish(12 * minute)
	r.wantCompleted("w")
	if runs := r.runs("w"); len(runs) != 2 || r.runOn("b").Outcome != record.KilledAlone {
		t.Errorf("want one attempt, in which the lease of the cancelled piece ran out: %v", runs)
	}
}
