package cli

import (
	"context"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/text/hostlist"
)

// outlastStarts follows a drain or a window, and returns once no job can start on nodes that it was given before that.
// A scheduler cannot call such a start back: the order may be with the agent, or the job's partners may have had go.
// If a cluster cannot say, it waits until any such start would be too late. The change stands by now, so --timeout must not bound ctx.
func (v *userVerb) outlastStarts(ctx context.Context, lists []nodeList) error {
	waiting, cancel := context.WithTimeout(ctx, core.ArmAhead+core.StartWindow)
	defer cancel()
	for _, list := range lists {
		for waiting.Err() == nil && v.mayBeStarting(waiting, list) {
			select {
			case <-waiting.Done():
			case <-time.After(200 * time.Millisecond):
			}
		}
	}
	return context.Cause(ctx)
}

// mayBeStarting takes an empty list for the whole cluster.
func (v *userVerb) mayBeStarting(ctx context.Context, list nodeList) bool {
	nodes, err := v.Nodes(ctx, list.Cluster)
	if err != nil || nodes.Starting == "" || list.Nodes == "" {
		return err != nil || nodes.Starting != ""
	}
	// The scheduler has made one of these lists, and accepted the other.
	starting, _ := hostlist.Expand(nodes.Starting)
	names, _ := hostlist.Expand(list.Nodes)
	slices.Sort(starting)
	return slices.ContainsFunc(names, func(name string) bool {
		_, found := slices.BinarySearch(starting, name)
		return found
	})
}
