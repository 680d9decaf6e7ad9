package fleet

import (
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

// arm arms job1 for ArmAhead from now, and returns that time.
func (w *world) arm(task *wire.Task, take ...int32) core.Time {
	w.Helper()
	start := w.now.Add(core.ArmAhead)
	w.do(func(f *Fleet) {
		if _, err := f.Arm(job1, task, take, start); err != nil {
			w.Fatal(err)
		}
	})
	return start
}

func (w *world) letGo(leads ...string) {
	w.do(func(f *Fleet) { f.Go(job1, &wire.Meeting{Leads: leads}) })
}

// wantStart checks that job1 is whole, and that every share started near t.
func (w *world) wantStart(t core.Time, within time.Duration, nodes int32) {
	w.Helper()
	if r := w.fleet.Run(job1); r.Status.Started == 0 || r.decided() || r.Take[0] != nodes {
		w.Fatalf("got %v on %v nodes, want it running on %d", r.Status, r.Take, nodes)
	}
	for _, start := range w.starts() {
		if off := core.Time(start.At).Sub(t); off.Abs() > within {
			w.Errorf("%s started %v from its time", start.Nodes, off)
		}
	}
}

func TestArmedPieceGetsPastOneFault(t *testing.T) {
	const moment = 100 * time.Millisecond
	for name, test := range map[string]struct {
		goFirst bool
		fault   func(w *world, h *host)
	}{
		"none":                 {false, func(*world, *host) {}},
		"node fails":           {false, func(w *world, h *host) { w.setDown(w.cluster.Agents[h.number-1].Nodes[0], true) }},
		"node fails after go":  {true, func(w *world, h *host) { w.setDown(w.cluster.Agents[h.number-1].Nodes[0], true) }},
		"agent drops":          {false, func(w *world, h *host) { w.cut(h) }},
		"agent restarts":       {false, func(w *world, h *host) { w.restart(h); w.connect(h) }},
		"agent drops after go": {true, func(w *world, h *host) { w.cut(h); w.after(3*time.Second, w.connectAll) }},
		"failover":             {false, func(w *world, _ *host) { w.failOver(); w.after(time.Second, w.connectAll) }},
		"failover after go":    {true, func(w *world, _ *host) { w.failOver(); w.after(3*time.Second, w.connectAll) }},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, newCluster(3, 4, 1))
			start := w.arm(oneHour, 8)
			w.pass(moment)
			if !w.fleet.Run(job1).Ready {
				t.Fatal("it is not ready")
			}
			if test.goFirst {
				w.letGo()
				w.pass(moment)
			}
			test.fault(w, w.hosts[w.fleet.Run(job1).shares[0].agent.number-1])
			w.letGo()
			w.pass(10 * time.Second)
			w.wantStart(start, 5*time.Millisecond, 8)
		})
	}
}

func TestStalledAgentIsSwappedAndItsNodesWaitForItsWord(t *testing.T) {
	w := newWorld(t, newCluster(2, 4, 1))
	w.hosts[1].pausedUntil = w.now.Add(10 * time.Second)
	start := w.arm(oneHour, 3)
	w.letGo()
	w.pass(5 * time.Second)
	w.wantStart(start, 5*time.Millisecond, 3)
	w.wantRunning(job1, "n[0-2]")
	w.wantNodes(2, 3)
	w.pass(6 * time.Second)
	w.wantNodes(5, 0)
}

