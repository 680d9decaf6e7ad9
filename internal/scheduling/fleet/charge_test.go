package fleet

import (
	"math"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scheduling/jobspec"
)

var tenMinutes = &wire.Task{Limit: int64(10 * time.Minute), Runtime: int64(time.Hour)}

// wantCharge checks what job1, which has four nodes, costs its owner.
func (w *world) wantCharge(nodeSeconds float64) {
	w.Helper()
	status := w.status(job1)
	if got := jobspec.Used(4, status); status.Ended == 0 || math.Abs(got-nodeSeconds) > 0.2 {
		w.Fatalf("%v is charged %v node-seconds, want %v", status, got, nodeSeconds)
	}
	w.connectAll()
	w.pass(time.Second)
	w.do(func(f *Fleet) { f.Forget(job1) })
	w.wantIdle()
}

func launch(w *world) { w.launch(job1, tenMinutes, 4) }

// A chargeCase plays job1 on two agents, of which other is the second.
type chargeCase struct {
	play func(w *world, other *host)
	want float64
}

func playCharges(t *testing.T, cases map[string]chargeCase) {
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, newCluster(2, 2, 1))
			c.play(w, w.hosts[1])
			w.connectAll()
			w.pass(time.Second)
			w.wantCharge(c.want)
		})
	}
}

func TestARunIsChargedForWhatEachShareRan(t *testing.T) {
	playCharges(t, map[string]chargeCase{
		"cancelled before one start is heard": {func(w *world, other *host) {
			start := w.arm(tenMinutes, 4)
			w.letGo()
			w.at(start.Add(-time.Second), func() { w.cut(other) })
			w.pass(core.ArmAhead + 2*time.Second)
			w.kill(job1)
			w.pass(5 * time.Second)
		}, 2*2 + 2*7},
		"one share starts too late": {func(w *world, other *host) {
			other.pausedUntil = w.now.Add(6 * time.Second)
			launch(w)
			w.pass(7 * time.Second)
		}, 2 * 6},
		"it fails before one share has started": {func(w *world, other *host) {
			other.pausedUntil = w.now.Add(5 * time.Second)
			w.launch(job1, &wire.Task{Limit: int64(time.Minute), Runtime: int64(400 * time.Millisecond), ExitCode: 1}, 4)
			w.pass(6 * time.Second)
		}, 2 * 0.4},
		"the order never reaches one share": {func(w *world, other *host) {
			other.hangUp()
			w.launch(job1, &wire.Task{Limit: int64(time.Minute), Runtime: int64(400 * time.Millisecond), ExitCode: 1}, 4)
			w.pass(time.Second)
		}, 2 * 0.4},
		"nothing starts": {func(w *world, _ *host) {
			w.arm(tenMinutes, 4)
			w.letGo()
			w.pass(time.Second)
			w.kill(job1)
		}, 0},
		"the longer share is heard of first, by another leader": {func(w *world, other *host) {
			launch(w)
			w.pass(10 * time.Second)
			w.cut(other)
			w.setDown(3, true)
			w.setDown(3, false)
			w.pass(20 * time.Second)
			w.kill(job1)
			w.pass(time.Second)
			w.failOver()
		}, 2*30 + 2*10},
	})
}

