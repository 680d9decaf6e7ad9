package cli

import (
	"errors"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"tutti/internal/frontend/srun"
	"tutti/internal/scripts/step"
)

func newRunCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "run [flags] COMMAND...", GroupID: jobsGroup, DisableFlagParsing: true, RunE: runStep}
	cmd.Short = "Within a script, run a command on all of its nodes"
	cmd.Long = `Within a job's script, run a command once on each of the piece's nodes, and wait
for it. Each task is told TUTTI_RANK, TUTTI_TASKS and TUTTI_NODE, and its output comes
back here. The exit code is the highest of the tasks'. Tasks end with the job, or with
this command. The flags are those of Slurm's srun.`
	cmd.Example = `  tutti run -l hostname
  tutti run --ntasks-per-node 4 sh -c './simulate part-$TUTTI_RANK'`
	return cmd
}

func runStep(cmd *cobra.Command, args []string) error {
	v := &userVerb{stdout: cmd.OutOrStdout(), stderr: cmd.ErrOrStderr()}
	code, err := srun.Run(&step.Job{Stdin: cmd.InOrStdin(), Stdout: v.stdout, Stderr: v.stderr, Warn: v.warn}, args)
	if errors.Is(err, pflag.ErrHelp) {
		cmd.Flags().AddFlagSet(srun.Flags())
		return cmd.Help()
	} else if err != nil {
		return exitError{err, code}
	}
	return nil
}
