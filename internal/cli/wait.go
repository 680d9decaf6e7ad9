package cli

import (
	"context"
	"errors"
	"fmt"
	"log"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/scheduling/jobspec"
)

// A milestone is passed in any of its states, or once the job has finished.
type milestone struct {
	done   string
	states []tuttiv1.State
}

var milestones = map[string]milestone{
	"promise": {"been promised a start", []tuttiv1.State{tuttiv1.State_STATE_PROMISED, tuttiv1.State_STATE_RUNNING}},
	"start":   {"started", []tuttiv1.State{tuttiv1.State_STATE_RUNNING}},
	"end":     {done: "finished"},
}

// failure returns an error if the job ended badly, unless it had only to start and did.
func (m milestone) failure(job *tuttiv1.Job) error {
	if m.states != nil && (job.Summary.Start != 0 || jobspec.HasRun(job)) {
		return nil
	}
	return failureOfJob(job)
}

func newWaitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "wait ID...",
		Short: "Wait for jobs to finish, to start or to be promised a start",
		Long: `Wait until every job has finished, through failovers and partitions. The exit code
is 0 if they all completed. Otherwise it is that of the first one that did not:
10 if it failed, 11 if it reached its time limit, and 12 if it was cancelled.
Interrupting the wait leaves the jobs alone.

With --for start, the wait ends when they have all started, and with --for promise
when every workflow has an agreed start and every ordinary job has started. The exit
code is then 0 unless one of them ended without starting.

With --any, the wait ends with the first of the jobs, which decides the exit code.`,
		Example: `  tutti wait 17000 && ./analyse
  tutti wait 17000 18001 --timeout 2h
  tutti wait --any 17000 18000 19000 --json | jq '.[0].id'
  tutti wait 17000 --for promise --json | jq '.[0].start'`,
	}
	word := cmd.Flags().String("for", "end", "what to wait for: the `promise`, the start or the end")
	anyOne := cmd.Flags().Bool("any", false, "wait only for the first of the jobs, and print that one")
	return asUserVerb(cmd, 0, func(ctx context.Context, v *userVerb, args []string) error {
		m, known := milestones[*word]
		if !known {
			return badInput(fmt.Errorf("--for takes promise, start or end, not %.40q", *word))
		}
		ctx, cancel := v.timed(ctx)
		defer cancel()
		ids, err := v.jobIDs(ctx, args)
		if err != nil {
			return err
		}
		jobs, err := v.waitForAll(ctx, ids, m, *anyOne)
		errs := []error{err}
		if v.json {
			errs = append(errs, v.printJSON(eachAsJSON(jobs, finishedAsJSON)))
		}
		for _, job := range jobs {
			failure := m.failure(job)
			if failure == nil && !v.json {
				_, failure = fmt.Fprintln(v.stdout, describeJob(job.Summary))
			}
			errs = append(errs, failure)
		}
		return errors.Join(errs...)
	})
}

// waitForAll returns the jobs that have passed a milestone, in order, and the errors of the rest. With anyOne, the first of either is all.
func (v *userVerb) waitForAll(ctx context.Context, ids []uint64, m milestone, anyOne bool) (passed []*tuttiv1.Job, _ error) {
	type result struct {
		id  uint64
		job *tuttiv1.Job
		err error
	}
	distinct, notices := slices.Compact(slices.Sorted(slices.Values(ids))), log.New(v.stderr, "", 0)
	waiting, stop := context.WithCancel(ctx)
	defer stop()
	watcher := v.Watch(waiting, distinct...)
	defer watcher.Close()
	done, results := make(chan result), map[uint64]result{}
	bar := newProgressBar(v.stderr)
	defer bar.close()
	for _, id := range distinct {
		go func() {
			hasPassed := v.hasPassed(waiting, m, notices)
			job, err := watcher.Until(id, func(job *tuttiv1.Job) bool {
				bar.follow(waiting, v.Client, id, job.Spec)
				return hasPassed(job)
			})
			if errors.Is(err, context.DeadlineExceeded) {
				err = exitError{fmt.Errorf("not known to have %s: %w", m.done, context.Cause(ctx)), exitUnavailable}
			}
			done <- result{id, job, aboutJob(id, err)}
		}()
	}
	for range distinct {
		if r := <-done; !anyOne || len(results) == 0 {
			results[r.id] = r
		}
		if anyOne {
			stop()
		}
	}
	var errs []error
	for _, id := range ids {
		if r, ok := results[id]; ok && r.err == nil {
			passed = append(passed, r.job)
		} else {
			errs = append(errs, r.err)
		}
	}
	return passed, errors.Join(errs...)
}

// hasPassed returns a test for one unfinished job. An array passes a milestone with its first task. It says once if the job is held.
func (v *userVerb) hasPassed(ctx context.Context, m milestone, notices *log.Logger) func(*tuttiv1.Job) bool {
	told := false
	return func(job *tuttiv1.Job) bool {
		s := job.Summary
		passed := slices.Contains(m.states, s.State) || slices.Equal(m.states, milestones["start"].states) && jobspec.HasRun(job)
		// An ensemble's own state shows its tasks' starts, and not their promises.
		if s.ArrayId == s.Id && s.State == tuttiv1.State_STATE_WAITING && slices.Contains(m.states, tuttiv1.State_STATE_PROMISED) {
			tasks, _ := v.List(ctx, client.Filter{IDs: []uint64{s.Id}, SkipEstimates: true}) // The next look reports a failure.
			passed = slices.ContainsFunc(tasks, func(task *tuttiv1.Summary) bool { return slices.Contains(m.states, task.State) })
		}
		if !passed && !told && jobspec.Held(s.Cause) {
			told = true
			notices.Printf("%s. The wait goes on.", describeJob(s))
		}
		return passed
	}
}

// finishedAsJSON drops the job's environments, since a wait's output often goes to a log.
func finishedAsJSON(job *tuttiv1.Job) jobJSON {
	for piece := range jobspec.EveryOption(slices.Concat(job.GetSpec().GetPieces(), job.GetAsked())) {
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
		if job.ExitCode != 0 && !strings.Contains(line, code) {
			line += "; " + code
		}
		return exitError{errors.New(line + lastWords(job)), exitJobFailed}
	case tuttiv1.State_STATE_TIMEOUT:
		return exitError{fmt.Errorf("%s; the limit was %s%s", describeJob(job.Summary), showDuration(job.Summary.Limit), lastWords(job)), exitJobTimeout}
	case tuttiv1.State_STATE_CANCELLED:
		return exitError{errors.New(describeJob(job.Summary)), exitJobCancelled}
	default:
		return nil
	}
}
