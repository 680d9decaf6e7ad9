package watchdog

import (
	"os"
	"os/signal"
	"strconv"
	"syscall"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/scripts/step"
)

// shutDown is the detail of a script whose watchdog was signalled.
const shutDown = "its node was shut down, or its watchdog was told to stop"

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
