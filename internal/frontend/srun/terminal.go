package srun

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"tutti/api/tuttiv1"
	"tutti/internal/scripts/jobenv"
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

// fitTerminal refuses the options that a task on a terminal cannot honour. Alone, it is a whole MPI world of any kind.
func fitTerminal(flags *pflag.FlagSet) error {
	for _, o := range []option{
		{names: "input output error label", refusal: "the task's streams are the terminal"},
		{names: "gpu-bind", refusal: seesAllGPUs},
	} {
		for name := range strings.FieldsSeq(o.names) {
			if flags.Changed(name) {
				return fmt.Errorf("--%s does not go with --pty: %s", name, o.refusal)
			}
		}
	}
	return nil
}

const seesAllGPUs = "the task sees all of the job's GPUs on its node"

// fitTerminalTo refuses a line that, in this piece of a job, stands for several tasks or for only some of the GPUs.
// A caller in the job inherits its size from its own variables, and not from the piece.
func (w *words) fitTerminalTo(piece *tuttiv1.Piece, run *tuttiv1.PieceRun, command []string, inherits bool) error {
	nodes := max(1, len(jobenv.NodeNames(run.Nodes)))
	g := w.GPUs
	if asked := max(g.Total, g.PerNode, g.PerTask, min(g.TasksPer, 1)); asked > 0 && asked != int(piece.Gpus) && asked != int(run.Gpus)/nodes {
		return fmt.Errorf("a number of GPUs other than the job's does not go with --pty: %s", seesAllGPUs)
	}
	return CheckTerminal(command, inherits && w.Tasks == 0 && (piece.Tasks > 1 || w.nodes+w.include == "" && nodes > 1))
}
