package watchdog

import (
	"syscall"
	"testing"
	"time"

	"tutti/internal/contract/wire"
)

func TestAFrozenScriptThatKeepsBeingLetGoIsKilled(t *testing.T) {
	r := newRig(t, ticking)
	r.scripts.cgroup = "" // A control group's freeze holds.
	pids := r.startFenced(4 * time.Second)
	r.awaitFreeze()
	r.eventually("it is killed", func() bool {
		for _, pid := range pids {
			if r.alive(pid) {
				r.send(syscall.SIGCONT, pid)
			}
		}
		return !r.alive(pids[0]) && !r.alive(pids[1])
	})
	r.awaitEnd(wire.Outcome_OUTCOME_NODE_FAILURE)
}

func TestAFrozenScriptOutlastsOneSIGCONT(t *testing.T) {
	r := newRig(t, ticking)
	pids := r.startFenced(4 * time.Second)
	r.awaitFreeze()
	r.send(syscall.SIGCONT, pids...)
	r.awaitFreeze()
	r.write("end", "")
	r.renew(time.Hour, time.Hour)
	r.awaitEnd(wire.Outcome_OUTCOME_COMPLETED)
}
