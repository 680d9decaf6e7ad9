package fleet

import (
	"testing"
	"time"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

func TestAQuickScriptCompletesThoughAnotherNodesAgentRestartsAtItsLaunch(t *testing.T) {
	w := newWorld(t, newCluster(2, 1, 1))
	actors := withActors(w)
	w.hosts[1].hangUp()
	plot{limit: time.Hour, exit: moment}.begin(w, actors)
	w.pass(time.Second)
	w.restart(w.hosts[1])
	w.connectAll()
	w.pass(time.Second)
	w.wantEnded(job1, completed)
}

func TestAScriptThatCompletesInAnOutageNeedsItsOtherNodeOnlyUntilThen(t *testing.T) {
	for death, want := range map[time.Duration]wire.Outcome{2 * time.Second: nodeFailure, 8 * time.Second: completed} {
		w := newWorld(t, newCluster(2, 1, 1))
		actors := withActors(w)
		plot{limit: time.Hour, exit: 3 * time.Second}.begin(w, actors)
		w.after(death, func() { actors[1].dead = true })
		w.pass(time.Second)
		w.failOver()
		w.pass(20 * time.Second)
		w.connect(w.hosts[0])
		w.pass(3 * time.Minute)
		w.wantEnded(job1, want)
	}
}

func TestACompletedScriptKeepsItsNodesWhileItMayHaveLostOne(t *testing.T) {
	w := newWorld(t, newCluster(2, 1, 1))
	actors := withActors(w)
	plot{limit: time.Hour, exit: 2 * time.Second}.begin(w, actors)
	w.pass(1500 * time.Millisecond)
	w.cut(w.hosts[1])
	actors[1].shutDown()
	w.pass(8 * time.Second)
	if free := w.fleet.Free()[0]; free != 0 {
		t.Fatalf("%d nodes could go to a lower job", free)
	}
	w.connectAll()
	w.pass(time.Second)
	w.wantEnded(job1, nodeFailure)
}

func TestAScriptThatExitsOnceAnotherNodeHasReachedTheLimitHasTimedOut(t *testing.T) {
	for heldUp, want := range map[time.Duration]wire.Outcome{0: timedOut, 5 * time.Second: completed} {
		w := newWorld(t, newCluster(2, 1, 1))
		actors := withActors(w)
		actors[1].busy, w.hosts[0].pausedUntil = true, w.now.Add(jobspec.Simultaneous/2)
		plot{limit: 10 * time.Second, exit: 10*time.Second + moment}.begin(w, actors)
		w.pass(2 * time.Second)
		actors[0].state.HeldUp = int64(heldUp)
		w.pass(15 * time.Second)
		w.wantEnded(job1, want)
	}
}

func TestAHetjobsOtherPieceIsFoundAliveThoughItsFirstAgentIsGone(t *testing.T) {
	w, task := newWorld(t, newCluster(2, 1, 1)), scriptFor(time.Hour)
	withActors(w)
	task.Piece, task.Script.Hetjob = 1, true
	w.arm(task, 1)
	w.letGo()
	w.pass(3 * time.Second)
	w.cut(w.hosts[0])
	w.pass(3 * time.Second)
	released := w.now
	w.do(func(f *Fleet) { f.Kill(job1, completed) })
	w.pass(3 * time.Minute)
	if got := w.status(job1); got.Ended == 0 || got.Stopped < int64(released) {
		t.Errorf("it stood by until %d, and is %v", released, got)
	}
}

func TestASilenceDuringAScriptsGraceCountsFromItsExit(t *testing.T) {
	w := newWorld(t, newCluster(2, 1, 1))
	plot{limit: time.Hour, exit: time.Second, graces: [3]time.Duration{2 * time.Second, 2 * time.Second}}.begin(w, withActors(w))
	w.pass(2 * time.Second)
	w.do(func(f *Fleet) { f.readClock(&f.agents[1]) })
	w.pass(moment)
	w.cut(w.hosts[1])
	w.pass(4100 * time.Millisecond)
	w.wantUnknown(true)
}

func TestAScriptWhoseOwnNodeIsShutDownInAnOutageIsLost(t *testing.T) {
	w := newWorld(t, newCluster(2, 1, 1))
	actors := withActors(w)
	plot{limit: time.Hour, exit: 30 * time.Minute}.begin(w, actors)
	w.after(3*time.Second, actors[0].shutDown)
	w.pass(time.Second)
	w.failOver()
	w.pass(20 * time.Second)
	w.connectAll()
	w.pass(10 * time.Second)
	w.wantEnded(job1, nodeFailure)
}

func TestAnExitStandsIfItsMachineDiesInTheRollCall(t *testing.T) {
	for name, fault := range map[string]func(*world){
		"for good":        func(w *world) { w.cut(w.hosts[0]) },
		"with its disk":   func(w *world) { w.restart(w.hosts[0]); w.connectAll() },
		"with its leader": func(w *world) { w.failOver(); w.connect(w.hosts[1]) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, newCluster(2, 1, 1))
			actors := withActors(w)
			plot{limit: time.Hour}.begin(w, actors)
			w.pass(3 * time.Second)
			actors[0].tell(func(s *wire.ShareState) { s.Exit = &wire.End{Outcome: completed, At: int64(actors[0].now())} })
			w.pass(time.Second)
			if actors[1].state.Stopped != 0 {
				t.Fatal("the other node was stopped before it could answer")
			}
			fault(w)
			if w.pass(10 * time.Second); actors[1].state.Stopped == 0 {
				t.Error("the other node still stands by")
			}
			w.pass(3 * time.Minute)
			w.wantEnded(job1, completed)
		})
	}
}

