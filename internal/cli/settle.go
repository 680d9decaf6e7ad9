package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"tutti/api/tuttiv1"
)

func newSettleCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "settle --as completed|failed ID...",
		Short: "Say how jobs ended, where nobody knows",
		Long: `End jobs of which nobody knows how they ended, once you have looked at
their output. Jobs that depend on them go by your word, as soon as nothing of them
can still be running. To run one again instead, use tutti release --rerun.`,
		Example: `  tutti settle --as completed 17000 18001_4`,
	}
	as := cmd.Flags().String("as", "", "the final `state`: completed or failed")
	return asUserVerb(cmd, usualTimeout, func(ctx context.Context, v *userVerb, args []string) error {
		if *as != "completed" && *as != "failed" {
			return badInput(errors.New("give --as completed or --as failed, as in: tutti settle --as completed 17000"))
		}
		return v.callEach(ctx, args, describeJob, func(ctx context.Context, id uint64) (*tuttiv1.Summary, error) {
			return v.Settle(ctx, id, *as == "completed")
		})
	})
}
