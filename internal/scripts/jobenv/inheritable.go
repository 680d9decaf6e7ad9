package jobenv

import (
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"
)

// echoedOptions are inputs of srun that Slurm's also sets in its tasks, to say which options it had.
var echoedOptions = []string{"SLURM_LABELIO", "SLURM_CPU_BIND", "SLURM_MEM_BIND", "SLURM_CPU_FREQ_REQ"}

// Inheritable returns the entries of an environment that a new job may be given.
// Those that describe a run would describe the job that submitted this one.
func Inheritable(env []string) []string {
	// A job that appends is told so in a variable, which outside a job is the user's word to srun.
	enclosed, inStep := inJob(env), Value(env, "SLURM_STEP_ID") != ""
	return slices.DeleteFunc(slices.Clone(env), func(entry string) bool {
		name, _, ok := strings.Cut(entry, "=")
		return !ok || name == "" || !utf8.ValidString(entry) || DescribesRun(name) ||
			enclosed && entry == "SLURM_OPEN_MODE=a" || inStep && slices.Contains(echoedOptions, name)
	})
}

func inJob(env []string) bool {
	return Value(env, "SLURM_JOB_ID") != "" || Value(env, "TUTTI_JOB_ID") != ""
}

// Withheld says which of a user's own variables are not inheritable, and why.
func Withheld(env []string) (warnings []string) {
	enclosed := inJob(env)
	for _, entry := range env {
		switch name, _, _ := strings.Cut(entry, "="); {
		case !utf8.ValidString(entry):
			warnings = append(warnings, fmt.Sprintf("the variable %.80q is not passed on, because it is not UTF-8", name))
		case DescribesRun(name) && !enclosed && name != "SLURM_UMASK":
			warnings = append(warnings, fmt.Sprintf("the variable %s is not passed on, because each job is given its own", name))
		}
	}
	return warnings
}