func TestALostAgentsShareIsChargedUntilItWasLastHeard(t *testing.T) {
	// An idle agent's clock is read each minute.
	const lastHeard = 60
	playCharges(t, map[string]chargeCase{
		"an agent dies, and is back later": {func(w *world, other *host) {
			launch(w)
			w.pass(100 * time.Second)
			w.restart(other)
			w.pass(time.Minute)
		}, 2*160 + 2*lastHeard},
		"an agent's last words wait for the leader": {func(w *world, other *host) {
			launch(w)
			w.pass(100 * time.Second)
			w.delay = func() time.Duration { return 15 * time.Second }
			w.onHost(other, func() {
				other.agent.Receive(core.Peer{}, &wire.Message{Body: &wire.Message_ToAgent{ToAgent: &wire.ToAgent{Body: &wire.ToAgent_ReadClock{}}}})
			})
			w.pass(16 * time.Second)
			w.delay = func() time.Duration { return time.Millisecond }
			w.restart(other)
		}, 2*116 + 2*100.4},
		"both agents die, and then the leader": {func(w *world, other *host) {
			launch(w)
			w.pass(100 * time.Second)
			w.restart(w.hosts[0])
			w.restart(other)
			w.pass(time.Minute)
			w.failOver()
			w.pass(time.Hour)
		}, 4 * lastHeard},
		"an agent that missed the order is heard again, and lost": {func(w *world, other *host) {
			other.hangUp()
			launch(w)
			w.pass(20 * time.Second)
			w.delay = func() time.Duration { return 10 * time.Millisecond }
			w.connect(other)
			w.pass(15 * time.Millisecond)
			w.cut(other)
			w.kill(job1)
			w.pass(time.Hour)
		}, 2 * 20},
		"an agent is dead before the launch": {func(w *world, other *host) {
			other.hangUp()
			launch(w)
			w.pass(2 * time.Second)
			other.connected = true
			w.restart(other)
		}, 2 * 2},
		"an agent is heard, but never hears its order": {func(w *world, other *host) {
			other.down.last = w.now.Add(time.Hour)
			launch(w)
			w.pass(20 * time.Second)
			w.onHost(other, func() {
				other.agent.Receive(core.Peer{}, &wire.Message{Body: &wire.Message_ToAgent{ToAgent: &wire.ToAgent{Body: &wire.ToAgent_ReadClock{}}}})
			})
			w.pass(time.Second)
			w.restart(other)
		}, 2 * 21},
		"a power cut of everything": {func(w *world, _ *host) {
			launch(w)
			w.pass(100 * time.Second)
			w.timers.Stop(&w.timer)
			for _, h := range w.hosts {
				h.hangUp()
				w.restart(h)
			}
			w.pass(time.Hour)
			w.failOver()
		}, 4 * lastHeard},
	})
}

// ranFor has the script end now, after running for so long.
func (s *stubborn) ranFor(w *world, d time.Duration) {
	h := w.hosts[0]
	w.onHost(h, func() {
		s.news = append(s.news, &wire.ShareState{
			Share: s.share, Phase: wire.ShareState_PHASE_ENDED, Ran: true,
			Started: int64(h.env.Time.Add(-d)), Ended: int64(h.env.Time), Outcome: wire.Outcome_OUTCOME_CANCELLED,
		})
	})
}

// unheard is a script whose watchdog is slow to say that it has started.
type unheard struct{ stubborn }

func (u *unheard) Start(order *wire.StartShare) { u.share = order.Share }

func TestAScriptIsChargedForAllItsNodesUntilItHasEnded(t *testing.T) {
	for name, paused := range map[string]time.Duration{
		"the other share starts": 0, "it never starts": 5 * time.Second, "it says so after the script's end": 9 * time.Second,
	} {
		t.Run(name, func(t *testing.T) {
			w, script := newWorld(t, newCluster(2, 2, 1)), &unheard{}
			lead := w.hosts[0]
			w.cut(lead)
			lead.agent = agent.New(lead.env, w.cluster, lead.number, script)
			w.connect(lead)
			w.pass(time.Second)
			w.hosts[1].pausedUntil = w.now.Add(paused)
			w.launch(job1, tenSeconds, 4)
			w.pass(2 * time.Second)
			w.kill(job1)
			w.pass(4 * time.Second)
			w.failOver()
			w.connectAll()
			w.pass(time.Second)
			script.ranFor(w, 7*time.Second)
			w.pass(3 * time.Second)
			w.connectAll()
			w.pass(time.Second)
			w.wantCharge(4 * 7)
		})
	}
}

