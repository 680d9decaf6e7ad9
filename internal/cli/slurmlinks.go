package cli

import (
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"tutti/internal/frontend/slurm"
	"tutti/internal/text/term"
	"tutti/internal/text/textfile"
)

func newSlurmLinksCommand() *cobra.Command {
	var target string
	cmd := &cobra.Command{
		Use:   "slurm-links FOLDER",
		Short: "Make sbatch, squeue and Slurm's other commands",
		Long: `Make links to this program under the names of Slurm's commands. Called by one of
those names, it answers as Slurm does. No existing file is ever replaced.`,
		Example: `  tutti slurm-links ~/slurm-bin && export PATH=~/slurm-bin:$PATH`,
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			dir, err := textfile.Abs(args[0])
			if err == nil && target == "" {
				target, err = os.Executable()
			}
			if err == nil {
				err = slurm.Link(dir, target)
			}
			if err == nil {
				_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s has %s. Put it first in your PATH.\n", term.Escape(dir), strings.Join(slurm.Names(), ", "))
			}
			return err
		},
	}
	cmd.Flags().StringVar(&target, "target", "", "the `path` that the links lead to (default: this program)")
	return cmd
}
