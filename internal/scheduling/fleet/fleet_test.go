package fleet

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

var (
	job1    = RunID{Job: 1001, Attempt: 1}
	job2    = RunID{Job: 2001, Attempt: 1}
	oneHour = &wire.Task{Limit: int64(2 * time.Hour), Runtime: int64(time.Hour)}
)

func (w *world) launch(id RunID, task *wire.Task, take ...int32) {
	w.Helper()
	w.do(func(f *Fleet) {
		if _, err := f.Launch(id, task, take); err != nil {
			w.Fatal(err)
		}
	})
}

func (w *world) kill(id RunID) { w.do(func(f *Fleet) { f.Kill(id, wire.Outcome_OUTCOME_CANCELLED) }) }

func (w *world) status(id RunID) *wire.RunStatus { return w.fleet.Run(id).Status }

func (w *world) wantEnded(id RunID, outcome wire.Outcome) {
	w.Helper()
	if status := w.status(id); status.Ended == 0 || status.Outcome != outcome {
		w.Fatalf("got %v, want it ended as %v", status, outcome)
	}
}

func (w *world) wantRunning(id RunID, nodes string) {
	w.Helper()
	if status := w.status(id); status.Started == 0 || status.Outcome != 0 || status.Nodes != nodes {
		w.Fatalf("got %v, want it running on %s", status, nodes)
	}
}

func (w *world) wantNodes(free, down int32) {
	w.Helper()
	if f, d := w.fleet.Free()[0], w.fleet.Down()[0]; f != free || d != down {
		w.Fatalf("%d nodes are free and %d down, want %d and %d", f, d, free, down)
	}
}

func (w *world) starts() (starts []*wire.Witness) {
	return slices.DeleteFunc(slices.Clone(w.seen), func(s *wire.Witness) bool { return s.Kind != wire.Witness_KIND_RUN_STARTED })
}

func TestLedgerRefusesWhatThePlannerShouldNotAsk(t *testing.T) {
	w := newWorld(t, newCluster(2, 4, 1))
	w.launch(job1, oneHour, 6)
	for _, take := range [][]int32{{3}, {0}, {-1}, {1, 1}, nil} {
		if _, err := w.fleet.Launch(job2, oneHour, take); err == nil {
			t.Errorf("took %v nodes with 2 free", take)
		}
	}
	if _, err := w.fleet.Arm(job1, oneHour, []int32{1}, w.now); err == nil {
		t.Error("one run was made twice")
	}
	w.wantNodes(2, 0)
}

func TestRunsArePackedOntoFewAgents(t *testing.T) {
	w := newWorld(t, newCluster(4, 8, 1))
	for i, test := range []struct{ nodes, agents int }{{3, 1}, {2, 1}, {16, 2}, {8, 1}, {3, 1}} {
		id := RunID{Job: uint64(i)}
		w.launch(id, oneHour, int32(test.nodes))
		if got := len(w.fleet.Run(id).shares); got != test.agents {
			t.Errorf("%d nodes are on %d agents, want %d", test.nodes, got, test.agents)
		}
	}
}

func TestEndsSurviveFailoverUntilForgotten(t *testing.T) {
	w := newWorld(t, newCluster(2, 2, 1))
	launched := w.now
	w.launch(job1, &wire.Task{Limit: int64(time.Hour), Runtime: int64(time.Minute), ExitCode: 3}, 4)
	w.pass(time.Second)
	w.failOver()
	w.do(func(f *Fleet) { f.SetLinked(false) })
	w.pass(10 * time.Minute)
	w.wantRunning(job1, "n[0-3]")
	w.connectAll()
	w.pass(time.Second)
	w.failOver()
	w.wantEnded(job1, wire.Outcome_OUTCOME_FAILED)
	if s := w.status(job1); s.ExitCode != 3 || core.Time(s.Ended).Sub(launched).Round(time.Second) != time.Minute {
		t.Errorf("got %v, want exit code 3 after a minute", s)
	}
	w.connectAll()
	w.do(func(f *Fleet) { f.Forget(job1) })
	w.pass(time.Second)
	w.wantIdle()
}

func TestLostLaunchIsReplayedOnlyInTime(t *testing.T) {
	for gap, starts := range map[time.Duration]int{2 * time.Second: 1, 5 * time.Second: 0} {
		w := newWorld(t, newCluster(1, 2, 1))
		w.launch(job1, oneHour, 2)
		w.failOver()
		w.pass(gap)
		for range 2 {
			w.connectAll()
			w.pass(time.Second)
			w.failOver()
		}
		if got := len(w.starts()); got != starts {
			t.Errorf("after %v it started %d times, want %d", gap, got, starts)
		}
		if starts == 0 {
			w.wantEnded(job1, wire.Outcome_OUTCOME_NOT_STARTED)
		}
	}
}

