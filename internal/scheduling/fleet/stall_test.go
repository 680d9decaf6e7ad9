package fleet

import (
	"testing"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scheduling/jobspec"
)

func TestAScriptIsUnknownInTimeIfItsAgentHangsJustAfterItsWatchdog(t *testing.T) {
	w := newWorld(t, newCluster(1, 1, 1))
	actors := withActors(w)
	plot{limit: time.Hour}.begin(w, actors)
	w.pass(3 * time.Second)
	actors[0].stalled = true // Its script may end from now on.
	due := w.now.Add(core.SilenceShown)
	w.pass(agent.StallTold)
	w.do(func(f *Fleet) { f.readClock(&f.agents[0]) })
	w.pass(moment)
	w.cut(w.hosts[0])
	if w.pass(due.Sub(w.now)); jobspec.Unknown(w.status(job1), w.now) == nil {
		t.Error("it is running 5 s after its watchdog's last sign of life")
	}
}
