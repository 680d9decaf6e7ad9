package cli

import (
	"context"
	"errors"
	"fmt"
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
		Example: `  tutti release 17000 18001
  tutti release --restored`,
	})
}

func asHoldVerb(held bool, cmd *cobra.Command) *cobra.Command {
	var freeTurn, rerun bool
	if held {
		// This gets an array past a dead machine at once. It is off since the array then passes its throttle
		// if the machine is alive, so it is for throttles that guard nothing: see journal/two-contracts.md.
		cmd.Flags().BoolVar(&freeTurn, "free-turn", false, "let an array's next task start, though this one may be running on a silent machine")
	} else {
		// This saves submitting such a job afresh. It is off since a release of many jobs would then run finished
		// work twice, so it is for a job whose output shows that it was cut short: see journal/two-contracts.md.
		cmd.Flags().BoolVar(&rerun, "rerun", false, "run a no_requeue job again, though it may have completed")
	}
	run := func(ctx context.Context, v *userVerb, args []string) error {
		restored, _ := cmd.Flags().GetBool("restored") // Only a release has that.
		return v.changeJobs(ctx, args, describeJob, &tuttiv1.ChangeRequest{Held: &held, FreeTurn: freeTurn, Rerun: rerun, OnlyRestored: restored})
	}
	if !held {
		run = orRestored(cmd, run)
	}
	return asUserVerb(cmd, usualTimeout, run)
}

func newLimitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "limit --to DURATION ID...",
		Short: "Change jobs' time limits",
		Long: `Change the time limit of jobs that have not started, or of workflows that have not
been promised a start. They keep their places in the queue, and a shorter limit fits
more gaps. For an array, the tasks that have not started get the new limit.
An admin may also give a running job more time, where that breaks no promise.`,
		Example: `  tutti limit --to 90m 17000 18001_4`,
	}
	var limit time.Duration
	cmd.Flags().Var(durationFlag(&limit), "to", "the new limit, a `duration` such as 90m or 2h30m")
	return asUserVerb(cmd, usualTimeout, func(ctx context.Context, v *userVerb, args []string) error {
		if !cmd.Flags().Changed("to") {
			return badInput(errors.New("give the new limit, as in: tutti limit --to 90m 17000"))
		}
		describe := func(job *tuttiv1.Summary) string { return describeJob(job) + "; limit " + showDuration(job.Limit) }
		return v.changeJobs(ctx, args, describe, &tuttiv1.ChangeRequest{Limit: new(limit.Seconds())})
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
		return v.changeJobs(ctx, args, describe, &tuttiv1.ChangeRequest{Priority: priority})
	})
}

// changeJobs makes one change to all the jobs that args name, and prints how they then stand.
func (v *userVerb) changeJobs(ctx context.Context, args []string, describe func(*tuttiv1.Summary) string, request *tuttiv1.ChangeRequest) error {
	return v.actOn(ctx, args, describe, func(ctx context.Context, ids []uint64) (jobs []*tuttiv1.Summary, _ error) {
		request.Ids, request.Describe = ids, true
		outcomes := v.Change(ctx, v.timeout, request)
		for i, o := range outcomes {
			outcomes[i].Err = aboutJob(o.ID, o.Err)
			if o.Err == nil {
				jobs = append(jobs, o.Job)
			}
		}
		return jobs, outcomes.Err()
	})
}

// callEach is changeJobs for a call that takes one job.
func (v *userVerb) callEach(ctx context.Context, args []string, describe func(*tuttiv1.Summary) string,
	call func(context.Context, uint64) (*tuttiv1.Summary, error),
) error {
	return v.actOn(ctx, args, describe, func(ctx context.Context, ids []uint64) ([]*tuttiv1.Summary, error) {
		return client.ChangeAll(ctx, v.timeout, func(ctx context.Context, id uint64) (*tuttiv1.Summary, error) {
			job, err := call(ctx, id)
			return job, aboutJob(id, err)
		}, ids)
	})
}

func (v *userVerb) actOn(ctx context.Context, args []string, describe func(*tuttiv1.Summary) string,
	act func(context.Context, []uint64) ([]*tuttiv1.Summary, error),
) error {
	resolving, cancel := v.timed(ctx)
	defer cancel()
	named, err := v.jobIDs(resolving, args)
	if err != nil {
		return err
	}
	// A job that is named twice is changed once, since two signals are not one.
	var ids []uint64
	seen := map[uint64]bool{}
	for _, id := range named {
		if !seen[id] {
			seen[id], ids = true, append(ids, id)
		}
	}
	var jobs []*tuttiv1.Summary
	err = interrupt.Delay(ctx, func(ctx context.Context) (err error) {
		jobs, err = act(ctx, ids)
		return err
	})
	if v.json {
		return errors.Join(err, v.printJSON(eachAsJSON(jobs, summaryAsJSON)))
	}
	for _, job := range jobs {
		fmt.Fprintln(v.stdout, describe(job))
	}
	return err
}
