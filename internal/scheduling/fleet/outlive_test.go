package fleet

import (
	"fmt"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scheduling/jobspec"
)

func TestAJobThatReplacesNodesIsRequeuedByAStopOfItsSite(t *testing.T) {
	for outage, downed := range map[time.Duration]bool{time.Minute: false, 2 * time.Second: true} {
		w, actors := replacing(t)
		for _, a := range actors[:2] {
			a.host.hangUp()
			a.state.Downed = downed
			a.stop(nodeFailure, jobspec.StoppedWithAgent, false)
		}
		w.pass(outage)
		w.failOver()
		w.connect(w.hosts[1])
		w.connect(w.hosts[0])
		w.pass(time.Second)
		w.wantEnded(job1, nodeFailure)
		if jobspec.CostsTry(w.status(job1)) {
			t.Error("that costs it a try")
		}
	}
}

func TestAScriptsNodeIsReplacedThoughItIsShutDownAtAChangeOfLeader(t *testing.T) {
	w, actors := replacing(t)
	actors[0].host.hangUp()
	actors[0].stop(nodeFailure, jobspec.StoppedWithAgent, false)
	w.pass(2 * time.Second)
	w.failOver()
	w.connectAll()
	w.pass(time.Second)
	if got := w.status(job1); got.Outcome != 0 || got.Changes.GetLoss() == nil {
		t.Errorf("it is %v", got)
	}
}

func TestAnErrorThatIsToBeIgnoredIsStillPutDownToALostNode(t *testing.T) {
	for ignored, want := range map[bool]wire.Outcome{true: nodeFailure, false: completed} {
		w, actors := replacing(t)
		actors[1].at(actors[1].now(), func() { actors[1].stop(nodeFailure, "its node failed", false) })
		w.pass(time.Second)
		actors[0].at(actors[0].now(), func() {
			actors[0].state.ExitIgnored = ignored
			actors[0].stop(completed, "", false)
		})
		if w.pass(time.Minute); w.status(job1).Outcome != want || w.status(job1).ExitedWithZero {
			t.Errorf("want %v, got %v", want, w.status(job1))
		}
	}
}

func TestAJobThatIsTriedAgainAvoidsTheMachineOnWhichItFailed(t *testing.T) {
	w, seen := newWorld(t, newCluster(3, 1, 1)), map[string]bool{}
	actors := withActors(w)
	for attempt := range uint32(3) {
		id := RunID{Job: job1.Job, Attempt: attempt + 1}
		w.launch(id, scriptFor(time.Hour), 1)
		w.pass(time.Second)
		for _, a := range actors {
			if a.order.GetAttempt() == id.Attempt {
				a.at(a.now(), func() { a.stop(failed, "", false) })
			}
		}
		w.pass(time.Minute)
		w.wantEnded(id, failed)
		seen[w.status(id).Nodes] = true
	}
	if len(seen) != 3 {
		t.Errorf("its three attempts had only %v", seen)
	}
}

// replacing has a job that replaces nodes running on two of three.
func replacing(t *testing.T) (*world, []*actor) {
	w, task := newWorld(t, newCluster(3, 1, 1)), scriptFor(time.Hour)
	actors := withActors(w)
	task.OnNodeLoss = tuttiv1.NodeLoss_NODE_LOSS_REPLACE
	w.launch(job1, task, 2)
	w.pass(3 * time.Second)
	return w, actors
}

func TestAScriptThatStartsAgainKeepsTheTimeThatItWasFrozen(t *testing.T) {
	w, actors := replacing(t)
	first := actors[0].order.Share
	actors[0].at(actors[0].now(), func() { actors[0].tell(func(s *wire.ShareState) { s.FrozenFor = int64(2 * time.Second) }) })
	w.pass(time.Second)
	w.do(func(f *Fleet) {
		f.Thaw(func(_ *Run, wanted time.Duration) time.Duration { return wanted })
		f.restartByOwner(f.Run(job1))
	})
	w.pass(time.Second)
	if order := actors[0].order; order.Share == first || time.Duration(order.Task.Limit+order.Setting.Spent) != time.Hour+2*time.Second {
		t.Errorf("its order is %v", order)
	}
}

