package scenarios

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/record"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/jobspec"
)

func either(first trace.Piece, others ...trace.Piece) trace.Piece {
	first.Or = others
	return first
}

func upTo(piece trace.Piece, most int32) trace.Piece {
	piece.MaxNodes = most
	return piece
}

func limited(limit float64, line *trace.Line) *trace.Line {
	line.Limit = limit
	return line
}

// wantPlace checks that a job ran once, on so many nodes of each of these clusters, from about a time.
func (r result) wantPlace(id string, start float64, want string) {
	r.t.Helper()
	runs := r.runs(id)
	slices.SortStableFunc(runs, func(a, b record.Run) int { return *a.Piece - *b.Piece })
	got := ""
	for _, run := range runs {
		got += fmt.Sprintf("+%s:%d", run.Cluster, run.Count)
	}
	if got[1:] != want {
		r.t.Errorf("%s ran on %s, want %s", id, got[1:], want)
	}
	r.wantStart(id, start, start+15)
}

func TestAJobTakesTheAlternativeThatIsFree(t *testing.T) {
	s := replicated(t)
	s.send(0, job("busy", "u1", 300, on("a", 8)))
	s.send(1, job("j", "u2", 10, either(on("a", 2), on("b", 4))))
	s.send(2, job("w", "u3", 10, on("c", 8), either(on("a", 1), on("b", 3))))
	s.send(20, job("first", "u4", 10, either(on("c", 1), on("b", 1))))
	s.RunUntil(40)
	s.wantCharge("j", 40, 1)
	r := s.finish(40)
	r.wantPlace("j", 1, "b:4")
	r.wantPlace("w", 2, "c:8+b:3")
	r.wantPlace("first", 20, "c:1")
}

// The limits say that a will be free first, but b is.
func TestTheChoiceStaysOpenWhileAJobWaits(t *testing.T) {
	s := newStage(t, 8, sim.Options{})
	s.send(0, job("onA", "u1", 3600, on("a", 8)))
	s.send(0, limited(7200, job("onB", "u1", 600, on("b", 8))))
	s.send(1, job("j", "u2", 100, either(on("a", 8), on("b", 8))))
	s.send(2, job("low", "u2", 100, on("b", 1)))
	s.RunUntil(0.5)
	spec := job("plan", "u2", 100, either(on("a", 8), on("b", 8))).Spec(s.Zero())
	if plan := ask[*tuttiv1.PlanResponse](s, parent, &tuttiv1.PlanRequest{Spec: spec}); plan.Promisable || plan.Where != "a:8" {
		t.Fatalf("an ordinary job, whose turn comes only when it can start, has the plan %v", plan)
	}
	s.RunUntil(100)
	if shown := s.get("j").Summary; shown.State != waiting || shown.Where != "a:8" || shown.Choices != "a:8|b:8" {
		t.Errorf("it is shown as %v", shown)
	}
	r := s.finish(4000)
	r.wantPlace("j", 600, "b:8")
	r.wantStart("low", 700, 715)
}

func TestAJobIsReservedInOnePlaceOnly(t *testing.T) {
	for name, partners := range map[string][]trace.Piece{"job": nil, "workflow": {on("c", 1)}} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, 8, sim.Options{})
			s.send(0, job("onA", "u1", 3600, on("a", 4)))
			s.send(0, job("onB", "u1", 7200, on("b", 4)))
			s.send(1, ranked(1, job("j", "u2", 100, append(partners, either(on("b", 8), on("a", 8)))...)))
			s.send(10, job("lowOnA", "u3", 20000, on("a", 1)))
			s.send(10, job("lowOnB", "u3", 20000, on("b", 1)))
			s.RunUntil(100)
			for _, standing := range ask[*tuttiv1.ShareResponse](s, "b", &tuttiv1.ShareRequest{User: "u2"}).Standings {
				if standing.Usage != 0 {
					t.Errorf("on b its owner stands at %v", standing)
				}
			}
			r := s.finish(4000)
			r.wantStart("j", 3600, 3615)
			r.wantStart("lowOnA", 3700, 3725)
			r.wantStart("lowOnB", 10, 11)
		})
	}
}

// All of b comes free at once. Its two users take turns, although the jobs of one are reserved on a.
func TestAlternativesTakeTurnsWithOtherUsersJobs(t *testing.T) {
	s := newStage(t, 8, sim.Options{})
	s.send(0, job("onA", "u1", 3600, on("a", 8)))
	s.send(0, limited(7200, job("onB", "u1", 600, on("b", 8))))
	for i := range 8 {
		s.send(1+float64(i), job(fmt.Sprint("either", i), "u2", 1000, either(on("a", 1), on("b", 1))))
		s.send(10+float64(i), job(fmt.Sprint("plain", i), "u3", 1000, on("b", 1)))
	}
	r := s.finish(6000)
	for i := range 4 {
		r.wantStart(fmt.Sprint("either", i), 600, 605)
		r.wantStart(fmt.Sprint("plain", i), 600, 605)
	}
}