func TestPieceNeverStartsShortOrWithoutGo(t *testing.T) {
	for name, fault := range map[string]func(*world){
		"no go":       func(*world) {},
		"late go":     func(w *world) { w.after(core.ArmAhead+core.StartDeadline, func() { w.letGo() }) },
		"killed":      func(w *world) { w.kill(job1); w.letGo() },
		"node fails":  func(w *world) { w.setDown(0, true); w.pass(10 * time.Millisecond); w.letGo() },
		"agent drops": func(w *world) { w.cut(w.hosts[0]); w.letGo() },
		"slow go":     func(w *world) { w.delay = func() time.Duration { return 6 * time.Second }; w.letGo() },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, newCluster(2, 2, 1))
			w.arm(oneHour, 4)
			w.pass(100 * time.Millisecond)
			fault(w)
			w.pass(20 * time.Second)
			w.wantEnded(job1, wire.Outcome_OUTCOME_NOT_STARTED)
			if len(w.seen) > 0 {
				t.Errorf("something ran: %v", w.seen)
			}
		})
	}
}

func TestNewLeaderReplaysTheWindowOnItsOwnWrongClock(t *testing.T) {
	// The window has closed after both gaps. After the second, the arming has lapsed too.
	for _, gap := range []time.Duration{6200 * time.Millisecond, 7 * time.Second} {
		w := newWorld(t, newCluster(1, 2, 1))
		w.arm(oneHour, 2)
		w.pass(100 * time.Millisecond)
		w.letGo()
		w.failOver()
		w.hosts[0].ahead += gap // as if site time had stood still
		w.connectAll()
		w.pass(10 * time.Second)
		w.wantEnded(job1, wire.Outcome_OUTCOME_NOT_STARTED)
	}
}

func TestNewLeaderOpensNoWindowUntilItsClockIsInStep(t *testing.T) {
	w := newWorld(t, newCluster(1, 2, 1))
	start := w.arm(oneHour, 2)
	w.failOver()
	w.env.OutOfStep[core.ParentGroup] = true
	w.connectAll()
	w.letGo()
	w.pass(time.Second)
	if w.fleet.Run(job1).Ready {
		t.Error("it is ready")
	}
	w.env.OutOfStep[core.ParentGroup] = false
	w.pass(2 * time.Second)
	w.wantStart(start, 5*time.Millisecond, 2)
}

func TestSlowRoundTripIsTriedAgainAndThenAccepted(t *testing.T) {
	for name, within := range map[string]time.Duration{"once": 5 * time.Millisecond, "always": 300 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, newCluster(1, 2, 1))
			fast, slowUntil := w.delay, w.now.Add(400*time.Millisecond)
			w.delay = func() time.Duration {
				if name == "always" || w.now < slowUntil {
					return 300 * time.Millisecond
				}
				return fast()
			}
			start := w.arm(oneHour, 2)
			w.letGo()
			w.pass(5 * time.Second)
			w.wantStart(start, within, 2)
		})
	}
}

func TestArmingFindsAPortAndKeepsOnlyAHetjobsEndpoint(t *testing.T) {
	for _, c := range []struct {
		piece, kept int32
		hetjob      bool
	}{{0, 0, false}, {1, 0, false}, {0, 0, true}, {1, 20001, true}} {
		w, script := withStubborn(t)
		id, task := RunID{Job: 1000, Attempt: 1, Piece: c.piece}, &wire.Task{Piece: c.piece, Script: &tuttiv1.Script{Hetjob: c.hetjob}}
		w.do(func(f *Fleet) {
			if _, err := f.Arm(id, task, []int32{4}, w.now.Add(core.ArmAhead)); err != nil {
				t.Fatal(err)
			}
		})
		w.pass(100 * time.Millisecond)
		w.failOver()
		w.connectAll()
		w.pass(100 * time.Millisecond)
		if r := w.fleet.Run(id); !r.Ready || r.Status.Port != 20001 || script.port != c.kept {
			t.Errorf("%+v: ready is %v with %v, and the agent keeps port %d", c, r.Ready, r.Status, script.port)
		}
		if w.pass(10 * time.Second); script.port != 0 {
			t.Errorf("%+v: the port outlived the arming", c)
		}
	}
}

