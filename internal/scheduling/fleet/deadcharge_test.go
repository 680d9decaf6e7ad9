package fleet

import (
	"testing"
	"time"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scheduling/jobspec"
)

// outlastedByItsScript has a script run for 7 s on two machines, the second of which falls silent after 2.
func outlastedByItsScript(t *testing.T) *world {
	t.Helper()
	w, script := newWorld(t, newCluster(2, 2, 1)), &unheard{}
	lead := w.hosts[0]
	w.cut(lead)
	lead.agent = agent.New(lead.env, w.cluster, lead.number, script)
	w.connect(lead)
	w.pass(time.Second)
	w.launch(job1, tenSeconds, 4)
	w.pass(2 * time.Second)
	w.do(func(f *Fleet) { f.send(&f.agents[1], &wire.ToAgent{Body: &wire.ToAgent_ReadClock{}}) })
	w.pass(10 * time.Millisecond)
	w.cut(w.hosts[1])
	w.pass(5 * time.Second)
	script.ranFor(w, 7*time.Second)
	return w
}

func TestAMachineThatDiesJustBeforeItsScriptEndsIsChargedToItsLastWord(t *testing.T) {
	w := outlastedByItsScript(t)
	w.pass(5 * time.Minute)
	if used := jobspec.Used(4, w.status(job1)); used < 17.5 || used > 18.5 {
		t.Errorf("two nodes ran for 7 s and two for 2, and the charge is %v", used)
	}
	// It was only cut off.
	w.connectAll()
	w.pass(10 * time.Second)
	if used := jobspec.Used(4, w.status(job1)); used < 4*7-0.1 {
		t.Errorf("after its return, the job is charged only %v", used)
	}
}

func TestADeadMachineThatBootsAgainIsStillChargedToItsLastWord(t *testing.T) {
	for _, away := range []time.Duration{time.Minute, 5 * time.Minute} {
		for _, remembers := range []bool{false, true} {
			w := outlastedByItsScript(t)
			h, share := w.hosts[1], w.fleet.sharesOn(&w.fleet.agents[1])[0].row.Id
			w.pass(away)
			if w.restart(h); remembers {
				now := w.now.Add(h.ahead)
				h.agent = agent.New(h.env, w.cluster, h.number, &rebooted{stubborn{share: share, news: []*wire.ShareState{{
					Share: share, Phase: wire.ShareState_PHASE_ENDED, Ran: true, Inferred: true, Outcome: nodeFailure,
					Started: int64(now.Add(-2 * time.Second)), Stopped: int64(now), Ended: int64(now),
				}}}})
			}
			w.connectAll()
			w.pass(5 * time.Minute)
			if used := jobspec.Used(4, w.status(job1)); used < 17.5 || used > 18.5 {
				t.Errorf("back after %v, with its record: %v, it is charged %.1f node-seconds, and not 18", away, remembers, used)
			}
		}
	}
}
