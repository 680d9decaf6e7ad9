// Package srun reads the command lines of srun and `tutti run`, and runs them as steps.
package srun

import (
	"cmp"
	"errors"
	"slices"
	"strconv"
	"syscall"

	"golang.org/x/term"

	"tutti/internal/frontend/sbatch"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/step"
)

// badInput is the exit code for a command line that cannot be run.
const badInput = 2

// ErrVersion is returned for --version, as pflag.ErrHelp is for --help.
var ErrVersion = errors.New("`tutti version` gives the version")

// ErrMPIList is returned for --mpi=list.
var ErrMPIList = errors.New("the kinds of --mpi are none, pmi2 and pmix")

// Run is `tutti run`, which by default has one task on each node, whatever the job
// asked for. It returns an exit code, and an error unless that is zero.
func Run(job *step.Job, args []string) (int, error) {
	return job.OnPresentNodes(func() (int, error) { return runOnce(job, args) })
}

func runOnce(job *step.Job, args []string) (int, error) {
	w, err := parse(args)
	if err != nil {
		return badInput, err
	}
	if w.groups != "" {
		return badInput, errors.New("--het-group is for srun")
	}
	// With no size, it is likely a monitor or a chore, which must hold up no other step.
	w.Overlap = w.Overlap || w.Tasks+w.MaxNodes+w.PerNode+w.CPUsPerTask == 0 && !w.GPUs.Asks()
	own, err := job.JoinFor(&w.Shape)
	if err != nil {
		return 1, err
	}
	w.settle(own.Environment)
	piece, _ := own.Piece()
	if err := cmp.Or(w.readJobOption(own.Job()), w.checkWireUp()); err != nil {
		return badInput, err
	}
	if w.groups != "" && w.groups != strconv.Itoa(piece) {
		return badInput, errors.New("--jobid with another het group's id is for srun")
	}
	return job.Run(w.part(job, own))
}

// Slurms is srun, and returns as Run does.
func Slurms(job *step.Job, args []string) (int, error) {
	lines, err := parseLines(args)
	if err != nil {
		return badInput, err
	}
	code, err := job.OnPresentNodes(func() (int, error) {
		fresh, err := parseLines(args) // A run fills them in from its nodes.
		if err != nil {
			return badInput, err
		}
		return runLines(job, fresh)
	})
	if err != nil && !job.Launched() && lines[0].startsDaemons() {
		failLauncher(err)
	}
	return code, err
}

func runLines(job *step.Job, lines []*words) (int, error) {
	own, err := job.JoinFor(&lines[0].Shape)
	if err != nil {
		return 1, err
	}
	for i, line := range lines {
		if err := cmp.Or(line.readJobOption(own.Job()), line.readJobID(own.Job(), i == 0)); err != nil {
			return badInput, err
		}
	}
	piece, reachable := own.Piece()
	assigned, err := assign(lines, piece, reachable)
	if err != nil {
		return badInput, err
	}
	var parts []*step.Part
	for _, line := range assigned {
		group, err := job.Reach(line.piece)
		if err != nil {
			return job.GiveUp(err)
		}
		env := own.Environment
		if line.piece != piece {
			env = environmentIn(group.Environment, env)
		}
		line.Shared = own.SharesWorld() && !slices.Contains(own.Environment, jobenv.AsVisitor) && !slices.Contains(own.Environment, jobenv.AsTask)
		line.Interrupts.First = replyOf(lines[0].flags, term.IsTerminal(syscall.Stdin) || term.IsTerminal(syscall.Stderr))
		line.SharedDir = "." // As in Slurm, --chdir moves only the files that tasks have to themselves.
		if line.Umask, err = sbatch.ReadUmask(own.Environment); err != nil {
			return badInput, err
		}
		line.settle(env)
		line.doubtExport(env)
		if err := cmp.Or(line.readJobVariables(env, group.Nodes()), line.inherit(env), line.serveLauncher(group), line.checkWireUp()); err != nil {
			return badInput, err
		}
		least, most := group.NodeCPUs()
		line.fill(env, least, most)
		parts = append(parts, line.part(job, group))
	}
	return job.Run(parts...)
}

// part gives the line's warnings, and returns what it runs in a group.
func (w *words) part(job *step.Job, group *step.Group) *step.Part {
	for _, warning := range w.warnings {
		job.Warn(warning)
	}
	w.tell()
	w.Unjoined = func() { w.doubtWireUp(job.Warn) }
	return &step.Part{Group: group, Request: &w.Request}
}