func TestAShareWhosePortIsTakenIsNotTriedAgain(t *testing.T) {
	w := newWorld(t, newCluster(1, 2, 1))
	w.arm(oneHour, 1)
	w.do(func(f *Fleet) {
		end := &wire.ShareState{Share: f.Run(job1).lead.row.Id, Phase: wire.ShareState_PHASE_ENDED, Outcome: wire.Outcome_OUTCOME_NOT_STARTED, Detail: agent.PortTaken}
		f.Receive(1, &wire.FromAgent{Shares: []*wire.ShareState{end}})
	})
	if w.wantEnded(job1, wire.Outcome_OUTCOME_NOT_STARTED); w.status(job1).Detail != agent.PortTaken {
		t.Errorf("got %v", w.status(job1))
	}
}

func TestScriptDoesNotStartWherePartnersWouldNotFindIt(t *testing.T) {
	w := newWorld(t, newCluster(2, 2, 1))
	w.arm(&wire.Task{Limit: int64(time.Hour), Script: &tuttiv1.Script{Text: "true"}}, 2)
	w.pass(100 * time.Millisecond)
	lead := w.status(job1).Lead
	w.cut(w.hosts[w.fleet.Run(job1).shares[0].agent.number-1])
	w.letGo(lead)
	w.pass(time.Second)
	w.wantEnded(job1, wire.Outcome_OUTCOME_NOT_STARTED)
}

func TestLeaseIsTheLeastAcknowledgedAndCostsFewWrites(t *testing.T) {
	w := newWorld(t, newCluster(2, 2, 1))
	start := w.arm(oneHour, 4)
	w.letGo()
	w.pass(3 * time.Second)
	extend := func() time.Duration {
		w.do(func(f *Fleet) { f.Extend(job1, time.Duration(w.status(job1).Lease)+core.LeaseStep) })
		w.pass(250 * time.Millisecond)
		return time.Duration(w.status(job1).Lease)
	}
	puts, hearingPuts := w.env.puts, w.env.hearingPuts
	for range 99 {
		extend()
	}
	if puts = w.env.puts - puts; puts > 3 {
		t.Errorf("99 steps wrote %d rows", puts)
	}
	if hearingPuts = w.env.hearingPuts - hearingPuts; hearingPuts > 10 {
		t.Errorf("the record of hearing was written %d times in 25 s", hearingPuts)
	}
	w.cut(w.hosts[1])
	if got := extend(); got != 100*core.LeaseStep {
		t.Errorf("the lease is %v, want %v", got, 100*core.LeaseStep)
	}

	w.failOver()
	w.connect(w.hosts[0])
	w.kill(job1)
	w.pass(start.Add(usualFence).Sub(w.now))
	if status := w.status(job1); status.Ended != 0 && status.Fence == 0 {
		t.Error("a new leader took it for stopped within its lease and its fence")
	}
}

func TestAnAbandonedPieceOnASilentAgentIsDeadWithin30Seconds(t *testing.T) {
	w := newWorld(t, newCluster(1, 2, 1))
	start := w.arm(oneHour, 2)
	w.letGo()
	w.pass(time.Second)
	w.cut(w.hosts[0])
	w.do(func(f *Fleet) {
		f.Kill(job1, wire.Outcome_OUTCOME_KILLED_ALONE)
		f.Abandon(job1)
	})
	w.pass(start.Add(core.LeaseStep + core.KillGrace).Sub(w.now))
	if w.status(job1).Ended != 0 {
		t.Error("it counts as ended within its grace")
	}
	w.pass(2 * time.Second)
	w.wantEnded(job1, wire.Outcome_OUTCOME_KILLED_ALONE)
	if w.status(job1).Fence != 0 {
		t.Errorf("its lease is over, but it is %v", w.status(job1))
	}
}

