package watchdog

import (
	"os/exec"
	"testing"
	"time"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/jobenv"
)

func TestWhatAJobHasStartedBySSHEndsWithIt(t *testing.T) {
	r := newRig(t, "")
	r.order.Task.Script, r.order.Setting = nil, &wire.Setting{Host: "node.invalid"}
	r.scripts.Start(r.order)
	r.await(func(s *wire.ShareState) bool { return s.Ran })
	login := func(mark string) int { // The test plays sshd.
		cmd := exec.CommandContext(t.Context(), "sleep", "600")
		cmd.Env = []string{mark}
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = cmd.Wait() })
		r.eventually("it has begun", func() bool { return hasInEnvironment(cmd.Process.Pid, mark) })
		return cmd.Process.Pid
	}
	own, other := login(jobenv.LoginMark(r.order)), login(jobenv.LoginMark(r.order)+"0")
	if r.shutDown(); r.alive(own) || !r.alive(other) {
		t.Errorf("the job's own is alive: %v, and another's: %v", r.alive(own), r.alive(other))
	}
}

func TestWhatAJobHasStartedBySSHHasItsGrace(t *testing.T) {
	r := newRig(t, "")
	r.order.Task.Script, r.order.Setting = nil, &wire.Setting{Host: "node.invalid"}
	r.order.Job, r.order.Task.Grace = r.order.Job+1, new(int64(time.Hour))
	r.scripts.Start(r.order)
	r.await(func(s *wire.ShareState) bool { return s.Ran })
	login := exec.CommandContext(t.Context(), "sh", "-c", `trap 'trap "" TERM; sleep 7; echo > saved; exit' TERM; echo > up; while :; do sleep 0.1; done`)
	login.Dir, login.Env = r.work, []string{jobenv.LoginMark(r.order)}
	if err := login.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = login.Wait() })
	r.eventually("it has begun", func() bool { return r.file("up") != "" })
	r.scripts.Kill(&wire.KillShare{Share: r.order.Share, Outcome: wire.Outcome_OUTCOME_CANCELLED})
	if r.awaitEnd(wire.Outcome_OUTCOME_CANCELLED); r.file("saved") == "" {
		t.Error("it had no time to save")
	}
}
