package scenarios

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/record"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
	"tutti/internal/text/hostlist"
)

func outliving(onLoss, cluster string, nodes int32) trace.Piece {
	return trace.Piece{Cluster: cluster, Nodes: nodes, OnNodeLoss: onLoss}
}

// strike has the first node that a job's first piece then has fail at some time, and returns where its name will be.
func (s *stage) strike(id string, at float64, how string, length float64) *string {
	s.RunUntil(at - 1)
	node := expandList(s.t, s.get(id).Summary.Nodes[0])[0]
	s.At(at, func() { s.Inject(&trace.Line{NodeDown: node, How: how, For: length}) })
	return &node
}

// replacements returns the runs of "w" that took the place of others.
func (r result) replacements() []record.Run {
	return slices.DeleteFunc(r.runs("w"), func(run record.Run) bool { return run.Replaces == "" })
}

func (r result) wantOutlived(end float64) {
	const id = "w"
	r.t.Helper()
	r.wantCompleted(id)
	for _, run := range r.runs(id) {
		if run.Attempt != 1 || run.Outcome == record.Completed && math.Abs(endOf(run)-end) > 3 {
			r.t.Errorf("%s should have completed its first attempt at %.0f, but has the run %+v, ending at %.3f", id, end, run, endOf(run))
		}
	}
}

func (s *stage) wantHistory(id string, texts ...string) {
	s.t.Helper()
	var all []string
	for _, event := range s.get(id).History {
		all = append(all, event.Text)
	}
	for _, text := range texts {
		if n := strings.Count(strings.Join(all, "\n"), text); n != 1 {
			s.t.Errorf("the history has %q %d times: %q", text, n, all)
		}
	}
}

// eachKind plays a test for a workflow and for an ordinary job. Partners has the workflow's other piece.
func eachKind(t *testing.T, play func(t *testing.T, partners []trace.Piece)) {
	t.Parallel()
	t.Run("workflow", func(t *testing.T) { play(t, []trace.Piece{on("b", 2)}) })
	t.Run("job", func(t *testing.T) { play(t, nil) })
}

func TestALostNodeIsReplacedAheadOfTheQueue(t *testing.T) {
	eachKind(t, func(t *testing.T, partners []trace.Piece) {
		s := newStage(t, 8, sim.Options{})
		s.send(0, job("w", "wendy", 1000, append([]trace.Piece{outliving(trace.Replace, "a", 6)}, partners...)...))
		s.send(1, job("short", "sam", 199, on("a", 2)))
		s.send(2, job("next", "sam", 500, on("a", 2)))
		lost := s.strike("w", 100, "", hour)
		s.RunUntil(150)
		if w := s.get("w").Summary; w.State != tuttiv1.State_STATE_RUNNING || !strings.HasSuffix(w.Reason, "waits for the replacement of "+*lost) {
			t.Errorf("while it is short, it is %v", w)
		}
		s.RunUntil(250)
		if w := s.get("w").Summary; w.Reason != "" || len(expandList(t, w.Nodes[0])) != 6 || slices.Contains(expandList(t, w.Nodes[0]), *lost) {
			t.Errorf("once it is whole, it is %v", w)
		}
		s.RunUntil(1100)
		s.wantHistory("w", "lost "+*lost, "replaced "+*lost+" with ")
		s.wantCharge("w", 6*1000-100+float64(len(partners))*2*1000, 1)
		r := s.finish(2000)
		r.wantOutlived(1000)
		if got := r.replacements(); len(got) != 1 || got[0].Replaces != *lost || math.Abs(got[0].Start-200) > 1 {
			t.Errorf("its replacements are %+v", got)
		}
		r.wantStart("next", 1000, 1003)
	})
}

func TestAPieceContinuesWithFewerNodesUntilItHasNone(t *testing.T) {
	eachKind(t, func(t *testing.T, partners []trace.Piece) {
		s := newStage(t, 8, sim.Options{})
		s.send(0, job("w", "wendy", 1000, append([]trace.Piece{outliving(trace.Continue, "a", 2)}, partners...)...))
		s.send(0, job("unlucky", "ulla", 1000, outliving(trace.Continue, "c", 2)))
		lost := s.strike("w", 100, "", hour)
		s.strike("unlucky", 200, "", hour)
		s.strike("unlucky", 300, "", hour)
		s.RunUntil(1100)
		s.wantCharge("w", 1100+float64(len(partners))*2*1000, 1)
		r := s.finish(1400)
		r.wantOutlived(1000)
		if !slices.ContainsFunc(r.runs("w"), func(run record.Run) bool { return run.Nodes == *lost && run.Outcome == record.NodeFailure }) || len(r.replacements()) > 0 {
			t.Errorf("its runs are %+v", r.runs("w"))
		}
		if runs := r.runs("unlucky"); runs[len(runs)-1].Attempt != 2 {
			t.Errorf("with no node left, its runs are %+v", runs)
		}
	})
}

