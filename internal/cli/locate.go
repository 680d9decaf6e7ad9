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
	"time"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/text/hostlist"
	"tutti/internal/text/suggest"
)

// A nodeList is a host list within one cluster.
type nodeList struct {
	Cluster string `json:"cluster"`
	Nodes   string `json:"nodes"`
}

// namesOfNodes lists all that a cluster has, and the machines that it offers as slices.
func namesOfNodes(nodes *tuttiv1.NodesResponse) (all []string) {
	for _, set := range nodes.GetSets() {
		names, _ := hostlist.Expand(set.Names) // the scheduler wrote it
		all = append(all, names...)
		for _, name := range names {
			if machine, number := hostlist.Naming(set.Attributes.GetSlices() > 0).CutSlice(name); number == 1 {
				all = append(all, machine)
			}
		}
	}
	return all
}

// stragglers is how long a search that has found every node waits for the other clusters. It outlasts a change of leader.
const stragglers = 2 * time.Second

// A nodeSearch finds the clusters of some nodes. A node that is moving may be in two.
type nodeSearch struct {
	missing    map[string]bool
	clustersOf map[string][]string
}

func (s nodeSearch) lookIn(cluster string, names []string) {
	for _, name := range names {
		if s.missing[name] || s.clustersOf[name] != nil {
			s.clustersOf[name] = append(s.clustersOf[name], cluster)
			delete(s.missing, name)
		}
	}
}

// lookAmongRemoved gives a node that several clusters have had to the one with the most left of it.
func (s nodeSearch) lookAmongRemoved(clusters map[string]*tuttiv1.NodesResponse) {
	drained := func(nodes *tuttiv1.NodesResponse) string {
		var lists []string
		for _, set := range nodes.GetRemovedDrains() {
			lists = append(lists, set.Names)
		}
		return strings.Join(lists, ",")
	}
	type answer = *tuttiv1.NodesResponse
	for _, list := range []func(answer) string{answer.GetRemovedBusy, drained, answer.GetRemovedUnheard, answer.GetRemoved} {
		for _, cluster := range slices.Sorted(maps.Keys(clusters)) {
			names, _ := hostlist.Expand(list(clusters[cluster])) // the scheduler wrote it
			s.lookIn(cluster, slices.DeleteFunc(names, func(name string) bool { return !s.missing[name] }))
		}
	}
}

// lists keeps the order in which the nodes were named, and has each once for a cluster.
func (s nodeSearch) lists(names []string) (lists []nodeList) {
	byCluster := map[string][]string{}
	for _, name := range names {
		for _, cluster := range s.clustersOf[name] {
			byCluster[cluster] = append(byCluster[cluster], name)
		}
		delete(s.clustersOf, name)
	}
	for _, cluster := range slices.Sorted(maps.Keys(byCluster)) {
		lists = append(lists, nodeList{cluster, hostlist.Compress(byCluster[cluster])})
	}
	return lists
}

// checkHeard names a cluster that has not answered, and that once had one of the nodes. Only that can say whether it has it again, or still.
func (s nodeSearch) checkHeard(answers map[string]*tuttiv1.NodesResponse) error {
	for _, cluster := range slices.Sorted(maps.Keys(answers)) {
		movedFrom := answers[cluster].GetMovedFrom()
		for _, other := range slices.Sorted(maps.Keys(movedFrom)) {
			names, _ := hostlist.Expand(movedFrom[other]) // the scheduler wrote it
			names = slices.DeleteFunc(names, func(name string) bool { return s.clustersOf[name] == nil })
			if answers[other] == nil && len(names) > 0 {
				err := fmt.Errorf("%s does not answer, and may list %s too, which it once had: repeat this when it is back", other, hostlist.Compress(names))
				return exitError{error: err, code: exitUnavailable}
			}
		}
	}
	return nil
}

// A location is host lists by cluster. Unheard is set if a cluster may be missing from them.
type location struct {
	lists   []nodeList
	unheard error
}

// locate splits host lists by cluster. It waits only briefly for the clusters that it does not need. If removedToo
// is set, it looks last among the nodes that have left the site file.
func (v *userVerb) locate(ctx context.Context, lists []string, removedToo bool) (location, error) {
	names, err := hostlist.Expand(strings.Join(lists, ","))
	if len(names) == 0 {
		return location{}, badInput(cmp.Or(err, errors.New("give a host list, such as basalt[0001-0004]")))
	}
	search, answers := nodeSearch{map[string]bool{}, map[string][]string{}}, map[string]*tuttiv1.NodesResponse{}
	for _, name := range names {
		search.missing[name] = true
	}
	ctx, enough := context.WithCancel(ctx)
	defer enough()
	var mu sync.Mutex
	known, err := client.Each(ctx, v.Client, nil, func(ctx context.Context, cluster string) ([]string, error) {
		nodes, err := v.Nodes(ctx, cluster)
		all := namesOfNodes(nodes)
		mu.Lock()
		defer mu.Unlock()
		answers[cluster] = nodes
		search.lookIn(cluster, all)
		if len(search.missing) == 0 {
			time.AfterFunc(stragglers, enough)
		}
		return all, err
	})
	// A cluster that has not answered may have taken over a removed node.
	if removedToo && err == nil {
		search.lookAmongRemoved(answers)
	}
	if len(search.missing) == 0 {
		unheard := search.checkHeard(answers)
		return location{search.lists(names), unheard}, nil
	}
	name := slices.Min(slices.Collect(maps.Keys(search.missing)))
	return location{}, cmp.Or(err, badInput(fmt.Errorf("there is no node %q%s", name, suggest.Hint(name, known))))
}

// checkApart refuses lists that have a node in two clusters.
func checkApart(lists []nodeList) error {
	clusterOf := map[string]string{}
	for _, list := range lists {
		names, _ := hostlist.Expand(list.Nodes) // locate wrote it
		for _, name := range names {
			if other, ok := clusterOf[name]; ok {
				return fmt.Errorf("%s is in both %s and %s, whose jobs would share it: finish its move first, by restarting the replicas", name, other, list.Cluster)
			}
			clusterOf[name] = list.Cluster
		}
	}
	return nil
}
