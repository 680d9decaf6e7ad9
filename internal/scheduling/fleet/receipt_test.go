package fleet

import (
	"testing"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

func TestAFenceThatPassesWithNoLeaderWaitsForALookAtTheReceipt(t *testing.T) {
	w := newWorld(t, newCluster(2, 1, 1))
	plot{limit: time.Hour}.begin(w, withActors(w))
	w.pass(time.Second)
	w.cut(w.hosts[0])
	w.pass(5 * time.Minute)
	w.timers.Stop(&w.timer)
	w.hosts[1].hangUp()
	w.pass(time.Hour)
	w.failOver()
	w.bootLooker(w.hosts[1], &looker{delay: 3 * time.Second, finding: wire.Finding_FINDING_NONE})
	if w.pass(2 * time.Second); w.status(job1).Fence == 0 {
		t.Error("the job may run again, and nobody has had time to look")
	}
	if w.pass(firstLook); w.status(job1).Fence != 0 {
		t.Error("it is still fenced")
	}
}

func TestAJobOnASilentClusterIsHeldUntilAMachineHasLookedForItsReceipt(t *testing.T) {
	w := newWorld(t, newCluster(2, 1, 1))
	plot{limit: time.Hour}.begin(w, withActors(w)[:1])
	w.pass(time.Second)
	w.cut(w.hosts[0])
	h := w.hosts[1]
	w.cut(h)
	if w.pass(time.Hour); !w.isHeld() {
		t.Errorf("nobody can look, and it is %v", w.status(job1))
	}
	w.failOver()
	w.bootLooker(h, &looker{delay: time.Minute, finding: wire.Finding_FINDING_NONE})
	if w.pass(time.Minute - time.Second); !w.isHeld() {
		t.Error("the job may run again, and the look has not been answered")
	}
	if w.fleet.Free()[0] != 1 {
		t.Error("a look that hangs keeps the machine from work")
	}
	if w.pass(5 * time.Second); !w.mayRunAgain() {
		t.Errorf("there is no receipt, and it is %v", w.status(job1))
	}
}

// A finder sees the working folder of an actor, and so its receipt.
type finder struct {
	stubborn
	of *actor
}

func (f *finder) FindReceipt(_ *wire.Receipt, done func(wire.Finding, *wire.ShareState)) {
	if f.of.state.Outcome == completed {
		done(wire.Finding_FINDING_FOUND, f.of.state)
	} else {
		done(wire.Finding_FINDING_NONE, nil)
	}
}

// bootFinder gives a machine a new agent, with an empty folder.
func (w *world) bootFinder(h *host, of *actor, machine uint64) {
	w.cut(h)
	h.agent = agent.New(h.env, w.cluster, h.number, &finder{of: of})
	h.agent.SetMachine(machine)
	w.connect(h)
}

func TestAPieceWithAChoiceThatCompletesWhileAllAreCutOffIsFoundByTheFirstToReturn(t *testing.T) {
	w := newWorld(t, newCluster(2, 1, 1))
	actors := withActors(w)
	plot{piece: true, limit: time.Minute, exit: 10 * time.Second}.begin(w, actors[:1])
	w.pass(2 * time.Second)
	w.fleet.runs[job1].row.Task.Where = "ash:1"
	w.cut(w.hosts[0])
	w.cut(w.hosts[1])
	if w.pass(time.Hour); w.status(job1).Fence != 0 {
		t.Fatal("it is still fenced")
	}
	w.bootFinder(w.hosts[1], actors[0], 0)
	w.pass(firstLook)
	w.wantEnded(job1, completed)
}

func TestAReceiptIsFoundHoweverItsAgentReturns(t *testing.T) {
	for name, c := range map[string]struct {
		heard   time.Duration
		machine uint64
	}{
		"with an empty folder":                {time.Second, 0},
		"with no word yet of the start":       {0, 0},
		"on another machine":                  {time.Second, 1},
		"on another, with no word of a start": {0, 1},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, newCluster(2, 1, 1))
			actors := withActors(w)
			plot{limit: time.Hour, exit: 3 * time.Second}.begin(w, actors[:1])
			w.pass(c.heard)
			w.cut(w.hosts[0])
			w.pass(10 * time.Second)
			w.bootFinder(w.hosts[1], actors[0], 0)
			w.bootFinder(w.hosts[0], actors[0], c.machine)
			for w.status(job1).Ended == 0 || w.status(job1).Fence != 0 {
				w.pass(time.Second)
			}
			w.wantEnded(job1, completed)
		})
	}
}

// inferred returns what an agent says of a share whose record lacks its end.
func inferred(share uint64, ran bool, now core.Time) *rebooted {
	return &rebooted{stubborn{share: share, news: []*wire.ShareState{{
		Share: share, Phase: wire.ShareState_PHASE_ENDED, Ran: ran, Inferred: true, Rebooted: true, Outcome: nodeFailure,
		Started: int64(now), Stopped: int64(now), Ended: int64(now),
	}}}}
}

func TestNoLossStandsBeforeTheLooksAreAnswered(t *testing.T) {
	for name, meanwhile := range map[string]func(*world){
		"it has no_requeue": func(w *world) { w.fleet.runs[job1].row.Task.NoRequeue = true },
		"it was to restart": func(w *world) { w.do(func(f *Fleet) { f.restartByOwner(f.Run(job1)) }) },
		"its agent falls silent as it is asked": func(w *world) {
			h := w.hosts[0]
			h.agent = agent.New(h.env, w.cluster, h.number, slowLooker{&stubborn{}})
			w.connect(h)
			w.pass(time.Second)
			w.cut(h)
			w.pass(time.Minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, newCluster(1, 1, 1))
			actors := withActors(w)
			plot{limit: time.Hour, exit: 3 * time.Second}.begin(w, actors)
			w.pass(time.Second)
			w.cut(w.hosts[0])
			w.pass(10 * time.Second)
			meanwhile(w)
			w.bootFinder(w.hosts[0], actors[0], 0)
			w.pass(time.Second)
			w.wantEnded(job1, completed)
		})
	}
}

func TestALossIsDatedByItsLastSignOfLifeThoughItsRecordLacksItsStart(t *testing.T) {
	w := newWorld(t, newCluster(1, 1, 1))
	actors, h := withActors(w), w.hosts[0]
	plot{limit: time.Hour}.begin(w, actors)
	w.pass(time.Second)
	w.cut(h)
	died := w.now
	w.pass(time.Minute)
	h.agent = agent.New(h.env, w.cluster, h.number, inferred(actors[0].order.Share, false, actors[0].now()))
	w.connect(h)
	w.pass(time.Second)
	if w.wantEnded(job1, nodeFailure); core.Time(w.status(job1).Stopped) > died {
		t.Errorf("it is dated %v after its death", core.Time(w.status(job1).Stopped).Sub(died))
	}
}