func TestAReplacementWaitsForTheFenceOfASilentMachine(t *testing.T) {
	t.Parallel()
	for _, how := range trace.Silences {
		for _, nodes := range []int32{1, 2} {
			t.Run(fmt.Sprint(how, nodes), func(t *testing.T) {
				s := newStage(t, 4, sim.Options{Full: true})
				s.send(0, job("w", "wendy", 500, outliving(trace.Replace, "a", nodes), on("b", 1)))
				s.strike("w", 70, how, 400)
				r := s.finish(520)
				r.wantOutlived(500)
				if got := r.replacements(); len(got) != 1 || got[0].Start < 70+120 || got[0].Start > 70+240 {
					t.Errorf("its replacements are %+v", got)
				}
			})
		}
	}
}

func TestAReplacementTakesNoNodeThatIsPromisedOrThatAHigherPriorityNeeds(t *testing.T) {
	t.Parallel()
	for _, rival := range []string{"promised", "higher"} {
		t.Run(rival, func(t *testing.T) {
			s := newStage(t, 8, sim.Options{})
			s.send(0, job("w", "wendy", 1000, outliving(trace.Replace, "a", 4), on("b", 1)))
			s.send(1, job("short", "sam", 299, on("a", 2)))
			other := job("rival", "rita", 100, on("a", 4), on("b", 1))
			if rival == "higher" {
				other.Priority, other.Pieces = 1, other.Pieces[:1]
			}
			s.send(2, other)
			s.strike("w", 100, "", hour)
			r := s.finish(1100)
			r.wantStart("rival", 300, 315)
			r.wantOutlived(1000)
			if got := r.replacements(); len(got) != 1 || got[0].Start < 400 || got[0].Start > 420 {
				t.Errorf("its replacements are %+v", got)
			}
		})
	}
}

func TestALossStandsIfNoReplacementComesInTwentyMinutes(t *testing.T) {
	eachKind(t, func(t *testing.T, partners []trace.Piece) {
		s := newStage(t, 4, sim.Options{})
		s.send(0, job("w", "wendy", 2000, append([]trace.Piece{outliving(trace.Replace, "a", 4)}, partners...)...))
		lost := s.strike("w", 100, "", 1500)
		s.RunUntil(1350)
		s.wantHistory("w", "(it waited in vain for the replacement of "+*lost+")")
		r := s.finish(4000)
		r.wantCompleted("w")
		if i := slices.IndexFunc(r.runs("w"), func(run record.Run) bool { return math.Abs(endOf(run)-1300) < 1 }); i < 0 {
			t.Errorf("its runs are %+v", r.runs("w"))
		}
	})
}

func TestAReplacementThatIsDrainedWhileItIsPreparedGivesWayToAnother(t *testing.T) {
	closeTheReplacement(t, 140, func(s *stage, node string) {
		ask[*tuttiv1.DrainResponse](s, "a", &tuttiv1.DrainRequest{Nodes: node})
	})
}

func TestAReplacementThatIsBeingPreparedGivesWayToAWindowThatItWouldReach(t *testing.T) {
	for from, start := range map[float64]float64{300: 140, 10 * hour: 130} {
		t.Run(fmt.Sprint("from ", from), func(t *testing.T) {
			closeTheReplacement(t, start, func(s *stage, node string) {
				s.send(104, &trace.Line{ID: "rack", Upkeep: trace.Upkeep{Maintenance: node}, Begin: &from, For: 50})
			})
		})
	}
}

// closeTheReplacement has an admin act on a node that is prepared from 100 to 130. Another comes free at 110.
func closeTheReplacement(t *testing.T, wantStart float64, act func(s *stage, node string)) {
	t.Helper()
	s := newStage(t, 4, sim.Options{})
	s.send(0, job("w", "wendy", 500, outliving(trace.Replace, "a", 2), on("b", 1)))
	s.send(1, job("short", "sam", 109, on("a", 1)))
	s.send(5, prolog("a[1-4]", 30, 30))
	lost := s.strike("w", 100, "", hour)
	s.RunUntil(104)
	taken := slices.Concat(expandList(t, s.get("w").Summary.Nodes[0]), s.get("short").Summary.Nodes)
	spare := slices.DeleteFunc(expandList(t, "a[1-4]"), func(node string) bool { return node == *lost || slices.Contains(taken, node) })
	act(s, spare[0])
	r := s.finish(510)
	r.wantOutlived(500)
	if got := r.replacements(); len(got) != 1 || math.Abs(got[0].Start-wantStart) > 2 {
		t.Errorf("its replacements are %+v", got)
	}
}

