package web

import (
	"context"
	"slices"
	"strings"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/hostlist"
	"tutti/internal/text/term"
	"tutti/internal/text/units"
)

// upkeep is what operators have taken out of use on a cluster.
type upkeep struct {
	Drained int32     `json:"drained"`
	Closed  []closure `json:"closed"`
	// Reserved and Partners are only the parent's.
	Reserved []reservation `json:"reserved,omitempty"`
	Partners []partner     `json:"partners,omitempty"`
	// Unfit says why Tutti itself has drained nodes.
	Unfit []string `json:"unfit"`
}

// A closure is a time in which the same maintenance windows are open. It counts a node once,
// however many of them have it.
type closure struct {
	Label string  `json:"label"`
	Count int     `json:"count"`
	From  float64 `json:"from"`
	Until float64 `json:"until"`
}

func fetchUpkeep(ctx context.Context, c *client.Client, cluster string) (u upkeep, _ error) {
	nodes, err := c.Nodes(ctx, cluster)
	if err != nil {
		return u, err
	}
	all, sliced := 0, hostlist.Sliced{}
	for _, set := range nodes.Sets {
		all += int(set.Count)
		if set.Drained {
			u.Drained += set.Count
		}
		if set.Attributes.GetSlices() > 0 && nodes.Windows != nil {
			names, _ := hostlist.Expand(set.Names) // the scheduler wrote it
			for _, name := range names {
				sliced.Add(name)
			}
		}
	}
	for _, w := range nodes.Windows {
		w.Nodes = sliced.Resolve(w.Nodes)
	}
	u.Unfit = unfitLines(nodes.Sets)
	u.Closed, err = closures(nodes.Windows, all)
	return u, err
}

// unfitLines gives the largest sets of unfit nodes a line each.
func unfitLines(sets []*tuttiv1.NodeSet) (lines []string) {
	const most, longestList = 5, 60
	sets = slices.DeleteFunc(slices.Clone(sets), func(set *tuttiv1.NodeSet) bool { return !jobspec.IsUnfit(set.Reason) })
	slices.SortStableFunc(sets, func(a, b *tuttiv1.NodeSet) int { return int(b.Count - a.Count) })
	for _, set := range sets[:min(most, len(sets))] {
		names := set.Names
		if len(names) > longestList {
			names = units.Count(int(set.Count), "node")
		}
		lines = append(lines, term.Escape(names+": "+set.Reason))
	}
	if len(sets) > most {
		lines = append(lines, "More are out of service: see tutti nodes")
	}
	return lines
}

// closures cuts the windows of a cluster with all so many nodes at each other's edges.
func closures(windows []*tuttiv1.Window, all int) (closed []closure, _ error) {
	var edges []float64
	for _, w := range windows {
		edges = append(edges, w.From, w.Until)
	}
	edges = slices.Compact(slices.Sorted(slices.Values(edges)))
	// open has, for each node that some open window names, how many do.
	open := map[string]int{}
	for i := 0; i+1 < len(edges); i++ {
		var labels []string
		whole := 0
		for _, w := range windows {
			if err := cross(open, w, edges[i]); err != nil {
				return nil, err
			}
			if w.From > edges[i] || w.Until <= edges[i] {
				continue
			}
			labels = append(labels, labelOf(w))
			if w.Nodes == "" {
				whole = all
			}
		}
		if labels != nil {
			closed = append(closed, closure{strings.Join(labels, "; "), max(whole, len(open)), edges[i], edges[i+1]})
		}
	}
	return closed, nil
}

// cross counts a window's nodes in or out, if it opens or closes at a time.
func cross(open map[string]int, w *tuttiv1.Window, at float64) error {
	change := map[float64]int{w.From: 1, w.Until: -1}[at]
	if change == 0 || w.Nodes == "" {
		return nil
	}
	names, err := hostlist.Expand(w.Nodes)
	for _, name := range names {
		open[name] += change
		if open[name] == 0 {
			delete(open, name)
		}
	}
	return err
}

func labelOf(w *tuttiv1.Window) string {
	if w.Reason == "" {
		return term.Escape(w.Name)
	}
	return term.Escape(w.Name + ": " + w.Reason)
}
