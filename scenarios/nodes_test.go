package scenarios

import (
	"fmt"
	"slices"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
	"tutti/internal/text/hostlist"
)

func TestPartnersOfAFailedPieceEnd(t *testing.T) {
	const start = 10
	for name, c := range map[string]struct {
		failAt float64
		// The parent is down for outage seconds from just before the failure.
		outage, endBy float64
	}{
		"at launch":                {start + 0.1, 0, start + 5},
		"at launch, parent down":   {start + 0.1, 100, start + 30},
		"mid-run":                  {start + 60, 0, start + 65},
		"mid-run, parent down":     {start + 60, 100, start + 60 + 100 + 30},
		"mid-run, parent restarts": {start + 60, 1, start + 60 + 10},
	} {
		t.Run(name, func(t *testing.T) {
			s := replicated(t)
			s.book(start, 5*minute, 8)
			if c.outage > 0 && c.failAt < start+1 {
				s.atStep(sim.AgentGo, fault(trace.Kill, parent, trace.AllReplicas, c.outage))
			} else if c.outage > 0 {
				s.send(c.failAt-0.01, fault(trace.Kill, parent, trace.AllReplicas, c.outage))
			}
			s.send(c.failAt, nodeDown("b3", 20))
			r := s.finish(10 * minute)
			r.wantStart("w", start-0.5, start+0.1)
			for _, run := range r.runs("w") {
				if run.Attempt == 1 && endOf(run) > c.endBy {
					t.Errorf("%s ran until %.3f, want at most %.3f", run.Nodes, endOf(run), c.endBy)
				}
			}
			r.wantCompleted("w")
		})
	}
}

func TestNodeLostBeforeTheStart(t *testing.T) {
	const start = 30
	for _, before := range []float64{20, 2.5, 1, 0.1} {
		for name, c := range map[string]struct {
			nodes int32
			away  float64
			kept  bool
		}{
			"is replaced":     {7, hour, true},
			"comes back":      {8, before / 2, false},
			"is waited for":   {8, minute, false},
			"flaps, is spare": {7, 0.05, true},
		} {
			t.Run(fmt.Sprint(before, " s early ", name), func(t *testing.T) {
				s := replicated(t)
				s.book(start, 10, c.nodes)
				s.send(start-before, nodeDown("a1", c.away))
				r := s.finish(2 * minute)
				r.wantCompleted("w")
				if c.kept {
					r.wantAppointmentsKept()
				}
				started := map[uint32]int32{}
				for _, run := range r.runs("w") {
					started[run.Attempt] += int32(run.Count)
				}
				for attempt, nodes := range started {
					if nodes != 2*c.nodes {
						t.Errorf("attempt %d started on %d nodes, want %d", attempt, nodes, 2*c.nodes)
					}
				}
			})
		}
	}
}

// The cluster is full, and small jobs would take any node that the hold left them.
func TestOneFailedNodeDoesNotSinkAWideHold(t *testing.T) {
	const start = 20 * minute
	for _, before := range []float64{3 * minute, 10, 1} {
		t.Run(fmt.Sprint(before, " s early"), func(t *testing.T) {
			s := newStage(t, 600, sim.Options{})
			for i := range 1500 {
				runtime := []float64{10 * minute, 2 * hour}[i/600%2]
				s.send(float64(i)/100, job(fmt.Sprint("small", i), "sam", runtime, on("a", 1)))
			}
			s.RunUntil(8 * minute)
			s.book(start, 10*minute, 512)
			s.RunUntil(start - before)
			s.shownStart("w", tuttiv1.State_STATE_PROMISED)
			s.send(s.Now(), nodeDown(s.idleNode("a", 600), hour))
			r := s.finish(start + 11*minute)
			r.wantUndisturbed("w")
			r.wantAppointmentsKept()
		})
	}
}

