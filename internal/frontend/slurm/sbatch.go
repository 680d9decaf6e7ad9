package slurm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/frontend/once"
	"tutti/internal/frontend/sbatch"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/text/term"
)

func (c *command) sbatch(ctx context.Context) error {
	dir, err := os.Getwd()
	if err != nil {
		return err
	}
	asking, clock, stop := timed(ctx)
	defer stop()
	request := sbatch.Request{Args: c.args, Stdin: untimed{c.stdin, clock}, Env: os.Environ(), Process: jobenv.Self(), Dir: dir, Now: c.now}
	request.Trail = &sbatch.Trail{}
	closed := c.open()
	if closed == nil {
		request.Site = sbatch.Live(asking, c.Client)
	} else {
		// The help needs no site.
		request.Site.Resolve = func(string) (uint64, error) { return 0, closed }
	}
	job, err := sbatch.Read(request)
	switch {
	case err == nil && job.Help:
		c.printf("%s", sbatch.Usage())
		return nil
	case err == nil && job.Version:
		c.printVersion()
		return nil
	case closed != nil:
		return closed
	case err != nil && (len(request.Trail.Schedulers) == 0 || errors.Is(err, client.ErrUnavailable)):
		return c.unreadable(err)
	}
	try := once.Try{Spec: cmp.Or(job.Spec, &tuttiv1.JobSpec{}), Misfit: err, Trail: *request.Trail}
	// PSI/J reads both streams as one, and takes the last word for the id.
	for _, warning := range job.Warnings {
		c.say("warning", warning)
	}
	if job.TestOnly && err != nil {
		return err
	} else if job.TestOnly {
		return c.testOnly(asking, job.Spec)
	}
	submitted, note, err := c.submitOnce(asking, clock, try)
	if err != nil {
		return err
	}
	c.announce(job, submitted)
	if err := c.flush(); err != nil {
		return unanswered(note, err)
	}
	if note.Drop(); !job.Wait {
		return nil
	}
	return c.await(ctx, submitted.Id)
}

// unreadable gives a bad request Slurm's exit code.
func (c *command) unreadable(err error) error {
	if file, ok := errors.AsType[*fs.PathError](err); ok {
		return fmt.Errorf("Unable to open file %s: %w", file.Path, file.Err) //nolint:staticcheck // Slurm's words
	} else if errors.Is(err, sbatch.ErrNoOption) {
		return c.misuse(fmt.Errorf("unrecognized option: %w", err), 255)
	}
	return err
}

// untimed starts the clock again after each read, since someone may be typing the script.
type untimed struct {
	io.Reader
	clock *time.Timer
}

func (u untimed) Read(buffer []byte) (int, error) {
	u.clock.Stop()
	defer u.clock.Reset(patience)
	return u.Reader.Read(buffer)
}

func (c *command) announce(job *sbatch.Job, submitted *tuttiv1.Summary) {
	where := submitted.Where
	if where == "" {
		where = jobspec.Where(job.Spec)
	}
	switch cluster := jobspec.Sizes(where)[0].Cluster; {
	case job.Parsable && job.NamedCluster:
		c.printf("%d;%s\n", submitted.Id, cluster)
	case job.Parsable:
		c.printf("%d\n", submitted.Id)
	case job.Quiet:
	case job.NamedCluster:
		c.printf("Submitted batch job %d on cluster %s\n", submitted.Id, cluster)
	default:
		c.printf("Submitted batch job %d\n", submitted.Id)
	}
}

// noteLifetime is longer than any sbatch that is not killed or stopped has its note.
const noteLifetime = patience + 2*time.Second

// submitOnce makes sure that a command which is repeated because it got no answer makes no second
// job. Sbatch has no option for a key, and two equal commands are otherwise meant to make two jobs.
// With the job comes the note, which must stay until the user has the id.
func (c *command) submitOnce(ctx context.Context, clock *time.Timer, try once.Try) (*tuttiv1.Summary, *once.Note, error) {
	try.Origin = once.Origin(append([]string{try.Trail.Script}, c.args...)...)
	// Two jobs that give the same command each mean a job of their own.
	subject := []string{c.User(), os.Getenv("TUTTI_DIR"), os.Getenv("TUTTI_CREDENTIAL"), os.Getenv("TUTTI_JOB_ID"), fmt.Sprint(try.Origin)}
	once.Adopt(try.Former(), c.User(), c.args, subject...)
	once.Outwait(noteLifetime, func() { clock.Reset(patience) }, subject...)
	ctx, stop := signal.NotifyContext(ctx, os.Interrupt, syscall.SIGTERM)
	defer stop()
	note := once.Take(subject...)
	try.Spec.Key, try.Reused, try.Unanswered = note.Key, note.Earlier, note.Earlier
	submitted, err := try.Submit(ctx, c.Client)
	switch {
	case err == nil:
	case note.Earlier || errors.Is(err, client.ErrUnknown):
		err = unanswered(note, err)
	default:
		note.Drop()
	}
	switch {
	case try.Misfit != nil && errors.Is(err, try.Misfit):
		return nil, nil, err
	case err != nil:
		return nil, nil, fmt.Errorf("Batch job submission failed: %w", err) //nolint:staticcheck // Slurm's words
	case note.Old && jobspec.Finished(submitted.State):
		// By now the command may be meant as a new job, or as a repeat. Only its user knows.
		note.Drop()
		return nil, nil, fmt.Errorf("this command had no answer over an hour ago, and made job %d, which is %s; nothing was submitted, so repeat it for a new job",
			submitted.Id, jobspec.Word(submitted.State))
	case note.Earlier:
		c.say("warning", fmt.Sprintf("this command had no answer before, so both make one job, which was submitted at %s and is %s; repeat it for another",
			moments("")(submitted.Submitted), jobspec.Word(submitted.State)))
	}
	return submitted, note, nil
}

// unanswered leaves the note of a command that fails though it may have made its job, and says what to do.
func unanswered(note *once.Note, err error) error {
	if note.Leave() != nil {
		return fmt.Errorf("%w\nLook for the job with sacct before you submit it again", err)
	}
	return fmt.Errorf("%w\nRepeating this command makes no second job", err)
}

func (c *command) testOnly(ctx context.Context, spec *tuttiv1.JobSpec) error {
	plan, err := c.Plan(ctx, spec)
	switch {
	case err != nil:
		return err
	case plan.Cause != 0:
		// The job is sound, which is all that many callers want to know.
		fmt.Fprintf(c.stderr, "sbatch: Job 0 has no start yet: %s\n", term.Escape(plan.Reason))
		return nil
	case spec.Book && !plan.Promisable:
		return fmt.Errorf("the booking would be refused: %s", plan.Reason)
	case plan.Start == 0:
		return fmt.Errorf("no start is in sight: %s", plan.Reason)
	}
	var nodes int
	var clusters []string
	for _, size := range jobspec.Sizes(cmp.Or(plan.Where, jobspec.Where(spec))) {
		nodes, clusters = nodes+size.Nodes, append(clusters, size.Cluster)
	}
	fmt.Fprintf(c.stderr, "sbatch: Job 0 to start at %s using %d nodes in partition %s\n", moments("")(cmp.Or(plan.Forecast.GetLikely(), plan.Start)), nodes, strings.Join(clusters, ","))
	return nil
}

// await fails as the job did.
func (c *command) await(ctx context.Context, id uint64) error {
	job, err := c.Wait(ctx, id)
	if err != nil || job.Summary.State == tuttiv1.State_STATE_COMPLETED {
		return err
	}
	return exit{code: min(max((&row{Summary: job.Summary}).exitCode(), 1), 255)}
}
