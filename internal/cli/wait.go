package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"tutti/api/tuttiv1"
)

func newWaitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "wait ID...",
		Short: "Wait for jobs to finish",
		Long: `Wait until every job has finished, through failovers and partitions. The exit code
is 0 if they all completed. Otherwise it is that of the first one that did not:
10 if it failed, 11 if it reached its time limit, and 12 if it was cancelled.
Interrupting the wait leaves the jobs alone.`,
		Example: `  tutti wait 17000 && ./analyse
  tutti wait 17000 18001 --timeout 2h`,
	}
	return asUserVerb(cmd, 0, func(ctx context.Context, v *userVerb, args []string) error {
		ctx, cancel := v.timed(ctx)
		defer cancel()
		ids, err := v.jobIDs(ctx, args)
		if err != nil {
			return err
		}
		jobs, err := forEachJob(ids, func(id uint64) (*tuttiv1.Job, error) {
			job, err := v.Wait(ctx, id)
			if errors.Is(err, context.DeadlineExceeded) {
				err = exitError{fmt.Errorf("not known to have finished: %w", context.Cause(ctx)), exitUnavailable}
			}
			return job, err
		})
		errs := []error{err}
		if v.json {
			errs = append(errs, v.printJSON(eachAsJSON(jobs, finishedAsJSON)))
		}
		for _, job := range jobs {
			if !v.json {
				errs = append(errs, v.printSuccess(job))
			}
			errs = append(errs, failureOfJob(job))
		}
		return errors.Join(errs...)
	})
}

// finishedAsJSON drops the job's environments, since a wait's output often goes to a log.
func finishedAsJSON(job *tuttiv1.Job) jobJSON {
	for _, piece := range job.GetSpec().GetPieces() {
		if piece.Script != nil {
			piece.Script.Env = nil
		}
	}
	return jobAsJSON(job)
}

// printSuccess reports a completed job. Any other end is reported as an error.
func (v *userVerb) printSuccess(job *tuttiv1.Job) (err error) {
	if failureOfJob(job) == nil {
		_, err = fmt.Fprintln(v.stdout, describeJob(job.Summary))
	}
	return err
}

// failureOfJob returns an error if a job ended in any way but completion.
func failureOfJob(job *tuttiv1.Job) error {
	switch job.GetSummary().GetState() {
	case tuttiv1.State_STATE_FAILED:
		line, code := describeJob(job.Summary), fmt.Sprint("exit code ", job.ExitCode)
		if !strings.Contains(line, code) {
			line += "; " + code
		}
		return exitError{errors.New(line), exitJobFailed}
	case tuttiv1.State_STATE_TIMEOUT:
		return exitError{fmt.Errorf("%s; the limit was %s", describeJob(job.Summary), showDuration(job.Summary.Limit)), exitJobTimeout}
	case tuttiv1.State_STATE_CANCELLED:
		return exitError{errors.New(describeJob(job.Summary)), exitJobCancelled}
	default:
		return nil
	}
}
