package watchdog

import (
	"errors"
	"os/exec"
	"testing"
	"time"

	"tutti/internal/contract/knownbug"
	"tutti/internal/contract/wire"
)

func TestKnownAScriptThatWakesPastItsFenceRunsUntilItsWatchdogDoes(t *testing.T) {
	r := newRig(t, ticking)
	r.pauseWatchdogOverItsFence(func() { r.scripts.Close() })
	var wrong error
	for before, end := r.ticks(), Now().Add(patience); wrong == nil && Now() < end; time.Sleep(killRetry) {
		if r.ticks() > before {
			wrong = errors.New("it went on writing")
		}
	}
	knownbug.Expect(t, "E3: a machine that wakes past its fence", wrong)
}

func TestKnownWhatAScriptStartsThroughAServerOutlivesIt(t *testing.T) {
	r := newRig(t, "echo > asked; "+awaitsEnd)
	r.scripts.Start(r.order)
	r.eventually("it has asked", func() bool { return r.file("asked") != "" })
	login := exec.CommandContext(t.Context(), "sleep", "600") // The test plays sshd.
	if err := login.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = login.Wait() })
	r.write("end", "")
	var wrong error
	if end := r.awaitEnd(wire.Outcome_OUTCOME_COMPLETED); r.alive(login.Process.Pid) && end.Unfit == "" {
		wrong = errors.New("its node is free, and the command runs on")
	}
	knownbug.Expect(t, "E5: what a script starts by ssh", wrong)
}

func TestKnownAnotherProgramCanTakeAScriptsPort(t *testing.T) {
	_, port := startUnbound(t)
	var wrong error
	for end := Now().Add(patience); wrong == nil && Now() < end; time.Sleep(killRetry) {
		if isFree(port) {
			wrong = errors.New("another program could bind it")
		}
	}
	knownbug.Expect(t, "E51: another program takes TUTTI_PORT", wrong)
}
