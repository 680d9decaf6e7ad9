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
		return join(askAll(ctx, clusters, ask))
	}
	// The known clusters need not wait while the site is asked for newer ones.
	known := c.ClusterNames()
	var (
		newer  []answer[T]
		unsure error
		search sync.WaitGroup
	)
	search.Go(func() {
		unsure = c.refresh(ctx)
		newer = askAll(ctx, slices.DeleteFunc(c.ClusterNames(), func(name string) bool { return slices.Contains(known, name) }), ask)
	})
	answers := askAll(ctx, known, ask)
	search.Wait()
	left := c.ClusterNames()
	items, err := join(slices.DeleteFunc(append(answers, newer...), func(a answer[T]) bool { return !slices.Contains(left, a.cluster) }))
	return items, cmp.Or(err, unsure)
}

type answer[T any] struct {
	cluster string
	items   []T
	err     error
}

func askAll[T any](ctx context.Context, clusters []string, ask func(context.Context, string) ([]T, error)) []answer[T] {
	answers := make([]answer[T], len(clusters))
	var all sync.WaitGroup
	for i, cluster := range clusters {
		all.Go(func() {
			items, err := ask(ctx, cluster)
			answers[i] = answer[T]{cluster, items, err}
		})
	}
	all.Wait()
	return answers
}

func join[T any](answers []answer[T]) (items []T, _ error) {
	var errs []error
	for _, a := range answers {
		if a.err == nil {
			items = append(items, a.items...)
		}
		errs = append(errs, a.err)
	}
	return items, errors.Join(errs...)
}
