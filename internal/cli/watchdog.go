package cli

import (
	"github.com/spf13/cobra"

	"tutti/internal/scripts/watchdog"
	"tutti/internal/scripts/watchdog/first"
	"tutti/internal/server/daemon"
)

func newWatchdogCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "watchdog",
		Short:  "Run one script for an agent",
		Hidden: true,
		RunE: func(_ *cobra.Command, args []string) error {
			if len(args) == 1 && args[0] == watchdog.PorterWord {
				return daemon.RunPorter()
			}
			if first.Failure != nil {
				return first.Failure
			}
			return watchdog.Main(args)
		},
	}
}
