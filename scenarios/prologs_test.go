package scenarios

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/record"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

func prolog(nodes string, least, most float64) *trace.Line {
	return &trace.Line{Prologs: trace.Prologs{Prolog: nodes, Takes: []float64{least, most}}}
}

func ailing(nodes, how string) *trace.Line {
	return &trace.Line{NodeSick: nodes, How: how, For: 10 * hour}
}

// withPrologs returns a stage whose clusters a and b have prologs of so many seconds.
func withPrologs(t *testing.T, nodes int, seconds float64, full bool) *stage {
	return newStage(t, nodes, sim.Options{Full: full}, prolog(fmt.Sprintf("a[1-%[1]d],b[1-%[1]d]", nodes), seconds, seconds))
}

// teach runs short jobs on a and b one after another, from which they learn their prologs. It returns when those are over.
func (s *stage) teach(seconds float64) float64 {
	const lessons = 8
	for i := range lessons {
		for _, cluster := range []string{"a", "b"} {
			s.send(float64(i)*(seconds+5), job(fmt.Sprint("lesson-", cluster, i), "tom", 1, on(cluster, 1)))
		}
	}
	return lessons * (seconds + 5)
}

func staging(piece trace.Piece, limit float64) trace.Piece {
	piece.PrepareLimit = limit
	return piece
}

func (r result) wantNoFalseStart(id string) {
	r.t.Helper()
	r.wantUndisturbed(id)
	if attempt := r.runs(id)[0].Attempt; attempt != 1 {
		r.t.Errorf("%s ran in attempt %d", id, attempt)
	}
}

func (s *stage) drainedFor(cluster, node string) string {
	for _, set := range ask[*tuttiv1.NodesResponse](s, cluster, &tuttiv1.NodesRequest{}).Sets {
		if set.Names == node {
			return set.Reason
		}
	}
	return ""
}

func TestFirstWorkflowOnANewSiteStartsOnceItsPrologsHaveEnded(t *testing.T) {
	for _, seconds := range []float64{0, 10, 140, 590} {
		t.Run(fmt.Sprint(seconds), func(t *testing.T) {
			s := withPrologs(t, 8, seconds, false)
			s.send(1, job("w", "ann", minute, on("a", 8), on("b", 2), on("c", 3)))
			r := s.finish(hour)
			r.wantStart("w", 1+seconds, 2+seconds)
			r.wantNoFalseStart("w")
			r.wantAppointmentsKept()
		})
	}
}

func TestLeadIsLearnedAndOutlivesTheLeader(t *testing.T) {
	s := withPrologs(t, 8, 10, true)
	taught := s.teach(10)
	s.At(taught, func() {
		s.Inject(fault(trace.Kill, "a", trace.Leader, 5))
		s.Inject(fault(trace.Kill, "b", trace.AllReplicas, 1))
	})
	s.send(taught+15, fixed(job("w", "ann", 10, on("a", 2), on("b", 2))))
	r := s.finish(taught + 2*minute)
	r.wantStart("w", taught+15+20, taught+15+35)
	r.wantNoFalseStart("w")
}

func TestSparesKeepTheStartWhenNodesAreSick(t *testing.T) {
	for _, how := range []string{"prolog", "hang", "launch"} {
		for _, noRequeue := range []bool{false, true} {
			t.Run(fmt.Sprint(how, " ", noRequeue), func(t *testing.T) {
				s := withPrologs(t, 16, 30, false)
				s.send(0, ailing("a[2,7]", how))
				w := job("w", "ann", minute, on("a", 12), on("b", 2))
				w.NoRequeue = noRequeue
				s.send(1, w)
				s.RunUntil(10*minute + 30)
				if reason := s.drainedFor("a", "a[2,7]"); reason == "" {
					t.Error("the sick nodes are still in service")
				}
				r := s.finish(hour)
				r.wantStart("w", 31, 32)
				r.wantNoFalseStart("w")
			})
		}
	}
}

