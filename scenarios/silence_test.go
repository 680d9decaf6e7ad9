package scenarios

import (
	"math"
	"slices"
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/lab/record"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
	"tutti/internal/text/hostlist"
)

const (
	nodeTimeout = 2 * minute
	// stopping is how much longer it may take to stop the partners and free the nodes.
	stopping = 30.0

	pending   = tuttiv1.State_STATE_PENDING
	waiting   = tuttiv1.State_STATE_WAITING
	running   = tuttiv1.State_STATE_RUNNING
	unknown   = tuttiv1.State_STATE_UNKNOWN
	completed = tuttiv1.State_STATE_COMPLETED
)

// machines returns a stage with an agent for each node.
func machines(t *testing.T) *stage { return newStage(t, 4, sim.Options{Full: true}) }

// longFence is for tests of what happens while a job waits for that.
var longFence = sim.Options{Full: true, Firewall: true}

// firewalled is machines whose agents cannot reach their arbiters.
func firewalled(t *testing.T) *stage { return newStage(t, 4, longFence) }

// withEachFence plays a test on machines, which have short fences, and on firewalled ones.
func withEachFence(t *testing.T, name string, test func(s *stage, short bool)) {
	t.Run(name+", short fence", func(t *testing.T) { test(machines(t), true) })
	t.Run(name+", long fence", func(t *testing.T) { test(firewalled(t), false) })
}

// nodeOf returns one of the nodes of a job's first piece.
func (s *stage) nodeOf(id string, index int) string {
	s.t.Helper()
	names, err := hostlist.Expand(s.get(id).Runs[0].Nodes)
	if err != nil {
		s.t.Fatal(err)
	}
	return names[index]
}

// silence strikes the nodes' machines now, for good if length is zero.
func (s *stage) silence(how, nodes string, length float64) {
	s.Inject(&trace.Line{NodeDown: nodes, How: how, For: length, Forever: length == 0})
}

// wantAt runs until a time, and checks a job's state both by itself and in a listing.
func (s *stage) wantAt(at float64, id string, state tuttiv1.State) *tuttiv1.Summary {
	s.t.Helper()
	s.RunUntil(at)
	shown := s.get(id).Summary
	listed := ask[*tuttiv1.ListResponse](s, groups[core.GroupOf(shown.Id)], &tuttiv1.ListRequest{Ids: []uint64{shown.Id}}).Jobs[0]
	if shown.State != state || listed.State != state || (shown.Silence != nil) != (state == unknown) {
		s.t.Fatalf("at %.1f, want %v, got %v, listed as %v", s.Now(), state, shown, listed)
	}
	return shown
}

// wantCharge checks a finished job's node-seconds, and that fair-share counts the same.
func (s *stage) wantCharge(id string, want, slack float64) {
	s.t.Helper()
	job, usage := s.get(id).Summary, 0.0
	for _, cluster := range groups[1:] {
		for _, standing := range ask[*tuttiv1.ShareResponse](s, cluster, &tuttiv1.ShareRequest{User: job.User}).Standings {
			usage += standing.Usage
		}
	}
	if math.Abs(job.NodeSeconds-want) > slack || math.Abs(usage-job.NodeSeconds) > want/100 {
		s.t.Errorf("%s is charged %.1f node-seconds, and %.1f in fair-share, want %.1f", id, job.NodeSeconds, usage, want)
	}
}

// attempt returns the runs of a job's attempt, which must have some.
func (r result) attempt(id string, attempt uint32) []record.Run {
	r.t.Helper()
	runs := slices.DeleteFunc(r.runs(id), func(run record.Run) bool { return run.Attempt != attempt })
	if len(runs) == 0 {
		r.t.Fatalf("%s had no attempt %d", id, attempt)
	}
	return runs
}

func (r result) wantRerun(id string, from, until float64) {
	r.t.Helper()
	runs := r.runs(id)
	if last := runs[len(runs)-1]; last.Attempt == 1 || last.Start < from || last.Start > until {
		r.t.Errorf("%s last started as attempt %d at %.1f, want a later attempt from %.1f to %.1f", id, last.Attempt, last.Start, from, until)
	}
}

func (r result) wantOneAttempt(ids ...string) {
	r.t.Helper()
	r.wantCompleted(ids...)
	for _, id := range ids {
		if runs := r.runs(id); runs[0].Attempt != runs[len(runs)-1].Attempt {
			r.t.Errorf("%s ran again: %v", id, runs)
		}
	}
}

