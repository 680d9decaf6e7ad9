package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/contract/site"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/term"
)

func newQueueCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "queue",
		Short: "List unfinished jobs",
		Long: `List unfinished jobs, in the order of their starts. A start shown as "~" is the
likely one, one shown as "T=" is a promise, and a plain one has happened. Nine in ten
queued jobs start by the time under LATEST.

The listing is whole, or the command fails and names the scheduler that did not
answer. So after a success, a job that is not listed has finished. While only the parent
is away, the table still shows the clusters' own jobs.`,
		Example: `  tutti queue --me
  tutti queue --cluster corvid --state pending,waiting
  tutti queue --json | jq '.[] | select(.start_is == "promise") | .id'`,
		Args: cobra.NoArgs,
	}
	var filter client.Filter
	flags := cmd.Flags()
	flags.StringVarP(&filter.User, "user", "u", "", "only the jobs of this `user`")
	mine := flags.Bool("me", false, "only your own jobs")
	kept := addFilter(cmd, false)
	flags.BoolVar(&filter.SkipEstimates, "no-estimates", false, "leave estimates out, which spares the scheduler")
	ordinary := flags.Bool("ordinary", false, "only the clusters' own jobs, which needs no parent")
	cmd.MarkFlagsMutuallyExclusive("user", "me")
	return asUserVerb(cmd, usualTimeout, func(ctx context.Context, v *userVerb, _ []string) error {
		if err := kept.parse(); err != nil {
			return err
		}
		if *mine {
			filter.User = v.User()
		}
		filter.Schedulers = kept.schedulers()
		if !slices.Contains(kept.clusters, site.ParentName) {
			filter.Clusters = kept.clusters
		}
		defer term.Gather()()
		jobs, err := v.listQueue(ctx, filter, *ordinary)
		if err != nil && jobs == nil {
			return err
		}
		jobs = slices.DeleteFunc(jobs, kept.drops)
		sortJobs(jobs, func(i int) (float64, uint64) { return cmp.Or(jobspec.Expected(jobs[i]), math.MaxFloat64), jobs[i].Id })
		if v.json {
			return printJobsJSON(v.stdout, jobs, summaryAsJSON)
		}
		header := []string{"ID", "NAME", "USER", "STATE", "WHERE", "LIMIT", "START", "LATEST", "REASON"}
		return errors.Join(err, printJobs(v.stdout, jobs, header, func(table *term.Table, job *tuttiv1.Summary) {
			table.Add(jobspec.Label(job), cmp.Or(job.Name, "-"), job.User, jobspec.Word(job.State),
				jobspec.Place(job), showDuration(job.Limit), showStart(startKind(job), jobspec.Expected(job)), showMinute(job.Forecast.GetLatest()), job.Reason)
		}))
	})
}

// listQueue may return the clusters' own jobs along with an error.
func (v *userVerb) listQueue(ctx context.Context, filter client.Filter, ordinary bool) ([]*tuttiv1.Summary, error) {
	first, cancel := v.timed(ctx)
	defer cancel()
	if ordinary {
		return v.listOrdinary(first, filter)
	}
	jobs, err := v.List(first, filter)
	if v.json || !errors.Is(err, client.ErrUnavailable) {
		return jobs, err
	}
	// The clusters have had their time to elect leaders.
	ctx, cancel = context.WithTimeout(ctx, min(v.timeout, 3*time.Second))
	defer cancel()
	if jobs, _ = v.listOrdinary(ctx, filter); jobs != nil {
		err = fmt.Errorf("%w\nOnly the clusters' own jobs are listed: workflows and jobs with a choice are missing", err)
	}
	return jobs, err
}

func (v *userVerb) listOrdinary(ctx context.Context, filter client.Filter) ([]*tuttiv1.Summary, error) {
	if filter.Schedulers == nil {
		filter.Schedulers = v.AllClusters(ctx)
	}
	filter.Schedulers = slices.DeleteFunc(slices.Clone(filter.Schedulers), func(name string) bool { return name == site.ParentName })
	if len(filter.Schedulers) == 0 {
		return nil, nil
	}
	return v.List(ctx, filter)
}
