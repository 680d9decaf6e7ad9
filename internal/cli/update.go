package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/frontend/interrupt"
)

func newHoldCommand() *cobra.Command {
	return asHoldVerb(true, &cobra.Command{
		Use:   "hold ID...",
		Short: "Keep jobs from starting",
		Long: `Keep jobs from starting until they are released. A promised workflow gives up its
start. An array's running tasks go on, and are held if they are requeued. If an
admin holds someone else's job, only an admin can release it.`,
		Example: `  tutti hold 17000 18001_4`,
	})
}

func newReleaseCommand() *cobra.Command {
	return asHoldVerb(false, &cobra.Command{
		Use:   "release ID...",
		Short: "Let held jobs start",
		Long: `Let held jobs start. They go back to their places in the queue. Releasing a job
that is not held changes nothing.`,
		Example: `  tutti release 17000 18001`,
	})
}

func asHoldVerb(held bool, cmd *cobra.Command) *cobra.Command {
	var freeTurn bool
	if held {
		// This gets an array past a dead machine at once. It is off since the array then passes its throttle
		// if the machine is alive, so it is for throttles that guard nothing: see journal/two-contracts.md.
		cmd.Flags().BoolVar(&freeTurn, "free-turn", false, "let an array's next task start, though this one may be running on a silent machine")
	}
	return asUserVerb(cmd, usualTimeout, func(ctx context.Context, v *userVerb, args []string) error {
		apply := v.advanceJobs
		if held {
			apply = v.withdrawJobs
		}
		return apply(ctx, args, describeJob, func(ctx context.Context, id uint64) (*tuttiv1.Summary, error) {
			return v.Update(ctx, &tuttiv1.UpdateRequest{Id: id, Held: &held, FreeTurn: freeTurn})
		})
	})
}

func newLimitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "limit --to DURATION ID...",
		Short: "Change queued jobs' time limits",
		Long: `Change the time limit of jobs that have not started, or of workflows that have not
been promised a start. They keep their places in the queue, and a shorter limit fits
more gaps. For an array, the tasks that have not started get the new limit.`,
		Example: `  tutti limit --to 90m 17000 18001_4`,
	}
	var limit time.Duration
	cmd.Flags().Var(durationFlag(&limit), "to", "the new limit, a `duration` such as 90m or 2h30m")
	return asUserVerb(cmd, usualTimeout, func(ctx context.Context, v *userVerb, args []string) error {
		if !cmd.Flags().Changed("to") {
			return badInput(errors.New("give the new limit, as in: tutti limit --to 90m 17000"))
		}
		describe := func(job *tuttiv1.Summary) string { return describeJob(job) + "; limit " + showDuration(job.Limit) }
		return v.advanceJobs(ctx, args, describe, func(ctx context.Context, id uint64) (*tuttiv1.Summary, error) {
			return v.Update(ctx, &tuttiv1.UpdateRequest{Id: id, Limit: new(limit.Seconds())})
		})
	})
}

func newPriorityCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "priority --to NUMBER ID...",
		Short: "Set jobs' priority (admins only)",
		Long: `Set the priority of jobs, workflows or arrays. Higher numbers go first, whatever
the owners' fair-share, and the usual priority is 0. Nothing that runs is stopped.`,
		Example: `  tutti priority --to 10 17000
  tutti priority --to -1 18001 19002`,
	}
	priority := cmd.Flags().Int32("to", 0, "the new priority, a `number`")
	return asUserVerb(cmd, usualTimeout, func(ctx context.Context, v *userVerb, args []string) error {
		if !cmd.Flags().Changed("to") {
			return badInput(errors.New("give the new priority, as in: tutti priority --to 10 17000"))
		}
		describe := func(job *tuttiv1.Summary) string {
			return describeJob(job) + "; priority " + strconv.Itoa(int(job.Priority))
		}
		apply := v.advanceJobs
		if *priority < 0 {
			apply = v.withdrawJobs
		}
		return apply(ctx, args, describe, func(ctx context.Context, id uint64) (*tuttiv1.Summary, error) {
			return v.Update(ctx, &tuttiv1.UpdateRequest{Id: id, Priority: priority})
		})
	})
}

// changeJobs makes a change to each job that args name, and prints how they then stand.
func (v *userVerb) changeJobs(ctx context.Context, args []string, describe func(*tuttiv1.Summary) string, change jobChange) error {
	return v.changeInOrder(ctx, args, describe, change, func(ids []uint64) client.Order { return client.Order{Batches: [][]uint64{ids}} })
}

// withdrawJobs is changeJobs for a change that takes jobs out of the queue, which must start none of the others.
func (v *userVerb) withdrawJobs(ctx context.Context, args []string, describe func(*tuttiv1.Summary) string, change jobChange) error {
	return v.changeInOrder(ctx, args, describe, change, func(ids []uint64) client.Order { return v.HoldOrder(ctx, v.timeout, ids, nil) })
}

// advanceJobs is changeJobs for a change that may let jobs start, which they must do in their order.
func (v *userVerb) advanceJobs(ctx context.Context, args []string, describe func(*tuttiv1.Summary) string, change jobChange) error {
	return v.changeInOrder(ctx, args, describe, change, func(ids []uint64) client.Order { return v.ReleaseOrder(ctx, v.timeout, ids, nil) })
}

type jobChange func(context.Context, uint64) (*tuttiv1.Summary, error)

func (v *userVerb) changeInOrder(ctx context.Context, args []string, describe func(*tuttiv1.Summary) string, change jobChange,
	orderOf func([]uint64) client.Order,
) error {
	resolving, cancel := v.timed(ctx)
	defer cancel()
	named, err := v.jobIDs(resolving, args)
	if err != nil {
		return err
	}
	// A job that is named twice is changed once, since two signals are not one.
	var ids []uint64
	places := map[uint64]int{}
	for _, id := range named {
		if _, seen := places[id]; !seen {
			places[id], ids = len(ids), append(ids, id)
		}
	}
	var jobs []*tuttiv1.Summary
	order := orderOf(ids)
	err = interrupt.Delay(ctx, func(ctx context.Context) (err error) {
		jobs, err = client.ChangeInOrder(ctx, v.timeout, func(ctx context.Context, id uint64) (*tuttiv1.Summary, error) {
			job, err := change(ctx, id)
			return job, aboutJob(id, err)
		}, order)
		return err
	})
	slices.SortStableFunc(jobs, func(a, b *tuttiv1.Summary) int { return places[a.GetId()] - places[b.GetId()] })
	if v.json {
		return errors.Join(err, v.printJSON(eachAsJSON(jobs, summaryAsJSON)))
	}
	for _, job := range jobs {
		fmt.Fprintln(v.stdout, describe(job))
	}
	return err
}
