package scenarios

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/knownbug"
	"tutti/internal/contract/site"
	"tutti/internal/lab/record"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
	"tutti/internal/text/hostlist"
)

// withEpilogs gives each of the four machines of a, b and c a prolog of 5 s and an epilog of so many.
func withEpilogs(t *testing.T, seconds float64) *stage {
	line := prolog("a[1-4],b[1-4],c[1-4]", 5, 5)
	line.Epilog = []float64{seconds, seconds}
	return newStage(t, 4, sim.Options{Full: true}, line)
}

// wantEpilogsApart checks that none of a job's epilogs ran beside its prologs that passed, its stage-ins or its runs, or
// between those and the run that they were for. Each node that had a prolog must have had an epilog since.
func (r result) wantEpilogsApart(id string) {
	r.t.Helper()
	others := func(c record.Chore) bool { return c.ID != id }
	epilogs, before := slices.DeleteFunc(slices.Clone(r.Epilogs), others), slices.DeleteFunc(slices.Concat(r.Prepares, r.Stages), others)
	for _, run := range r.runs(id) {
		from := run.Start
		for _, c := range before {
			if c.OK && c.Attempt == run.Attempt && c.Start < from && shareANode(c.Nodes, run.Nodes) {
				from = c.Start
			}
		}
		for _, e := range epilogs {
			if e.Start < endOf(run)-0.001 && (e.End == nil || *e.End > from) {
				r.t.Errorf("%s had an epilog on %s at %.3f, and had %s from %.3f to %.3f", id, e.Nodes, e.Start, run.Nodes, from, endOf(run))
			}
		}
	}
	for _, c := range before {
		nodes, _ := hostlist.Expand(c.Nodes)
		for _, node := range nodes {
			if !slices.ContainsFunc(epilogs, func(e record.Chore) bool { return e.Start >= c.Start && shareANode(e.Nodes, node) }) {
				r.t.Errorf("%s had no epilog on %s after %.3f", id, node, c.Start)
			}
		}
	}
}

// toItsLimits has each piece complete at its own.
func toItsLimits(line *trace.Line) *trace.Line {
	line.Runtime = nil
	return line
}

func shareANode(a, b string) bool {
	these, _ := hostlist.Expand(a)
	those, _ := hostlist.Expand(b)
	return slices.ContainsFunc(these, func(node string) bool { return slices.Contains(those, node) })
}

func TestNoEpilogRunsBesideAWorkflowOnIdleClusters(t *testing.T) {
	s := withEpilogs(t, 2)
	s.send(1, job("w", "ann", 100, on("a", 1), on("b", 1)))
	s.send(20, job("rest", "bob", 10, on("a", 2))) // The workflow keeps one spare.
	r := s.finish(200)
	r.wantEpilogsApart("w")
	r.wantStart("rest", 25, 26)
}

func TestANodeThatIsOnlyTimedKeepsItsEpilogUntilTheJobHasEnded(t *testing.T) {
	line := prolog("a[1-3]", 5, 5)
	line.Epilog = []float64{1, 1}
	s := withARareKind(t, line)
	s.send(1, job("short", "ann", 60, on("a", 1)))
	s.send(100, job("long", "ann", hour, on("a", 1)))
	r := s.finish(2 * hour)
	r.wantEpilogsApart("short")
	for id, want := range map[string]bool{"short": true, "long": false} {
		if timed := slices.ContainsFunc(r.Prepares, func(c record.Chore) bool { return c.ID == id && shareANode(c.Nodes, "a3") }); timed != want {
			t.Errorf("a3 was timed beside %s: %v", id, timed)
		}
	}
}

func TestANodeThatFailsOrOutlastsItsPrologKeepsItsEpilogUntilTheJobHasEnded(t *testing.T) {
	for _, how := range []string{"prolog", "hang"} {
		t.Run(how, func(t *testing.T) {
			eachKind(t, func(t *testing.T, partners []trace.Piece) {
				s := withEpilogs(t, 2)
				s.send(0, ailing("a1", how))
				s.send(1, job("j", "ann", 1000, append([]trace.Piece{on("a", 2)}, partners...)...))
				r := s.finish(1200)
				r.wantNoFalseStart("j")
				r.wantEpilogsApart("j")
			})
		})
	}
}