func TestAMachineDiesInALongWorkflow(t *testing.T) {
	const death = 5 * minute
	for name, upset := range map[string]func(*stage){
		"calm": func(*stage) {},
		"leaders keep changing": func(s *stage) {
			for at := death + 20; at < death+15*minute; at += 45 {
				s.send(at, fault(trace.Kill, "a", trace.Leader, 5))
				s.send(at+15, fault(trace.Kill, parent, trace.Leader, 5))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := firewalled(t)
			s.send(0, job("w", "wendy", 4*hour, on("a", 2), on("b", 2)))
			upset(s)
			s.RunUntil(death)
			node := s.nodeOf("w", 1)
			s.silence(trace.Die, node, 0)
			s.wantAt(death+3, "w", running)
			silence := s.wantAt(death+5, "w", unknown).Silence
			if since := silence.Since - s.Zero().Seconds(); silence.Nodes != node || since < death-1 || since > death {
				t.Errorf("%s died at %v, but the silence is of %s since %.1f", node, death, silence.Nodes, since)
			}
			s.wantAt(death+nodeTimeout-2, "w", unknown)
			if shown := s.wantAt(death+nodeTimeout+stopping, "w", waiting); !strings.Contains(shown.Reason, node) {
				t.Errorf("the reason is %q", shown.Reason)
			}
			if a, b := s.status("a").Classes[0], s.status("b").Classes[0]; a.Busy != 0 || a.Down != 1 || b.Busy != 0 {
				t.Errorf("the nodes are %v and %v", a, b)
			}
			s.finish(death+15*minute).wantRerun("w", death+10*minute, death+15*minute)
		})
	}
}

// The cluster has just enough nodes left, and a long job of lower rank waits for them.
func TestARequeuedJobKeepsItsRankThroughItsFence(t *testing.T) {
	for name, pieces := range map[string][]trace.Piece{"job": {on("a", 3)}, "workflow": {on("a", 3), on("b", 4)}} {
		withEachFence(t, name, func(s *stage, short bool) {
			high := job("high", "ann", hour, pieces...)
			high.Priority = 10
			s.send(0, high)
			s.send(10, job("low", "bob", 24*hour, on("a", 2)))
			s.send(10, job("lower", "bob", 24*hour, on(pieces[len(pieces)-1].Cluster, 2)))
			s.send(3*minute+20, ranked(11, job("brief", "cat", minute, on("a", 3))))
			s.RunUntil(minute)
			s.silence(trace.Die, s.nodeOf("high", 0), 0)
			r := s.finish(16 * minute)
			if short {
				r.wantRerun("high", minute+nodeTimeout, minute+nodeTimeout+rerunSlack)
				return
			}
			r.wantRerun("high", 10*minute, 16*minute)
			r.wantStart("brief", 0, minute+nodeTimeout+stopping)
		})
	}
}

func TestWhatFailsForWantOfADeadMachineIsNotBlamedAndKeepsItsRank(t *testing.T) {
	for name, pieces := range map[string][]trace.Piece{"job": {on("a", 3)}, "workflow": {on("a", 3), on("b", 4)}} {
		for when, death := range map[string]float64{"at once": minute - 0.1, "once it is missed": 50} {
			withEachFence(t, name+" "+when, func(s *stage, short bool) {
				high := job("high", "ann", minute, pieces...)
				high.Exit, high.Limit, high.Priority = 1, hour, 10
				s.send(0, high)
				s.send(10, job("low", "bob", 24*hour, on("a", 2)))
				s.send(10, job("lower", "bob", 24*hour, on(pieces[len(pieces)-1].Cluster, 2)))
				s.RunUntil(death)
				s.silence(trace.Die, s.nodeOf("high", 1), 0)
				s.wantAt(100, "high", unknown)
				if short {
					s.finish(14*minute).wantRerun("high", death+nodeTimeout, death+nodeTimeout+rerunSlack)
				} else {
					s.finish(14*minute).wantRerun("high", 10*minute, 14*minute)
				}
			})
		}
	}
}

func TestAFailureStandsIfTheSilentMachineComesBack(t *testing.T) {
	for name, pieces := range map[string][]trace.Piece{"job": {on("a", 3)}, "workflow": {on("a", 3), on("b", 4)}} {
		t.Run(name, func(t *testing.T) {
			s := machines(t)
			j := job("j", "ann", minute, pieces...)
			j.Exit, j.Limit = 1, hour
			s.send(0, j)
			s.send(10, job("next", "bob", minute, on(pieces[len(pieces)-1].Cluster, 4)))
			s.RunUntil(50)
			s.silence(trace.Isolate, s.nodeOf("j", 1), 100)
			s.wantAt(155, "j", tuttiv1.State_STATE_FAILED)
			s.finish(5*minute).wantStart("next", minute, 155)
		})
	}
}

