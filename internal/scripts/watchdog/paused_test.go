package watchdog

import (
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

func TestAScriptThatExitsWhileItsWatchdogIsPausedEndsAsItExited(t *testing.T) {
	const term = 4 * time.Second
	for _, due := range []string{"limit", "lease", "kill"} {
		t.Run(due, func(t *testing.T) {
			r := newRig(t, "echo $$ >pids; until [ -e end ]; do sleep 0.02; done")
			// The watchdog hears of the exit and of what is due in either order.
			for try, shown := uint64(1), 0; shown < 3; try++ {
				r.order = proto.CloneOf(r.order)
				r.order.Share, r.state, r.work = try, &wire.ShareState{}, t.TempDir()
				r.order.Task.Script.Dir, r.order.Window.Opens, r.order.Window.Closes = r.work, int64(Now()), int64(Now().Add(patience))
				overdue := core.Time(r.order.Window.Opens)
				switch due {
				case "limit":
					r.order.Task.Limit = int64(term)
				case "lease":
					r.order.Lease = int64(term)
				}
				r.scripts.Start(r.order)
				state := r.await(func(s *wire.ShareState) bool { return s.Ran || s.Phase == wire.ShareState_PHASE_ENDED })
				watchdog := r.watchdogPid()
				r.send(syscall.SIGSTOP, watchdog)
				r.eventually("the watchdog has stopped", func() bool { return stateOf(watchdog) == "T" || !r.alive(watchdog) })
				if due != "kill" && Now() >= overdue.Add(term) {
					r.send(syscall.SIGCONT, watchdog) // The machine was too busy to pause it in time.
					continue
				}
				script := r.pids(1)[0]
				r.write("end", "")
				r.eventually("the script has exited", func() bool { return !r.alive(script) })
				if due == "kill" {
					r.kill()
					overdue = Now().Add(longestNap)
				} else {
					overdue = core.Time(state.Started).Add(term)
				}
				time.Sleep(overdue.Sub(Now()))
				r.send(syscall.SIGCONT, watchdog)
				r.awaitEnd(wire.Outcome_OUTCOME_COMPLETED)
				shown++
			}
		})
	}
}

func TestAPausedWatchdogIsSaidToHaveStalled(t *testing.T) {
	r := newRig(t, "sleep 600")
	r.scripts.Start(r.order)
	r.await(func(s *wire.ShareState) bool { return s.Ran })
	f, watchdog := r.scripts.handles[r.order.Share].folder, r.watchdogPid()
	r.eventually("it has shown a sign of life", func() bool { return f.lastHeartbeat() != 0 })
	r.send(syscall.SIGSTOP, watchdog)
	defer r.send(syscall.SIGCONT, watchdog)
	r.eventually("the watchdog has stopped", func() bool { return stateOf(watchdog) == "T" })
	last := r.scripts.handles[r.order.Share].lastSign
	r.await(func(s *wire.ShareState) bool { return s.Stalled == int64(last()) })
	if took := Now().Sub(last()); took > agent.StallTold+time.Second {
		t.Errorf("the stall went untold for %v", took)
	}
	r.scripts.Close()
	r.open()
	if news := r.scripts.News(); len(news) == 0 || news[0].Stalled == 0 {
		t.Errorf("a new agent first hears %v", news)
	}
	r.send(syscall.SIGCONT, watchdog)
	r.await(func(s *wire.ShareState) bool { return s.Ran && s.Stalled == 0 })
}

func TestAnExitIsToldAndStandsWhileItsLeftoversHaveTheirGrace(t *testing.T) {
	r := newRig(t, "trap '' TERM; sleep 600 & exit 3")
	r.scripts.Start(r.order)
	told := r.await(func(s *wire.ShareState) bool { return s.Stopped != 0 })
	if told.Phase != wire.ShareState_PHASE_RUNNING || told.Outcome != wire.Outcome_OUTCOME_FAILED || told.ExitCode != 3 || told.Killed {
		t.Fatalf("the agent hears %v", told)
	}
	r.send(syscall.SIGKILL, r.watchdogPid())
	if end := r.awaitEnd(wire.Outcome_OUTCOME_FAILED); end.ExitCode != 3 || end.Stopped != told.Stopped {
		t.Errorf("it ended with %v", end)
	}
}