func TestAForetoldExitStandsIfItsAgentComesBackOnAnOldDisk(t *testing.T) {
	for _, away := range []time.Duration{0, 10 * time.Second} {
		w := newWorld(t, newCluster(2, 1, 1))
		actors := withActors(w)
		plot{limit: time.Hour}.begin(w, actors)
		w.pass(3 * time.Second)
		actors[0].tell(func(s *wire.ShareState) { s.Exit = &wire.End{Outcome: completed, At: int64(actors[0].now())} })
		w.pass(time.Second)
		if away > 0 {
			w.cut(w.hosts[0])
			w.pass(away)
		}
		actors[0].tell(func(s *wire.ShareState) {
			s.Exit, s.Phase, s.Outcome = nil, wire.ShareState_PHASE_ENDED, nodeFailure
			s.Stopped, s.Ended = s.Started+int64(time.Second), s.Started+int64(time.Second)
		})
		w.connectAll()
		w.pass(10 * time.Second)
		w.wantEnded(job1, completed)
	}
}

func TestALossSaysWhetherItRestsOnSilenceAndWhetherTheScriptExitedWithZero(t *testing.T) {
	for name, c := range map[string]struct {
		exit time.Duration
		then func(*world)
		want bool
	}{
		"nothing more is heard":        {3 * time.Second, func(*world) {}, true},
		"the leader changes":           {3 * time.Second, func(w *world) { w.failOver(); w.connect(w.hosts[0]) }, true},
		"the script was still running": {10 * time.Minute, func(*world) {}, true},
		"the machine has restarted":    {3 * time.Second, func(w *world) { w.restart(w.hosts[1]); w.connect(w.hosts[1]) }, false},
		"the machine is replaced after its fence, and the leader changes": {3 * time.Second, func(w *world) {
			w.pass(13 * time.Minute)
			w.restart(w.hosts[1])
			w.hosts[1].agent.SetMachine(1)
			w.connect(w.hosts[1])
			w.failOver()
			w.connectAll()
		}, true},
		"the site is restored": {3 * time.Second, func(w *world) {
			for key, row := range w.env.disk {
				w.env.disk[key], _ = Unplace(key, row)
			}
			w.restart(w.hosts[0])
			w.restart(w.hosts[1])
			w.failOver()
			w.connectAll()
			if w.pass(time.Second); w.status(job1).Fence != 0 {
				w.Errorf("it is still fenced: %v", w.status(job1))
			}
		}, true},
		"it is declared dead, and the leader changes": {3 * time.Second, func(w *world) {
			w.do(func(f *Fleet) { _ = f.DeclareDead([]int32{1}) })
			w.failOver()
			w.connect(w.hosts[0])
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, newCluster(2, 1, 1))
			actors := withActors(w)
			plot{limit: time.Hour, exit: c.exit}.begin(w, actors)
			w.pass(2 * time.Second)
			actors[1].dead = true
			w.cut(w.hosts[1])
			w.pass(3 * time.Minute)
			c.then(w)
			w.pass(10 * time.Second)
			w.wantEnded(job1, nodeFailure)
			if got := w.status(job1); got.ExitedWithZero != (c.exit < time.Minute) || (got.Basis == wire.Basis_BASIS_SILENCE) != c.want {
				t.Errorf("it is %v", got)
			}
		})
	}
}