// The plan knows that the nodes stay, so it promises them to nobody meanwhile.
func TestAPieceThatEndsEarlyKeepsItsNodesUntilItsPartnersHaveEnded(t *testing.T) {
	for _, partner := range []string{"a", "b"} {
		t.Run("beside one on "+partner, func(t *testing.T) {
			s := withEpilogs(t, 2)
			s.send(1, job("lesson", "tom", 1, on("a", 4), on("b", 4), on("c", 4)))
			early := on("a", 3)
			early.Limit = 10
			s.send(20, toItsLimits(job("w", "ann", 300, early, on(partner, 1))))
			s.send(28, fixed(job("next", "bob", 10, on("a", 3), on("c", 1))))
			r := s.finish(1500)
			r.wantCompleted("w", "next")
			r.wantEpilogsApart("w")
			r.wantNoFalseStart("next")
			r.wantAppointmentsKept()
		})
	}
}

func TestAStartThatIsAgreedAgainWaitsForTheEpilogsOfTheLast(t *testing.T) {
	s := withEpilogs(t, 20)
	s.send(1, job("w", "ann", 60, on("a", 1), on("b", 1)))
	s.send(3, &trace.Line{Update: "w", Gates: trace.Gates{Held: new(true)}})
	s.send(3.5, &trace.Line{Update: "w", Gates: trace.Gates{Held: new(false)}})
	r := s.finish(200)
	r.wantStart("w", 31, 33)
	r.wantEpilogsApart("w")
}

// Its room is kept at once, and only its prologs wait, on every cluster.
func TestAFallBackWaitsForEpilogsAndKeepsItsStart(t *testing.T) {
	s := withEpilogs(t, 60)
	slow := prolog("a[1-4]", 5, 5)
	slow.Epilog = []float64{90, 90}
	s.send(0, slow)
	s.send(1, ailing("a[1-2]", trace.Launch)) // Its spare fails too.
	s.send(2, job("w", "ann", 60, on("a", 1), on("b", 1)))
	r := s.finish(1000)
	r.wantCompleted("w")
	if first, next := r.Promises[0], r.Promises[slices.IndexFunc(r.Promises, func(p record.Promise) bool { return p.Attempt == 2 })]; next.Start != first.Start || next.At > 15 {
		t.Errorf("it was promised %+v, and then %+v", first, next)
	}
	for _, e := range r.Epilogs {
		for _, c := range r.Prepares {
			if c.Attempt > e.Attempt && c.Start < *e.End {
				t.Errorf("a prolog began on %s at %.1f, before the epilog on %s had ended", c.Nodes, c.Start, e.Nodes)
			}
		}
	}
}

func TestAFallBacksStageInAtAPartnerWaitsForEpilogsAtHome(t *testing.T) {
	s := stageAnd(t, twoSites)
	programs := prolog("a[1-4]", 5, 5)
	programs.Epilog = []float64{60, 60}
	s.send(0, programs)
	s.send(1, ailing("a[1-2]", trace.Launch))
	s.send(5, job("w", "ann", 60, on("a", 2), staging(on("b", 1), 400)))
	r := s.finish(1000)
	if !slices.ContainsFunc(r.Stages, func(c record.Chore) bool { return c.Attempt > 1 }) {
		t.Fatalf("want a second stage-in, got %+v", r.Stages)
	}
	for _, e := range r.Epilogs {
		for _, c := range r.Stages {
			if c.Attempt > e.Attempt && c.Start < *e.End {
				t.Errorf("a stage-in began on %s at %.1f, before the epilog on %s had ended", c.Nodes, c.Start, e.Nodes)
			}
		}
	}
}

