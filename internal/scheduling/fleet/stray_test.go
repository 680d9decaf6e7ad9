package fleet

import (
	"testing"
	"time"
)

func TestAnAttemptThatASecondAgentDeniedIsKilledOnceItsJobRunsAgain(t *testing.T) {
	for _, returnsFirst := range []bool{false, true} {
		w := newWorld(t, newCluster(2, 1, 1))
		w.launch(job1, oneHour, 1)
		w.pass(time.Second)
		h, first := w.hosts[0], w.hosts[0].agent
		w.restart(h)
		w.connect(h)
		w.pass(time.Second)
		w.wantEnded(job1, nodeFailure)
		w.do(func(f *Fleet) { f.Forget(job1) })
		w.cut(h)
		if h.agent = first; returnsFirst {
			w.connect(h)
			w.pass(time.Second)
		}
		second := RunID{Job: job1.Job, Attempt: 2}
		w.launch(second, oneHour, 1)
		w.connect(h)
		w.pass(time.Second)
		w.wantRunning(second, "n1")
		if last := w.seen[len(w.seen)-1]; w.fleet.Free()[0] != 1 {
			t.Errorf("the first attempt goes on, and the last event is %v", last)
		}
	}
}