func TestARangeGetsWhatIsFreeWhenItsLeastIs(t *testing.T) {
	s := newStage(t, 16, sim.Options{})
	s.send(0, job("long", "u1", 3000, on("a", 5)))
	s.send(0, job("short", "u1", 100, on("a", 11)))
	s.send(1, job("j", "u2", 100, upTo(on("a", 4), 16)))
	s.send(2, job("low", "u2", 100, on("a", 1)))
	s.send(3, job("w", "u3", 100, upTo(on("b", 2), 13), upTo(on("c", 1), 100)))
	r := s.finish(400)
	r.wantPlace("j", 100, "a:11")
	r.wantPlace("w", 3, "b:13+c:16")
	r.wantStart("low", 200, 215)
}

func TestSizesOnOneClusterGoByStartAndThenByOrder(t *testing.T) {
	s := newStage(t, 8, sim.Options{})
	sizes := either(on("a", 8), on("a", 4))
	s.send(0, limited(5000, job("half", "u1", 1000, on("a", 4))))
	s.send(0, limited(9000, job("rest", "u1", 100, on("a", 4))))
	s.send(1, job("small", "u2", 100, sizes))
	s.send(1100, job("whole", "u1", 100, on("a", 8)))
	s.send(1101, job("large", "u2", 100, sizes))
	r := s.finish(1400)
	r.wantPlace("small", 100, "a:4")
	r.wantPlace("large", 1200, "a:8")
}

func TestAPieceFitsAGapByItsOwnLimit(t *testing.T) {
	s := newStage(t, 8, sim.Options{})
	s.send(0, job("half", "u1", 1000, on("a", 4)))
	s.send(1, ranked(1, job("whole", "u1", 1000, on("a", 8))))
	brief := on("a", 4)
	brief.Limit = 500
	s.send(2, limited(5000, job("w", "u2", 400, on("b", 1), brief)))
	r := s.finish(1100)
	r.wantPlace("w", 2, "b:1+a:4")
	r.wantStart("whole", 1000, 1001)
}

func TestALostAttemptRunsAgainElsewhereAndEachClusterIsCharged(t *testing.T) {
	s := replicated(t)
	s.send(1, job("j", "u1", 100, either(on("a", 8), on("b", 2))))
	s.RunUntil(31)
	s.Inject(nodeDown("a1", 3000))
	s.RunUntil(200)
	used := map[string]float64{}
	for _, use := range jobspec.UsesByCluster(s.get("j").Summary) {
		used[use.Cluster] += use.NodeSeconds
	}
	if math.Abs(used["a"]-240) > 8 || math.Abs(used["b"]-200) > 1 {
		t.Errorf("it is charged %v, want 240 on a and 200 on b", used)
	}
	s.finish(200).wantCompleted("j")
}

func TestAClusterThatIsDownKeepsNoJobFromItsAlternative(t *testing.T) {
	s := replicated(t)
	s.send(0, job("onA", "u1", 3600, on("a", 8)))
	s.send(0, limited(7200, job("onB", "u1", 60, on("b", 8))))
	s.send(1, job("before", "u2", 10, either(on("a", 1), on("b", 1))))
	s.RunUntil(10)
	s.Inject(fault(trace.Kill, "a", trace.AllReplicas, 100))
	s.Inject(fault(trace.Kill, parent, trace.Leader, 10))
	s.send(15, job("after", "u2", 10, either(on("a", 1), on("c", 1))))
	r := s.finish(150)
	r.wantPlace("before", 60, "b:1")
	r.wantPlace("after", 15, "c:1")
}

func TestAJobWithAChoiceOutlivesTheParent(t *testing.T) {
	s := replicated(t)
	s.send(1, job("j", "u1", 100, either(on("a", 1), on("b", 1))))
	s.RunUntil(2)
	s.Inject(fault(trace.Kill, parent, trace.AllReplicas, 120))
	s.finish(140).wantOneAttempt("j")
}

