// Package batchjob is what runs inside a Slurm job that a bridge has submitted: the pilot on
// the first node, with the script's watchdog below it, and a guard on every node. All of them
// run as the job's owner.
package batchjob

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"tutti/internal/scheduling/pilot"
	"tutti/internal/scripts/watchdog"
)

// Word is the program's verb for [Main].
const Word = "pilot"

// The roles that follow it. Each takes the folder in which the pilot keeps its script's record.
const (
	flyWord     = "run"
	guardWord   = "guard"
	cleanWord   = "clean"
	stageWord   = "stage"
	profileWord = "profile"
	// leftoversWord follows a guard's death.
	leftoversWord = "leftovers"
	// passWord is followed by the name or number of a signal, as in pass-USR1.
	passWord = "pass-"
)

const scriptMark = "# Tutti made this job."

// EmptyScript is that of each of a bridge's jobs that is never to start.
const EmptyScript = "#!/bin/sh\n" + scriptMark + "\n"

// IsOwn reports whether a batch script is one of a bridge's, to which a site's plug-in may have added, or does nothing.
func IsOwn(script string) bool {
	return script == "#!/bin/sh\n" || strings.Contains(script, scriptMark)
}

// Script returns the job's batch script. The ticket is in it, and not among its arguments
// or variables, because only the owner and Slurm's admins can read a script. It passes SIGTERM
// on, because newer versions of Slurm signal only the script itself. The signals that users send a batch
// script go on to the owner's, which Slurm's never reach, since it has a process group of its own.
func Script(program, ticket string) string {
	return fmt.Sprintf("#!/bin/sh\n"+scriptMark+` It waits for its workflow's other pieces, and then runs your script.
tutti='%[1]s'
trap : TERM INT HUP USR1 USR2
# A site's TMPDIR is the script's to empty.
# A folder can be made even on a full disk.
dir=$(mktemp -d /tmp/.tutti.XXXXXXXXXX) && head -c 65536 /dev/zero >"$dir/room" && rm "$dir/room" ||
	{ rm -rf "$dir"; dir=$(mktemp -d -t .tutti.XXXXXXXXXX); } || exit %[2]d
"$tutti" %[3]s %[4]s "$dir" <<END &
%[6]s
END
pilot=$!
trap 'kill -TERM $pilot' TERM
for name in HUP INT QUIT USR1 USR2 ALRM URG XCPU ABRT BUS FPE ILL IO PIPE PROF PWR SEGV SYS TRAP VTALRM WINCH XFSZ 16 $(seq 34 64)
do trap '"$tutti" %[3]s %[7]s'$name' "$dir" &' $name; done
while wait $pilot; code=$?; kill -0 $pilot; do :; done
"$tutti" %[3]s %[5]s "$dir"
exit $code
`, strings.ReplaceAll(program, "'", `'\''`), pilot.ExitNoFolder, Word, flyWord, cleanWord, ticket, passWord)
}

// Main is the program's pilot verb, and returns its exit code. Its arguments come from this package.
func Main(args []string) (int, error) {
	if len(args) == 2 {
		switch dir := args[1]; args[0] {
		case flyWord:
			return fly(dir)
		case guardWord:
			return 0, runGuard(dir)
		case leftoversWord:
			killLeftovers()
			return 0, nil
		case stageWord:
			return 0, stage(dir)
		case profileWord:
			return 0, keepProfile(dir)
		case cleanWord:
			return 0, clean(dir)
		}
		if name, found := strings.CutPrefix(args[0], passWord); found {
			number, _ := strconv.Atoi(name)
			watchdog.SignalScripts(args[1], cmp.Or(unix.SignalNum("SIG"+name), syscall.Signal(number)))
			return 0, nil
		}
	}
	return pilot.ExitLost, errors.New("only a bridge starts a pilot")
}

// clean stops a script whose pilot has died. Its watchdog has a session of its own, where
// Slurm may not find it.
func clean(dir string) error { return errors.Join(watchdog.StopAll(dir), os.RemoveAll(dir)) }

func ownNode() string { return os.Getenv("SLURMD_NODENAME") }

// lockFolder returns the folder, locked for as long as it is open. A live pilot has the lock.
func lockFolder(dir string) (*os.File, error) {
	folder, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(folder.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(os.NewSyscallError("flock", err), folder.Close())
	}
	return folder, nil
}

// pilotIsGone tells a pilot's death from the loss of the srun between it and its guards.
func pilotIsGone(dir string) bool {
	time.Sleep(guardNap) // A process that dies closes its files one by one.
	folder, err := lockFolder(dir)
	folder.Close()
	return !errors.Is(err, syscall.EWOULDBLOCK)
}
