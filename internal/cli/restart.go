package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"tutti/internal/server/launch"
)

func newRestartCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restart",
		Short: "Restart a site's replicas one at a time, or apply a new site file",
		Long: `Restart replaces each replica of a site that "tutti up" started, followers first,
and waits for it to catch up before it stops the next. Agents and jobs go on running,
and promised starts are kept. Processes that had stopped are started.

A new site file may change policy, accounts and users, add clusters, add, remove
or change nodes, give a scheduler more replicas, and move one to a new address.`,
		Example: "  tutti restart\n  tutti restart --site larger.toml",
		Args:    cobra.NoArgs,
	}
	flags := addFolderFlags(cmd, "the folder's own")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		out, restarted := cmd.OutOrStdout(), 0
		s, err := flags.launch(cmd, launch.Options{Restart: func(name string) {
			fmt.Fprintln(out, "Restarted", name)
			restarted++
		}})
		if err == nil {
			fmt.Fprintf(out, "%s is up: restarted %s, and started %d more.\n", s.Config.Name, processCount(restarted), len(s.Addrs())-restarted)
		}
		return err
	}
	return cmd
}
