package watchdog

import (
	"syscall"
	"testing"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/lineage"
)

// awaitSpare returns the supervisor that the rig's endpoint has started ahead.
func (r *rig) awaitSpare() (spare int) {
	r.eventually("a supervisor waits", func() bool {
		below, _ := lineage.Below(r.watchdogPid())
		for _, pid := range below {
			if awaitsLaunch(pid) {
				spare = pid
			}
		}
		return spare != 0
	})
	return spare
}

func TestAFirstStepHasTheSupervisorThatWaitsUnlessThatHasGone(t *testing.T) {
	t.Parallel()
	for name, signal := range map[string]syscall.Signal{"waits": 0, "killed": syscall.SIGKILL, "terminated": syscall.SIGTERM} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, "")
			endpoint := r.standBy()
			spare, killed := r.awaitSpare(), signal != 0
			if killed {
				r.send(signal, spare)
				r.eventually("it has gone", func() bool { return !r.alive(spare) })
			}
			link := r.launch(endpoint, "/bin/sh", "-c", "echo $PPID >pids")
			for news := (&wire.FromTasks{}); !news.GetDone(); {
				if err := link.Receive(news); err != nil || news.GetExitCode() != 0 || news.GetRefusal() != "" {
					t.Fatalf("the step gave %v, %v", news, err)
				}
			}
			if above := r.pids(1)[0]; (above == spare) == killed {
				t.Errorf("the task ran below %d. The supervisor that waited was %d, and was killed: %v", above, spare, killed)
			}
		})
	}
}
