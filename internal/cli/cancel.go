package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"tutti/api/tuttiv1"
)

func newCancelCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cancel ID...",
		Short: "Cancel jobs",
		Long: `Cancel jobs of your own, or anyone's if you are an admin. A running script gets
SIGTERM, and SIGKILL five seconds later. Cancelling a workflow ends every piece.
Cancelling a finished job changes nothing.`,
		Example: `  tutti cancel 17000 18001
  tutti cancel $(tutti queue --me --json | jq '.[].id')`,
	}
	return asUserVerb(cmd, usualTimeout, func(ctx context.Context, v *userVerb, args []string) error {
		ids, err := parseJobIDs(args)
		if err != nil {
			return err
		}
		ctx, cancel := v.timed(ctx)
		defer cancel()
		jobs, err := forEachJob(ids, func(id uint64) (*tuttiv1.Summary, error) { return v.Cancel(ctx, id) })
		if v.json {
			return errors.Join(err, v.printJSON(eachAsJSON(jobs, summaryAsJSON)))
		}
		for _, job := range jobs {
			line := describeJob(job)
			if job.State != tuttiv1.State_STATE_CANCELLED {
				line += " (it had already finished)"
			}
			fmt.Fprintln(v.stdout, line)
		}
		return err
	})
}
