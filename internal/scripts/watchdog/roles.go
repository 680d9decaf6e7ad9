package watchdog

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/prometheus/procfs"

	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/step"
)

// A role is what a process below a watchdog is there for.
type role int

const (
	ownersRole role = iota
	supervisorRole
	helperRole   // it calls or serves a step
	launcherRole // it waits to turn into the script, whose traps are not yet set
	visitRole    // it supervises a command from outside
	standInRole  // it keeps an interactive job going
)

func roleOf(pid int) role {
	var args []string
	if p, err := procfs.NewProc(pid); err == nil {
		args, _ = p.CmdLine() // One that has ended has none.
	}
	args = append(args, "", "", "")
	switch program, verb := filepath.Base(args[0]), args[1]; {
	case program == "tutti" && verb == "watchdog" && args[2] == step.SupervisorWord:
		return supervisorRole
	case verb == "watchdog" && args[3] == launchWord && isTutti(pid, program):
		return launcherRole
	case verb == "watchdog" && args[3] == visitWord && isTutti(pid, program):
		return visitRole
	case program == "srun", program == "tutti-pmix", isTutti(pid, program) && slices.Contains([]string{"watchdog", "run"}, verb):
		return helperRole
	case plays(pid, jobenv.AsStandIn):
		return standInRole
	}
	return ownersRole
}

// plays reports whether a process was started with an entry in its environment.
func plays(pid int, entry string) bool {
	var env []string
	if p, err := procfs.NewProc(pid); err == nil {
		env, _ = p.Environ() // One that has ended has none.
	}
	return slices.Contains(env, entry)
}

// isTutti reports whether a process runs this program, or another version of it.
func isTutti(pid int, program string) bool {
	own, _ := os.Readlink("/proc/self/exe") // Without it, the name must do.
	theirs, err := os.Readlink(fmt.Sprint("/proc/", pid, "/exe"))
	return program == "tutti" || err == nil && theirs == own
}
