package srun

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"tutti/internal/scripts/jobenv"
)

// inputs are the variables that stand for an option which the command line lacks. The first that is set counts.
// Those that describe the job are read later. Those of options that only shape a new job mean nothing to a step, as in Slurm.
var inputs = [][2]string{
	{"SLURM_KILL_BAD_EXIT", "kill-on-bad-exit"}, {"SLURM_LABELIO", "label"}, {"SLURM_UNBUFFEREDIO", "unbuffered"}, {"SLURM_OVERLAP", "overlap"},
	{"SLURM_STDINMODE", "input"}, {"SLURM_STDOUTMODE", "output"}, {"SLURM_STDERRMODE", "error"}, {"SLURM_OPEN_MODE", "open-mode"},
	{"SLURM_WORKING_DIR", "chdir"}, {"SLURM_REMOTE_CWD", "chdir"}, {"SRUN_EXPORT_ENV", "export"}, {"SLURM_TIMELIMIT", "time"},
	{"SLURM_MPI_TYPE", "mpi"}, {"SLURM_STEP_GRES", "gres"}, {"SLURM_GRES", "gres"},

	{"SLURM_CPU_BIND", "cpu-bind"}, {"SLURM_MEM_BIND", "mem-bind"}, {"SLURM_HINT", "hint"}, {"SLURM_CPU_FREQ_REQ", "cpu-freq"},
	{"SLURM_GRES_FLAGS", "gres-flags"}, {"SLURM_WAIT", "wait"},

	{"SLURM_PROLOG", "prolog"}, {"SLURM_EPILOG", "epilog"}, {"SLURM_TASK_PROLOG", "task-prolog"}, {"SLURM_TASK_EPILOG", "task-epilog"},
	{"SLURM_BCAST", "bcast"}, {"SRUN_CONTAINER", "container"}, {"SLURM_IMMEDIATE", "immediate"}, {"SLURM_SRUN_MULTI", "multi-prog"},
}

// unheeded are those that get a warning, though their options are refused or there is none. A login
// may have set them for new jobs, or they do no harm.
var unheeded = []string{"SLURM_CONSTRAINT", "SLURM_DEPENDENCY", "SLURM_SIGNAL", "SLURM_NO_KILL", "SLURM_EXIT_ERROR"}

func (w *words) readVariables() error {
	choosesGPUs := w.GPUs.Asks() || w.GPUs.None
	for _, input := range inputs {
		name, flag := input[0], w.flags.Lookup(input[1])
		value, set := os.LookupEnv(name)
		switch {
		case !set || flag.Changed || flag.Name == "gres" && choosesGPUs:
			continue
		case flag.Value.Type() == "bool":
			number, _ := strconv.Atoi(value) // Any other word turns it off.
			value = strconv.FormatBool(value == "" && name != "SLURM_KILL_BAD_EXIT" || strings.EqualFold(value, "yes") || number != 0)
		case value == "", flag.Hidden && asksNothing(flag.Name, value):
			continue
		case flag.Name == "open-mode":
			if mode, known := map[string]string{"a": "append", "t": "truncate"}[strings.ToLower(value[:1])]; known {
				value = mode
			}
		}
		warned := len(w.warnings)
		if err := cmp.Or(w.flags.Set(flag.Name, value), w.refusal); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		if len(w.warnings) > warned {
			w.warnings[warned] = name + ": " + w.warnings[warned]
		}
	}
	for _, name := range unheeded {
		if os.Getenv(name) != "" {
			w.warn(name + " is ignored")
		}
	}
	return nil
}

// readJobVariables heeds what a script has changed in the variables of a job with so many nodes.
func (w *words) readJobVariables(env []string, nodes int) error {
	if w.startsDaemons() {
		return nil
	}
	if len(w.Include) > 0 {
		return nil
	}
	if os.Getenv("SLURM_HOSTFILE") != "" {
		return errors.New("SLURM_HOSTFILE cannot be honoured: name the nodes with --nodelist, and order the ranks with --distribution")
	}
	names := []string{"SLURM_JOB_NUM_NODES"}
	if jobenv.Value(env, "SLURM_STEP_ID") == "" { // A task's is its step's.
		names = append(names, "SLURM_NNODES")
	}
	for _, name := range names {
		if n := jobenv.Count(env, name); w.MaxNodes == 0 && n > 0 && n < nodes {
			w.MaxNodes = n
		}
	}
	return nil
}
