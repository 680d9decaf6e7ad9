package slurm

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"sync/atomic"

	"tutti/api/tuttiv1"
	"tutti/internal/frontend/inside"
	"tutti/internal/frontend/sbatch"
	"tutti/internal/frontend/srun"
	"tutti/internal/scripts/jobenv"
)

// salloc runs its command on the job's first node, as Slurm runs a shell with use_interactive_step.
func (c *command) salloc(ctx context.Context) error {
	job, err := c.readInteractive(ctx, c.args, "SALLOC_")
	if err != nil {
		return err
	}
	a := inside.Allocation{Patience: job.Patience}
	a.Stdin, a.Stdout, a.Stderr = c.stdin, c.stdout, c.stderr
	a.Choose(job.Command)
	a.Waiting = c.teller(job, "job %d queued and waiting for resources")
	a.Granted = c.teller(job, "Granted job allocation %d")
	return c.allocate(ctx, job, a)
}

// solo is srun outside a job.
func (c *command) solo(ctx context.Context, line *srun.Solo) error {
	job, err := c.readInteractive(ctx, line.Options, "SLURM_")
	if err != nil {
		return err
	}
	if pieces := job.Spec.Pieces; line.Terminal {
		several := len(pieces) > 1 || max(pieces[0].Nodes, pieces[0].MaxNodes) > 1 || jobenv.Count(pieces[0].Script.Env, "SLURM_NTASKS") > 1
		if err := srun.CheckTerminal(line.Args, several); err != nil {
			return err
		}
	}
	a := inside.Allocation{Patience: line.Patience, Request: line.Request}
	a.Stdin, a.Stdout, a.Stderr = c.stdin, c.stdout, c.stderr
	var waited atomic.Bool
	a.Waiting = func(s *tuttiv1.Summary) {
		waited.Store(true)
		c.teller(job, "job %d queued and waiting for resources")(s)
	}
	a.Granted = func(s *tuttiv1.Summary) {
		if waited.Load() {
			c.teller(job, "job %d has been allocated resources")(s)
		}
	}
	return c.allocate(ctx, job, a)
}

// readInteractive reads options, and those variables with a prefix that stand for sbatch's.
func (c *command) readInteractive(ctx context.Context, args []string, prefix string) (*sbatch.Job, error) {
	dir, err := os.Getwd()
	if err != nil {
		return nil, err
	}
	ctx, _, stop := timed(ctx)
	defer stop()
	job, err := c.readJob(ctx, sbatch.Request{Args: args, Interactive: prefix, Env: os.Environ(), Process: jobenv.Self(), Dir: dir, Now: c.now})
	if err == nil && job.TestOnly {
		err = cmp.Or(c.testOnly(ctx, job.Spec), errAnswered)
	}
	return job, err
}

func (c *command) teller(job *sbatch.Job, format string) func(*tuttiv1.Summary) {
	return func(s *tuttiv1.Summary) {
		if !job.Quiet {
			fmt.Fprintf(c.stderr, c.name+": "+format+"\n", s.Id)
		}
	}
}

func (c *command) allocate(ctx context.Context, job *sbatch.Job, a inside.Allocation) error {
	for _, warning := range job.Warnings {
		c.say("warning", warning)
	}
	a.Spec = job.Spec
	return c.endAs(inside.Allocate(ctx, c.Client, a))
}