func TestLostNodeEndsTheRunEverywhere(t *testing.T) {
	for name, lose := range map[string]func(*world){
		"node fails":     func(w *world) { w.setDown(3, true) },
		"agent restarts": func(w *world) { w.restart(w.hosts[1]); w.connectAll(); w.setDown(3, true) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, newCluster(2, 2, 1))
			w.launch(job1, oneHour, 4)
			w.pass(time.Second)
			lose(w)
			w.pass(time.Second)
			w.wantEnded(job1, wire.Outcome_OUTCOME_NODE_FAILURE)
			w.wantNodes(3, 1)
			if got := w.fleet.Warnings(); !slices.Equal(got, []string{"n3: down"}) {
				t.Errorf("the warnings are %q", got)
			}
		})
	}
}

func TestSilenceNeitherKillsNorFreesWithinTheNodeTimeout(t *testing.T) {
	w := newWorld(t, newCluster(2, 2, 1))
	w.launch(job1, oneHour, 4)
	w.pass(time.Second)
	w.cut(w.hosts[1])
	w.pass(nodeTimeout / 2)
	w.wantRunning(job1, "n[0-3]")

	w.kill(job1)
	w.pass(nodeTimeout / 2)
	w.wantNodes(2, 2)
	if w.status(job1).Ended != 0 {
		t.Error("it counts as ended while it may be running")
	}
	w.connectAll()
	w.pass(time.Second)
	w.wantEnded(job1, wire.Outcome_OUTCOME_CANCELLED)
	w.wantNodes(4, 0)
}

func TestRunOnASilentAgentEndsAtTheNodeTimeout(t *testing.T) {
	w := newWorld(t, newCluster(1, 2, 1))
	w.launch(job1, oneHour, 2)
	w.pass(time.Second)
	w.cut(w.hosts[0])
	w.pass(nodeTimeout)
	w.wantRunning(job1, "n[0-1]")
	w.wantNodes(0, 2)
	w.pass(5 * time.Second)
	w.wantEnded(job1, wire.Outcome_OUTCOME_NODE_FAILURE)
	w.wantNodes(0, 2)
}

func TestSchedulerWithAnEmptyDiskKillsNothing(t *testing.T) {
	w := newWorld(t, newCluster(1, 4, 1))
	w.launch(job1, oneHour, 3)
	w.pass(time.Second)
	clear(w.env.disk)
	w.failOver()
	w.connectAll()
	w.pass(59 * time.Minute)
	w.wantNodes(1, 3)
	if got := w.fleet.Warnings(); len(got) != 1 || !strings.Contains(got[0], "1001") {
		t.Errorf("the warnings are %q", got)
	}
	w.pass(2 * time.Minute)
	if last := w.seen[len(w.seen)-1]; last.Outcome != wire.Outcome_OUTCOME_COMPLETED {
		t.Errorf("the run's last witness is %v", last)
	}
	w.wantIdle()
}

func TestNewLeaderWaitsOnlyForAgentsThatWereThere(t *testing.T) {
	w := newWorld(t, newCluster(2, 2, 1))
	for _, wait := range []time.Duration{settleTime, 10 * time.Millisecond} {
		w.failOver()
		w.connect(w.hosts[0])
		if w.fleet.Settled() {
			t.Error("it settled before any agent had reported")
		}
		w.pass(wait)
		if !w.fleet.Settled() {
			t.Errorf("it has not settled after %v", wait)
		}
		w.wantNodes(2, 2)
	}
}

func TestAgentWithAnotherSiteFileIsNotUsed(t *testing.T) {
	w := newWorld(t, newCluster(2, 2, 1))
	h := w.hosts[1]
	w.cut(h)
	h.agent = agent.New(h.env, newCluster(2, 3, 1), 2, nil)
	w.connect(h)
	w.pass(time.Second)
	w.wantNodes(2, 2)
	if got := w.fleet.Warnings(); len(got) != 1 || !strings.Contains(got[0], "site file") {
		t.Errorf("the warnings are %q", got)
	}
}

func TestLaunchAfterALongRestOnADriftingClock(t *testing.T) {
	w := newWorld(t, newCluster(1, 1, 1))
	for range 100 {
		w.hosts[0].ahead += time.Second
		w.pass(clockRefresh)
	}
	w.launch(job1, oneHour, 1)
	w.pass(time.Second)
	w.wantRunning(job1, "n0")
}
