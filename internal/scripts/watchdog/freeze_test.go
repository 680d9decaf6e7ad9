package watchdog

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"tutti/internal/contract/wire"
)

func TestAShellWithJobControlDoesNotNoticeAFreeze(t *testing.T) {
	const shells = 4
	// Each shell waits for the one CPU that it shares with its command, which would so stop first.
	r := newRig(t, `#!/bin/bash
		taskset -pc $(taskset -pc $$ | grep -o '[0-9]*$') $$
		for i in 1 2 3 4; do
			setsid -w chrt --batch 0 bash -c 'set -m; sh -c "echo \$\$ >>pids; until [ -e end ]; do :; done"; echo $? >>codes' &
		done; wait`)
	r.order.Fence = int64(Now().Add(5 * time.Second))
	r.scripts.Start(r.order)
	r.await(func(s *wire.ShareState) bool { return s.FrozenAt != 0 })
	r.renew(time.Hour, 0)
	r.pids(shells)
	r.write("end", "")
	r.awaitEnd(wire.Outcome_OUTCOME_COMPLETED)
	if codes := r.file("codes"); codes != strings.Repeat("0\n", shells) {
		t.Errorf("the shells' commands ended with %q", codes)
	}
}

const hastyWord = "hasty"

// freezeInHaste gives a shell no time to stop, as if it were starved, and prints whether it may have noticed.
func freezeInHaste(options string) error {
	shell := exec.Command("bash", "-c", "set "+options+"; sleep 60; true")
	if err := errors.Join(becomeSubreaper(), shell.Start()); err != nil {
		return err
	}
	for len(glimpse()) < 2 || !glimpse()[1].isNamed("sleep") || stateOf(shell.Process.Pid) != "S" {
		time.Sleep(killRetry)
	}
	var all tree
	all.stopInOrder(0)
	fmt.Print(all.noticed)
	all.kill()
	return nil
}

func TestAFreezeKnowsWhetherAShellThatWasSlowToStopMayHaveNoticed(t *testing.T) {
	for options, want := range map[string]string{"+m": "false", "-m": "true"} {
		freezer := exec.Command(os.Args[0], hastyWord, options)
		freezer.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
		if got, err := freezer.Output(); err != nil || string(got) != want {
			t.Errorf("with %s: %q, %v", options, got, err)
		}
	}
}
