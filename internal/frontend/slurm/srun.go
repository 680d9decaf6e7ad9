package slurm

import (
	"context"
	"errors"

	"github.com/spf13/pflag"

	"tutti/internal/frontend/srun"
	"tutti/internal/scripts/step"
)

// srun needs no credential, and its output is the tasks', which is not gathered.
func (c *command) srun(context.Context) error {
	job := &step.Job{Stdin: c.stdin, Stdout: c.stdout, Stderr: c.stderr, Warn: func(text string) { c.say("warning", text) }}
	code, err := srun.Slurms(job, c.args)
	switch {
	case errors.Is(err, pflag.ErrHelp):
		c.printf("Usage: srun [options] COMMAND...\n\nTutti's srun runs a command on the nodes of the job whose script calls it.\n\n%s", srun.Flags().FlagUsages())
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
