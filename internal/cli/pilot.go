package cli

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"tutti/internal/scripts/batchjob"
	"tutti/internal/server/login"
	"tutti/internal/server/slurmcli"
)

func newPilotCommand() *cobra.Command {
	return &cobra.Command{
		Use:    batchjob.Word,
		Short:  "Run one piece inside a Slurm job",
		Hidden: true,
		Run: func(cmd *cobra.Command, args []string) {
			code, err := batchjob.Main(args)
			if err != nil {
				fmt.Fprintln(cmd.ErrOrStderr(), "tutti:", err)
			}
			// Slurm's accounts show the script's own code.
			os.Exit(code)
		},
	}
}

func newReaperCommand() *cobra.Command {
	return &cobra.Command{
		Use:    slurmcli.ReaperWord,
		Short:  "Remove a silent bridge's reservations from Slurm",
		Hidden: true,
		RunE:   func(_ *cobra.Command, args []string) error { return slurmcli.Reap(args) },
	}
}

func newLoginNodeCommand() *cobra.Command {
	return &cobra.Command{
		Use:    login.Word,
		Short:  "Serve a bridge that has a plain account on this login node",
		Hidden: true,
		RunE:   func(_ *cobra.Command, args []string) error { return login.Main(args) },
	}
}
