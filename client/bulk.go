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
	clock := time.AfterFunc(l.patience, func() { l.end(fmt.Errorf("gave up after %v", l.patience)) })
	defer clock.Stop()
	var calls errgroup.Group
	calls.SetLimit(bulkCalls)
	for _, i := range places {
		calls.Go(func() error {
			errs[i] = try(i)
			clock.Reset(l.patience)
			return nil
		})
	}
	_ = calls.Wait() // errs has the failures
}

// account joins the errors of ChangeAll. The jobs that one scheduler left alone share a line.
func account(ids []uint64, errs []error) error {
	var unknown, left, refused []error
	byGroup := map[int]*leftAlone{}
	for i, err := range errs {
		switch group := core.GroupOf(ids[i]); {
		case errors.Is(err, ErrUnknown):
			unknown = append(unknown, err)
		case !errors.Is(err, ErrUnavailable):
			refused = append(refused, err)
		case byGroup[group] == nil:
			byGroup[group] = &leftAlone{first: err, ids: []uint64{ids[i]}}
			left = append(left, byGroup[group])
		default:
			byGroup[group].ids = append(byGroup[group].ids, ids[i])
		}
	}
	return errors.Join(slices.Concat(unknown, left, refused)...)
}

// leftAlone is the error for jobs whose scheduler was unavailable.
type leftAlone struct {
	first error
	ids   []uint64
}

func (e *leftAlone) Unwrap() error { return e.first }

func (e *leftAlone) Error() string {
	if len(e.ids) == 1 {
		return e.first.Error()
	}
	text := fmt.Appendf(nil, "%v\nthese %d jobs were not changed:", e.first, len(e.ids))
	for _, id := range e.ids {
		text = strconv.AppendUint(append(text, ' '), id, 10)
	}
	return string(text)
}
