package watchdog

import (
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// ticking has a daemon that adds a line to a file until it is told to end.
const ticking = `trap 'echo saved >note' TERM
setsid sh -c 'echo $$ >>pids; until [ -e end ]; do echo >>ticks; sleep 0.02; done' &
echo $$ >>pids; until [ -e end ]; do sleep 0.02; done`

// startFenced starts the script, with a fence that it has time to get going before.
func (r *rig) startFenced(in time.Duration) []int {
	r.order.Fence = int64(Now().Add(in))
	r.scripts.Start(r.order)
	return r.pids(2)
}

func (r *rig) ticks() int { return strings.Count(r.file("ticks"), "\n") }

func (r *rig) awaitFreeze() {
	r.Helper()
	r.await(func(s *wire.ShareState) bool { return s.FrozenAt != 0 })
	r.eventually("it stands still", func() bool {
		before := r.ticks()
		time.Sleep(300 * time.Millisecond)
		return r.ticks() == before
	})
}

func (r *rig) renew(fence, overtime time.Duration) {
	r.scripts.Renew(&wire.Renewal{Share: r.order.Share, Fence: int64(Now().Add(fence)), Overtime: int64(overtime)})
}

func TestAScriptIsFrozenAtItsFenceAndGoesOnWhenItIsRenewed(t *testing.T) {
	r := newRig(t, ticking)
	r.order.Task.Limit = int64(6 * time.Second)
	r.startFenced(4 * time.Second)
	r.scripts.Close()
	r.open()
	r.awaitFreeze()
	frozen := r.ticks()
	r.renew(-time.Second, 0) // It was long on its way.
	time.Sleep(core.Time(r.state.Started+r.order.Task.Limit).Sub(Now()) + time.Second)
	if r.ticks() != frozen {
		t.Fatal("it ran past its fence")
	}
	if err := os.WriteFile(r.work+"/end", nil, 0o600); err != nil {
		t.Fatal(err)
	}
	thawed := Now()
	r.renew(time.Hour, time.Hour)
	if end := r.awaitEnd(wire.Outcome_OUTCOME_COMPLETED); end.FrozenAt != 0 || end.FrozenFor < int64(thawed)-r.order.Fence {
		t.Errorf("it ended with %v", end)
	}
}

func TestARenewedScriptIsNotFrozen(t *testing.T) {
	r := newRig(t, "sleep 5")
	r.order.Fence = int64(Now().Add(4 * time.Second))
	r.scripts.Start(r.order)
	r.renew(time.Hour, 0)
	if end := r.awaitEnd(wire.Outcome_OUTCOME_COMPLETED); end.FrozenFor != 0 {
		t.Errorf("it ended with %v", end)
	}
}

func TestAGraceEndsAtTheFenceAsThatIsLastRenewed(t *testing.T) {
	r := newRig(t, ticking)
	r.order.Task.Grace = new(int64(time.Hour))
	r.startFenced(5 * time.Second)
	r.kill()
	r.await(func(s *wire.ShareState) bool { return s.Stopped != 0 })
	fence := core.Time(r.order.Fence).Add(2 * time.Second)
	r.renew(fence.Sub(Now()), 0)
	if end := r.awaitEnd(wire.Outcome_OUTCOME_CANCELLED); core.Time(end.Ended) < fence {
		t.Errorf("it ended %v early", fence.Sub(core.Time(end.Ended)))
	}
}

func TestAFrozenScriptDiesWithoutRunningAgain(t *testing.T) {
	r := newRig(t, ticking)
	pids := r.startFenced(4 * time.Second)
	r.awaitFreeze()
	frozen := r.ticks()
	r.kill()
	r.awaitEnd(wire.Outcome_OUTCOME_CANCELLED)
	r.wantGone(pids)
	if r.ticks() != frozen || r.file("note") != "" {
		t.Error("it ran past its fence")
	}
}

func TestAMachineThatWakesPastItsFenceFreezesItsScript(t *testing.T) {
	r := newRig(t, ticking)
	machine := append(r.startFenced(4*time.Second), r.watchdogPid())
	signal := func(sig syscall.Signal) {
		for _, pid := range machine {
			if err := syscall.Kill(pid, sig); err != nil {
				t.Error(err)
			}
		}
	}
	signal(syscall.SIGSTOP)
	time.Sleep(core.Time(r.order.Fence).Sub(Now()) + time.Second)
	signal(syscall.SIGCONT)
	r.awaitFreeze()
	if r.state.FrozenAt != r.order.Fence {
		t.Errorf("it is %v, want it frozen as of its fence", r.state)
	}
}

func TestAScriptThatDiesWithItsWatchdogRanUntilThen(t *testing.T) {
	for name, rebooted := range map[string]bool{"same boot": false, "new boot": true} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, "echo $$ >pids; exec sleep 100")
			r.scripts.Start(r.order)
			started := core.Time(r.await(func(s *wire.ShareState) bool { return s.Ran }).Started)
			f, watchdog := r.scripts.handles[r.order.Share].folder, r.watchdogPid()
			r.eventually("it has run for a while", func() bool { return f.lastHeartbeat() > started.Add(time.Second) })
			r.scripts.Close()
			if err := syscall.Kill(watchdog, syscall.SIGKILL); err != nil {
				t.Fatal(err)
			}
			r.eventually("the watchdog is dead", func() bool { return !r.alive(watchdog) })
			lived := Now().Sub(started)
			if spec, err := f.spec(); rebooted && err == nil {
				spec.Boot = "another"
				_ = f.write(specFile, spec, false)
			}
			time.Sleep(2 * heartbeatEvery)
			r.open()
			// The agent's first inventory rests on this.
			news := r.scripts.News()
			end := news[len(news)-1]
			if end.Outcome != wire.Outcome_OUTCOME_NODE_FAILURE {
				t.Fatalf("the new agent first hears %v", end)
			}
			if ran := time.Duration(end.Ended - end.Started); ran < time.Second || ran > lived {
				t.Errorf("it lived for up to %v, and is said to have run for %v", lived, ran)
			}
		})
	}
}
