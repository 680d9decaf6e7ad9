package cli

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"tutti/api/tuttiv1"
	"tutti/client"
)

type verbBody = func(context.Context, *userVerb, []string) error

// orRestored lets a verb take the jobs that a restore holds, in place of ids.
func orRestored(cmd *cobra.Command, run verbBody) verbBody {
	restored := cmd.Flags().Bool("restored", false, "take your jobs that a restore holds, or everyone's if you are an admin")
	user := cmd.Flags().StringP("user", "u", "", "with --restored, take only this `user`'s")
	return func(ctx context.Context, v *userVerb, args []string) error {
		if *restored && len(args) > 0 || !*restored && *user != "" {
			return badInput(errors.New("give either ids, or --restored and perhaps --user"))
		} else if !*restored {
			return run(ctx, v, args)
		}
		filter := client.Filter{User: *user, SkipEstimates: true}
		if filter.User == "" && !v.Admin() {
			filter.User = v.User()
		}
		listing, cancel := v.timed(ctx)
		defer cancel()
		queue, err := v.List(listing, filter)
		if err != nil {
			return err
		}
		for _, id := range heldAfterRestore(queue) {
			args = append(args, strconv.FormatUint(id, 10))
		}
		if len(args) > 0 {
			return run(ctx, v, args)
		} else if v.json {
			return v.printJSON([]any{})
		}
		fmt.Fprintln(v.stdout, "A restore holds no such job.")
		return nil
	}
}

// heldAfterRestore lists the jobs that a restore holds. An array stands for its tasks if that is true of them all,
// since a request has room for fewer ids than a queue for tasks.
func heldAfterRestore(queue []*tuttiv1.Summary) (ids []uint64) {
	mixed, listed := map[uint64]bool{0: true}, map[uint64]bool{}
	for _, job := range queue {
		if job.Cause != tuttiv1.Cause_CAUSE_HELD_AFTER_RESTORE {
			mixed[job.ArrayId] = true
		}
	}
	for _, job := range queue {
		switch {
		case job.Cause != tuttiv1.Cause_CAUSE_HELD_AFTER_RESTORE:
		case mixed[job.ArrayId]:
			ids = append(ids, job.Id)
		case !listed[job.ArrayId]:
			ids, listed[job.ArrayId] = append(ids, job.ArrayId), true
		}
	}
	return ids
}
