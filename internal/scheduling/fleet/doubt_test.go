package fleet

import (
	"math"
	"testing"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

func (w *world) wantUnknown(want bool) {
	w.Helper()
	if status := w.status(job1); (jobspec.Unknown(status, w.now) != nil) != want {
		w.Fatalf("at %d it is %v, want unknown to be %v", w.now, status, want)
	}
}

func (w *world) wantUsed(want float64) {
	w.Helper()
	if status := w.status(job1); status.Ended == 0 || math.Abs(status.GetNodeSeconds()-want) > 0.1 {
		w.Fatalf("got %v, want %g node-seconds", status, want)
	}
}

func TestAJobIsNotShownAsRunningForANodeThatDoesNotAnswerItsStop(t *testing.T) {
	w := newWorld(t, newCluster(2, 1, 1))
	actors := withActors(w)
	actors[1].stalled = true
	plot{limit: time.Hour, exit: time.Second}.begin(w, actors)
	w.pass(time.Second + core.SilenceShown + 10*time.Millisecond)
	w.wantUnknown(true)
	w.pass(40 * time.Second)
	w.wantUnknown(true)
	actors[1].stop(completed, "", true)
	w.pass(time.Second)
	w.wantEnded(job1, completed)
	w.wantUsed(2)
}

func TestAJobWhoseTasksTakeTheirGraceIsRunning(t *testing.T) {
	w := newWorld(t, newCluster(2, 1, 1))
	plot{limit: time.Hour, exit: time.Second, graces: [3]time.Duration{0, 2 * core.KillGrace}}.begin(w, withActors(w))
	w.pass(10 * time.Second)
	w.wantUnknown(false)
	w.pass(2 * time.Second)
	w.wantUsed(2 + core.KillGrace.Seconds()) // A slow SIGKILL is not the job's doing.
}

func TestNodesThatStoodByThroughAnOutageAreNotCharged(t *testing.T) {
	for _, order := range [][]int{{0, 1}, {1, 0}} {
		w := newWorld(t, newCluster(2, 1, 1))
		plot{piece: true, limit: time.Hour, exit: 2 * time.Second}.begin(w, withActors(w))
		w.failOver()
		w.pass(25 * time.Second)
		for _, i := range order {
			w.connect(w.hosts[i])
			w.pass(100 * time.Millisecond)
		}
		w.wantUsed(4)
	}
}

func TestAJobThatEndedLongAgoStaysUnknownThroughASecondSilence(t *testing.T) {
	w := newWorld(t, newCluster(2, 1, 1))
	plot{limit: time.Hour, exit: 2 * time.Second}.begin(w, withActors(w))
	w.pass(time.Second)
	w.cut(w.hosts[0])
	w.pass(20 * time.Second)
	w.do(func(f *Fleet) { f.readClock(&f.agents[1]) })
	w.pass(10 * time.Millisecond)
	w.cut(w.hosts[1])
	w.connect(w.hosts[0])
	for range 80 {
		w.pass(100 * time.Millisecond)
		w.wantUnknown(true)
	}
}

func TestAJobWhoseWatchdogHasStalledIsUnknown(t *testing.T) {
	w := newWorld(t, newCluster(1, 1, 1))
	actors := withActors(w)
	plot{limit: time.Hour}.begin(w, actors)
	w.pass(time.Second)
	last := actors[0].now()
	w.cut(w.hosts[0])
	w.pass(20 * time.Second)
	actors[0].tell(func(s *wire.ShareState) { s.Stalled = int64(last) })
	w.connectAll()
	w.pass(time.Second)
	w.wantUnknown(true)
	actors[0].tell(func(s *wire.ShareState) { s.Stalled = 0 })
	w.pass(time.Second)
	w.wantUnknown(false)
}

func TestANewLeaderGivesACancelledJobsAgentTimeToSayWhatItUsed(t *testing.T) {
	w := newWorld(t, newCluster(1, 1, 1))
	w.launch(job1, &wire.Task{Limit: int64(20 * time.Second), Runtime: int64(15 * time.Second)}, 1)
	w.pass(time.Second)
	w.cut(w.hosts[0])
	w.kill(job1)
	w.timers.Stop(&w.timer)
	w.pass(time.Minute)
	w.failOver()
	w.pass(time.Second)
	if status := w.status(job1); status.Ended != 0 {
		t.Fatalf("it was given up unheard: %v", status)
	}
	w.connectAll()
	w.pass(time.Second)
	w.wantUsed(15)
}

func TestARemovedNodeKeepsItsDrain(t *testing.T) {
	for reason, want := range map[string]string{"untouched": "bad", "": "", "worse": "worse"} {
		w := newWorld(t, newCluster(1, 4, 1))
		w.do(func(f *Fleet) { f.Drain([]int32{3}, "bad") })
		w.cluster.Nodes[3].Removed = true
		w.failOver()
		w.do(func(f *Fleet) { f.Drain([]int32{0}, "bad") })
		w.do(func(f *Fleet) { f.Drain([]int32{0}, "") })
		if reason != "untouched" {
			w.do(func(f *Fleet) { f.Drain([]int32{3}, reason) })
		}
		w.cluster.Nodes[3].Removed = false
		w.failOver()
		if got := w.fleet.State(3).Drained; got != want {
			t.Errorf("after %q it is drained for %q, want %q", reason, got, want)
		}
	}
}
