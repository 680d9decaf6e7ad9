package fleet

import (
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
)

func TestANodeThatStandsByOutwaitsAScriptThatIsThawedLater(t *testing.T) {
	w, script := withStubborn(t)
	w.launch(job1, &wire.Task{Limit: int64(usualFence + 30*time.Second), Script: &tuttiv1.Script{Text: "true"}, Runtime: int64(time.Hour)}, 4)
	w.pass(time.Second)
	w.do(func(f *Fleet) { f.SetLinked(false) })
	w.cut(w.hosts[0])
	w.cut(w.hosts[1])
	w.pass(30 * time.Minute)
	w.do(func(f *Fleet) { f.SetLinked(true) })
	w.connect(w.hosts[1])
	// The script stays frozen, with 30 s in hand.
	w.pass(100 * time.Second)
	w.connect(w.hosts[0])
	w.pass(20 * time.Second)
	if status := w.status(job1); status.Outcome != wire.Outcome_OUTCOME_UNSPECIFIED || w.fleet.runs[job1].size() != 2 {
		t.Errorf("its other node did not wait: %v", status)
	}
	script.end(w, wire.Outcome_OUTCOME_COMPLETED)
	w.pass(time.Second)
	w.wantEnded(job1, wire.Outcome_OUTCOME_COMPLETED)
}
