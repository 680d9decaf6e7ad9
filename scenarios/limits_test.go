package scenarios

import (
	"math"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

func (s *stage) setLimit(number uint64, limit float64) error {
	_, err := sim.Ask[*tuttiv1.UpdateResponse](s.Sim, core.GroupOf(number), &tuttiv1.UpdateRequest{Id: number, Limit: &limit})
	return err
}

// wantRun checks when a finished job started, and for how long it ran.
func (s *stage) wantRun(number uint64, state tuttiv1.State, start, length float64) {
	s.t.Helper()
	job := ask[*tuttiv1.GetResponse](s, groups[core.GroupOf(number)], &tuttiv1.GetRequest{Id: number}).Job.Summary
	if job.State != state || math.Abs(job.Start-s.Zero().Seconds()-start) > 5 || math.Abs(job.Ended-job.Start-length) > 1 {
		s.t.Errorf("want %v from %.0f for %.0f s, got %v", state, start, length, job)
	}
}

// gapOnA leaves four of a's nodes idle for 10 minutes, after which a wide job has them all.
func (s *stage) gapOnA() {
	s.send(0, job("half", "hal", 600, on("a", 4)))
	wide := job("wide", "wanda", hour, on("a", 8))
	wide.Priority = 1
	s.send(0.5, wide)
}

func TestAShorterLimitFitsTheGapAndIsEnforced(t *testing.T) {
	for name, pieces := range map[string][]trace.Piece{"a job": {on("a", 4)}, "a workflow": {on("a", 4), on("b", 4)}} {
		t.Run(name, func(t *testing.T) {
			s := replicated(t)
			s.gapOnA()
			s.send(1, job("long", "lou", hour, pieces...))
			s.RunUntil(20)
			if err := s.setLimit(s.Number("long"), minute); err != nil {
				t.Fatal(err)
			}
			s.RunUntil(100)
			s.wantRun(s.Number("long"), tuttiv1.State_STATE_TIMEOUT, 20, minute)
			if history := s.get("long").History; !slices.ContainsFunc(history, func(e *tuttiv1.Event) bool { return e.Text == "limit set to 1m by admin" }) {
				t.Errorf("history = %v", history)
			}
		})
	}
}

func TestANewLimitOutlivesLeadersAndAnOutage(t *testing.T) {
	s := replicated(t)
	s.send(0, job("full", "fay", 100, on("a", 8)))
	s.send(1, job("next", "nat", 600, on("a", 8)))
	s.send(2, job("j", "lou", hour, on("a", 4)))
	s.send(2, job("w", "lou", hour, on("a", 4), on("b", 4)))
	s.send(3, &trace.Line{Update: "next", Priority: 1})
	s.RunUntil(10)
	if err := s.setLimit(s.Number("j"), 30); err != nil {
		t.Fatal(err)
	}
	s.Inject(fault(trace.Kill, "a", trace.AllReplicas, 10))
	s.RunUntil(15)
	// The update is saved, though its answer needs no cluster.
	if err := s.setLimit(s.Number("w"), 40); err != nil {
		t.Fatal(err)
	}
	s.Inject(fault(trace.Kill, parent, trace.Leader, 5))
	s.send(40, &trace.Line{Cancel: "next"})
	s.RunUntil(200)
	s.wantRun(s.Number("j"), tuttiv1.State_STATE_TIMEOUT, 100, 30)
	s.wantRun(s.Number("w"), tuttiv1.State_STATE_TIMEOUT, 100, 40)
}

func TestAnArraysQueuedTasksTakeANewLimit(t *testing.T) {
	s := newStage(t, 8, sim.Options{})
	submit := &tuttiv1.SubmitRequest{Spec: &tuttiv1.JobSpec{
		Key: "k", Limit: 100, Array: &tuttiv1.Array{Indices: "1-3"}, Pieces: []*tuttiv1.Piece{{Cluster: "a", Nodes: 8}},
	}}
	array := ask[*tuttiv1.SubmitResponse](s, "a", submit).Job.Id
	task := func(n uint64) uint64 { return array + n*core.MaxGroups }
	s.RunUntil(10)
	if err := s.setLimit(array, 50); err != nil {
		t.Fatal(err)
	}
	if err := s.setLimit(task(3), 200); err != nil {
		t.Fatal(err)
	}
	if again := ask[*tuttiv1.SubmitResponse](s, "a", submit).Job; again.Id != array || again.Limit != 50 {
		t.Errorf("a retry of the submission got %v", again)
	}
	s.RunUntil(400)
	s.wantRun(task(1), tuttiv1.State_STATE_COMPLETED, 0, 100)
	s.wantRun(task(2), tuttiv1.State_STATE_COMPLETED, 100, 50)
	s.wantRun(task(3), tuttiv1.State_STATE_COMPLETED, 150, 200)
}

func TestALimitThatThePlanCountsOnIsNotChanged(t *testing.T) {
	s := newStage(t, 8, sim.Options{})
	s.send(0, job("running", "ron", 100, on("a", 8)))
	s.send(1, job("promised", "pam", 100, on("a", 8), on("b", 8)))
	s.send(2, job("queued", "quin", 100, on("a", 8)))
	s.RunUntil(10)
	for _, refused := range []struct {
		id    string
		limit float64
		code  connect.Code
		why   string
	}{
		{"running", 500, connect.CodeFailedPrecondition, "needed for a promised start"},
		{"promised", 500, connect.CodeFailedPrecondition, "promised"},
		{"queued", 0, connect.CodeInvalidArgument, "must be from"},
		{"queued", math.NaN(), connect.CodeInvalidArgument, "must be from"},
		{"queued", 1e12, connect.CodeInvalidArgument, "must be from"},
	} {
		err := s.setLimit(s.Number(refused.id), refused.limit)
		if connect.CodeOf(err) != refused.code || !strings.Contains(err.Error(), refused.why) || s.get(refused.id).Summary.Limit != 101 {
			t.Errorf("%v gave %v", refused, err)
		}
	}
}

func TestALimitThatChangesDuringTheAgreementIsTheOneThatIsHeld(t *testing.T) {
	for _, step := range []sim.Step{sim.Quote, sim.Hold} {
		t.Run(string(step), func(t *testing.T) {
			s := replicated(t)
			s.send(0, job("first", "fay", 100, on("a", 8)))
			s.send(5, job("w", "wendy", 600, on("a", 8), on("b", 8)))
			s.send(10, job("after", "al", 10, on("a", 8)))
			seen := false
			s.On(step, func(sim.Sighting) { seen = true })
			for at := 5.0; !seen; at += 0.00005 {
				s.RunUntil(at)
			}
			want := 50.0
			if err := s.setLimit(core.JobID(core.ParentGroup, 1), want); connect.CodeOf(err) == connect.CodeFailedPrecondition {
				want = 601
			} else if err != nil {
				t.Fatal(err)
			}
			s.RunUntil(20)
			if w, after := s.get("w").Summary, s.get("after").Summary; w.Limit != want || math.Abs(after.Start-w.Start-want) > 15 {
				t.Errorf("with a limit of %.0f s, %v is followed by %v", want, w, after)
			}
		})
	}
}

func TestAWorkflowThatHasJustBeenGivenMoreTimeOutlastsAnOutage(t *testing.T) {
	s := machines(t)
	w := job("w", "ann", 900, on("a", 2), on("b", 2))
	w.Limit = 130
	s.send(0, w)
	s.RunUntil(122)
	if err := s.setLimit(s.Number("w"), hour); err != nil {
		t.Fatal(err)
	}
	s.Inject(fault(trace.Kill, parent, trace.AllReplicas, 10*minute))
	s.RunUntil(1000)
	s.wantRun(s.Number("w"), tuttiv1.State_STATE_COMPLETED, 0, 900)
}

func TestABookingThatLacksANodeBarsNoMoreTimeOnOtherKinds(t *testing.T) {
	s := withGPUs(t, 4, 2, "")
	s.send(0, job("plain", "ann", 200, on("a", 1)))
	s.send(1, booking("gpus", "bea", 300, hour, onGPUs(2)))
	s.drainBetween(10, hour, "g1")
	s.wantAt(100, "gpus", waiting)
	if err := s.setLimit(s.Number("plain"), hour); err != nil {
		t.Error(err)
	}
}
