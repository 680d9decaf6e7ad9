package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tutti/internal/contract/core"
)

// bulkCalls is the most calls that ChangeAll has under way at one scheduler.
const bulkCalls = 256

// ChangeAll calls change for each job, many at a time and one batch after another. It gives
// up on a scheduler only when that has answered nothing for the whole of patience, which
// is endless if it is zero. It returns the results of the calls that succeeded, in order.
// The error names every other job: first those that may have changed, then those that
// were left as they were, and then those whose change was refused.
func ChangeAll[T any](ctx context.Context, patience time.Duration, change func(context.Context, uint64) (T, error), batches ...[]uint64) ([]T, error) {
	ids := slices.Concat(batches...)
	results, errs := make([]T, len(ids)), make([]error, len(ids))
	lines, next := map[int]*line{}, 0
	for _, batch := range batches {
		places := map[int][]int{}
		for _, id := range batch {
			places[core.GroupOf(id)] = append(places[core.GroupOf(id)], next)
			next++
		}
		var all sync.WaitGroup
		for group, places := range places {
			if lines[group] == nil {
				lines[group] = newLine(ctx, patience)
				defer lines[group].end(nil)
			}
			l := lines[group]
			all.Go(func() {
				l.run(places, errs, func(i int) (err error) {
					results[i], err = change(l.ctx, ids[i])
					return err
				})
			})
		}
		all.Wait()
	}
	done := results[:0]
	for i, result := range results {
		if errs[i] == nil {
			done = append(done, result)
		}
	}
	return done, account(ids, errs)
}

// A line is the calls for one scheduler. Its context ends when patience runs out.
type line struct {
	ctx      context.Context
	end      context.CancelCauseFunc
	patience time.Duration
	// clock runs during a run.
	clock *time.Timer
}

func newLine(ctx context.Context, patience time.Duration) *line {
	l := &line{patience: patience}
	if patience == 0 {
		l.patience = time.Duration(core.Never)
	}
	l.ctx, l.end = context.WithCancelCause(ctx)
	return l
}

// run sets errs at each of the places to what try returns. Once the context has ended,
// a call sends nothing and fails as unavailable.
func (l *line) run(places []int, errs []error, try func(place int) error) {
	l.clock = time.AfterFunc(l.patience, func() { l.end(fmt.Errorf("gave up after %v", l.patience)) })
	defer l.clock.Stop()
	var calls errgroup.Group
	calls.SetLimit(bulkCalls)
	for _, i := range places {
		calls.Go(func() error {
			errs[i] = try(i)
			l.clock.Reset(l.patience)
			return nil
		})
	}
	_ = calls.Wait() // errs has the failures
}

// account joins the errors of many jobs. Those of one call that had no answer share a line, and so do those that one scheduler left alone.
func account(ids []uint64, errs []error) error {
	var unknown, left, refused []error
	lines := map[any]*unanswered{}
	list := func(errs *[]error, key any, id uint64, err error) {
		if lines[key] == nil {
			lines[key] = &unanswered{first: err}
			*errs = append(*errs, lines[key])
		}
		lines[key].ids = append(lines[key].ids, id)
	}
	for i, err := range errs {
		switch failure, _ := errors.AsType[*Error](err); {
		case errors.Is(err, ErrUnknown):
			list(&unknown, failure, ids[i], err)
		case errors.Is(err, ErrUnavailable):
			list(&left, core.GroupOf(ids[i]), ids[i], err)
		default:
			refused = append(refused, err)
		}
	}
	return errors.Join(slices.Concat(unknown, left, refused)...)
}

// unanswered is the error for jobs whose scheduler did not answer.
type unanswered struct {
	first error
	ids   []uint64
}

func (e *unanswered) Unwrap() error { return e.first }

func (e *unanswered) Error() string {
	if len(e.ids) == 1 {
		return e.first.Error()
	}
	fate := "were not changed"
	if errors.Is(e.first, ErrUnknown) {
		fate = "may have been changed"
	}
	text := fmt.Appendf(nil, "%v\nthese %d jobs %s:", e.first, len(e.ids), fate)
	for _, id := range e.ids {
		text = strconv.AppendUint(append(text, ' '), id, 10)
	}
	return string(text)
}
