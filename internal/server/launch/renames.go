package launch

import (
	"context"
	"fmt"
	"slices"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/site"
	"tutti/internal/text/hostlist"
	"tutti/internal/upkeep/admin"
)

// Nothing shows that two names are one machine, since its host is often renamed with it. So a node
// may have been renamed if the edit that removes it also brings a new name with the same hardware.

// namesInUse returns the cluster of each node that a roster has not removed.
func namesInUse(roster site.Roster) map[string]int {
	homes := map[string]int{}
	for i, was := range roster.Clusters {
		had, removed := map[string]bool{}, map[string]bool{}
		addNames(had, was.Nodes)
		addNames(removed, was.Removed)
		for name := range had {
			if !removed[name] {
				homes[name] = i + 1
			}
		}
	}
	return homes
}

func hardware(c *site.Cluster, n site.Node) string {
	class := c.Classes[n.Class]
	return fmt.Sprint(class.CPUs, class.Memory, class.GPUs)
}

// renamedNow returns the nodes of a cluster that a revision may have renamed.
func renamedNow(s *site.Site, old *site.Cluster, before site.Roster) (names []string) {
	if old.Size() == len(old.Nodes) {
		return nil
	}
	was, is, added := namesInUse(before), map[string]bool{}, map[string]bool{}
	for _, c := range s.Clusters {
		for _, n := range c.Nodes {
			is[n.Name] = is[n.Name] || !n.Removed
			if !n.Removed && was[n.Name] == 0 {
				added[hardware(c, n)] = true
			}
		}
	}
	for _, n := range old.Nodes {
		if was[n.Name] == old.Group && !is[n.Name] && added[hardware(old, n)] {
			names = append(names, n.Name)
		}
	}
	return names
}

func renameRefusal(names []string) error {
	return fmt.Errorf("this edit may rename %s, whose machine could then get a second job: drain it, and wait until it is idle. "+
		"If the new nodes are other machines, add them in an edit of their own", hostlist.Compress(names))
}

// checkRenames refuses a revision that may rename a node which is in the way, or whose cluster is silent.
func checkRenames(ctx context.Context, caller admin.Caller, old *site.Cluster, names []string, inTheWay func(*tuttiv1.NodeSet) bool) error {
	if names == nil {
		return nil
	}
	if nodes := askBriefly(ctx, caller, old); nodes != nil {
		taken := namesIn(nodes, inTheWay)
		addNames(taken, nodes.RemovedBusy)
		names = slices.DeleteFunc(names, func(name string) bool { return !taken[name] })
	}
	if len(names) == 0 {
		return nil
	}
	return renameRefusal(names)
}
