package fleet

import (
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scheduling/jobspec"
)

func TestAJobHasNotTimedOutForTheTimeThatAnyOfItsNodesWasFrozen(t *testing.T) {
	t.Parallel()
	const limit = time.Minute
	for name, c := range map[string]struct {
		node     int
		frozenAt time.Duration
		want     wire.Outcome
	}{
		"the script waits for a frozen task":    {1, 20 * time.Second, nodeFailure},
		"a task waits for the frozen script":    {0, 20 * time.Second, nodeFailure},
		"a node is frozen only after the limit": {1, limit + 2*time.Second, timedOut},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, newCluster(2, 1, 1))
			actors := withActors(w)
			plot{limit: limit}.begin(w, actors)
			w.pass(time.Second)
			frozen := actors[c.node]
			actors[1].busy, frozen.fence.Overtime = true, 10*time.Second
			w.after(c.frozenAt, func() { frozen.tell(func(s *wire.ShareState) { s.FrozenAt = int64(frozen.now()) }) })
			w.cut(w.hosts[0])
			w.cut(w.hosts[1])
			w.pass(limit + 30*time.Second)
			if c.node == 0 {
				frozen.tell(func(s *wire.ShareState) { agent.Unfreeze(s, frozen.now()) })
				frozen.exit(0)
			}
			w.connect(frozen.host)
			w.pass(moment)
			w.connectAll()
			w.pass(time.Minute)
			if w.wantEnded(job1, c.want); c.want == nodeFailure && w.fate() != jobspec.RunsAgain {
				t.Errorf("it does not run again: %v", w.status(job1))
			}
		})
	}
}

func TestAFrozenScriptIsThawedOnceTheNodeThatItWaitsForHasLeft(t *testing.T) {
	t.Parallel()
	w, script := newWorld(t, newCluster(2, 1, 1)), &thawable{stubborn: &stubborn{}}
	lead, task := w.hosts[0], scriptFor(time.Hour)
	w.cut(lead)
	lead.agent = agent.New(lead.env, w.cluster, lead.number, script)
	w.connect(lead)
	w.pass(time.Second)
	task.OnNodeLoss, task.Runtime = tuttiv1.NodeLoss_NODE_LOSS_CONTINUE, int64(time.Hour)
	w.launch(job1, task, 2)
	w.pass(time.Second)
	w.cut(w.hosts[1])
	w.cut(lead)
	script.renewed = false
	script.news = append(script.news, &wire.ShareState{Share: script.share, Phase: wire.ShareState_PHASE_RUNNING, Ran: true, FrozenAt: int64(lead.env.Time)})
	w.connect(lead)
	if w.pass(nodeTimeout + 10*time.Second); !script.renewed || w.status(job1).Outcome != 0 {
		t.Errorf("it is still frozen: %v", w.status(job1))
	}
}
