package fleet

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

// rebooted says what handle.conclude says when the unsynced account is lost.
type rebooted struct{ stubborn }

func (r *rebooted) Adopt() []*wire.StartShare { return []*wire.StartShare{{Share: r.share}} }

func TestAScriptWhoseAccountIsLostMayHaveRun(t *testing.T) {
	w, script := withStubborn(t)
	h := w.hosts[0]
	w.arm(tenSeconds, 2)
	w.pass(100 * time.Millisecond)
	w.cut(w.hosts[1])
	w.do(func(f *Fleet) { f.Go(job1, nil) })
	w.after(1500*time.Microsecond, func() { w.cut(h) }) // The order arrives, and the news does not.
	w.pass(core.ArmAhead + time.Second)
	if script.share == 0 {
		t.Fatal("the script never started")
	}
	w.do(func(f *Fleet) { f.Kill(job1, wire.Outcome_OUTCOME_KILLED_ALONE) })
	w.pass(time.Second)
	h.agent = agent.New(h.env, w.cluster, h.number, &rebooted{stubborn{share: script.share, news: []*wire.ShareState{
		{Share: script.share, Phase: wire.ShareState_PHASE_ENDED, Ended: int64(w.now.Add(h.ahead)), Outcome: wire.Outcome_OUTCOME_NODE_FAILURE},
	}}})
	w.connect(h)
	w.pass(time.Second)
	w.wantEnded(job1, wire.Outcome_OUTCOME_KILLED_ALONE)
}

func TestAnAgentThatReturnsLateMaySayThatItNeverStarted(t *testing.T) {
	w := newWorld(t, newCluster(1, 1, 1))
	w.pass(time.Second)
	w.launch(job1, tenSeconds, 1)
	w.cut(w.hosts[0])
	w.pass(time.Minute)
	w.connect(w.hosts[0])
	w.pass(5 * time.Second)
	w.wantEnded(job1, wire.Outcome_OUTCOME_NOT_STARTED)
}

func TestANodeIsBusyUntilTheFenceOfARunThatWasGivenUpOnIt(t *testing.T) {
	w := newWorld(t, newCluster(1, 2, 1))
	w.pass(time.Second)
	w.launch(job1, oneHour, 1)
	w.pass(2 * time.Minute)
	w.cut(w.hosts[0])
	w.pass(nodeTimeout + time.Minute)
	w.wantEnded(job1, wire.Outcome_OUTCOME_NODE_FAILURE)
	for _, want := range []bool{true, false} {
		w.do(func(f *Fleet) {
			if had, other := f.State(0), f.State(1); had.Busy != want || other.Busy {
				t.Errorf("its node is %+v, and the agent's other is %+v", had, other)
			}
		})
		w.pass(12 * time.Minute)
	}
}

func TestWorkOnAMachineThatIsReplacedKeepsItsFence(t *testing.T) {
	for _, away := range []time.Duration{0, 10 * time.Second, 3 * time.Minute} {
		for machine, fenced := range []bool{false, true} {
			w := newWorld(t, newCluster(1, 1, 1))
			plot{limit: time.Hour}.begin(w, withActors(w))
			w.pass(2 * time.Second)
			w.restart(w.hosts[0])
			w.hosts[0].agent.SetMachine(uint64(machine))
			w.pass(away)
			for _, then := range []func(){w.connectAll, func() { w.failOver(); w.connectAll() }} {
				then()
				w.pass(time.Second)
				w.wantEnded(job1, nodeFailure)
				if got := w.status(job1); (got.Fence != 0) != fenced || w.fleet.Free()[0] != 1 {
					t.Fatalf("after %v, with machine %d, it is %v, and %v are free", away, machine, got, w.fleet.Free())
				}
			}
			if w.pass(13 * time.Minute); w.status(job1).Fence != 0 {
				t.Errorf("its fence stays: %v", w.status(job1))
			}
		}
	}
}

func TestALossThatACopyOfAnAgentInfersKeepsItsFence(t *testing.T) {
	for name, c := range map[string]struct {
		place            uint64
		inferred, fenced bool
	}{
		"a copy finds no watchdog":           {2, true, true},
		"a copy finds the watchdog's word":   {2, false, false},
		"the same machine finds no watchdog": {1, true, false},
	} {
		for when, heard := range map[string]func(w *world, lose func()){
			"in its inventory":  func(w *world, lose func()) { lose(); w.pass(time.Second); w.connectAll() },
			"after that":        func(w *world, lose func()) { w.connectAll(); w.pass(time.Second); lose() },
			"after the give-up": func(w *world, lose func()) { lose(); w.pass(3 * time.Minute); w.connectAll() },
		} {
			t.Run(name+" "+when, func(t *testing.T) {
				w := newWorld(t, newCluster(1, 1, 1))
				actors, h := withActors(w), w.hosts[0]
				w.cut(h)
				h.agent.SetPlace(1)
				w.connect(h)
				w.pass(time.Second)
				plot{limit: time.Hour}.begin(w, actors)
				w.pass(2 * time.Second)
				w.cut(h)
				h.agent.SetPlace(c.place)
				heard(w, func() {
					actors[0].tell(func(s *wire.ShareState) {
						s.Phase, s.Ended, s.Outcome, s.Inferred = wire.ShareState_PHASE_ENDED, int64(actors[0].now()), nodeFailure, c.inferred
					})
				})
				for range 2 {
					w.pass(time.Second)
					w.wantEnded(job1, nodeFailure)
					if got := w.status(job1); (got.Fence != 0) != c.fenced || w.fleet.Free()[0] != 1 {
						t.Fatalf("it is %v, and %v are free", got, w.fleet.Free())
					}
					w.failOver()
					w.connectAll()
				}
				if w.pass(13 * time.Minute); w.status(job1).Fence != 0 {
					t.Errorf("its fence stays: %v", w.status(job1))
				}
			})
		}
	}
}

func TestAShareOnAReplacedMachineIsDroppedIfNoDoubtRestsOnIt(t *testing.T) {
	w := newWorld(t, newCluster(1, 1, 1))
	plot{limit: time.Hour}.begin(w, withActors(w))
	w.pass(2 * time.Second)
	w.restart(w.hosts[0])
	w.hosts[0].agent.SetMachine(1)
	w.pass(15 * time.Minute)
	w.connectAll()
	if w.pass(time.Second); w.fleet.OwesWord(0) {
		t.Errorf("it still waits for word: %v", w.status(job1))
	}
}

func TestARestoredShareIsOnNoMachineInParticular(t *testing.T) {
	saved, err := proto.Marshal(&rows.FleetShare{Window: &wire.Window{Machine: 7, Place: 7}})
	if err == nil {
		saved, err = Unplace(core.NumberKey(shareTable, 1), saved)
	}
	s := &share{row: &rows.FleetShare{}, run: &Run{Going: true, row: &rows.FleetRun{Scripted: true, Going: true}}, agent: &peer{machine: 2, place: 2}}
	if err = errors.Join(err, proto.Unmarshal(saved, s.row)); err != nil || !s.mayStart() || s.leftBehind() {
		t.Errorf("it is %v: %v", s.row, err)
	}
}