func TestWhatCompletesDuringASilenceDoesNotRunAgain(t *testing.T) {
	for _, c := range []struct {
		name   string
		length float64
		pieces []trace.Piece
	}{
		{"job", 110, []trace.Piece{on("a", 1)}},
		{"workflow", 70, []trace.Piece{on("a", 1), on("b", 1)}},
		{"job that has been requeued", 8 * minute, []trace.Piece{on("a", 2)}},
	} {
		t.Run(c.name, func(t *testing.T) {
			// These jobs have no script, and so leave no receipt. Only the long fence lets their machine's own word come in time.
			s := newStage(t, 4, sim.Options{Full: true, Firewall: c.length > nodeTimeout})
			j := job("j", "ann", 3, c.pieces...)
			j.Limit = hour
			s.send(5, j)
			s.RunUntil(6)
			s.silence(trace.Isolate, s.nodeOf("j", 0), c.length)
			s.wantAt(12, "j", unknown)
			s.wantAt(6+c.length+3, "j", completed)
			nodes := 0.0
			for _, piece := range c.pieces {
				nodes += float64(piece.Nodes)
			}
			s.wantCharge("j", 3*nodes, 0.5)
			s.finish(s.Now() + minute).wantOneAttempt("j")
		})
	}
}

func TestARequeuedWorkflowThatHadCompletedDoesNotRunAgain(t *testing.T) {
	s := firewalled(t)
	w := job("w", "wendy", 4*minute, on("a", 1), on("b", 1))
	w.Limit = hour
	s.send(0, w)
	s.RunUntil(3 * minute)
	s.silence(trace.Isolate, s.nodeOf("w", 0), 5*minute)
	s.wantAt(6*minute, "w", waiting)
	s.send(6*minute+1, fault(trace.Kill, parent, trace.Leader, 5))
	s.wantAt(8*minute+5, "w", completed)
	s.wantCharge("w", 2*4*minute, 1)
	s.finish(10 * minute).wantOneAttempt("w")
}

func TestAJobIsSentToAMachineThatHasJustDied(t *testing.T) {
	s := machines(t)
	s.RunUntil(10)
	s.silence(trace.Die, "a[1-2]", 0)
	ids := []string{"j1", "j2", "j3", "j4"}
	for _, id := range ids {
		s.send(10.1, job(id, "ann", 12*hour, on("a", 1)))
	}
	s.RunUntil(15)
	var lost []string
	for _, id := range ids {
		if s.get(id).Summary.State == unknown {
			lost = append(lost, id)
		} else {
			ask[*tuttiv1.CancelResponse](s, "a", &tuttiv1.CancelRequest{Id: s.Number(id)})
		}
	}
	if len(lost) != 2 {
		t.Fatalf("%v are unknown, want two jobs", lost)
	}
	for _, id := range lost {
		s.wantAt(10+nodeTimeout+stopping, id, running)
	}
}

func TestALeaderThatIsBackKnowsWhatItHasNotHeard(t *testing.T) {
	for _, how := range []string{trace.Isolate, trace.Pause, trace.Kill} {
		t.Run(how, func(t *testing.T) {
			s := machines(t)
			s.send(0, job("j", "ann", 12, on("a", 1)))
			s.send(0, job("w", "wendy", 12, on("a", 1), on("b", 1)))
			s.send(10, fault(how, "a", trace.AllReplicas, 32))
			s.RunUntil(11)
			s.Strike(fault(trace.Isolate, "a", trace.OneAgent, 41), s.agentsOfA()...)
			for at := 42.0; at < 56; at += 0.25 {
				s.RunUntil(at)
				for _, id := range []string{"j", "w"} {
					number := s.Number(id)
					answer, err := sim.Ask[*tuttiv1.GetResponse](s.Sim, core.GroupOf(number), &tuttiv1.GetRequest{Id: number})
					if err == nil && answer.Job.Summary.State == running {
						t.Fatalf("at %.2f %s is said to be running", s.Now(), id)
					}
				}
			}
			s.finish(2*minute).wantOneAttempt("j", "w")
		})
	}
}

