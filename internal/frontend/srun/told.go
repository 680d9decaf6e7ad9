package srun

import (
	"fmt"
	"slices"
	"strings"

	"tutti/internal/frontend/sbatch"
	"tutti/internal/scripts/jobenv"
)

// echoed are the options whose values a step's tasks are told in place of the job's, in variables of the same names.
var echoed = []string{
	"job-name", "ntasks-per-node", "ntasks-per-core", "ntasks-per-socket", "threads-per-core",
	"gpus", "gpus-per-node", "gpus-per-socket", "gpus-per-task", "ntasks-per-gpu", "cpus-per-gpu", "gpu-freq",
}

// tell adds what the line itself asks for to its tasks' variables. The daemons of mpirun pass the job's on to their ranks.
func (w *words) tell() {
	if w.startsDaemons() {
		return
	}
	for _, name := range echoed {
		if value, given := w.given[name]; given {
			w.Env = append(w.Env, "SLURM_"+strings.ToUpper(strings.ReplaceAll(name, "-", "_"))+"="+value)
		}
	}
	w.Exact = w.CPUsPerTask > 0 || w.inheritsExact || slices.ContainsFunc([]string{"exact", "exclusive"}, w.flags.Changed)
	if slices.ContainsFunc([]string{"cpus-per-task", "gpus-per-task", "tres-per-task"}, w.flags.Changed) {
		w.Env = append(w.Env, sbatch.PerTask(int64(w.CPUsPerTask), int64(w.GPUs.PerTask))...)
	}
}

// doubtExport warns of each value of --export that Slurm's srun would not set, since beside ALL it keeps its caller's.
func (w *words) doubtExport(env []string) {
	items := sbatch.SplitExport(w.export)
	for _, item := range assignments(items) {
		name, value, _ := strings.Cut(item, "=")
		if own := jobenv.Value(env, name); exportsAll(items) && own != "" && own != value {
			w.warn(fmt.Sprintf("the tasks get the %.80s that --export gives, where Slurm would keep the caller's", name))
		}
	}
}