func TestStartHoldsWhenAPreparedNodeFails(t *testing.T) {
	s := withPrologs(t, 8, 30, false)
	taught := s.teach(30)
	s.send(taught, fixed(job("w", "ann", minute, on("a", 4), on("b", 2))))
	s.RunUntil(taught + 1)
	start := s.shownStart("w", tuttiv1.State_STATE_PROMISED)
	s.send(start-3, nodeDown("a[1-2]", hour))
	r := s.finish(hour)
	r.wantStart("w", start-0.001, start+1)
	r.wantNoFalseStart("w")
}

func TestOrdinaryJobGoesOnWithAnotherNodeAndUsesNoTry(t *testing.T) {
	for how, by := range map[string]float64{"prolog": 61, "hang": 96} {
		t.Run(how, func(t *testing.T) {
			s := withPrologs(t, 4, 30, false)
			s.send(0, ailing("a2", how))
			j := job("j", "ann", minute, on("a", 3))
			j.NoRequeue = true
			s.send(0.5, j)
			s.RunUntil(20)
			if got := s.get("j").Summary; got.State != tuttiv1.State_STATE_PENDING || !strings.Contains(got.Reason, "being prepared") {
				t.Errorf("in its prolog it is shown as %v", got)
			}
			s.RunUntil(10*minute + 5)
			if reason := s.drainedFor("a", "a2"); !strings.HasPrefix(reason, "its prolog failed") {
				t.Errorf("the sick node's reason is %q", reason)
			}
			if used := s.get("j").Summary.NodeSeconds; used < 179 || used > 181 {
				t.Errorf("it was charged %.0f node-seconds for 180", used)
			}
			r := s.finish(hour)
			r.wantStart("j", 60, by)
			r.wantNoFalseStart("j")
		})
	}
}

func TestNodeIsNotReusedBeforeItsEpilogEnds(t *testing.T) {
	line := prolog("a[1-4]", 10, 10)
	line.Epilog = []float64{40, 40}
	s := newStage(t, 4, sim.Options{}, line)
	s.send(1, job("first", "ann", minute, on("a", 4)))
	s.send(2, job("second", "bob", minute, on("a", 4)))
	r := s.finish(hour)
	r.wantStart("second", 121, 122)
	if len(r.Epilogs) == 0 {
		t.Error("no epilog ran")
	}
}

func TestBackfillLeavesTimeForItsOwnProlog(t *testing.T) {
	s := withPrologs(t, 8, 100, false)
	taught := s.teach(100)
	s.send(taught, job("long", "ann", 1000, on("a", 4)))
	s.send(taught+110, job("wide", "bob", minute, on("a", 8)))
	s.send(taught+120, job("too long", "cat", 950, on("a", 4)))
	s.send(taught+130, job("short", "dan", 500, on("a", 4)))
	r := s.finish(3 * hour)
	r.wantStart("short", taught+230, taught+231)
	r.wantStart("wide", taught+1200, taught+1201)
}

func TestPartnersNodesDoOtherWorkDuringAStageIn(t *testing.T) {
	s := newStage(t, 8, sim.Options{})
	s.send(1, job("w", "ann", minute, staging(on("a", 4), 20*minute), on("b", 8)))
	s.send(2, job("meanwhile", "bob", 5*minute, on("b", 8)))
	s.RunUntil(minute)
	if got := s.get("w").Summary.Reason; got != "a: staging in; b: committed" {
		t.Errorf("its progress is %q", got)
	}
	r := s.finish(hour)
	r.wantStart("meanwhile", 2, 3)
	r.wantStart("w", 1+10*minute, 2+10*minute)
	r.wantNoFalseStart("w")
}

func TestBusyPartnerHasItsTurnHoweverShortItsOwnLead(t *testing.T) {
	for _, seconds := range []float64{0, 10} {
		t.Run(fmt.Sprint(seconds), func(t *testing.T) {
			s := withPrologs(t, 1024, seconds, false)
			taught := s.teach(seconds)
			for i := range 100 {
				s.send(taught, job(fmt.Sprint("busy", i), "bob", 10*minute, on("b", 512)))
			}
			s.send(taught+1, job("w", "ann", minute, staging(on("a", 5), 40*minute), on("b", 5)))
			s.RunUntil(taught + minute)
			if got := s.get("w").Summary; got.State != tuttiv1.State_STATE_PROMISED {
				t.Errorf("it is shown as %v", got)
			}
			s.finish(20 * hour).wantNoFalseStart("w")
		})
	}
}

