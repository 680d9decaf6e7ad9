package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"tutti/api/tuttiv1"
	"tutti/internal/frontend/inside"
	"tutti/internal/scheduling/jobspec"
)

func newAllocCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "alloc [flags] [WORKFLOW.toml] [-- COMMAND...]",
		Short: "Get nodes, and a shell on the first",
		Long: `Wait for the nodes of a job or workflow, and open a shell on the first of them, or run a
command there. The nodes are freed when that ends, and its exit code is the job's.

Of a workflow's scripts, only the services' are run. Reach its other pieces with 'tutti exec'.`,
		Example: `  tutti alloc -M corvid --gpus 4 -t 1h
  tutti alloc climate.toml --in ocean`,
	}
	flags := addSpecFlags(cmd.Flags())
	flags.interactive = true
	in := cmd.Flags().String("in", "", "the `piece` that has the shell (default the first that is no service)")
	asUserVerb(cmd, usualTimeout, func(ctx context.Context, v *userVerb, args []string) error {
		files, command := args, []string(nil)
		if dash := cmd.ArgsLenAtDash(); dash >= 0 {
			files, command = args[:dash], args[dash:]
		}
		if len(files) > 0 && !isWorkflowFile(files[0]) {
			return badInput(errors.New("give a workflow file or flags, and any command after --"))
		}
		if err := flags.forbid("alloc", batchFlags...); err != nil {
			return badInput(err)
		}
		spec, err := flags.spec(ctx, v, files)
		if err != nil {
			return err
		}
		spec.Name = cmp.Or(spec.Name, "interactive")
		a := inside.Allocation{Spec: spec, Piece: max(0, slices.IndexFunc(spec.Pieces, func(p *tuttiv1.Piece) bool { return !p.Service }))}
		if *in != "" {
			if a.Piece, err = jobspec.FindPiece(spec.Pieces, *in); err != nil {
				return badInput(err)
			}
		}
		a.Waiting = func(job *tuttiv1.Summary) { fmt.Fprintln(v.stderr, describeJob(job)) }
		a.Granted, a.Stdin, a.Stdout, a.Stderr = a.Waiting, v.stdin, v.stdout, v.stderr
		a.Choose(command)
		return endAs(inside.Allocate(ctx, v.Client, a))
	})
	for _, name := range batchFlags {
		cmd.Flags().Lookup(name).Hidden = true
	}
	return cmd
}

// batchFlags mean nothing to an interactive job.
var batchFlags = []string{"json", "command", "output", "array", "preemptible", "signal", "key", "runtime", "exit-code"}
