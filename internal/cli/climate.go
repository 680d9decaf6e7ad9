package cli

import (
	"os"

	"github.com/spf13/cobra"

	"tutti/internal/lab/climate"
)

func newClimateCommand() *cobra.Command {
	return &cobra.Command{
		Use:       "climate atmosphere|ocean",
		Short:     "Run one piece of the climate example",
		Hidden:    true,
		ValidArgs: []string{"atmosphere", "ocean"},
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		RunE: func(cmd *cobra.Command, args []string) error {
			if args[0] == "atmosphere" {
				return climate.Atmosphere(os.Getenv, cmd.OutOrStdout())
			}
			return climate.Ocean(os.Getenv, cmd.OutOrStdout())
		},
	}
}