func TestOrdinaryJobWithAChoiceStartsAfterItsProlog(t *testing.T) {
	s := withPrologs(t, 8, 20, false)
	piece := on("a", 2)
	piece.MaxNodes = 4
	s.send(1, job("j", "ann", minute, piece))
	s.finish(hour).wantStart("j", 21, 22)
}

func TestBookingOutlastsAnOutageThatEndsWithinItsLead(t *testing.T) {
	s := bookingStage(t, sim.Options{Full: true})
	s.send(1, booking("w", "bea", 200, 10, staging(on("a", 2), 100), on("b", 2)))
	s.send(60, fault(trace.Isolate, parent, trace.AllReplicas, 50))
	s.finish(hour).wantStart("w", 199.999, 201)
}

func TestBeginTimeIsKeptHoweverLongTheLead(t *testing.T) {
	for _, busy := range []bool{false, true} {
		t.Run(fmt.Sprint("busy ", busy), func(t *testing.T) {
			s := withPrologs(t, 128, 10, false)
			taught := s.teach(10)
			for i := 0; busy && i < 40; i++ {
				s.send(taught, job(fmt.Sprint("busy", i), "bob", 10*minute, on("b", 128)))
			}
			w := job("w", "ann", minute, staging(on("a", 1), 2*hour), on("b", 1))
			w.Begin = new(5.0 * hour)
			s.send(taught+1, w)
			s.finish(10*hour).wantStart("w", 5*hour-0.001, 5*hour+1)
		})
	}
}

func TestStageInIsChargedAndPrologsAreNot(t *testing.T) {
	for name, pieces := range map[string][]trace.Piece{"workflow": {staging(on("a", 4), hour), on("b", 2)}, "ordinary": {staging(on("a", 4), hour)}} {
		t.Run(name, func(t *testing.T) {
			s := withPrologs(t, 8, 100, true)
			s.send(1, job("w", "ann", 10, pieces...))
			s.send(1000, fault(trace.Kill, "a", trace.Leader, 5))
			s.RunUntil(2000)
			var used float64
			for _, standing := range ask[*tuttiv1.ShareResponse](s, "a", &tuttiv1.ShareRequest{}).Standings {
				if standing.User == "ann" {
					used = standing.Usage
				}
			}
			// A simulated stage-in takes half its limit, and the leader's last minute is lost with it.
			if want := 4 * (hour/2 + 10.0); used > want || used < want-4*75 {
				t.Errorf("ann has used %.0f node-seconds of about %.0f", used, want)
			}
			s.RunUntil(2100)
			s.wantCharge("w", used, used/100)
		})
	}
}

// The start has moved to when all were ready, and a launch then fails with no spare. Too little is left of the old lead.
func TestNoStartIsPromisedAgainWithNoTimeForItsPrologs(t *testing.T) {
	s := withPrologs(t, 8, 30, false)
	taught := s.teach(30)
	s.send(taught, prolog("a[1-8]", 55, 55))
	s.send(taught, &trace.Line{NodeSick: "a1", How: trace.Launch, For: 60})
	s.send(taught+1, job("w", "ann", minute, on("a", 8), on("b", 2)))
	r := s.finish(hour)
	for _, p := range r.Promises {
		if p.Attempt > 1 && p.Revision == 1 && p.Start < p.At+55 {
			t.Errorf("at %.1f it was promised %.1f", p.At, p.Start)
		}
	}
	if !slices.ContainsFunc(r.Runs, func(run record.Run) bool { return run.ID == "w" && run.Attempt > 1 }) {
		t.Error("it did not run in a later attempt")
	}
}

