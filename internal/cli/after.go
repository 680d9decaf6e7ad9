package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
)

func newAfterCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "after --to JOBS ID...",
		Short: "Change what queued jobs wait for",
		Long: `Replace all the dependencies of jobs that have not started. They may then wait
for a job that is newer, such as a second try at a segment of their chain.`,
		Example: `  tutti after --to afterok:19001 17001
  tutti after --to none 18000`,
	}
	text := cmd.Flags().String("to", "", "the `jobs` to wait for, as for submit's --after, or none")
	return asUserVerb(cmd, usualTimeout, func(ctx context.Context, v *userVerb, args []string) (err error) {
		if *text == "" {
			return badInput(errors.New("give the new dependencies, as in: tutti after --to afterok:19001 17001"))
		}
		after := &tuttiv1.Dependencies{}
		if *text != "none" {
			resolving, cancel := v.timed(ctx)
			defer cancel()
			if after.After, err = jobspec.ParseAfterWith(*text, func(word string) (uint64, error) { return v.Resolve(resolving, word) }); err != nil {
				return badInput(err)
			}
		}
		return v.callEach(ctx, args, describeJob, func(ctx context.Context, id uint64) (*tuttiv1.Summary, error) {
			return v.Update(ctx, &tuttiv1.UpdateRequest{Id: id, After: after})
		})
	})
}
