package fleet

import (
	"testing"
	"time"

	"tutti/internal/scheduling/jobspec"
)

func TestAScriptIsUnstartedOnlyIfItsOwnAgentIsSureOfThat(t *testing.T) {
	lead := func(w *world) *host { return w.hosts[0] }
	for name, c := range map[string]struct {
		// fault strikes while the orders to start are on their way.
		fault      func(*world)
		mayHaveRun bool
	}{
		"its node has failed":     {func(w *world) { w.setDown(0, true) }, false},
		"another node has failed": {func(w *world) { w.setDown(2, true) }, true},
		"its order is lost, and another node fails": {func(w *world) {
			w.cut(lead(w))
			w.pass(time.Second)
			w.setDown(2, true)
		}, false},
		"its agent restarts":       {func(w *world) { w.restart(lead(w)) }, true},
		"its agent is never heard": {func(w *world) { w.cut(lead(w)); w.pass(time.Hour) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, newCluster(2, 2, 1))
			w.launch(job1, tenSeconds, 4)
			c.fault(w)
			w.pass(time.Second)
			w.connectAll()
			w.pass(time.Second)
			w.failOver()
			if status := w.fleet.runs[job1].Status; status.Ended == 0 || jobspec.MayHaveRun(status) != c.mayHaveRun {
				t.Errorf("status = %v", status)
			}
		})
	}
}
