package fleet

import (
	"slices"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

// standsBy reports whether a run goes on, with a share that can still run its script's commands.
func (w *world) standsBy(id RunID) bool {
	r := w.fleet.runs[id]
	return !r.decided() && slices.ContainsFunc(r.shares, func(s *share) bool { return s != r.lead && !s.row.Kept && !s.row.Stopped })
}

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
	if status := w.status(job1); !w.standsBy(job1) {
		t.Errorf("its other node did not wait: %v", status)
	}
	script.end(w, wire.Outcome_OUTCOME_COMPLETED)
	w.pass(time.Second)
	w.wantEnded(job1, wire.Outcome_OUTCOME_COMPLETED)
}

// thawable is a script that goes on at its first renewal.
type thawable struct {
	*stubborn
	renewed bool
}

func (s *thawable) Renew(*wire.Renewal) { s.renewed = true }

func TestAScriptIsThawedOnlyOnceItsOtherNodesHaveBeen(t *testing.T) {
	w, script := newWorld(t, newCluster(2, 2, 1)), &thawable{stubborn: &stubborn{}}
	lead := w.hosts[0]
	w.cut(lead)
	lead.agent = agent.New(lead.env, w.cluster, lead.number, script)
	w.connect(lead)
	w.pass(time.Second)
	w.launch(job1, &wire.Task{Limit: int64(time.Hour), Script: &tuttiv1.Script{Text: "true"}, Runtime: int64(time.Hour)}, 4)
	w.pass(time.Second)
	w.do(func(f *Fleet) { f.SetLinked(false) })
	w.cut(w.hosts[0])
	w.cut(w.hosts[1])
	w.pass(30 * time.Minute)
	script.renewed = false
	script.news = append(script.news, &wire.ShareState{Share: script.share, Phase: wire.ShareState_PHASE_RUNNING, Ran: true, FrozenAt: int64(lead.env.Time)})
	w.do(func(f *Fleet) { f.SetLinked(true) })
	w.connect(lead)
	w.pass(100 * time.Second)
	if script.renewed {
		t.Error("its limit runs on while its tasks are frozen")
	}
	w.connect(w.hosts[1])
	w.pass(time.Second)
	if !script.renewed {
		t.Error("it is still frozen")
	}
}
