package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"tutti/client"
	"tutti/internal/text/hostlist"
	"tutti/internal/text/suggest"
)

// A nodeList is a host list within one cluster.
type nodeList struct {
	Cluster string `json:"cluster"`
	Nodes   string `json:"nodes"`
}

// namesOfNodes lists all of a cluster's.
func namesOfNodes(ctx context.Context, c *client.Client, cluster string) (all []string, _ error) {
	nodes, err := c.Nodes(ctx, cluster)
	for _, set := range nodes.GetSets() {
		names, _ := hostlist.Expand(set.Names) // the scheduler wrote it
		all = append(all, names...)
	}
	return all, err
}

// locate splits host lists by cluster. It waits only for the clusters that it needs.
func (v *userVerb) locate(ctx context.Context, lists []string) ([]nodeList, error) {
	names, err := hostlist.Expand(strings.Join(lists, ","))
	if len(names) == 0 {
		return nil, badInput(cmp.Or(err, errors.New("give a host list, such as basalt[0001-0004]")))
	}
	missing := map[string]bool{}
	for _, name := range names {
		missing[name] = true
	}
	ctx, enough := context.WithCancel(ctx)
	defer enough()
	var mu sync.Mutex
	var found []nodeList
	known, err := client.Each(ctx, v.Client, nil, func(ctx context.Context, cluster string) ([]string, error) {
		all, err := namesOfNodes(ctx, v.Client, cluster)
		mu.Lock()
		defer mu.Unlock()
		if here := slices.DeleteFunc(slices.Clone(all), func(name string) bool { return !missing[name] }); len(here) > 0 {
			slices.Sort(here)
			found = append(found, nodeList{cluster, hostlist.Compress(here)})
			for _, name := range here {
				delete(missing, name)
			}
		}
		if len(missing) == 0 {
			enough()
		}
		return all, err
	})
	if len(missing) == 0 {
		slices.SortFunc(found, func(a, b nodeList) int { return strings.Compare(a.Cluster, b.Cluster) })
		return found, nil
	}
	name := slices.Min(slices.Collect(maps.Keys(missing)))
	return nil, cmp.Or(err, badInput(fmt.Errorf("there is no node %q%s", name, suggest.Hint(name, known))))
}
