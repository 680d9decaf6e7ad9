package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
)

// Each calls ask for the named clusters at once or, if none is named, for all that the
// site has. It joins the lists of the calls that succeed, in the clusters' order, and the
// errors of the rest. So without an error the result is whole.
func Each[T any](ctx context.Context, c *Client, clusters []string, ask func(ctx context.Context, cluster string) ([]T, error)) ([]T, error) {
	if len(clusters) > 0 {
		return askAll(ctx, clusters, ask)
	}
	// The known clusters need not wait while the site is asked for newer ones.
	known := c.ClusterNames()
	var (
		newer            []T
		newerErr, unsure error
		search           sync.WaitGroup
	)
	search.Go(func() {
		unsure = c.refresh(ctx)
		newer, newerErr = askAll(ctx, c.ClusterNames()[len(known):], ask)
	})
	items, err := askAll(ctx, known, ask)
	search.Wait()
	return append(items, newer...), cmp.Or(errors.Join(err, newerErr), unsure)
}

func askAll[T any](ctx context.Context, clusters []string, ask func(context.Context, string) ([]T, error)) ([]T, error) {
	lists, errs := make([][]T, len(clusters)), make([]error, len(clusters))
	var all sync.WaitGroup
	for i, cluster := range clusters {
		all.Go(func() {
			lists[i], errs[i] = ask(ctx, cluster)
			if errs[i] != nil {
				lists[i] = nil
			}
		})
	}
	all.Wait()
	return slices.Concat(lists...), errors.Join(errs...)
}
