package fleet

import (
	"fmt"
	"math"
	"testing"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scheduling/jobspec"
)

// reboot restarts the script's machine, whose clock begins again. The script had completed after running for so long.
func (s *stubborn) reboot(w *world, ran time.Duration) {
	const uptime = time.Second
	h := w.hosts[0]
	h.ahead = uptime - time.Duration(w.now)
	h.env.Time = w.now.Add(h.ahead)
	h.agent = agent.New(h.env, w.cluster, h.number, &rebooted{stubborn{share: s.share, news: []*wire.ShareState{{
		Share: s.share, Phase: wire.ShareState_PHASE_ENDED, Ran: true,
		Started: int64(uptime - ran), Ended: int64(uptime), Outcome: wire.Outcome_OUTCOME_COMPLETED,
	}}}})
	w.connect(h)
}

// The script runs for 3 s, and its machine is back 5 s later. So its start is negative on the new clock.
func TestAScriptThatEndedBeforeARebootIsChargedOnceInFull(t *testing.T) {
	for bits := range 16 {
		piece, heard, newLeader, spread := bits&1 != 0, bits&2 != 0, bits&4 != 0, bits&8 != 0
		t.Run(fmt.Sprintf("piece %v, start heard %v, new leader %v, two agents %v", piece, heard, newLeader, spread), func(t *testing.T) {
			w, script := withStubborn(t)
			w.pass(time.Hour)
			nodes, start := int32(4), w.now
			if !spread {
				nodes = 2
				w.cut(w.hosts[1])
			}
			if piece {
				start = w.arm(tenSeconds, nodes)
				w.pass(100 * time.Millisecond)
				w.letGo()
			} else {
				w.launch(job1, tenSeconds, nodes)
			}
			if !heard {
				w.after(1500*time.Microsecond, func() { w.cut(w.hosts[0]) })
			}
			w.pass(start.Add(time.Second).Sub(w.now))
			w.cut(w.hosts[0])
			w.pass(7 * time.Second)
			if newLeader {
				w.failOver()
			}
			script.reboot(w, 3*time.Second)
			w.connectAll()
			w.pass(1500 * time.Microsecond)
			// The next leader hears of the end again, since the order to forget it is lost.
			w.failOver()
			w.connectAll()
			w.pass(time.Second)

			w.wantEnded(job1, wire.Outcome_OUTCOME_COMPLETED)
			if shown := core.Time(w.status(job1).Started); shown < start || shown > w.now {
				t.Errorf("the start is shown %v after the true one", shown.Sub(start))
			}
			want := 2.0 * 3
			if spread {
				want += 2 * 8 // Those nodes stood by until they were told to stop.
			}
			if got := jobspec.Used(nodes, w.status(job1)); math.Abs(got-want) > 0.2 {
				t.Errorf("it is charged %v node-seconds, want %v", got, want)
			}
		})
	}
}

func TestAnExitThatWasHeardOutlastsAnOldDisk(t *testing.T) {
	for _, away := range []time.Duration{5 * time.Second, 5 * time.Minute} {
		w := newWorld(t, newCluster(1, 1, 1))
		actors := withActors(w)
		start := plot{limit: time.Hour, exit: 3 * time.Second}.begin(w, actors)
		actors[0].grace = time.Hour
		w.pass(4 * time.Second)
		h, state := w.hosts[0], actors[0].state
		w.cut(h)
		w.pass(away)
		w.failOver()
		died := state.Started + int64(time.Second)
		h.agent = agent.New(h.env, w.cluster, h.number, &rebooted{stubborn{share: state.Share, news: []*wire.ShareState{{
			Share: state.Share, Phase: wire.ShareState_PHASE_ENDED, Ran: true, Started: state.Started, Stopped: died, Ended: died, Outcome: nodeFailure,
		}}}})
		w.connectAll()
		w.pass(5 * time.Second)
		if got := w.status(job1); got.Outcome != completed || core.Time(got.ScriptEnded).Sub(start) < 3*time.Second {
			t.Errorf("after %v, it is %v", away, got)
		}
	}
}

// The agent that comes back has the script's end, or finds nothing of it.
func TestAScriptsWaitForItsTunnelsIsFreeThoughItsAgentRestarts(t *testing.T) {
	for _, outcome := range []wire.Outcome{completed, nodeFailure} {
		w := newWorld(t, newCluster(1, 1, 1))
		actors := withActors(w)
		plot{limit: time.Hour, exit: 3 * time.Second}.begin(w, actors)
		w.fleet.Run(job1).row.Task.Abroad, actors[0].grace = true, time.Hour
		w.pass(30 * time.Second)
		actors[0].tell(func(*wire.ShareState) {}) // It is still in touch.
		w.pass(time.Second)
		h, state := w.hosts[0], actors[0].state
		w.cut(h)
		h.agent = agent.New(h.env, w.cluster, h.number, &rebooted{stubborn{share: state.Share, news: []*wire.ShareState{{
			Share: state.Share, Phase: wire.ShareState_PHASE_ENDED, Ran: true, Started: state.Started, Stopped: state.Stopped, Ended: state.Stopped,
			Outcome: outcome, Inferred: outcome == nodeFailure,
		}}}})
		w.connectAll()
		w.pass(5 * time.Second)
		w.wantEnded(job1, completed)
		if got := jobspec.Used(1, w.status(job1)); math.Abs(got-3) > 0.2 {
			t.Errorf("with an account of %v, it is charged %v node-seconds", outcome, got)
		}
	}
}