func TestAJobThatWaitsForNodesWhichOweTheirEpilogsIsToldSo(t *testing.T) {
	s := withEpilogs(t, 2)
	s.send(1, job("lesson", "tom", 1, on("a", 4), on("b", 4)))
	s.send(20, job("w", "ann", 30, on("a", 4), on("b", 1)))
	s.send(35, fault(trace.Kill, parent, trace.AllReplicas, hour))
	s.send(36, job("next", "bob", 10, on("a", 4)))
	if shown := s.wantAt(300, "next", pending); !strings.Contains(shown.Reason, "epilogs") || shown.Cause != tuttiv1.Cause_CAUSE_RESOURCES {
		t.Errorf("it is shown as %v", shown)
	}
}

func TestTheEpilogOfAMachineThatReturnsWaitsForAnAttemptOnAnotherCluster(t *testing.T) {
	s := withEpilogs(t, 2)
	either := on("a", 4)
	either.Or = []trace.Piece{on("b", 4)}
	s.send(1, job("w", "ann", 1500, either))
	s.RunUntil(20)
	s.silence(trace.Isolate, "a1", 1000)
	r := s.finish(3000)
	if runs := r.runs("w"); runs[len(runs)-1].Cluster != "b" || runs[len(runs)-1].Start > 1000 {
		t.Fatalf("want it running on b when a1 returns, got %+v", runs)
	}
	last := r.Epilogs[slices.IndexFunc(r.Epilogs, func(e record.Chore) bool { return e.Nodes == "a1" })]
	if runs := r.runs("w"); last.Start < endOf(runs[len(runs)-1]) {
		t.Errorf("a1 ran its epilog at %.1f, beside %+v", last.Start, runs[len(runs)-1])
	}
}

func TestAnEpilogWaitsForAPartnerWhileItsClusterIsCutFromTheParent(t *testing.T) {
	s := withEpilogs(t, 2)
	early := on("a", 1)
	early.Limit = 10
	s.send(1, toItsLimits(job("w", "ann", 200, early, on("b", 1))))
	s.send(30, fault(trace.Isolate, "a", trace.WholeCluster, 100))
	s.send(150, fault(trace.Kill, parent, trace.Leader, 5))
	s.send(170, fault(trace.Kill, "a", trace.Leader, 5))
	r := s.finish(300)
	r.wantCompleted("w")
	r.wantEpilogsApart("w")
}

// Nothing tells how such a job has ended, but nothing of it can be running for long.
func TestTheOtherNodesOfAJobInDoubtComeFreeOnceItHasSurelyStopped(t *testing.T) {
	eachKind(t, func(t *testing.T, partners []trace.Piece) {
		s := withEpilogs(t, 2)
		j := job("j", "ann", 300, append([]trace.Piece{on("a", 4)}, partners...)...)
		j.NoRequeue = true
		s.send(1, j)
		s.send(10, job("next", "bob", 10, on("a", 3)))
		s.RunUntil(20)
		s.silence(trace.Die, "a1", 0)
		s.wantAt(1500, "next", completed)
	})
}

func TestTheEpilogsOfAnAttemptThatLostAMachineComeBeforeTheNext(t *testing.T) {
	eachKind(t, func(t *testing.T, partners []trace.Piece) {
		s := withEpilogs(t, 2)
		s.send(1, job("j", "ann", 1000, append([]trace.Piece{on("a", 3)}, partners...)...))
		s.RunUntil(100)
		s.silence(trace.Die, "a1", 0)
		r := s.finish(2500)
		r.wantCompleted("j")
		for _, run := range r.runs("j") {
			if tidied := slices.ContainsFunc(r.Epilogs, func(e record.Chore) bool { return e.Nodes == "a2" && e.Start < run.Start }); run.Attempt > 1 && !tidied {
				t.Errorf("a2 had no epilog before %+v", run)
			}
		}
	})
}

func TestAWidePieceKeepsASpareUntilItsEnd(t *testing.T) {
	line := prolog("a[1-40]", 5, 5)
	line.Epilog = []float64{2, 2}
	s := newStage(t, 40, sim.Options{}, line)
	s.send(0, ailing("a2", trace.Launch))
	s.send(1, job("w", "ann", 100, on("a", 32), on("b", 1)))
	s.send(20, job("rest", "bob", 10, on("a", 7)))
	r := s.finish(300)
	r.wantNoFalseStart("w")
	r.wantEpilogsApart("w")
	r.wantStart("rest", 25, 26)
}

