package fleet

import (
	"testing"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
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
		"its agent restarts":                                     {func(w *world) { w.restart(lead(w)) }, true},
		"its agent is never heard":                               {func(w *world) { w.cut(lead(w)); lead(w).pausedUntil = core.Never; w.pass(time.Hour) }, true},
		"its agent is heard an hour later, and has had no order": {func(w *world) { w.cut(lead(w)); w.pass(time.Hour) }, false},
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

func TestAScriptWhoseWatchdogIsLostBeforeItsFirstWordMayHaveRun(t *testing.T) {
	w, script := newWorld(t, newCluster(1, 2, 1)), stuck{&stubborn{}}
	lead := w.hosts[0]
	w.cut(lead)
	lead.agent = agent.New(lead.env, w.cluster, lead.number, script)
	w.connect(lead)
	w.pass(time.Second)
	w.launch(job1, tenSeconds, 2)
	w.pass(time.Second)
	w.onHost(lead, func() {
		script.news = []*wire.ShareState{{Share: script.share, Phase: wire.ShareState_PHASE_ENDED, Outcome: wire.Outcome_OUTCOME_NODE_FAILURE}}
	})
	w.pass(time.Second)
	if status := w.status(job1); status.Ended == 0 || !jobspec.MayHaveRun(status) {
		t.Errorf("status = %v", status)
	}
}

func TestAScriptMayRunOnTheNodeThatReplacesItsFirst(t *testing.T) {
	w, script := withStubborn(t)
	w.arm(tenSeconds, 1)
	w.pass(100 * time.Millisecond)
	w.setDown(0, true)
	w.pass(100 * time.Millisecond)
	w.letGo()
	w.pass(3 * time.Second)
	w.wantRunning(job1, "n1")
	script.end(w, wire.Outcome_OUTCOME_NODE_FAILURE)
	w.pass(time.Second)
	if status := w.status(job1); status.Ended == 0 || !jobspec.MayHaveRun(status) {
		t.Errorf("status = %v", status)
	}
}
