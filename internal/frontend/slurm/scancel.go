package slurm

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/contract/site"
	"tutti/internal/frontend/interrupt"
	"tutti/internal/scheduling/jobspec"
)

func (c *command) scancel(ctx context.Context) error {
	s := selection{piecesApart: true}
	s.declare(c.flags)
	c.flags.VarP(&s.stateWords, "state", "t", "only jobs in this state")
	c.flags.VarP(&s.partitions, "partition", "p", "only these partitions, which are clusters")
	c.flags.VarP(verbatim{&s.names}, "name", "n", "only jobs with this name")
	c.flags.Var(verbatim{&s.names}, "jobname", "the same as --name")
	c.flags.VarP(&s.accounts, "account", "A", "only these accounts")
	c.flags.VarP(&s.nodeLists, "nodelist", "w", "only jobs on these nodes")
	name := c.flags.StringP("signal", "s", "KILL", "send this signal to the job's steps; KILL cancels")
	batch := c.flags.BoolP("batch", "b", false, "signal only the script")
	full := c.flags.BoolP("full", "f", false, "signal the script, its children and its steps")
	verbose := c.flags.BoolP("verbose", "v", false, "name each job")
	quiet := c.flags.BoolP("quiet", "Q", false, "do not warn of tasks that do not exist")
	c.lastCounts()
	if err := c.parse("[JOB...]"); err != nil {
		return err
	}
	signal, err := signalFor(*name, *batch, *full)
	if err != nil {
		return err
	}
	for _, arg := range c.flags.Args() {
		if err := s.jobs.Set(strings.Join(strings.Fields(arg), ",")); err != nil {
			return fmt.Errorf("Invalid job id: %w", err) //nolint:staticcheck // Slurm's words
		}
	}
	if len(s.jobs) == 0 && !s.narrowed() {
		return errors.New("No job identification provided") //nolint:staticcheck // Slurm's words
	}
	var ids []uint64
	var known []*tuttiv1.Summary
	err = c.connected(ctx, func(ctx context.Context) (err error) {
		if len(s.jobs) == 0 && len(s.users) == 0 && !c.Admin() {
			s.users = list{"me"}
		}
		if err = c.indexPieces(ctx, s.jobs); err == nil {
			ids, known, err = c.targets(ctx, &s)
		}
		return err
	})
	if err != nil {
		return unlisted(err)
	}
	if missing := s.missingTasks(known); missing != nil && !*quiet {
		c.say("warning", missing.Error())
	}
	if *verbose {
		doing := "Terminating"
		if signal != nil {
			doing = fmt.Sprintf("Signal %d to", signal.Number)
		}
		for _, id := range ids {
			fmt.Fprintf(c.stderr, "scancel: %s job %d\n", doing, id)
		}
	}
	// A job may have started since it was listed.
	queuedOnly := len(s.states) > 0 && !slices.Contains(s.states, running)
	if signal != nil {
		return errors.Join(c.killPieces(ctx, s.pieces, signal, queuedOnly), c.signalAll(ctx, ids, signal, s.narrowed()))
	}
	if len(s.pieces) == 0 {
		return c.cancelAll(ctx, ids, queuedOnly)
	}
	// Pieces go last, or a queued job that is named could start on their nodes.
	return interrupt.Delay(ctx, func(ctx context.Context) error {
		err := c.cancelAll(ctx, ids, queuedOnly)
		if errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrUnknown) {
			return fmt.Errorf("%w\nThe single pieces are left as they are", err)
		}
		return errors.Join(err, c.killPieces(ctx, s.pieces, nil, queuedOnly))
	})
}

func (c *command) cancelAll(ctx context.Context, ids []uint64, queuedOnly bool) error {
	return c.change(ctx, &tuttiv1.ChangeRequest{Ids: ids, Cancel: true, OnlyQueued: queuedOnly}, func(id uint64, err error) error {
		if queuedOnly && refusedAs(err, connect.CodeFailedPrecondition) {
			c.say("warning", err.Error())
			return nil
		}
		return killError(id, err)
	})
}

// unlisted says what can be done if a scheduler has not listed its jobs.
func unlisted(err error) error {
	failure, ok := errors.AsType[*client.Error](err)
	switch {
	case !ok || !failure.Is(client.ErrUnavailable):
		return err
	case failure.Scheduler == site.ParentName:
		return fmt.Errorf("%w; no job was changed: the clusters' own jobs can still be named by their ids alone", err)
	}
	return fmt.Errorf("%w; no job was changed: name the other clusters with -M, or their jobs by id", err)
}

// signalAll leaves the job that this program runs in for last, since the signal may end the program.
// A filter also finds jobs that have not started, and those are passed over.
func (c *command) signalAll(ctx context.Context, ids []uint64, signal *tuttiv1.Signal, filtered bool) error {
	return interrupt.Delay(ctx, func(ctx context.Context) error {
		_, err := client.ChangeAll(ctx, patience, func(ctx context.Context, id uint64) (*tuttiv1.Summary, error) {
			job, err := c.Signal(ctx, &tuttiv1.SignalRequest{Id: id, Signal: signal})
			if filtered && refusedAs(err, connect.CodeFailedPrecondition) {
				err = nil
			}
			return job, killError(id, err)
		}, c.CancelOrder(ctx, patience, ids, nil).Batches...)
		return err
	})
}

// killError words a job's error, which may be nil. Slurm too is content if the job is not there.
func killError(id uint64, err error) error {
	if err == nil || notFound(err) {
		return nil
	}
	return fmt.Errorf("Kill job error on job id %d: %w", id, err) //nolint:staticcheck // Slurm's words
}

// signalFor returns the signal that scancel's options ask for, or nil if they cancel.
func signalFor(name string, batch, full bool) (*tuttiv1.Signal, error) {
	number, err := jobspec.ParseSignal(name)
	switch {
	case err != nil || jobspec.SignalName(number) == "KILL":
		return nil, err
	case full:
		return &tuttiv1.Signal{Number: number, Target: tuttiv1.Signal_TARGET_ALL}, nil
	case batch:
		return &tuttiv1.Signal{Number: number, Target: tuttiv1.Signal_TARGET_SCRIPT}, nil
	}
	return &tuttiv1.Signal{Number: number, Target: tuttiv1.Signal_TARGET_STEPS}, nil
}

func notFound(err error) bool { return refusedAs(err, connect.CodeNotFound) }

func refusedAs(err error, code connect.Code) bool {
	failure, ok := errors.AsType[*client.Error](err)
	return ok && failure.Is(client.ErrRefused) && failure.Code == code
}

// narrowed reports whether there is a filter, besides ids and -M.
func (s *selection) narrowed() bool {
	return len(slices.Concat(s.users, s.names, s.accounts, s.stateWords, s.nodeLists, s.partitions)) > 0
}

// change makes a change to many jobs. reword gives the error to report for one that failed, or nil.
func (c *command) change(ctx context.Context, request *tuttiv1.ChangeRequest, reword func(id uint64, err error) error) error {
	return interrupt.Delay(ctx, func(ctx context.Context) error {
		outcomes := c.Change(ctx, patience, request)
		for i, o := range outcomes {
			if o.Err != nil {
				outcomes[i].Err = reword(o.ID, o.Err)
			}
		}
		return outcomes.Err()
	})
}