// idleNode returns the first node of a cluster on which no ordinary job runs.
func (s *stage) idleNode(cluster string, nodes int) string {
	busy := map[string]bool{}
	for _, summary := range ask[*tuttiv1.ListResponse](s, cluster, &tuttiv1.ListRequest{SkipEstimates: true}).Jobs {
		if summary.State == tuttiv1.State_STATE_RUNNING {
			names, _ := hostlist.Expand(s.get(summary.Name).Runs[0].Nodes)
			for _, name := range names {
				busy[name] = true
			}
		}
	}
	if len(busy) < nodes/10 {
		s.t.Fatalf("only %d nodes are busy", len(busy))
	}
	for i := 1; ; i++ {
		if name := fmt.Sprint(cluster, i); !busy[name] {
			return name
		}
	}
}

func TestHoldIsReleasedThoughItsAgentsAreCutOffAtGo(t *testing.T) {
	const start = 10
	s := replicated(t)
	s.book(start, minute, 8)
	s.On(sim.AgentGo, func(seen sim.Sighting) {
		cluster := groups[seen.To.Group]
		agents := slices.DeleteFunc(s.Pick(seen.To.Group, trace.WholeCluster), func(a core.Addr) bool { return a.Agent == 0 })
		s.Strike(fault(trace.Isolate, cluster, trace.OneAgent, minute), agents...)
	})
	r := s.finish(5 * minute)
	for _, hold := range r.Holds {
		if hold.Attempt == 1 && (hold.Released == nil || *hold.Released > start+6) {
			t.Errorf("a hold on %s outlived its start window", hold.Cluster)
		}
	}
	r.wantCompleted("w")
}

// One dead agent keeps a start in doubt only if the workflow may have completed.
func TestUnconfirmedStartIsSettledWithinThirtySeconds(t *testing.T) {
	const start = 10
	for runtime, want := range map[float64]tuttiv1.State{5: tuttiv1.State_STATE_UNKNOWN, minute: tuttiv1.State_STATE_WAITING} {
		t.Run(fmt.Sprint(runtime), func(t *testing.T) {
			s := replicated(t)
			s.book(start, runtime, 8)
			s.At(start-0.001, func() { s.Strike(fault(trace.Kill, "a", trace.OneAgent, minute), s.agentsOfA()[0]) })
			s.RunUntil(start + 30)
			if jobs := ask[*tuttiv1.ListResponse](s, parent, &tuttiv1.ListRequest{}).Jobs; len(jobs) != 1 || jobs[0].State != want {
				t.Errorf("want one workflow in %v, got %v", want, jobs)
			}
			s.finish(3 * minute).wantCompleted("w")
		})
	}
}

func TestNothingStartsOnANodeAfterItsDrainOrWindowIsAcknowledged(t *testing.T) {
	for _, kind := range []string{"drain", "window"} {
		t.Run(kind, func(t *testing.T) {
			s := replicated(t)
			s.book(20, 60, 8)
			s.RunUntil(18.2)
			if kind == "drain" {
				ask[*tuttiv1.DrainResponse](s, "a", &tuttiv1.DrainRequest{Nodes: "a1", Key: "k"})
			} else {
				window := &tuttiv1.Window{Name: "w", Nodes: "a1", From: s.Zero().Seconds() + 30, Until: s.Zero().Seconds() + 90}
				ask[*tuttiv1.MaintainResponse](s, "a", &tuttiv1.MaintainRequest{Window: window, Key: "k"})
			}
			if acknowledged := s.Now(); acknowledged < 20 || acknowledged > 20.5 {
				t.Errorf("it was acknowledged at %.2f, and the workflow was armed for 20", acknowledged)
			}
			s.wantAt(21, "w", running)
		})
	}
}

// Starts go on after the resume, so on a busy cluster the repeat would never be answered.
func TestARepeatOfADrainThatHasBeenUndoneWaitsForNoStart(t *testing.T) {
	s, drain := replicated(t), &tuttiv1.DrainRequest{Nodes: "a1", Key: "k"}
	ask[*tuttiv1.DrainResponse](s, "a", drain)
	ask[*tuttiv1.DrainResponse](s, "a", &tuttiv1.DrainRequest{Nodes: "a1", Resume: true})
	s.book(20, 60, 8)
	s.RunUntil(18.2)
	if ask[*tuttiv1.DrainResponse](s, "a", drain); s.Now() > 18.3 {
		t.Errorf("it was answered at %.2f", s.Now())
	}
}