func TestSparesWithANodeEpilogKeepTheStartAndAreFreeAtOnce(t *testing.T) {
	t.Parallel()
	const cluster = "[[cluster]]\nname = '%[1]s'\nnodes_per_agent = 1\nnode_epilog = '/bin/true'\n[[cluster.nodes]]\nnames = '%[1]s[1-4]'\ncpus = 1\nmemory = '1G'\n"
	config, err := site.Parse("stage.toml", fmt.Appendf(fmt.Appendf([]byte("name = 'stage'\n"), cluster, "a"), cluster, "b"))
	if err != nil {
		t.Fatal(err)
	}
	line := prolog("a[1-4]", 5, 5)
	line.Epilog = []float64{2, 2}
	s := stageOf(t, config, sim.Options{}, line)
	s.send(0, ailing("a1", trace.Launch))
	s.send(1, job("w", "ann", 100, on("a", 1), on("b", 1)))
	s.send(20, job("rest", "bob", 10, on("a", 2)))
	r := s.finish(300)
	r.wantNoFalseStart("w")
	r.wantStart("rest", 25, 26)
}

// The cluster is full, so each piece needs its own node back.
func TestNodesThatLeaveTwoPiecesInAStageInRejoinThem(t *testing.T) {
	s := withEpilogs(t, 2)
	s.send(1, job("w", "ann", 10, staging(on("a", 3), 100), on("a", 1)))
	s.RunUntil(10)
	s.silence(trace.Isolate, "a1", 15)
	s.RunUntil(12)
	ask[*tuttiv1.DrainResponse](s, "a", &tuttiv1.DrainRequest{Nodes: "a4", Reason: "a look"})
	s.RunUntil(14)
	ask[*tuttiv1.DrainResponse](s, "a", &tuttiv1.DrainRequest{Nodes: "a4", Resume: true})
	r := s.finish(300)
	r.wantNoFalseStart("w")
	r.wantEpilogsApart("w")
}

// afterAnEarlyPiece has all of a wait from 35 s for w, which runs on on b.
func afterAnEarlyPiece(t *testing.T, w *trace.Line) *stage {
	line := prolog("a[1-8],b[1-8]", 5, 5)
	line.Epilog = []float64{2, 2}
	s := onShift(t, sim.Options{}, line)
	s.send(1, job("lesson", "tom", 1, on("a", 8), on("b", 8)))
	s.send(20, w)
	s.send(35, &trace.Line{Cancel: "w", Piece: new(0)})
	return s
}

func TestAnUrgentJobPreemptsAWorkflowForTheNodesThatWaitForIt(t *testing.T) {
	s := afterAnEarlyPiece(t, preemptible("w", 10, on("a", 8), on("b", 1)))
	s.send(60, hurried("u", on("a", 8)))
	r := s.finish(4 * hour)
	r.wantStart("u", 60, 120)
	r.wantCompleted("u", "w")
}

func TestMoreTimeIsRefusedIfNodesThatWaitForTheirEpilogsArePromised(t *testing.T) {
	for _, promised := range []bool{false, true} {
		t.Run(fmt.Sprint("promised ", promised), func(t *testing.T) {
			s := afterAnEarlyPiece(t, job("w", "ann", 300, on("a", 8), on("b", 1)))
			if promised {
				s.send(40, fixed(job("next", "bob", 10, on("a", 8), on("c", 1))))
				s.wantAt(300, "next", tuttiv1.State_STATE_PROMISED)
			}
			s.RunUntil(300)
			_, err := sim.Ask[*tuttiv1.UpdateResponse](s.Sim, 0, &tuttiv1.UpdateRequest{Id: s.Number("w"), Limit: new(hour)})
			if promised != (err != nil) || promised && !strings.Contains(err.Error(), "wait to run its epilog") {
				t.Errorf("more time was answered with %v", err)
			}
		})
	}
}

