package watchdog

import (
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/watch"
)

// noting is a script that notes each of two signals, under a name.
func noting(name string) string {
	return "trap 'echo " + name + " >>got' USR1; trap 'echo " + name + " >>last' USR2; echo $$ >>pids; while :; do sleep 0.02; done"
}

func toScript(number syscall.Signal) *tuttiv1.Signal {
	return &tuttiv1.Signal{Number: int32(number), Target: tuttiv1.Signal_TARGET_SCRIPT}
}

func TestASignalIsDeliveredOnceHoweverOftenItIsPassedOn(t *testing.T) {
	r := newRig(t, noting("script"))
	r.scripts.Start(r.order)
	r.pids(1)
	sent := jobspec.WithSignal(nil, toScript(syscall.SIGUSR1))
	r.scripts.Signal(&wire.SignalShare{Share: r.order.Share, Signals: sent})
	r.eventually("the signal comes", func() bool { return r.file("got") != "" })
	r.scripts.Close()
	r.open()
	r.scripts.Signal(&wire.SignalShare{Share: r.order.Share, Signals: sent})
	r.scripts.Signal(&wire.SignalShare{Share: r.order.Share, Signals: jobspec.WithSignal(sent, toScript(syscall.SIGUSR2))})
	r.eventually("the next signal comes", func() bool { return r.file("last") != "" })
	if got := r.file("got"); got != "script\n" {
		t.Errorf("the first signal was noted as %q", got)
	}
}

func TestAScriptIsFoundBeforeItsWatchdogHasReportedItsStart(t *testing.T) {
	r := newRig(t, noting("script"))
	r.scripts.Start(r.order)
	script := r.pids(1)[0]
	now := r.scripts.handles[r.order.Share].read()
	before := &rows.WatchdogReport{Pid: now.Pid, PidStart: now.PidStart, State: &wire.ShareState{Phase: wire.ShareState_PHASE_WAITING}}
	if first, running := firstProcess(before); !running || first.pid != script {
		t.Errorf("found process %d, running %v, want %d", first.pid, running, script)
	}
}

func TestTheWarningComesBeforeTheLimitWithoutAnAgent(t *testing.T) {
	for name, c := range map[string]struct{ before, want time.Duration }{
		"in time":               {time.Hour - 3*time.Second, 3 * time.Second},
		"longer than the limit": {2 * time.Hour, watch.SoonestWarning},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, "trap 'date +%s%N >got' USR1; echo $$ >pids; while :; do sleep 0.02; done")
			r.order.Task.Script.Warning = &tuttiv1.Warning{Signal: toScript(syscall.SIGUSR1), Before: c.before.Seconds()}
			began := time.Now()
			r.scripts.Start(r.order)
			r.pids(1)
			r.scripts.Close()
			r.eventually("the warning comes", func() bool { return strings.HasSuffix(r.file("got"), "\n") })
			if at, _ := strconv.ParseInt(strings.TrimSpace(r.file("got")), 10, 64); time.Unix(0, at).Sub(began) < c.want {
				t.Errorf("the warning came after %v, want %v", time.Unix(0, at).Sub(began), c.want)
			}
		})
	}
}

func TestAScriptThatItsOwnerHasStoppedHasItsGrace(t *testing.T) {
	r := newRig(t, "trap 'echo > saved; exit' TERM; echo $$ >pids; while :; do sleep 0.02; done")
	r.scripts.Start(r.order)
	script := r.pids(1)[0]
	r.scripts.Signal(&wire.SignalShare{Share: r.order.Share, Signals: jobspec.WithSignal(nil, toScript(syscall.SIGSTOP))})
	r.eventually("it has stopped", func() bool { return stateOf(script) == "T" })
	r.scripts.Kill(&wire.KillShare{Share: r.order.Share, Outcome: wire.Outcome_OUTCOME_CANCELLED})
	if r.awaitEnd(wire.Outcome_OUTCOME_CANCELLED); r.file("saved") == "" {
		t.Error("its trap never ran")
	}
}

func TestAScriptThatHasBeenStoppedStillHasItsGrace(t *testing.T) {
	r := newRig(t, "trap 'echo > saved; exit' TERM; echo $$ > stopped; kill -STOP $$; sleep 600")
	r.scripts.Start(r.order)
	r.eventually("it has stopped", func() bool {
		pid, err := strconv.Atoi(strings.TrimSpace(r.file("stopped")))
		return err == nil && stateOf(pid) == "T"
	})
	r.scripts.Kill(&wire.KillShare{Share: r.order.Share, Outcome: wire.Outcome_OUTCOME_CANCELLED})
	if r.awaitEnd(wire.Outcome_OUTCOME_CANCELLED); r.file("saved") == "" {
		t.Error("its handler never ran")
	}
}
