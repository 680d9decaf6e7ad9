package cli

import (
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"tutti/internal/lab/demo"
)

func newDemoCommand() *cobra.Command {
	var stay, slurm, ssh, partners bool
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "See a coupled workflow start on a busy site, with no set-up",
		Long: `Demo starts Harrowgate in a temporary folder, fills its queues, runs the climate
example on two clusters, and kills the parent's leader on the way. It then audits
the run and cleans up. It fails if a promise was broken.

With --slurm it starts two small real Slurm clusters instead, and runs the example
across them. That needs root, and Debian's slurm-wlm and munge. With --ssh each of
those also gets a login node, and Tutti uses only a plain account there. That needs
openssh-server too. With --partners it starts three sites, makes them partners, and
runs the example across those.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			ctx, stop := signal.NotifyContext(cmd.Context(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
			defer stop()
			if slurm || ssh {
				return demo.RunOnSlurm(ctx, cmd.OutOrStdout(), ssh)
			} else if partners {
				return demo.RunWithPartners(ctx, cmd.OutOrStdout())
			}
			options := demo.Options{Out: cmd.OutOrStdout()}
			if stay {
				options.Stay = cmd.InOrStdin()
			}
			return demo.Run(ctx, options)
		},
	}
	cmd.Flags().BoolVar(&stay, "web", false, "open the live page, and keep the site running until you press Enter")
	cmd.Flags().BoolVar(&slurm, "slurm", false, "run the example across two real Slurm clusters")
	cmd.Flags().BoolVar(&ssh, "ssh", false, "do that as a plain account, through ssh")
	cmd.Flags().BoolVar(&partners, "partners", false, "run the example across three sites")
	cmd.MarkFlagsMutuallyExclusive("web", "slurm", "partners")
	cmd.MarkFlagsMutuallyExclusive("web", "ssh", "partners")
	return cmd
}