func TestTheEpilogsOfAStartThatIsLostWithTheParentDoNotWaitForIt(t *testing.T) {
	s := withEpilogs(t, 2)
	s.send(1, job("lesson", "tom", 1, on("a", 4), on("b", 4)))
	s.send(20, job("w", "ann", hour, on("a", 4), on("b", 1)))
	s.send(22, fault(trace.Kill, parent, trace.AllReplicas, hour))
	s.send(23, job("next", "bob", 10, on("a", 4)))
	s.wantAt(22+30+2+5+10, "next", completed)
}

func TestAClusterThatIsDownKeepsNoNodeOfAnotherPastTheWorkflowsLimit(t *testing.T) {
	s := withEpilogs(t, 2)
	s.send(1, job("lesson", "tom", 1, on("a", 4), on("b", 4), on("c", 4)))
	s.send(20, job("w", "ann", 100, on("a", 4), on("b", 1)))
	s.send(40, fault(trace.Kill, "b", trace.AllReplicas, 1000))
	s.send(41, job("next", "bob", 10, on("a", 4), on("c", 1)))
	r := s.finish(1200)
	r.wantStart("next", 125, 155)
	r.wantEpilogsApart("w")
}

func TestAnEpilogWaitsPastTheLimitForAPartnerThatMayBeFrozen(t *testing.T) {
	s := withEpilogs(t, 2)
	s.send(1, job("w", "ann", 300, on("a", 1), outliving(trace.Replace, "b", 2)))
	s.send(20, fault(trace.Kill, "b", trace.AllReplicas, 400))
	s.finish(1500).wantEpilogsApart("w")
}

func TestOneSickNodeCostsANarrowPieceWithAnEpilogNoStartWhileOthersAreIdle(t *testing.T) {
	for _, how := range []string{"hang", "prolog", trace.Launch} {
		t.Run(how, func(t *testing.T) {
			s := withEpilogs(t, 2)
			taught := s.teach(10)
			s.send(taught, ailing("a1", how))
			s.send(taught+1, fixed(job("w", "ann", 200, on("a", 2), on("b", 1))))
			next := fixed(job("next", "bob", 200, on("a", 2), on("b", 1)))
			next.Begin = new(taught + 45)
			s.send(taught+2, next)
			if s.RunUntil(taught + 60); s.gaveUp("w") {
				t.Error("two nodes were idle throughout its lead, and it lost its start")
			}
			s.finish(taught + 1000).wantEpilogsApart("w")
		})
	}
}

// The idle nodes are promised from soon after its start, so none can be a spare or a replacement.
func TestKnownAHungPrologCostsANarrowPieceWithAnEpilogItsStartOnABusyCluster(t *testing.T) {
	s := withEpilogs(t, 2)
	taught := s.teach(10)
	s.send(taught, ailing("a1", "hang"))
	w, next := fixed(job("w", "ann", 200, on("a", 2), on("b", 1))), fixed(job("next", "bob", 200, on("a", 2), on("b", 1)))
	w.Begin, next.Begin = new(taught+50), new(taught+150)
	s.send(taught+1, w)
	s.send(taught+2, next)
	s.RunUntil(taught + 60)
	knownbug.Expect(t, "D54-1", errorIf(s.gaveUp("w"), "two nodes were idle throughout its lead, and it lost its start"))
}

func TestKnownNodesThatWaitForAPartnerWhichMayBeFrozenCostAnotherWorkflowItsStart(t *testing.T) {
	s := withEpilogs(t, 2)
	s.send(1, job("lesson", "tom", 1, on("a", 4), on("b", 4), on("c", 4)))
	s.send(20, job("w", "ann", 100, on("a", 4), outliving(trace.Replace, "b", 2)))
	s.send(35, fixed(job("next", "bob", 10, on("a", 4), on("c", 1))))
	s.send(40, fault(trace.Kill, "b", trace.AllReplicas, 400))
	s.RunUntil(400)
	knownbug.Expect(t, "D54-3", errorIf(s.gaveUp("next"), "its own clusters were sound, and it lost its start"))
}
