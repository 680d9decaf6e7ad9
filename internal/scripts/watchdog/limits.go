package watchdog

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/step"
)

// limitWord makes the watchdog verb take on some limits, and turn into a task.
const limitWord = "limit"

// shareLimits takes on the tasks' limits, for them to inherit, until it is told to stop. If the
// supervisor could not work under them, it returns what makes a task's command take them on by itself.
func shareLimits(launch *wire.Launch) (wrap func(*exec.Cmd), stop func()) {
	own, theirs := jobenv.CurrentLimits(), jobenv.Limits(launch.Limits)
	needed := jobenv.Limits{
		syscall.RLIMIT_AS: own[syscall.RLIMIT_AS], syscall.RLIMIT_DATA: own[syscall.RLIMIT_DATA],
		syscall.RLIMIT_NOFILE: uint64(step.FilesFor(len(launch.Tasks))),
	}
	for resource, least := range needed {
		if limit, given := theirs[resource]; given && limit < least {
			text, _ := json.Marshal(theirs) // It has only numbers.
			return func(cmd *exec.Cmd) {
				self := step.Self(slices.Concat([]string{"watchdog", limitWord, string(text), cmd.Path}, cmd.Args)...)
				cmd.Path, cmd.Args = self.Path, self.Args
			}, func() {}
		}
	}
	theirs.Apply()
	return func(*exec.Cmd) {}, own.Apply
}

// execTask never returns.
func execTask(limits, path string, args []string) {
	var theirs jobenv.Limits
	err := json.Unmarshal([]byte(limits), &theirs)
	if err == nil {
		// It is a thread's own, and only this thread will be left.
		err = unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(syscall.SIGKILL), 0, 0, 0)
	}
	if err == nil {
		resetSignals()
		err = theirs.Exec(path, args, os.Environ())
	}
	fmt.Fprintf(os.Stderr, "tutti: cannot run %s: %v\n", path, err)
	os.Exit(step.NotStarted)
}