func TestALongRunWaitsLongerForAReplacement(t *testing.T) {
	s := newStage(t, 4, sim.Options{})
	s.send(0, job("w", "wendy", 20*hour, outliving(trace.Replace, "a", 4), on("b", 1)))
	s.strike("w", 10*hour, "", 3500)
	s.finish(21 * hour).wantOutlived(20 * hour)
}

func TestAReplacementOutlastsAChangeOfLeaderAtAnyStep(t *testing.T) {
	t.Parallel()
	for _, group := range []string{"a", parent} {
		for _, after := range []float64{-0.05, 0, 0.002, 0.004, 0.006, 0.008, 0.011, 0.015, 0.02} {
			t.Run(fmt.Sprint(group, after), func(t *testing.T) {
				s := replicated(t)
				s.send(0, job("w", "wendy", 60, outliving(trace.Replace, "a", 5), on("b", 1)))
				lost := s.strike("w", 20, "", hour)
				s.At(20+after, func() { s.Inject(fault(trace.Kill, group, trace.Leader, 10)) })
				s.RunUntil(70)
				s.wantHistory("w", "lost "+*lost, "replaced "+*lost+" with ")
				r := s.finish(75)
				r.wantOutlived(60)
				if got := r.replacements(); len(got) != 1 || got[0].Start > 26 {
					t.Errorf("its replacements are %+v", got)
				}
			})
		}
	}
}

func TestAWideRunKeepsANodeAtHandOnAFullCluster(t *testing.T) {
	s := newStage(t, 200, sim.Options{})
	s.send(0, job("w", "wendy", 5000, outliving(trace.Replace, "a", 150), on("b", 1)))
	for i := range 60 {
		s.send(5, job(fmt.Sprint("long", i), "sam", 4000, on("a", 1)))
	}
	s.strike("w", 100, "", 2*hour)
	r := s.finish(5100)
	r.wantOutlived(5000)
	if got := r.replacements(); len(got) != 1 || got[0].Start > 101 {
		t.Errorf("its replacements are %+v", got)
	}
	r.wantStart("long45", 5, 6)
	r.wantStart("long46", 4005, 4006)
}

func TestANarrowRunKeepsOneToo(t *testing.T) {
	s := newStage(t, 64, sim.Options{})
	s.send(0, job("w", "wendy", 5000, outliving(trace.Replace, "a", 8), on("b", 1)))
	for i := range 60 {
		s.send(5, job(fmt.Sprint("long", i), "sam", 4000, on("a", 1)))
	}
	s.strike("w", 100, "", 2*hour)
	r := s.finish(5100)
	r.wantOutlived(5000)
	r.wantStart("long54", 5, 6)
}

func TestTheNodeAtHandDelaysNoJobThatItsRunOvertook(t *testing.T) {
	eachKind(t, func(t *testing.T, partners []trace.Piece) {
		for _, failover := range []bool{false, true} {
			t.Run(fmt.Sprint(failover), func(t *testing.T) {
				s := newStage(t, 200, sim.Options{Full: failover})
				s.send(0, job("first", "fay", 40, on("a", 100)))
				s.send(1, job("high", "hal", 10, on("a", 136)))
				s.send(2, job("low", "hal", 90, append([]trace.Piece{outliving(trace.Replace, "a", 64)}, partners...)...))
				s.send(60, job("later", "lee", 10, on("a", 136)))
				if failover {
					s.At(20, func() { s.Inject(fault(trace.Kill, "a", trace.Leader, 5)) })
				}
				r := s.finish(120)
				r.wantStart("low", 2, 6)
				r.wantStart("high", 40, 42)
				r.wantStart("later", 92, 102)
			})
		}
	})
}

func TestALongGraceOutlastsTheShortFenceAndDelaysNoReplacement(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"cancel", "limit", "silence"} {
		t.Run(how, func(t *testing.T) {
			s := newStage(t, 4, sim.Options{Full: true})
			w := job("w", "wendy", 1000, outliving(trace.Replace, "a", 2), on("b", 1))
			if w.Grace = new(300.0); how != "cancel" {
				w.Limit = 320
			}
			s.send(0, w)
			end := w.Limit + 300
			switch how {
			case "cancel":
				s.send(100, &trace.Line{Cancel: "w"})
				end = 400
			case "silence":
				s.strike("w", 70, trace.Silences[0], hour)
			}
			r := s.finish(end + 10)
			if got := r.replacements(); how == "silence" && (len(got) != 1 || got[0].Start > 70+240) {
				t.Errorf("its replacements are %+v", got)
			}
			for _, run := range r.runs("w") {
				if run.Outcome != record.NodeFailure && math.Abs(endOf(run)-end) > 3 {
					t.Errorf("the run %+v should have ended at %.0f, not %.0f", run, end, endOf(run))
				}
			}
		})
	}
}

func expandList(t *testing.T, list string) []string {
	names, err := hostlist.Expand(list)
	if err != nil {
		t.Fatal(err)
	}
	return names
}