func TestACutOffJobThatIsCancelledIsChargedForWhatItRan(t *testing.T) {
	for name, length := range map[string]float64{"back in time": minute, "back after it was given up": 5 * minute} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, 16, sim.Options{Full: true})
			s.send(5, job("j", "ann", 40, on("a", 4)))
			s.RunUntil(6)
			s.silence(trace.Isolate, s.nodeOf("j", 0), length)
			s.RunUntil(15)
			ask[*tuttiv1.CancelResponse](s, "a", &tuttiv1.CancelRequest{Id: s.Number("j")})
			s.RunUntil(10 + length)
			s.wantCharge("j", 160, 1)
		})
	}
}

func TestADeadMachineIsChargedToItsLastWord(t *testing.T) {
	s := machines(t)
	j := job("j", "ann", hour, on("a", 1))
	j.NoRequeue = true
	s.send(5, j)
	s.RunUntil(105)
	s.silence(trace.Die, s.nodeOf("j", 0), 0)
	s.wantAt(15*minute, "j", unknown)
	ask[*tuttiv1.UpdateResponse](s, "a", &tuttiv1.UpdateRequest{Id: s.Number("j"), Settle: tuttiv1.State_STATE_FAILED})
	s.wantAt(s.Now(), "j", tuttiv1.State_STATE_FAILED)
	s.wantCharge("j", 100, 1)
}

func TestAMachineThatIsCutOffForLongFreezesBeforeItsJobRunsAgain(t *testing.T) {
	for _, how := range []string{trace.Isolate, trace.Pause} {
		withEachFence(t, how, func(s *stage, short bool) {
			s.send(0, job("j", "ann", 20*minute, on("a", 1)))
			s.RunUntil(minute)
			s.silence(how, s.nodeOf("j", 0), 20*minute)
			s.wantAt(16*minute, "j", running)
			s.wantAt(40*minute, "j", completed)
			// The first attempt ran until its fence.
			fence, slack, from, until := 12.5*minute, 31.0, 11*minute, 16*minute
			if short {
				fence, slack, from, until = minute+nodeTimeout, 2, minute+nodeTimeout, minute+nodeTimeout+rerunSlack
			}
			s.wantCharge("j", fence+20*minute, slack)
			r := s.finish(41 * minute)
			r.wantRerun("j", from, until)
			if end := endOf(r.attempt("j", 1)[0]); end > 21*minute+3 {
				s.t.Errorf("the first attempt was there until %.1f", end)
			}
		})
	}
}

func TestAMachineThatRebootsIsGivenUpAtOnce(t *testing.T) {
	s := machines(t)
	s.send(0, job("w", "wendy", hour, on("a", 2), on("b", 2)))
	s.RunUntil(minute)
	s.silence(trace.Die, s.nodeOf("w", 1), 20)
	s.finish(2*minute).wantRerun("w", minute+20, minute+30)
}

func TestAnOutageOfTheSchedulersCostsNoJob(t *testing.T) {
	const outage, runtime = 4 * minute, 20 * minute
	for _, c := range []struct {
		name, how string
		length    float64
		frozen    bool
	}{
		{"ten minutes down", trace.Kill, 10 * minute, false},
		{"ten minutes cut off", trace.Isolate, 10 * minute, false},
		{"half an hour down", trace.Kill, 30 * minute, true},
		{"half an hour cut off", trace.Isolate, 30 * minute, true},
		{"half an hour paused", trace.Pause, 30 * minute, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := machines(t)
			s.send(0, job("j", "ann", runtime, on("a", 2)))
			s.send(0, job("w", "wendy", runtime, on("a", 2), on("b", 2)))
			for _, group := range groups {
				s.send(outage, fault(c.how, group, trace.AllReplicas, c.length))
			}
			end := runtime + 5
			if c.frozen {
				end += c.length - 10*minute
			}
			s.wantAt(end, "j", completed)
			s.wantAt(end, "w", completed)
			s.wantCharge("j", 2*runtime, 1)
			s.wantCharge("w", 4*runtime, 2)
			s.finish(end+1).wantOneAttempt("j", "w")
		})
	}
}

func TestOvertimeYieldsToMaintenance(t *testing.T) {
	s := machines(t)
	s.send(0, job("j", "ann", 20*minute, on("a", 4)))
	s.RunUntil(10)
	zero := s.Zero().Seconds()
	ask[*tuttiv1.MaintainResponse](s, "a", &tuttiv1.MaintainRequest{Window: &tuttiv1.Window{Name: "m", From: zero + 24*minute, Until: zero + hour}})
	s.send(minute, fault(trace.Kill, "a", trace.AllReplicas, 20*minute))
	s.wantAt(23*minute, "j", running)
	s.wantAt(24*minute, "j", pending)
	s.wantAt(hour+21*minute, "j", completed)
	s.finish(hour + 22*minute)
}

