package cli

import (
	"github.com/spf13/cobra"

	"tutti/internal/server/daemon"
	"tutti/internal/upkeep/folder"
)

func newReplicaCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "replica SCHEDULER NUMBER",
		Short: "Run one replica of a scheduler",
		Long: `Replica runs one process of the parent or of a cluster's scheduler, until SIGTERM.
It needs site.toml and the process's folder from "tutti init", and logs to that
folder. If its data is gone, it catches up from the other replicas.`,
		Example: "  tutti replica parent 1\n  tutti replica basalt 3 --dir /var/lib/tutti",
	}
	config := &daemon.Config{Seeker: newSeeker}
	cmd.Flags().StringVar(&config.Listen, "listen", "", "listen on this `host:port` instead of the replica's address")
	cmd.Flags().BoolVar(&config.TrustDisk, "trust-disk", false,
		"vouch that the disk is as the replica left it, so that it need not wait for a replica that is down")
	runAsRole(cmd, folder.Replicas, config)
	return cmd
}