func TestAScriptWhoseMachineRestartsIsChargedUntilItFellSilent(t *testing.T) {
	w, script := stubbornOnTwoAgents(t)
	h := w.hosts[0]
	w.pass(2 * time.Second)
	w.do(func(f *Fleet) { f.send(&f.agents[0], &wire.ToAgent{Body: &wire.ToAgent_ReadClock{}}) })
	w.pass(10 * time.Millisecond)
	w.cut(h)
	w.pass(5 * time.Second)
	now := int64(w.now.Add(h.ahead))
	h.agent = agent.New(h.env, w.cluster, h.number, &rebooted{stubborn{share: script.share, news: []*wire.ShareState{
		{Share: script.share, Phase: wire.ShareState_PHASE_ENDED, Ran: true, Started: now, Ended: now, Outcome: wire.Outcome_OUTCOME_NODE_FAILURE},
	}}})
	w.connect(h)
	w.pass(time.Second)
	w.wantCharge(2*3 + 2*8)
}

func TestNodesThatStoodByForAScriptThatNeverStartedAreFree(t *testing.T) {
	for _, pause := range []time.Duration{20 * time.Second, 5 * time.Minute} {
		w := newWorld(t, newCluster(3, 1, 1))
		actors := withActors(w)
		w.hosts[0].pausedUntil = w.now.Add(pause)
		plot{limit: time.Hour}.begin(w, actors)
		w.pass(pause - time.Second)
		if used := jobspec.Used(3, w.status(job1)); used != 0 {
			t.Errorf("with no word of the script, it is charged %v", used)
		}
		w.pass(10 * time.Second)
		w.connectAll()
		w.pass(10 * time.Second)
		w.wantCharge(0)
	}
}

func TestNodesThatStoodByForAScriptWhoseEndIsHeardLateAreNotChargedForThat(t *testing.T) {
	w := newWorld(t, newCluster(3, 1, 1))
	plot{limit: time.Hour, exit: 3 * time.Second, graces: [3]time.Duration{0, 2 * time.Second}}.begin(w, withActors(w))
	w.pass(time.Second)
	w.cut(w.hosts[0])
	w.pass(3 * time.Minute)
	w.failOver()
	w.connectAll()
	w.pass(time.Second)
	w.wantEnded(job1, completed)
	if used := w.status(job1).GetNodeSeconds(); used < 10.9 || used > 11.1 {
		t.Errorf("three nodes are charged %g node-seconds for a script of 3 s, and one grace of 2 s", used)
	}
}

// asFormat4 saves job1 with only what format 4 knew of it, and starts a new leader.
func (w *world) asFormat4() {
	key, row := job1.key(runTable), &rows.FleetRun{}
	err := proto.Unmarshal(w.env.disk[key], row)
	if err != nil {
		w.Fatal(err)
	}
	row.Losses, row.Stop, row.Own, row.Nodes, row.Graces, row.Status.ScriptEnded = nil, nil, nil, 0, 0, 0
	if w.env.disk[key], err = proto.Marshal(row); err != nil {
		w.Fatal(err)
	}
	w.failOver()
}

func TestANodeThatReturnsAfterAnUpgradeIsNotChargedForStandingBy(t *testing.T) {
	for name, away := range map[string]int{"the script's": 0, "another": 3} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, newCluster(4, 1, 1))
			actors := withActors(w)
			w.launch(job1, scriptFor(time.Hour), 4)
			w.after(4*time.Second, func() { actors[0].exit(0) })
			w.pass(time.Second)
			w.cut(w.hosts[away])
			w.pass(3 * time.Minute)
			w.asFormat4()
			actors[away].stalled = true
			w.connectAll()
			w.pass(time.Second)
			if away != 0 { // Its watchdog is as old, and does not say when it was told to stop.
				actors[away].tell(func(s *wire.ShareState) {
					s.Phase, s.Ended, s.Outcome = wire.ShareState_PHASE_ENDED, int64(actors[away].now()), nodeFailure
				})
			}
			w.pass(time.Second)
			w.wantEnded(job1, completed)
			w.wantCharge(4 * 4)
		})
	}
}
