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
	"tutti/internal/frontend/interrupt"
	"tutti/internal/scheduling/jobspec"
)

func (c *command) scancel(ctx context.Context) error {
	var s selection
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
	c.alreadySo("quiet,Q")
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
		ids, known, err = c.targets(ctx, &s)
		return err
	})
	if err != nil {
		return err
	}
	orderOf, cancel := c.CancelOrder, c.Cancel
	if signal != nil {
		orderOf = c.HoldOrder
	}
	queuedOnly := len(s.states) > 0 && !slices.Contains(s.states, running)
	if queuedOnly {
		cancel = c.CancelQueued // A job may have started since it was listed.
	}
	return apply(ctx, orderOf(ctx, patience, ids, known), func(ctx context.Context, id uint64) error {
		var err error
		doing := "Terminating"
		if signal == nil {
			if _, err = cancel(ctx, id); queuedOnly && refusedAs(err, connect.CodeFailedPrecondition) {
				c.say("warning", err.Error())
				return nil
			}
		} else {
			doing = fmt.Sprintf("Signal %d to", signal.Number)
			_, err = c.Signal(ctx, &tuttiv1.SignalRequest{Id: id, Signal: signal})
		}
		if *verbose {
			fmt.Fprintf(c.stderr, "scancel: %s job %d\n", doing, id)
		}
		// Slurm too is content if the job is not there. A filter also finds jobs that have not started.
		if passedOver := notFound(err) || s.narrowed() && refusedAs(err, connect.CodeFailedPrecondition) && signal != nil; err != nil && !passedOver {
			return fmt.Errorf("Kill job error on job id %d: %w", id, err) //nolint:staticcheck // Slurm's words
		}
		return nil
	})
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

// apply calls do for every id, batch after batch, for as long as answers come.
func apply(ctx context.Context, order client.Order, do func(context.Context, uint64) error) error {
	return interrupt.Delay(ctx, func(ctx context.Context) error {
		_, err := client.ChangeInOrder(ctx, patience, func(ctx context.Context, id uint64) (uint64, error) { return id, do(ctx, id) }, order)
		return err
	})
}
