package srun

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/prometheus/procfs"

	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/step"
)

// daemons are what mpirun and mpiexec have srun start on each node: MPICH's, Intel's, and Open MPI's.
var daemons = []string{"hydra_pmi_proxy", "hydra_bstrap_proxy", "pmi_proxy", "orted", "prted"}

// hostOptions are those with which a user tells mpirun where ranks go.
var hostOptions = []string{"H", "host", "hosts", "hostlist", "f", "hostfile", "machinefile", "machine", "rankfile", "rf"}

func (w *words) startsDaemons() bool { return slices.Contains(daemons, filepath.Base(w.Args[0])) }

// failLauncher sees to it that mpirun ends, and that the user learns why its daemons were not
// started. Open MPI throws srun's messages away, and MPICH would wait for the daemons for ever.
func failLauncher(cause error) {
	program, _ := os.Readlink(fmt.Sprintf("/proc/%d/exe", os.Getppid())) // One that is gone needs nothing.
	if ours, _ := os.Readlink("/proc/self/fd/2"); ours == os.DevNull {
		script := fmt.Sprintf("/proc/%d/fd/2", jobenv.Count(os.Environ(), "SLURM_TASK_PID"))
		if theirs, err := os.OpenFile(script, os.O_WRONLY|os.O_APPEND, 0); err == nil {
			fmt.Fprintln(theirs, "srun: error:", cause)
			theirs.Close()
		}
	} else if strings.HasPrefix(filepath.Base(program), "mpiexec") {
		fmt.Fprintln(os.Stderr, "srun: stopping mpiexec:", cause)
		_ = syscall.Kill(os.Getppid(), syscall.SIGTERM) // It may have just ended.
	}
}

// serveLauncher fits a step that mpirun asks for. Its daemons are no MPI ranks, and share out
// their nodes' GPUs to their own.
func (w *words) serveLauncher(group *step.Group) error {
	if !w.startsDaemons() {
		return nil
	}
	w.MPI, w.GPUs = step.Daemons, step.GPUs{}
	if _, groups := group.Piece(); groups < 2 {
		return nil
	}
	launcher, err := procfs.NewProc(os.Getppid())
	if err != nil {
		return err
	}
	line, err := launcher.CmdLine()
	if err != nil {
		return err
	}
	if err := staysInGroup(line[min(1, len(line)):], cmp.Or(jobenv.Count(group.Environment, "SLURM_NTASKS"), group.CPUs())); err != nil {
		return fmt.Errorf("mpirun has only het group 0's nodes, and %w. `srun ./first : ./second` makes one MPI world of all the groups", err)
	}
	return nil
}

// staysInGroup refuses arguments of mpirun that are meant for more het groups than the first,
// which has room for so many ranks. Those that name their hosts mean what they say.
func staysInGroup(args []string, room int) error {
	ranks, programs := 0, 1
	// What follows a program, up to a colon, is that program's.
	for i, ours := 0, true; i < len(args); i++ {
		switch name := optionName(args[i]); {
		case args[i] == ":":
			programs, ours = programs+1, true
		case !ours:
		case slices.Contains(hostOptions, name):
			return nil
		case name == "configfile" || name == "app":
			programs++
		case (name == "n" || name == "np") && i+1 < len(args):
			ranks, _ = strconv.Atoi(args[i+1]) // Mpirun has read it.
		case name == "":
			ours = !isProgram(args[i])
		}
	}
	switch {
	case programs > 1:
		return errors.New("would start all of its programs there; name those nodes with -host if you mean that")
	case ranks > room:
		return fmt.Errorf("would start %d ranks there, where the job asked for %d", ranks, room)
	}
	return nil
}

func isProgram(word string) bool {
	_, onPath := exec.LookPath(word)
	_, here := exec.LookPath("./" + word)
	return onPath == nil || here == nil
}

// optionName returns a word without its dashes and value, or nothing if it is no option.
func optionName(word string) string {
	if !strings.HasPrefix(word, "-") {
		return ""
	}
	name, _, _ := strings.Cut(strings.TrimLeft(word, "-"), "=")
	return name
}