func TestAPieceThatIsKilledAloneSaysWhetherItStarted(t *testing.T) {
	for after, want := range map[time.Duration]wire.Outcome{
		100 * time.Millisecond:      wire.Outcome_OUTCOME_NOT_STARTED,
		core.ArmAhead + time.Second: wire.Outcome_OUTCOME_KILLED_ALONE,
	} {
		w := newWorld(t, newCluster(2, 2, 1))
		w.arm(oneHour, 4)
		w.pass(100 * time.Millisecond)
		w.letGo()
		w.pass(after)
		w.do(func(f *Fleet) { f.Kill(job1, wire.Outcome_OUTCOME_KILLED_ALONE) })
		w.pass(20 * time.Second)
		w.wantEnded(job1, want)
	}
}

// A stuck stands for a watchdog that cannot start, as when its disk has hung.
type stuck struct{ *stubborn }

func (s stuck) Start(order *wire.StartShare) { s.share = order.Share }
func (s stuck) Extend(*wire.ExtendShare)     {}

func TestAStartThatALiveAgentNeverConfirmsIsSettled(t *testing.T) {
	for name, upset := range map[string]func(*world){
		"alone":     func(*world) {},
		"killed":    func(w *world) { w.do(func(f *Fleet) { f.Kill(job1, wire.Outcome_OUTCOME_KILLED_ALONE) }) },
		"inherited": func(w *world) { w.failOver(); w.pass(100 * time.Millisecond); w.connectAll() },
	} {
		t.Run(name, func(t *testing.T) {
			w, script := newWorld(t, newCluster(2, 2, 1)), stuck{&stubborn{}}
			lead := w.hosts[0]
			w.cut(lead)
			lead.agent = agent.New(lead.env, w.cluster, lead.number, script)
			w.connect(lead)
			w.pass(time.Second)
			start := w.arm(&wire.Task{Limit: int64(time.Hour), Script: &tuttiv1.Script{}}, 4)
			w.letGo()
			w.pass(10 * time.Second)
			upset(w)
			w.pass(start.Add(core.LeaseStep + core.KillGrace).Sub(w.now))
			if w.status(job1).Ended != 0 {
				t.Fatalf("the script might still be running: %v", w.status(job1))
			}
			w.pass(5 * time.Second)
			w.wantEnded(job1, wire.Outcome_OUTCOME_KILLED_ALONE)
			w.wantNodes(2, 2)
			script.end(w, wire.Outcome_OUTCOME_NOT_STARTED)
			w.pass(time.Second)
			w.wantNodes(4, 0)
		})
	}
}

// A leader that wakes from a pause may take an agent for present that it has not heard for long.
func TestAnAgentThatOnlySeemsInTouchMayStillConfirmAStart(t *testing.T) {
	w := newWorld(t, newCluster(1, 2, 1))
	w.arm(&wire.Task{Limit: int64(time.Minute), Runtime: int64(time.Second)}, 2)
	w.letGo()
	w.pass(time.Second)
	w.hosts[0].hangUp()
	w.pass(time.Minute)
	w.connectAll()
	w.pass(time.Second)
	w.wantEnded(job1, wire.Outcome_OUTCOME_COMPLETED)
}

// Two sites' clocks may be 0.25 s apart each way, which a workflow across them takes from its deadline.
func TestAPieceOfAWorkflowAcrossSitesHasHalfASecondLessToStart(t *testing.T) {
	for _, test := range []struct {
		abroad bool
		late   time.Duration
		starts bool
	}{{false, 3600 * time.Millisecond, true}, {true, 3400 * time.Millisecond, true}, {true, 3600 * time.Millisecond, false}} {
		w := newWorld(t, newCluster(2, 2, 1))
		w.arm(&wire.Task{Limit: oneHour.Limit, Runtime: oneHour.Runtime, Abroad: test.abroad}, 4)
		w.pass(core.ArmAhead + test.late)
		w.letGo()
		if w.pass(10 * time.Second); len(w.starts()) > 0 != test.starts {
			t.Errorf("%+v: its starts are %v", test, w.starts())
		}
	}
}
