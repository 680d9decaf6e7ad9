package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"tutti/internal/server/launch"
)

func newDownCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "down",
		Short: "Stop a site's processes on this machine",
		Long: `Down stops the schedulers and agents that run in a folder, and the scripts that
those agents started, each with its job's grace. The folder keeps every job:
"tutti up" resumes the site, and requeues the jobs that were running.`,
		Args: cobra.NoArgs,
	}
	flags := addDirFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		dir, err := flags.folder()
		if err != nil {
			return err
		}
		stopped, err := launch.Stop(cmd.Context(), dir)
		if err == nil {
			fmt.Fprintf(cmd.OutOrStdout(), "Stopped %s in %s.\n", processCount(stopped), dir)
		}
		return err
	}
	return cmd
}