func TestAFrozenJobThatMayNotBeRequeuedRunsOnce(t *testing.T) {
	for window, want := range map[float64]tuttiv1.State{24 * minute: tuttiv1.State_STATE_FAILED, 50 * minute: completed} {
		t.Run(want.String(), func(t *testing.T) {
			s := machines(t)
			j := job("j", "ann", 20*minute, on("a", 4))
			j.NoRequeue = true
			s.send(0, j)
			s.RunUntil(10)
			zero := s.Zero().Seconds()
			ask[*tuttiv1.MaintainResponse](s, "a", &tuttiv1.MaintainRequest{Window: &tuttiv1.Window{Name: "m", From: zero + window, Until: zero + hour}})
			s.send(minute, fault(trace.Kill, "a", trace.AllReplicas, 20*minute))
			s.wantAt(40*minute, "j", want)
			if runs := s.finish(41 * minute).runs("j"); runs[len(runs)-1].Attempt != 1 {
				t.Errorf("it ran again: %v", runs)
			}
		})
	}
}

func TestAPieceThatWaitsOutItsLimitBesideAFrozenPartnerHasNotTimedOut(t *testing.T) {
	s := machines(t)
	w := job("w", "wendy", 20*minute, on("a", 2), on("b", 2))
	w.Runtime = new(2 * w.Limit)
	s.send(0, w)
	s.send(4*minute, fault(trace.Kill, "a", trace.AllReplicas, 30*minute))
	s.wantAt(36*minute, "w", running)
	s.wantAt(hour, "w", tuttiv1.State_STATE_TIMEOUT) // This time it has had its whole limit.
	s.finish(hour + 1)
}

func TestALeaderThatLosesMostOfItsAgentsSuspectsItself(t *testing.T) {
	for name, length := range map[string]float64{"they return": 10 * minute, "they never do": 0} {
		t.Run(name, func(t *testing.T) {
			s := firewalled(t)
			s.send(0, job("j", "ann", 20*minute, on("a", 4)))
			s.RunUntil(4 * minute)
			if length == 0 {
				s.silence(trace.Die, "a[1-3]", 0)
				s.wantAt(14*minute, "j", unknown)
				s.wantAt(18*minute, "j", pending)
				return
			}
			// The last is back a minute after the others.
			s.silence(trace.Isolate, "a[1-2]", length-minute)
			s.silence(trace.Isolate, "a3", length)
			s.send(8*minute, fault(trace.Kill, "a", trace.Leader, 5))
			s.finish(21 * minute).wantUndisturbed("j")
		})
	}
}

func TestAnAdminDeclaresAMachineDead(t *testing.T) {
	for name, at := range map[string]float64{"as it dies": minute, "once it has been given up": 5 * minute} {
		t.Run(name, func(t *testing.T) {
			s := machines(t)
			s.send(0, job("w", "wendy", hour, on("a", 2), on("b", 2)))
			s.RunUntil(minute - 10)
			request := &tuttiv1.DrainRequest{Nodes: s.nodeOf("w", 0), Dead: true}
			if _, err := sim.Ask[*tuttiv1.DrainResponse](s.Sim, 1, request); err == nil || !strings.Contains(err.Error(), "is in touch") {
				t.Errorf("a machine that is in touch was declared dead: %v", err)
			}
			s.RunUntil(minute)
			s.silence(trace.Die, request.Nodes, 6*minute)
			s.RunUntil(at)
			ask[*tuttiv1.DrainResponse](s, "a", request)
			s.wantAt(at+10, "w", running)
			s.RunUntil(8 * minute)
			if class := s.status("a").Classes[0]; class.Drained != 1 || class.Down != 0 || s.get("w").Attempt != 2 {
				t.Errorf("with the machine back, the nodes are %v and the workflow is %v", class, s.get("w"))
			}
		})
	}
}