// promisedOnA has w promised a start on a and c, well after b comes free.
func promisedOnA(t *testing.T) *stage {
	s := replicated(t)
	s.send(0, job("onA", "u1", 1000, on("a", 8)))
	s.send(0, limited(7200, job("onB", "u1", 50, on("b", 8))))
	s.send(1, job("w", "u2", 10, on("c", 2), either(on("a", 8), on("b", 6))))
	s.RunUntil(40)
	if shown := s.get("w").Summary; shown.State != tuttiv1.State_STATE_PROMISED || shown.Where != "c:2+a:8" {
		t.Fatalf("it is shown as %v", shown)
	}
	return s
}

func TestTheChoiceStaysOpenWhileAWorkflowIsPromised(t *testing.T) {
	r := promisedOnA(t).finish(120)
	r.wantPlace("w", 50, "c:2+b:6")
	r.wantAppointmentsKept()
	r.wantNoHolds()
}

func TestAChangeOfClusterKeepsThePromiseThroughAFailover(t *testing.T) {
	for _, step := range []sim.Step{sim.Move, sim.Held, sim.Commit} {
		for _, group := range groups {
			t.Run(fmt.Sprint(step, " ", group), func(t *testing.T) {
				s := promisedOnA(t)
				s.atStep(step, fault(trace.Kill, group, trace.Leader, 5))
				r := s.finish(200)
				r.wantStart("w", 50, 130)
				r.wantOneAttempt("w")
				r.wantAppointmentsKept()
				r.wantNoHolds()
			})
		}
	}
}

// A cluster queues the part of a failed attempt again, until the parent says that the job is over.
func TestAnUrgentJobThatHasFailedTakesNoNodesFromAHold(t *testing.T) {
	s := newStage(t, 8, sim.Options{})
	urgent := ranked(1, limited(1000, job("urgent", "u1", 100, upTo(on("a", 7), 8))))
	urgent.Exit = 1
	s.send(0, urgent)
	w := job("w", "u2", 10, on("a", 8), on("b", 1))
	w.Begin = new(500.0)
	s.send(1, w)
	r := s.finish(600)
	r.wantStart("w", 499.9, 501)
	r.wantAppointmentsKept()
}

// Neither has used a, where the workflow's second piece could also go.
func TestAnAlternativeDoesNotPutItsWorkflowBehindALaterJob(t *testing.T) {
	s := newStage(t, 4, sim.Options{})
	s.send(0, job("a", "zed", 3000, on("a", 4)))
	s.send(1, job("ahead", "yan", 1000, on("a", 4)))
	either := on("b", 4)
	either.Or = []trace.Piece{on("a", 1)}
	s.send(2, job("w", "ann", 600, on("a", 1), either))
	s.send(10, job("later", "bob", 2*hour, on("a", 4)))
	s.RunUntil(20)
	if w, later := s.get("w").Summary, s.get("later").Summary; w.Start > later.Start {
		t.Errorf("the workflow is %v, and the later job %v", w, later)
	}
	s.finish(30)
}

func TestAChoiceThatIsMadeInAnOutageIsMadeAgainSoonAfterIt(t *testing.T) {
	s := replicated(t)
	s.send(0, job("short", "zed", 600, on("a", 4)))
	s.send(0, job("long", "zed", 10*day, on("b", 8)))
	s.send(5, fault(trace.Kill, "a", trace.AllReplicas, 3))
	s.send(6, ranked(5, job("high", "ann", 600, either(on("a", 8), on("b", 8)))))
	s.send(18, job("low", "bob", day, on("a", 4)))
	s.wantAt(22, "low", pending)
}

// choicesOfAnEnsemble returns how many of its pieces take their first and their second alternative on an idle site.
func choicesOfAnEnsemble(t *testing.T, indices string) (first, second int32) {
	s := newStage(t, 3000, sim.Options{Full: true})
	piece := &tuttiv1.Piece{Cluster: "a", Nodes: 1, Or: []*tuttiv1.Piece{{Cluster: "b", Nodes: 1}}}
	s.RunUntil(5)
	ask[*tuttiv1.SubmitResponse](s, parent, &tuttiv1.SubmitRequest{Spec: &tuttiv1.JobSpec{
		User: "ann", Limit: hour, Runtime: new(hour - 1), Pieces: []*tuttiv1.Piece{piece, piece}, Array: &tuttiv1.Array{Indices: indices},
	}})
	s.RunUntil(20)
	return s.status("a").Running, s.status("b").Running
}

func TestALargeEnsembleTakesItsFirstAlternativesOnAnIdleSite(t *testing.T) {
	for _, tasks := range []int32{600, 1400} {
		t.Run(fmt.Sprint(tasks), func(t *testing.T) {
			if first, second := choicesOfAnEnsemble(t, fmt.Sprint("1-", tasks)); first != 2*tasks {
				t.Errorf("%d run on their first choice, and %d on their second", first, second)
			}
		})
	}
}
