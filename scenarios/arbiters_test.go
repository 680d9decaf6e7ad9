package scenarios

import (
	"fmt"
	"slices"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/site"
	"tutti/internal/lab/record"
	"tutti/internal/lab/scriptsim"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// rerunSlack is how long after the node timeout a silent machine's job must be running again.
const rerunSlack = 10

// withArbiters plays a test on cluster a of so many machines, with relays and without. Its jobs have scripts.
func withArbiters(t *testing.T, machines int, test func(s *stage)) {
	withNetwork(t, machines, false, test)
}

func withNetwork(t *testing.T, machines int, firewall bool, test func(s *stage)) {
	for name, relays := range map[string]string{"direct": "", "relayed": "agents_per_relay = 256\n"} {
		t.Run(fmt.Sprint(name, machines), func(t *testing.T) {
			t.Parallel()
			const cluster = "[[cluster]]\nname = '%[1]s'\nnodes_per_agent = 1\n%[2]s[[cluster.nodes]]\nnames = '%[1]s[1-%[3]d]'\ncpus = 1\nmemory = '1G'\n"
			config, err := site.Parse("stage.toml", []byte("name = 'stage'\n"+fmt.Sprintf(cluster, "a", relays, machines)+fmt.Sprintf(cluster, "b", "", 1)))
			if err != nil {
				t.Fatal(err)
			}
			test(stageOf(t, config, sim.Options{Full: true, Firewall: firewall, Scripts: func(line *trace.Line, spec *tuttiv1.JobSpec) {
				for _, piece := range spec.Pieces {
					piece.Script = &tuttiv1.Script{Text: scriptsim.Program{Work: *line.Runtime}.Text()}
				}
			}}))
		})
	}
}

func (r result) wantNeverFrozen(id string) {
	r.t.Helper()
	r.wantOneAttempt(id)
	if slices.ContainsFunc(r.runs(id), func(run record.Run) bool { return run.Frozen != nil }) {
		r.t.Errorf("%s was frozen: %v", id, r.runs(id))
	}
}

func TestWorkOnASilentMachineRunsAgainAtTheNodeTimeout(t *testing.T) {
	for _, machines := range []int{2, 5} {
		for _, how := range []string{trace.Die, trace.Isolate} {
			withArbiters(t, machines, func(s *stage) {
				s.send(0, job("w", "ann", 5*minute, on("a", 1), on("b", 1)))
				s.RunUntil(30)
				s.silence(how, s.nodeOf("w", 0), 0)
				s.RunUntil(9 * minute)
				s.finish(9*minute).wantRerun("w", 30+nodeTimeout, 30+nodeTimeout+rerunSlack)
			})
		}
	}
}

func TestAShortCutFreezesNothing(t *testing.T) {
	withArbiters(t, 2, func(s *stage) {
		s.send(0, limited(hour, job("j", "ann", 5*minute, on("a", 1))))
		s.RunUntil(30)
		s.silence(trace.Isolate, s.nodeOf("j", 0), nodeTimeout-5)
		s.finish(6 * minute).wantNeverFrozen("j")
	})
}

// An outage finds the first machine with no arbiter. Its short fence has been switched off by then, and is on again when it dies.
func TestOneOfTwoMachinesKeepsToAShortFenceOnlyWhileTheOtherIsThere(t *testing.T) {
	withArbiters(t, 2, func(s *stage) {
		s.send(0, limited(2*hour, job("j", "ann", 20*minute, on("a", 1))))
		s.RunUntil(30)
		own := s.nodeOf("j", 0)
		s.silence(trace.Die, map[string]string{"a1": "a2", "a2": "a1"}[own], 11*minute)
		s.send(40, fault(trace.Kill, "a", trace.AllReplicas, 10*minute-10))
		s.RunUntil(12 * minute)
		s.silence(trace.Die, own, 0)
		s.RunUntil(35 * minute)
		r := s.finish(35 * minute)
		if next := r.attempt("j", 2)[0]; next.Nodes == own {
			s.t.Errorf("it ran again on its dead machine: %v", next)
		}
		if r.wantRerun("j", 12*minute+nodeTimeout, 12*minute+nodeTimeout+rerunSlack); r.attempt("j", 1)[0].Frozen != nil {
			s.t.Errorf("it was frozen: %v", r.runs("j"))
		}
	})
}

func TestAnOutageFreezesNothingThoughEveryAgentRestartsInIt(t *testing.T) {
	withArbiters(t, 4, func(s *stage) {
		s.send(0, limited(hour, job("j", "ann", 12*minute, on("a", 4))))
		s.send(30, fault(trace.Kill, "a", trace.AllReplicas, 10*minute))
		for _, agent := range s.Pick(1, trace.WholeCluster)[3:] {
			s.RunUntil(float64(agent.Agent) * 2 * minute)
			s.Strike(fault(trace.Kill, "a", trace.OneAgent, 20), agent)
		}
		s.RunUntil(13 * minute)
		s.finish(13 * minute).wantNeverFrozen("j")
	})
}

func TestMachinesThatCannotReachTheirArbitersKeepToTheLongFence(t *testing.T) {
	withNetwork(t, 4, true, func(s *stage) {
		s.send(0, limited(2*hour, job("j", "ann", 15*minute, on("a", 1))))
		s.send(30, fault(trace.Kill, "a", trace.AllReplicas, 10*minute))
		s.RunUntil(11 * minute)
		s.silence(trace.Die, s.nodeOf("j", 0), 0)
		s.RunUntil(40 * minute)
		r := s.finish(40 * minute)
		if r.wantRerun("j", 21*minute, 24*minute); r.attempt("j", 1)[0].Frozen != nil {
			s.t.Errorf("it was frozen: %v", r.runs("j"))
		}
	})
}

// Nobody can look for its receipt, so it may have completed.
func TestAJobOfAWhollySilentClusterTakesItsAlternativeOnceItIsReleased(t *testing.T) {
	withArbiters(t, 4, func(s *stage) {
		either := on("a", 1)
		either.Or = []trace.Piece{on("b", 1)}
		s.send(0, limited(hour, job("j", "ann", minute, either)))
		s.RunUntil(30)
		s.silence(trace.Die, "a[1-4]", 0)
		s.RunUntil(15 * minute)
		s.wantHeld("j", tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES)
		s.send(15*minute+1, holding("j", false))
		s.RunUntil(17 * minute)
		s.finish(17*minute).wantRerun("j", 15*minute, 30+15*minute)
	})
}

func TestAJobOfAWhollySilentClusterRunsAgainOnceAMachineFindsNoReceipt(t *testing.T) {
	for _, alternatives := range [][]trace.Piece{nil, {on("b", 1)}} {
		withArbiters(t, 2, func(s *stage) {
			piece := on("a", 1)
			piece.Or = alternatives
			s.send(0, limited(hour, job("j", "ann", minute, piece)))
			s.RunUntil(30)
			own := s.nodeOf("j", 0)
			s.silence(trace.Die, own, 0)
			s.silence(trace.Isolate, map[string]string{"a1": "a2", "a2": "a1"}[own], 16*minute)
			s.RunUntil(16 * minute)
			s.wantHeld("j", tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES)
			s.RunUntil(19 * minute)
			s.finish(19*minute).wantRerun("j", 16*minute+30, 17*minute)
		})
	}
}

// The script completes unheard, and its fence is lifted with nobody there to look for its receipt.
func TestTheFirstMachineToReturnLooksForReceiptsBeforeItTakesWork(t *testing.T) {
	for _, pieces := range [][]trace.Piece{{on("a", 1)}, {on("a", 1), on("b", 1)}} {
		withArbiters(t, 2, func(s *stage) {
			s.send(0, limited(hour, job("j", "ann", minute, pieces...)))
			s.RunUntil(30)
			own := s.nodeOf("j", 0)
			s.silence(trace.Isolate, own, 0)
			s.silence(trace.Isolate, map[string]string{"a1": "a2", "a2": "a1"}[own], 16*minute)
			s.send(15*minute, fault(trace.Kill, "a", trace.Leader, 1))
			s.RunUntil(19 * minute)
			s.finish(19 * minute).wantOneAttempt("j")
		})
	}
}

// The rack has an arbiter and two relays of its district, and one job spans two districts.
func TestTheWorkOfARackThatDiesRunsAgainAtTheNodeTimeout(t *testing.T) {
	t.Parallel()
	config, err := site.Parse("stage.toml", []byte("name = 'stage'\n[policy]\nnode_timeout = '30s'\n[[cluster]]\nname = 'a'\nnodes_per_agent = 1\n"+
		"agents_per_relay = 256\n[[cluster.nodes]]\nnames = 'a[1-400]'\ncpus = 1\nmemory = '1G'\n"))
	if err != nil {
		t.Fatal(err)
	}
	s := stageOf(t, config, sim.Options{Full: true})
	s.send(0, limited(hour, job("narrow", "ann", minute, on("a", 8))))
	s.send(1, limited(hour, job("wide", "ann", minute, on("a", 300))))
	s.RunUntil(10)
	s.silence(trace.Die, "a[1-32]", 0)
	r := s.finish(55)
	r.wantRerun("narrow", 40, 40+rerunSlack)
	r.wantRerun("wide", 40, 40+rerunSlack)
}

// The last time is just before the machine freezes it, and so after most of the looks for its receipt.
func TestAScriptThatCompletesBeforeItsShortFenceDoesNotRunAgain(t *testing.T) {
	for _, pieces := range [][]trace.Piece{{on("a", 1)}, {on("a", 2)}, {on("a", 1), on("b", 1)}} {
		for _, into := range []float64{3, nodeTimeout - 4} {
			withArbiters(t, 4, func(s *stage) {
				s.send(0, limited(hour, job("j", "ann", 3*minute+into, pieces...)))
				s.RunUntil(3 * minute)
				s.silence(trace.Isolate, s.nodeOf("j", 0), 5*minute)
				s.send(6*minute, fault(trace.Kill, parent, trace.Leader, 5))
				s.wantAt(8*minute+5, "j", completed)
				s.finish(9 * minute).wantOneAttempt("j")
			})
		}
	}
}

func TestADependentWaitsForTheShortFence(t *testing.T) {
	for _, pieces := range [][]trace.Piece{{on("a", 1)}, {on("a", 1), on("b", 1)}} {
		withArbiters(t, 4, func(s *stage) {
			after := job("after", "ann", 1, on("a", 1))
			after.AfterNotOK = []string{"j"}
			s.send(0, job("j", "ann", hour, pieces...))
			s.send(5, after)
			s.RunUntil(minute)
			s.silence(trace.Isolate, s.nodeOf("j", 0), 4*minute)
			s.send(90, &trace.Line{Cancel: "j"})
			s.send(2*minute, fault(trace.Kill, "a", trace.Leader, 5))
			s.RunUntil(6 * minute)
			r := s.finish(6 * minute)
			for _, run := range r.runs("j") {
				if start := r.runs("after")[0].Start; start < endOf(run) || start > minute+nodeTimeout+rerunSlack {
					s.t.Errorf("the dependent started at %.1f, and the job ran on %s until %.1f", start, run.Nodes, endOf(run))
				}
			}
		})
	}
}

// The jobs are on every machine but one, which is an arbiter of all the others.
func TestAnOutageFreezesNothingThoughAnArbiterIsDead(t *testing.T) {
	for _, death := range []float64{10, 4*minute - 1, 5 * minute} {
		withArbiters(t, 6, func(s *stage) {
			s.send(0, job("brief", "ann", 5, on("a", 1)))
			s.send(1, limited(hour, job("j", "ann", 15*minute, on("a", 5))))
			s.send(4*minute, fault(trace.Kill, "a", trace.AllReplicas, 10*minute))
			s.RunUntil(3)
			if first := s.nodeOf("brief", 0); first != "a1" {
				s.t.Fatalf("the idle machine is %s", first)
			}
			s.RunUntil(death)
			s.silence(trace.Die, "a1", 0)
			s.RunUntil(16 * minute)
			s.finish(16 * minute).wantNeverFrozen("j")
		})
	}
}
