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

const (
	// holdPatience is how long a scheduler has to show that it holds a revoked user's jobs, and holdPoll how often it is asked.
	holdPatience = 10 * time.Second
	holdPoll     = 100 * time.Millisecond
)

// listJobsOf says what has become of revoked users' jobs, which their schedulers hold as they hear of the revocation.
func listJobsOf(cmd *cobra.Command, authority *pki.Authority, holders []pki.Identity) error {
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
		all.Go(func() { results[i] = awaitHolds(cmd.Context(), c, scheduler.Name, theirs) })
	}
	all.Wait()
	var held, running []uint64
	for _, r := range results {
		held, running, err = append(held, r.held...), append(running, r.running...), errors.Join(err, r.err)
	}
	if len(held) > 0 {
		fmt.Fprintf(cmd.OutOrStdout(), "Their queued jobs are held. To end that hold, and no other:\n%s", commandsFor("release", held))
	}
	if len(running) > 0 {
		fmt.Fprintf(cmd.OutOrStdout(), "Their running jobs go on, and are held if they are requeued. To stop them:\n%s", commandsFor("cancel", running))
	}
	if err != nil {
		return fmt.Errorf("some of their jobs may still start, until their schedulers have heard of this:\n%s", err.Error())
	}
	return nil
}

// revokedJobs is what became of those on one scheduler. An array stands for its tasks.
type revokedJobs struct {
	held, running []uint64
	err           error
}

func awaitHolds(ctx context.Context, c *client.Client, scheduler string, theirs func(*tuttiv1.Summary) bool) revokedJobs {
	for began := time.Now(); ; time.Sleep(holdPoll) {
		listing, cancel := context.WithTimeout(ctx, holdPatience)
		jobs, err := c.List(listing, client.Filter{Schedulers: []string{scheduler}, SkipEstimates: true, Partial: true})
		cancel()
		var begun, held, free []uint64
		for _, job := range jobs {
			switch id := cmp.Or(job.ArrayId, job.Id); {
			case !theirs(job) || jobspec.Finished(job.State):
			case job.State == tuttiv1.State_STATE_RUNNING || job.State == tuttiv1.State_STATE_UNKNOWN && job.Silence.GetNodes() != "":
				begun = append(begun, id)
			case job.Cause == tuttiv1.Cause_CAUSE_HELD_BY_ADMIN:
				held = append(held, id)
			default:
				free = append(free, id)
			}
		}
		if len(free) > 0 && time.Since(began) >= holdPatience {
			err = fmt.Errorf("%s has not held %s", scheduler, spaced(distinctIDs(free)))
		}
		if err != nil || len(free) == 0 {
			return revokedJobs{distinctIDs(held), distinctIDs(begun), err}
		}
	}
}

// commandsFor returns lines that give jobs to a verb, each short enough for a shell to run.
func commandsFor(verb string, ids []uint64) string {
	const most = 20_000
	var lines strings.Builder
	for some := range slices.Chunk(ids, most) {
		fmt.Fprintf(&lines, "  tutti %s %s\n", verb, spaced(some))
	}
	return lines.String()
}

func distinctIDs(ids []uint64) []uint64 { return slices.Compact(slices.Sorted(slices.Values(ids))) }

func spaced(ids []uint64) string { return strings.Trim(fmt.Sprint(ids), "[]") }
