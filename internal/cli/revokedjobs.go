package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/contract/pki"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/upkeep/admin"
)

// holdPatience is how long a scheduler has for each call about a revoked user's jobs.
const holdPatience = 10 * time.Second

// holdJobsOf keeps what revoked users have queued from starting. A thief's jobs look like the owner's,
// so none is cancelled: a hold can be undone.
func holdJobsOf(cmd *cobra.Command, authority *pki.Authority, holders []pki.Identity) error {
	if !slices.ContainsFunc(holders, pki.Identity.IsUser) {
		return nil
	}
	caller, err := admin.For(authority)
	if err != nil {
		return err
	}
	c := client.With(caller.Credential)
	defer c.Close()
	theirs := func(job *tuttiv1.Summary) bool {
		return slices.ContainsFunc(holders, func(h pki.Identity) bool { return h.IsUser() && (h.User == job.User || h.User == job.SubmittedBy) })
	}
	results := make([]revokedJobs, len(caller.Schedulers))
	var all sync.WaitGroup
	for i, scheduler := range caller.Schedulers {
		all.Go(func() { results[i] = holdOn(cmd.Context(), c, scheduler.Name, theirs) })
	}
	all.Wait()
	var held, running []uint64
	for _, r := range results {
		held, running, err = append(held, r.held...), append(running, r.running...), errors.Join(err, r.err)
	}
	if len(held) > 0 {
		fmt.Fprintf(cmd.OutOrStdout(), "Their queued jobs are held. To let them start:\n  tutti release %s\n", spaced(held))
	}
	if len(running) > 0 {
		fmt.Fprintf(cmd.OutOrStdout(), "Their running jobs go on, and may be requeued. To stop them:\n  tutti cancel %s\n", spaced(running))
	}
	if err != nil {
		return fmt.Errorf("some of their jobs may still start, so repeat this command, or cancel them:\n%w", err)
	}
	return nil
}

// revokedJobs is what became of those on one scheduler. An array stands for its tasks.
type revokedJobs struct {
	held, running []uint64
	err           error
}

func holdOn(ctx context.Context, c *client.Client, scheduler string, theirs func(*tuttiv1.Summary) bool) (r revokedJobs) {
	// find returns the jobs that have begun, the others, and those of the others that no admin holds.
	find := func() (begun, queued, free []uint64, _ error) {
		ctx, cancel := context.WithTimeout(ctx, holdPatience)
		defer cancel()
		jobs, err := c.List(ctx, client.Filter{Schedulers: []string{scheduler}, SkipEstimates: true, Partial: true})
		for _, job := range jobs {
			switch id := cmp.Or(job.ArrayId, job.Id); {
			case !theirs(job) || jobspec.Finished(job.State):
			case job.State == tuttiv1.State_STATE_RUNNING || job.State == tuttiv1.State_STATE_UNKNOWN && job.Silence.GetNodes() != "":
				begun = append(begun, id)
			case job.Cause == tuttiv1.Cause_CAUSE_HELD_BY_ADMIN:
				queued = append(queued, id)
			default:
				free = append(free, id)
			}
		}
		return distinctIDs(begun), distinctIDs(queued), distinctIDs(free), err
	}
	begun, queued, free, err := find()
	if err != nil || len(free) == 0 {
		return revokedJobs{queued, begun, err}
	}
	refused := c.Change(ctx, holdPatience, &tuttiv1.ChangeRequest{Ids: free, Held: new(true)}).Err()
	// A job may have started or ended meanwhile, so the refusals matter only if one is still free.
	if r.running, r.held, free, r.err = find(); len(free) > 0 {
		r.err = errors.Join(fmt.Errorf("%s has not held %s", scheduler, spaced(free)), refused)
	}
	return r
}

func distinctIDs(ids []uint64) []uint64 { return slices.Compact(slices.Sorted(slices.Values(ids))) }

func spaced(ids []uint64) string { return strings.Trim(fmt.Sprint(ids), "[]") }
