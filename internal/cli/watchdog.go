package cli

import (
	"github.com/spf13/cobra"

	"tutti/internal/scripts/watchdog"
)

func newWatchdogCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "watchdog",
		Short:  "Run one script for an agent",
		Hidden: true,
		RunE:   func(_ *cobra.Command, args []string) error { return watchdog.Main(args) },
	}
}
