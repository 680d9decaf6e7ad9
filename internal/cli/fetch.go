package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/term"
	"tutti/internal/text/units"
)

// fetchPeriod is the longest time between two looks at a copy.
const fetchPeriod = 500 * time.Millisecond

func newFetchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "fetch ID...",
		Short: "Copy a finished job's results home",
		Long: `Copy the stage_out paths of finished jobs to their folders of submission, and wait
until they are there. Use it for results that could not come by themselves, or those
of a cancelled job. Nothing runs again, and the job's state stays as it is.

Interrupting the command leaves the copy going, and 'tutti cancel' stops it.`,
		Example: "  tutti fetch 17000",
	}
	return asUserVerb(cmd, 0, func(ctx context.Context, v *userVerb, args []string) error {
		ctx, cancel := v.timed(ctx)
		defer cancel()
		ids, err := v.jobIDs(ctx, args)
		if err != nil {
			return err
		}
		bar := newProgressBar(v.stderr)
		jobs, err := forEachJob(ids, func(id uint64) (*tuttiv1.Summary, error) { return v.fetch(ctx, id, bar) })
		bar.close()
		if v.json {
			return errors.Join(err, v.printJSON(eachAsJSON(jobs, summaryAsJSON)))
		}
		for _, job := range jobs {
			fmt.Fprintf(v.stdout, "Job %d: its results are home: %s\n", job.Id, units.FormatBytes(job.Staging.GetBytes()))
		}
		return err
	})
}

func (v *userVerb) fetch(ctx context.Context, id uint64, bar *progressBar) (*tuttiv1.Summary, error) {
	job, err := v.Peek(ctx, id)
	if err != nil {
		return nil, err
	} else if job.Spec.GetStageDir() == "" && job.Summary.User == v.User() && !jobspec.IsLost(job.Summary) {
		return nil, badInput(fmt.Errorf("job %d has no stage_out", id))
	}
	summary, err := v.Fetch(ctx, id)
	for began := time.Now(); err == nil && summary.Staging.GetActive(); summary = job.GetSummary() {
		bar.show(summary)
		time.Sleep(min(10*time.Millisecond+time.Since(began)/16, fetchPeriod))
		job, err = v.Peek(ctx, id)
	}
	if trouble := summary.GetStaging().GetTrouble(); err == nil && trouble != "" {
		err = exitError{fmt.Errorf("the results of job %d are not all home: %s", id, term.Escape(trouble)), exitJobFailed}
	}
	return summary, err
}
