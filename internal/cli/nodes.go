package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tutti/api/tuttiv1"
	"tutti/internal/hostlist"
	"tutti/internal/site"
	"tutti/internal/suggest"
	"tutti/internal/term"
)

type nodeSetJSON struct {
	Cluster     string `json:"cluster"`
	State       string `json:"state"`
	Count       int32  `json:"count"`
	Names       string `json:"names"`
	Description string `json:"description"`
	Busy        bool   `json:"busy"`
	Down        bool   `json:"down"`
	Drained     bool   `json:"drained"`
	Reason      string `json:"reason,omitempty"`
	Window      string `json:"window,omitempty"`
}

func newNodesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "nodes",
		Short: "Show which nodes are idle, busy, down or drained, and why",
		Long: `Show nodes by cluster, kind and state. A node is idle, busy, down, draining (it is
finishing its last job), drained, or in maintenance. If a cluster does not answer,
the others are still shown, and the exit code is 5.`,
		Example: `  tutti nodes
  tutti nodes -M basalt --json | jq -r '.[] | select(.drained) | .names'`,
		Args: cobra.NoArgs,
	}
	clusters := cmd.Flags().StringSliceP("cluster", "M", nil, "only these `clusters`")
	return asUserVerb(cmd, usualTimeout, func(ctx context.Context, v *userVerb, _ []string) error {
		ctx, cancel := v.timed(ctx)
		defer cancel()
		censuses, err := v.everyCensus(ctx, *clusters)
		rows := []nodeSetJSON{}
		for _, c := range censuses {
			for _, s := range c.GetSets() {
				rows = append(rows, nodeSetJSON{
					c.cluster, site.StateOf(s).String(), s.Count, s.Names, site.Need(s.Attributes).String(), s.Busy, s.Down, s.Drained, s.Reason, s.Window,
				})
			}
		}
		if v.json {
			return errors.Join(err, v.printJSON(rows))
		}
		table := term.NewTable(6, len(rows)+1)
		table.Add("CLUSTER", "STATE", "COUNT", "EACH NODE", "REASON", "NODES")
		for _, r := range rows {
			table.Add(r.Cluster, r.State, fmt.Sprint(r.Count), r.Description, cmp.Or(r.Reason, r.Window, "-"), r.Names)
		}
		return errors.Join(err, table.Print(v.stdout))
	})
}

// A census is one cluster's answer about its nodes.
type census struct {
	*tuttiv1.NodesResponse
	cluster string
	err     error
}

// takeCensuses asks clusters at once, and gives one census for each as it comes.
func (v *userVerb) takeCensuses(ctx context.Context, clusters []string) <-chan census {
	answers := make(chan census, len(clusters))
	for _, cluster := range clusters {
		go func() {
			response, err := v.Nodes(ctx, cluster)
			answers <- census{response, cluster, err}
		}()
	}
	return answers
}

// everyCensus returns the answers of some clusters or, if none is named, of all.
func (v *userVerb) everyCensus(ctx context.Context, clusters []string) (censuses []census, err error) {
	if len(clusters) == 0 {
		clusters = v.AllClusters(ctx)
	}
	answers := v.takeCensuses(ctx, clusters)
	for range clusters {
		c := <-answers
		censuses, err = append(censuses, c), errors.Join(err, c.err)
	}
	slices.SortFunc(censuses, func(a, b census) int { return slices.Index(clusters, a.cluster) - slices.Index(clusters, b.cluster) })
	return censuses, err
}

// A nodeList is a host list within one cluster.
type nodeList struct {
	Cluster string `json:"cluster"`
	Nodes   string `json:"nodes"`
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
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var found []nodeList
	var known []string
	clusters := v.AllClusters(ctx)
	answers := v.takeCensuses(ctx, clusters)
	for range clusters {
		c := <-answers
		var all []string
		for _, set := range c.GetSets() {
			more, _ := hostlist.Expand(set.Names) // the scheduler wrote it
			all = append(all, more...)
		}
		known, err = append(known, all...), errors.Join(err, c.err)
		if here := slices.DeleteFunc(all, func(name string) bool { return !missing[name] }); len(here) > 0 {
			slices.Sort(here)
			found = append(found, nodeList{c.cluster, hostlist.Compress(here)})
			for _, name := range here {
				delete(missing, name)
			}
		}
		if len(missing) == 0 {
			slices.SortFunc(found, func(a, b nodeList) int { return strings.Compare(a.Cluster, b.Cluster) })
			return found, nil
		}
	}
	name := slices.Min(slices.Collect(maps.Keys(missing)))
	return nil, cmp.Or(err, badInput(fmt.Errorf("there is no node %q%s", name, suggest.Hint(name, known))))
}