func TestDependentsWaitForTheFence(t *testing.T) {
	for name, pieces := range map[string][]trace.Piece{"job": {on("a", 1)}, "workflow": {on("a", 1), on("b", 1)}} {
		for when, cancel := range map[string]float64{"unknown": 2 * minute, "requeued": 5 * minute} {
			t.Run(name+" cancelled while "+when, func(t *testing.T) {
				s := firewalled(t)
				s.send(0, job("j", "ann", hour, pieces...))
				s.RunUntil(minute)
				s.silence(trace.Isolate, s.nodeOf("j", 0), hour)
				group := groups[core.GroupOf(s.Number("j"))]
				after := ask[*tuttiv1.SubmitResponse](s, "c", &tuttiv1.SubmitRequest{Spec: &tuttiv1.JobSpec{
					User: "ann", Limit: hour, Pieces: []*tuttiv1.Piece{{Cluster: "c", Nodes: 1}},
					After: []*tuttiv1.Dependency{{Kind: tuttiv1.Dependency_KIND_AFTER_ANY, Job: s.Number("j")}},
				}})
				s.RunUntil(cancel)
				ask[*tuttiv1.CancelResponse](s, group, &tuttiv1.CancelRequest{Id: s.Number("j")})
				s.send(7*minute, fault(trace.Kill, group, trace.Leader, 5))
				for _, want := range []tuttiv1.State{pending, running} {
					s.RunUntil(max(12*minute, s.Now()+2*minute))
					if got := ask[*tuttiv1.GetResponse](s, "c", &tuttiv1.GetRequest{Id: after.Job.Id}).Job.Summary; got.State != want {
						t.Errorf("at %.0f the dependent is %v, want %v", s.Now(), got, want)
					}
				}
			})
		}
	}
}

func TestAnArrayIsUnknownIfItMayHaveFinished(t *testing.T) {
	s := machines(t)
	s.RunUntil(5)
	array := ask[*tuttiv1.SubmitResponse](s, "a", &tuttiv1.SubmitRequest{Spec: &tuttiv1.JobSpec{
		User: "ann", Limit: minute, Pieces: []*tuttiv1.Piece{{Cluster: "a", Nodes: 1}}, Array: &tuttiv1.Array{Indices: "1-4"},
	}})
	state := func(at float64) tuttiv1.State {
		s.RunUntil(at)
		return ask[*tuttiv1.GetResponse](s, "a", &tuttiv1.GetRequest{Id: array.Job.Id}).Job.Summary.State
	}
	s.RunUntil(10)
	s.silence(trace.Isolate, "a2", 90)
	if got := []tuttiv1.State{state(30), state(80), state(105)}; !slices.Equal(got, []tuttiv1.State{running, unknown, completed}) {
		t.Errorf("it was %v", got)
	}
}

// Heartbeats get through, but the report of the job's end does not.
func TestAReportThatIsStuckIsASilence(t *testing.T) {
	for name, pieces := range map[string][]trace.Piece{"job": {on("a", 1)}, "workflow": {on("a", 1), on("b", 1)}} {
		t.Run(name, func(t *testing.T) {
			s := machines(t)
			s.send(5, job("j", "ann", 10, pieces...))
			s.RunUntil(14)
			s.Storm(sim.Weather{Loss: 1, Only: sim.RunEnded}, 30)
			s.wantAt(20.1, "j", unknown)
			s.wantAt(50, "j", completed)
		})
	}
}

func TestSilenceIsCountedAfreshAfterAnOutage(t *testing.T) {
	for _, how := range []string{trace.Kill, trace.Pause, trace.Isolate} {
		t.Run(how, func(t *testing.T) {
			s := firewalled(t)
			s.send(0, job("j", "ann", 10*minute, on("a", 1)))
			s.RunUntil(minute)
			s.silence(trace.Isolate, s.nodeOf("j", 0), 7*minute+30)
			s.send(2*minute, fault(how, "a", trace.AllReplicas, 5*minute))
			s.finish(11 * minute).wantUndisturbed("j")
		})
	}
}

func TestAnAnswerThatWaitsForASilentAgentOnTwoLeadersInTurnTakesUnderTwoSeconds(t *testing.T) {
	s := machines(t)
	s.RunUntil(9.9)
	s.silence(trace.Pause, "a1", minute)
	s.send(10, job("j", "ann", 5, on("a", 4)))
	s.send(10.02, &trace.Line{Status: "j"})
	s.send(10.99, fault(trace.Pause, "a", trace.Leader, 5)) // It was about to answer.
	if q := s.finish(2 * minute).Queries[0]; q.Answer != record.OK || q.Replied < 11.5 || q.Replied-q.Due >= 2 {
		t.Errorf("the answer is %+v", q)
	}
}
