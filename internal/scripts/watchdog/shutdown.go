package watchdog

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scripts/step"
)

// notifyShutdown returns a channel for the signals that tell this process to stop, and a
// function that reports whether one was ever sent, even if it has yet to reach the channel.
//
// A machine that shuts down signals all its processes at once. A script can then exit, with
// any code, before Go has passed on the signal that says that the exit is not its own doing.
func notifyShutdown(signals ...os.Signal) (told <-chan os.Signal, wasTold func() bool) {
	each, sent := make(chan os.Signal, 1), make(chan os.Signal, 1)
	signal.Notify(each, signals...)
	signal.Notify(sent, signals...)
	return each, func() bool {
		flushSignals()
		return len(sent) > 0
	}
}

// flushSignals returns once the signals that have been sent to this process are in their channels.
// The kernel and Go both deliver the lowest number first, and a thread handles one at a time. So a
// higher signal comes back after any that was pending, or that its thread had begun to handle.
func flushSignals() {
	const probe = syscall.SIGWINCH
	echo := make(chan os.Signal, 1)
	signal.Notify(echo, probe)
	defer signal.Stop(echo)
	await := func(unsent error) {
		if unsent == nil {
			select {
			case <-echo:
			case <-time.After(longestNap): // The thread has ended.
			}
		}
	}
	await(syscall.Kill(os.Getpid(), probe))
	threads, _ := os.ReadDir("/proc/self/task") // The first probe covers all but a few microseconds.
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		await(syscall.Tgkill(os.Getpid(), id, probe))
	}
}

// awaitStopping gives a watchdog time to heed the signal that its supervisor has had too, if its
// machine is shutting down. The step's caller must not then be told that its tasks are done.
func awaitStopping(mark string) {
	for deadline := Now().Add(core.KillGrace); !step.Stopping(mark) && Now() < deadline; {
		time.Sleep(killRetry)
	}
}

// Running returns the orders of the scripts in dir that have not ended. It changes nothing.
func Running(dir string) (orders []*wire.StartShare) {
	if Recorded(dir) == nil {
		return nil
	}
	dir, _ = filepath.EvalSymlinks(dir)
	anyWatchdog(func(f folder) bool {
		if filepath.Dir(string(f)) != dir {
			return false
		}
		if spec, err := f.spec(); err == nil && f.report(spec.Order.Share).State.Phase != wire.ShareState_PHASE_ENDED {
			orders = append(orders, spec.Order)
		}
		return false
	})
	return orders
}

// Homes returns the folders in which the scripts on this machine are recorded.
func Homes() (dirs []string) {
	anyWatchdog(func(f folder) bool {
		dirs = append(dirs, filepath.Dir(string(f)))
		return false
	})
	slices.Sort(dirs)
	return slices.Compact(dirs)
}

// Recorded returns the names of the scripts that are recorded in dir.
func Recorded(dir string) (names []string) {
	entries, _ := os.ReadDir(dir) // An agent that has never run has no folder.
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}

// StopAll ends the scripts that are recorded in dir, whose agent must not be
// running, and waits for them. The next agent reports that their node failed.
func StopAll(dir string) error { return StopAllBut(dir, nil) }

// StopAllBut is StopAll, but spares the scripts that have some names in dir.
func StopAllBut(dir string, spared []string) error {
	return stopAll(dir, spared, &wire.ShareState{Downed: true}, wire.Outcome_OUTCOME_NODE_FAILURE)
}

// StopAllWithGrace is StopAll, but each script has its job's grace, and services are stopped last.
func StopAllWithGrace(dir string) error {
	return stopAll(dir, nil, &wire.ShareState{Downed: true}, wire.Outcome_OUTCOME_REQUEUED)
}

// stopAll leaves a note of the stop with each script.
func stopAll(dir string, spared []string, note *wire.ShareState, outcome wire.Outcome) error {
	if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	s, err := openReadable(dir, nil)
	if err != nil {
		return err
	}
	defer s.Close()
	left := slices.DeleteFunc(slices.Clone(s.adopted), func(order *wire.StartShare) bool {
		return slices.Contains(spared, filepath.Base(string(s.handles[order.Share].folder)))
	})
	var grace time.Duration
	for _, order := range left {
		w := s.handles[order.Share]
		if state := w.read().State; state.Phase != wire.ShareState_PHASE_ENDED || state.Outcome == wire.Outcome_OUTCOME_COMPLETED {
			if note.Outcome = 0; state.Outcome == 0 { // No scheduler has asked for this stop.
				note.Outcome = outcome
			}
			_ = w.folder.write(stoppedFile, note, true) // Without it, the job uses up a try.
			defer w.folder.awaitClerk(Now().Add(core.KillGrace))
		}
		if jobspec.Foreseen(outcome) {
			grace = max(grace, time.Duration(order.Task.GetGrace()))
		}
		s.Kill(&wire.KillShare{Share: order.Share, Outcome: outcome, Deferred: jobspec.Foreseen(outcome)})
	}
	timeout := time.After(3*core.KillGrace + grace)
	for len(left) > 0 {
		select {
		case <-timeout:
			return errors.Join(s.damage, fmt.Errorf("the script of job %d could not be stopped; see %s", left[0].Job, dir))
		case <-s.posted:
		}
		for _, state := range s.takeNews() {
			left = slices.DeleteFunc(left, func(order *wire.StartShare) bool {
				return order.Share == state.Share && state.Phase == wire.ShareState_PHASE_ENDED
			})
		}
	}
	return s.damage
}