func TestFailedStageInStartsNoPieceAndSaysWhy(t *testing.T) {
	for name, pieces := range map[string][]trace.Piece{"workflow": {staging(on("a", 8), minute), on("b", 8)}, "ordinary": {staging(on("a", 8), minute)}} {
		t.Run(name, func(t *testing.T) {
			s := withPrologs(t, 8, 10, false)
			s.send(0, ailing("a3", "stage"))
			s.send(1, job("w", "ann", minute, pieces...))
			s.send(2, job("next", "bob", 10*minute, on("a", 8), on("b", 8)))
			s.RunUntil(45)
			if got := s.get("w").Summary; got.State != tuttiv1.State_STATE_FAILED || !strings.Contains(got.Reason, "its prepare command failed on a3: the node is sick") {
				t.Errorf("it is shown as %v", got)
			}
			r := s.finish(hour)
			if slices.ContainsFunc(r.Runs, func(run record.Run) bool { return run.ID == "w" }) {
				t.Error("a piece started")
			}
			r.wantStart("next", 51, 62)
		})
	}
}

func TestFailoverAtAnyMomentOfAPreparationCostsNoSecondProlog(t *testing.T) {
	for _, target := range []string{"a", parent} {
		for _, at := range []float64{2.5, 10, 21.9, 22.1, 30, 31.99} {
			t.Run(fmt.Sprint(target, " ", at), func(t *testing.T) {
				s := withPrologs(t, 8, 20, true)
				s.send(2, job("w", "ann", 10, staging(on("a", 3), 20), on("b", 2)))
				s.send(2.1, job("j", "bob", 10, on("a", 2)))
				s.At(at, func() { s.Inject(fault(trace.Kill, target, trace.Leader, 5)) })
				r := s.finish(2 * minute)
				r.wantStart("w", 32, 44)
				r.wantStart("j", 22, 27)
				r.wantCompleted("w", "j")
				if i := slices.IndexFunc(r.Prepares, func(c record.Chore) bool { return c.Cluster == "a" && c.Start > 3 }); i >= 0 {
					t.Errorf("a second prolog ran: %+v", r.Prepares[i])
				}
			})
		}
	}
}

func TestPrologsThatGrowTenfoldCostOneStart(t *testing.T) {
	s := withPrologs(t, 8, 10, false)
	taught := s.teach(10)
	s.send(taught, prolog("a[1-8]", 100, 140))
	for i := range 10 {
		s.send(taught+1+float64(i)*10*minute, job(fmt.Sprint("w", i), "ann", minute, on("a", 2), on("b", 2)))
	}
	r := s.finish(3 * hour)
	r.wantCompleted("w0")
	for i := 1; i < 10; i++ {
		r.wantNoFalseStart(fmt.Sprint("w", i))
	}
}

func TestPromiseFromBeforeThePrologCameIsKept(t *testing.T) {
	s := newStage(t, 8, sim.Options{})
	s.book(20*minute, minute, 8)
	s.send(minute, prolog("a[1-8]", 100, 140))
	r := s.finish(hour)
	r.wantStart("w", 20*minute-0.001, 20*minute+1)
	r.wantNoFalseStart("w")
}

func TestJobThatIsHeldOrCancelledInItsPrologDoesNotStart(t *testing.T) {
	s := withPrologs(t, 4, 30, false)
	s.send(1, job("held", "ann", minute, on("a", 4)))
	s.send(1, job("cancelled", "ann", minute, on("b", 4)))
	s.send(2, job("next", "bob", minute, on("b", 4)))
	s.send(10, &trace.Line{Update: "held", Gates: trace.Gates{Held: new(true)}})
	s.send(10, &trace.Line{Cancel: "cancelled"})
	s.send(100, &trace.Line{Update: "held", Gates: trace.Gates{Held: new(false)}})
	r := s.finish(hour)
	r.wantStart("held", 130, 131)
	r.wantStart("next", 61, 62)
}

func TestAStageInThatIsCancelledIsChargedOnce(t *testing.T) {
	for _, after := range []float64{0.002, 0.005, 0.01, 0.02, 1} {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			s := withPrologs(t, 8, 1, true)
			s.send(4, job("w", "ann", 10, staging(on("a", 4), hour), on("b", 2)))
			s.send(45, &trace.Line{Cancel: "w"})
			s.send(45+after, fault(trace.Kill, parent, trace.Leader, 5))
			s.RunUntil(minute)
			s.wantCharge("w", 4*40, 8)
		})
	}
}
