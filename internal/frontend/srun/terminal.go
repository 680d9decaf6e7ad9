package srun

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
)

var (
	shells       = strings.Fields("sh ash dash bash ksh mksh zsh csh tcsh fish")
	shellOptions = strings.Fields("-i -l -il -li -f --login --norc --noprofile")
)

// CheckTerminal refuses --pty for several tasks, since only the first would run. A bare shell
// is let through, because the others would have no input, and so do nothing.
func CheckTerminal(command []string, several bool) error {
	bare := slices.Contains(shells, filepath.Base(command[0])) &&
		!slices.ContainsFunc(command[1:], func(word string) bool { return !slices.Contains(shellOptions, word) })
	if several && !bare {
		return errors.New("--pty is for one task, on one node, or for a shell: give -N1 -n1, or use salloc")
	}
	return nil
}

// fitTerminal refuses what any step would, and warns of what a task on a terminal does without.
func (w *words) fitTerminal() error {
	for _, o := range []option{
		{names: "input output error label", warning: "the task's streams are the terminal"},
		{names: "gpus gpus-per-node gpus-per-task ntasks-per-gpu gres tres-per-task gpu-bind", warning: "the task sees all of the job's GPUs on its node"},
		{names: "mpi", warning: "the task joins no MPI world"},
	} {
		for name := range strings.FieldsSeq(o.names) {
			if w.flags.Changed(name) {
				w.warn(fmt.Sprintf("--%s is ignored with --pty: %s", name, o.warning))
			}
		}
	}
	return w.refusal
}
