package cli

import (
	"context"

	"github.com/spf13/cobra"

	"tutti/api/tuttiv1"
)

func newCancelCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cancel ID...",
		Short: "Cancel jobs",
		Long: `Cancel jobs of your own, or anyone's if you are an admin. A running script gets
SIGTERM, and SIGKILL after their grace. Cancelling a workflow ends every piece,
and an array every task. Cancelling a finished job changes nothing.

ID+NAME or ID+1 cancels one piece of a running workflow, which gives its nodes back
while the rest runs on. If only services would be left, the job is cancelled.`,
		Example: `  tutti cancel 17000 18001
  tutti cancel 18000+viewer
  tutti cancel $(tutti queue --me --json | jq '.[].id')`,
	}
	return asUserVerb(cmd, usualTimeout, func(ctx context.Context, v *userVerb, args []string) error {
		if namesPieces(args) {
			return v.callPieces(ctx, args, "cancelled", v.CancelPiece)
		}
		return v.changeJobs(ctx, args, describeCancelled, &tuttiv1.ChangeRequest{Cancel: true})
	})
}

func describeCancelled(job *tuttiv1.Summary) string {
	// An array takes the state of a task that had failed.
	if job.State != tuttiv1.State_STATE_CANCELLED && job.Id != job.ArrayId {
		return describeJob(job) + " (it had already finished)"
	}
	return describeJob(job)
}
