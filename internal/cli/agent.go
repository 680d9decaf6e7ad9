package cli

import (
	"github.com/spf13/cobra"

	"tutti/internal/frontend/slurm"
	"tutti/internal/server/daemon"
	"tutti/internal/upkeep/folder"
)

func newAgentCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "agent CLUSTER NUMBER",
		Short: "Run one node agent of a cluster",
		Long: `Agent starts and watches the jobs of some nodes, until SIGTERM. Their scripts outlive
it. It needs site.toml and the process's folder from "tutti init", and logs to that
folder. It accepts connections only if it is one of a large cluster's relays.`,
		Example: "  tutti agent basalt 2 --dir /var/lib/tutti",
	}
	runAsRole(cmd, folder.Agents, &daemon.Config{SlurmCommands: slurm.Names()})
	cmd.Flags().Int("through", 0, "for a benchmark, run the agents up to this `NUMBER` in one process, without scripts")
	return cmd
}
