package slurm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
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
	meant := c.takeIntent()
	asking, clock, stop := timed(ctx)
	defer stop()
	request := sbatch.Request{Args: c.args, Stdin: untimed{c.stdin, clock}, Env: os.Environ(), Process: jobenv.Self(), Dir: dir, Now: c.now}
	request.Trail = &sbatch.Trail{}
	job, err := c.readJob(asking, request)
	if job == nil {
		return err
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
	submitted, note, err := c.submitOnce(asking, clock, try, meant)
	if err != nil {
		return err
	}
	if submitted.Warning != "" {
		fmt.Fprintf(c.stderr, "sbatch: warning: %s\n", submitted.Warning)
	}
	c.announce(job, submitted)
	if err := c.deliver(note); err != nil || !job.Wait {
		return err
	}
	return c.await(ctx, submitted.Id)
}

// readJob returns no job if it has answered the request itself. It returns one beside an error if an earlier try may have made that job.
func (c *command) readJob(ctx context.Context, request sbatch.Request) (*sbatch.Job, error) {
	closed := c.open()
	if closed == nil {
		request.Site = sbatch.Live(ctx, c.Client)
	} else {
		// The help needs no site.
		request.Site.Resolve = func(string) (uint64, error) { return 0, closed }
	}
	job, err := sbatch.Read(request)
	switch {
	case err == nil && job.Help:
		c.printf("%s", sbatch.Usage())
		return nil, errAnswered
	case err == nil && job.Version:
		c.printVersion()
		return nil, errAnswered
	case closed != nil:
		return nil, closed
	case err != nil && (request.Trail == nil || len(request.Trail.Schedulers) == 0 || errors.Is(err, client.ErrUnavailable)):
		return nil, c.unreadable(err)
	}
	return job, err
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
