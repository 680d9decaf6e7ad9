package watchdog

import (
	"os/exec"
	"testing"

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
	if r.shutDown(); alive(own) || !alive(other) {
		t.Errorf("the job's own is alive: %v, and another's: %v", alive(own), alive(other))
	}
}