func TestAScriptThatExitsAfterItsMachinesWereGivenUpMayHaveCompleted(t *testing.T) {
	w := newWorld(t, newCluster(2, 1, 1))
	actors := withActors(w)
	plot{limit: time.Hour, exit: 4 * time.Minute}.begin(w, actors)
	w.pass(2 * time.Second)
	actors[1].dead = true
	w.cut(w.hosts[0])
	w.cut(w.hosts[1])
	w.pass(5 * time.Minute)
	w.connect(w.hosts[0])
	w.pass(10 * time.Second)
	if got := w.status(job1); !got.ExitedWithZero {
		t.Errorf("it is %v", got)
	}
}

func TestAnExitWithZeroIsToldThoughANodeIsKnownToHaveFailedAtThatMoment(t *testing.T) {
	for _, failure := range []time.Duration{-time.Second, 100 * time.Millisecond} {
		w := newWorld(t, newCluster(2, 1, 1))
		actors := withActors(w)
		plot{limit: time.Hour, exit: 3 * time.Second}.begin(w, actors)
		w.cut(w.hosts[0])
		w.pass(3*time.Second + failure)
		actors[1].stop(nodeFailure, "", false)
		w.pass(2 * time.Second)
		w.connect(w.hosts[0])
		w.pass(time.Second)
		if got := w.status(job1); got.Ended == 0 || !jobspec.ExitedWithZero(got) {
			t.Errorf("with a failure %v after the exit, it is %v", failure, got)
		}
	}
}

func TestAnExitWithZeroCountsForNothingAfterANodeHasKilledTheScriptsTasks(t *testing.T) {
	w := newWorld(t, newCluster(2, 1, 1))
	actors := withActors(w)
	plot{limit: time.Hour, exit: 3 * time.Second}.begin(w, actors)
	w.cut(w.hosts[0])
	w.pass(2 * time.Second)
	actors[1].tell(func(s *wire.ShareState) { s.HadTasks = true })
	actors[1].stop(nodeFailure, "", false)
	w.pass(2 * time.Second)
	w.connect(w.hosts[0])
	w.pass(time.Second)
	if got := w.status(job1); got.Outcome != nodeFailure || got.ExitedWithZero {
		t.Errorf("it is %v", got)
	}
}

func TestAScriptThatFailsInACutBetweenItsNodesIsInDoubt(t *testing.T) {
	for code, want := range []wire.Outcome{completed, nodeFailure} {
		for cutOff := range 2 {
			for _, length := range []time.Duration{25 * time.Second, 3 * time.Minute} {
				w := newWorld(t, newCluster(2, 1, 1))
				actors := withActors(w)
				plot{limit: time.Hour, exit: 10 * time.Second, code: int32(code)}.begin(w, actors)
				w.pass(time.Second)
				w.cut(w.hosts[cutOff])
				actors[0].unanswered, actors[0].state.Unreached = true, true
				w.pass(length)
				w.connectAll()
				w.pass(10 * time.Second)
				w.wantEnded(job1, want)
				if got := w.status(job1); (got.Basis == wire.Basis_BASIS_TWO_READINGS) != (code != 0) {
					t.Errorf("after an exit with %d it is %v", code, got)
				}
			}
		}
	}
}

func TestAScriptThatFailsForANodeThatHasDiedIsInNoDoubt(t *testing.T) {
	for _, reboots := range []bool{false, true} {
		w := newWorld(t, newCluster(2, 1, 1))
		actors := withActors(w)
		plot{limit: time.Hour, exit: 10 * time.Second, code: 1}.begin(w, actors)
		w.pass(time.Second)
		w.restart(w.hosts[1])
		actors[1].dead, actors[0].state.Unreached = true, true
		if w.pass(time.Minute); reboots {
			w.connectAll()
		}
		w.pass(2 * time.Minute)
		w.wantEnded(job1, nodeFailure)
		if got := w.status(job1); got.Basis == wire.Basis_BASIS_TWO_READINGS {
			t.Errorf("it would be held: %v", got)
		}
	}
}
