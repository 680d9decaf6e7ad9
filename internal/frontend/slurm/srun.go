package slurm

import (
	"context"
	"errors"

	"github.com/spf13/pflag"

	"tutti/internal/frontend/inside"
	"tutti/internal/frontend/srun"
	"tutti/internal/scripts/step"
)

// srun needs no credential within its job, and its output is the tasks', which is not gathered.
func (c *command) srun(ctx context.Context) error {
	if request, err := srun.FromOutside(c.args); err != nil {
		return err
	} else if request != nil {
		return c.connected(ctx, func(ctx context.Context) error { return c.visit(ctx, request) })
	}
	if line, err := srun.OnItsOwn(c.args); err != nil {
		return err
	} else if line != nil {
		return c.solo(ctx, line)
	}
	job := &step.Job{Stdin: c.stdin, Stdout: c.stdout, Stderr: c.stderr, Warn: func(text string) { c.say("warning", text) }}
	code, err := srun.Slurms(job, c.args)
	switch {
	case errors.Is(err, pflag.ErrHelp):
		c.printf("Usage: srun [options] COMMAND...\n\nTutti's srun runs a command on the nodes of the job whose script calls it, or that --jobid names.\nOutside a job it makes one, from those options that sbatch has too.\n\n%s", srun.Flags().FlagUsages())
	case errors.Is(err, srun.ErrVersion):
		c.printf("slurm %s\n", version)
	case errors.Is(err, srun.ErrMPIList):
		c.printf("MPI plugin types are...\n\tnone\n\tpmi2\n\tpmix\n")
	case err != nil:
		c.say("error", err.Error())
		return exit{code: code}
	}
	return nil
}

func (c *command) visit(ctx context.Context, request *inside.Request) error {
	request.Stdin, request.Stdout, request.Stderr = c.stdin, c.stdout, c.stderr
	return c.endAs(inside.Run(ctx, c.Client, *request))
}

// endAs passes on the end of a command in a job.
func (c *command) endAs(code int, err error) error {
	if err != nil {
		c.say("error", err.Error())
	}
	if code != 0 {
		return exit{code: code}
	}
	return nil
}
