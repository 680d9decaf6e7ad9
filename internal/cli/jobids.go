package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"golang.org/x/sync/errgroup"
)

// jobIDs reads ids, or tasks such as 17001_4, that are separated by spaces or commas.
func (v *userVerb) jobIDs(ctx context.Context, args []string) ([]uint64, error) {
	words := jobWords(args)
	if len(words) == 0 {
		return nil, badInput(errors.New("give a job id"))
	}
	return v.ResolveAll(ctx, words)
}

func jobWords(args []string) []string {
	return strings.Fields(strings.ReplaceAll(strings.Join(args, " "), ",", " "))
}

// aboutJob has an error name its job, unless it does already.
func aboutJob(id uint64, err error) error {
	if err == nil || exitCodeOf(err) == exitNoSuchJob || strings.HasPrefix(err.Error(), fmt.Sprintf("job %d ", id)) {
		return err
	}
	return fmt.Errorf("job %d: %w", id, err)
}

// forEachJob calls do for several jobs at once. It returns the results of the
// calls that succeeded, in order, and the errors of the rest.
func forEachJob[T any](ids []uint64, do func(uint64) (T, error)) ([]T, error) {
	results, errs := make([]T, len(ids)), make([]error, len(ids))
	var all errgroup.Group
	all.SetLimit(64)
	for i, id := range ids {
		all.Go(func() error {
			result, err := do(id)
			results[i], errs[i] = result, aboutJob(id, err)
			return nil
		})
	}
	_ = all.Wait() // the errors are in errs
	done := results[:0]
	for i, result := range results {
		if errs[i] == nil {
			done = append(done, result)
		}
	}
	return done, errors.Join(errs...)
}
