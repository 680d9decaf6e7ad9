package cli

import (
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"tutti/internal/lab/demo"
)

func newDemoCommand() *cobra.Command {
	var stay bool
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "See a coupled workflow start on a busy site, with no set-up",
		Long: `Demo starts Harrowgate in a temporary folder, fills its queues, runs the climate
example on two clusters, and kills the parent's leader on the way. It then audits
the run and cleans up. It fails if a promise was broken.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			ctx, stop := signal.NotifyContext(cmd.Context(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
			defer stop()
			options := demo.Options{Out: cmd.OutOrStdout()}
			if stay {
				options.Stay = cmd.InOrStdin()
			}
			return demo.Run(ctx, options)
		},
	}
	cmd.Flags().BoolVar(&stay, "web", false, "open the live page, and keep the site running until you press Enter")
	return cmd
}