func TestAPieceStartsAgainThoughAnOrderWentToAnAgentThatHasRestarted(t *testing.T) {
	for node := range int32(2) {
		for _, away := range []time.Duration{time.Second, 30 * time.Second} {
			if err := restartUnderAnOrder(t, node, away); err != nil {
				t.Errorf("with node %d away for %v, %v", node, away, err)
			}
		}
	}
}

func TestAnExitThatNoOrderToRestartHadReachedIsNoTimeout(t *testing.T) {
	for name, c := range map[string]struct {
		exit, back time.Duration
		code       int32
		want       wire.Outcome
	}{
		"before the request, heard past the limit":  {4 * time.Second, 20 * time.Second, 0, completed},
		"before the request, heard in time":         {4 * time.Second, time.Second, 0, completed},
		"a failure before the request":              {4 * time.Second, 20 * time.Second, 1, failed},
		"after the request, heard past the limit":   {9 * time.Second, 20 * time.Second, 0, nodeFailure},
		"after the request, heard in time to start": {9 * time.Second, 3 * time.Second, 0, 0},
		"none before the limit":                     {0, 20 * time.Second, 0, timedOut},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, newCluster(2, 1, 1))
			plot{limit: 15 * time.Second, exit: c.exit, code: c.code}.begin(w, withActors(w))
			w.pass(2 * time.Second)
			w.cut(w.hosts[0])
			w.pass(6 * time.Second)
			w.do(func(f *Fleet) { f.restartByOwner(f.Run(job1)) })
			w.pass(c.back)
			w.failOver()
			w.connectAll()
			w.pass(time.Second)
			if got := w.status(job1); got.Outcome != c.want || (got.Ended == 0) != (c.want == 0) || got.ExitedWithZero {
				t.Errorf("it is %v, want %v", got, c.want)
			}
		})
	}
}

func TestAnExitIsNoTimeoutThoughItIsHeardBeforeTheLimitIfTheRestartNeverBegins(t *testing.T) {
	w := newWorld(t, newCluster(2, 1, 1))
	plot{limit: 15 * time.Second, exit: 9 * time.Second}.begin(w, withActors(w))
	w.pass(7 * time.Second)
	w.cut(w.hosts[0])
	w.cut(w.hosts[1])
	w.do(func(f *Fleet) { f.restartByOwner(f.Run(job1)) })
	w.pass(5 * time.Second)
	w.connect(w.hosts[0])
	w.pass(time.Second)
	w.failOver()
	w.connect(w.hosts[0])
	w.pass(5 * time.Second)
	w.connect(w.hosts[1])
	if w.pass(time.Second); w.status(job1).Outcome != nodeFailure {
		t.Errorf("it is %v", w.status(job1))
	}
}

// restartUnderAnOrder restarts a piece, and then a node's agent while its new order is on its way.
func restartUnderAnOrder(t *testing.T, node int32, away time.Duration) error {
	w := newWorld(t, newCluster(2, 1, 1))
	a, h := withActors(w)[node], w.hosts[node]
	w.launch(job1, scriptFor(time.Hour), 2)
	w.pass(3 * time.Second)
	first := a.order.Share
	w.do(func(f *Fleet) { f.restartByOwner(f.Run(job1)) })
	for end := w.now.Add(time.Second); !w.fleet.JoinsOn(node); w.pass(10 * time.Microsecond) {
		if w.now > end {
			t.Fatal("no order was sent")
		}
	}
	h.hangUp()
	w.pass(time.Second)
	w.cut(h)
	w.pass(away - time.Second)
	a = &actor{w: w, host: h, cast: a.cast}
	(*a.cast)[node], h.agent = a, agent.New(h.env, w.cluster, h.number, a)
	w.connect(h)
	w.pass(time.Second)
	if got := w.status(job1); got.Outcome != 0 || a.order.GetShare() <= first || w.fleet.JoinsOn(node) {
		return fmt.Errorf("it is %v", got)
	}
	return nil
}
