package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/frontend/once"
	"tutti/internal/scheduling/jobspec"
)

func newSubmitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "submit [flags] [SCRIPT [ARGUMENT...] | WORKFLOW.toml | -]",
		Short: "Submit a job or a workflow",
		Long: `Submit a job, and print its id once it is safely stored.

A job with one piece is an ordinary job. With several pieces it is a workflow,
and they all start at the same moment, or none does. A start shown as "T=" is a
promise: it may still move earlier, unless you give --fixed-start. A start shown
as "~" is an estimate.

The script runs on its piece's first node, in the current folder, with your
environment. A job without a script only occupies its nodes.

A script's #SBATCH lines mean what they do to Slurm, and flags override them.
--check shows how a job is read. With --site, it needs no server or credential.`,
		Example: `  tutti submit --cluster basalt --nodes 8 --limit 2h job.sh
  tutti submit -M corvid --gpus 4 -t 30m --command 'python train.py' --wait
  tutti submit --piece basalt:512,script=air.sh --piece corvid:64,gpus=4,script=sea.sh -t 6h
  tutti submit climate.toml --begin 18:00 --fixed-start
  tutti submit --check --site site.toml --json job.sh
  id=$(tutti submit --quiet climate.toml)`,
	}
	flags := addSpecFlags(cmd.Flags())
	wait := cmd.Flags().BoolP("wait", "W", false, "wait for the job to finish, and exit as 'tutti wait' does")
	quiet := cmd.Flags().BoolP("quiet", "q", false, "print only the job's id")
	check := cmd.Flags().Bool("check", false, "print the job as it is understood, and submit nothing")
	asUserVerb(cmd, usualTimeout, func(ctx context.Context, v *userVerb, args []string) error {
		spec, err := flags.spec(ctx, v, args)
		try := once.Try{Spec: spec, Trail: flags.trail}
		switch slurm := &flags.slurm; {
		case err != nil && (exitCodeOf(err) != exitBadInput || len(try.Trail.Schedulers) == 0 || flags.job.Key == "" || *check || slurm.TestOnly):
			return err
		case err != nil:
			// The site may have had a place for it when the key was first used.
			try.Spec, try.Misfit = &tuttiv1.JobSpec{Key: flags.job.Key, User: flags.job.User}, err
		case *check:
			return v.checkOnline(ctx, spec)
		case slurm.TestOnly:
			return v.printPlan(ctx, spec, false)
		}
		try.Origin = flags.origin(args)
		return v.submitAndPrint(ctx, try, *wait || flags.slurm.Wait, *quiet || flags.slurm.Quiet || flags.slurm.Parsable)
	})
	return withOfflineCheck(cmd, flags, check)
}

func (v *userVerb) submitAndPrint(ctx context.Context, try once.Try, wait, quiet bool) error {
	job, err := v.submit(ctx, try)
	if job.GetWarning() != "" {
		v.warn(job.Warning)
	}
	switch {
	case err != nil:
		return err
	case v.json && !wait:
		err = v.printJSON(summaryAsJSON(job))
	case v.json:
		// Standard output is kept for the one JSON value.
		fmt.Fprintln(v.stderr, describeJob(job))
	case quiet:
		_, err = fmt.Fprintln(v.stdout, job.Id)
	default:
		_, err = fmt.Fprintln(v.stdout, describeJob(job))
	}
	if err == nil && !wait && job.State == tuttiv1.State_STATE_FAILED && job.Start == 0 {
		// A cluster's own Slurm has refused it, which is known only once it is a job.
		err = failureOfJob(&tuttiv1.Job{Summary: job})
	}
	if err != nil || !wait {
		return err
	}
	bar := newProgressBar(v.stderr)
	bar.follow(ctx, v.Client, job.Id, try.Spec)
	finished, err := v.Wait(ctx, job.Id)
	bar.close()
	switch {
	case err != nil:
	case v.json:
		err = v.printJSON(finishedAsJSON(finished))
	case !quiet:
		err = v.printSuccess(finished)
	}
	return errors.Join(err, failureOfJob(finished))
}

func (v *userVerb) submit(ctx context.Context, try once.Try) (*tuttiv1.Summary, error) {
	ctx, cancel := v.timed(ctx)
	defer cancel()
	given := try.Spec.Key
	if given == "" {
		try.Spec.Key = v.DrawKey(ctx, try.Spec)
	}
	note := once.Take(v.User(), try.Spec.User, try.Spec.Key)
	if _, drawn := jobspec.LooksDrawn(given); note.Earlier || drawn {
		try.Past = once.Unanswered
	} else if given != "" {
		try.Past = once.Chosen
	}
	job, err := try.Submit(ctx, v.Client)
	if !errors.Is(err, client.ErrUnknown) {
		note.Drop()
		return job, err
	}
	_ = note.Leave() // Without it, a repeat that is refused cannot know of this try.
	return nil, fmt.Errorf("%w\nTo be sure of exactly one job, repeat the command with --key %s", err, try.Spec.Key)
}
