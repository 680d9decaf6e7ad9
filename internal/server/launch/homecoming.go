package launch

import (
	"context"
	"fmt"
	"slices"

	"tutti/api/tuttiv1"
	"tutti/api/tuttiv1/tuttiv1connect"
	"tutti/internal/contract/site"
	"tutti/internal/replication/session"
	"tutti/internal/text/hostlist"
	"tutti/internal/upkeep/admin"
	"tutti/internal/upkeep/folder"
)

// EndOldDrains makes each cluster forget the drains that it has kept of the nodes that now come back
// from another. No command finishes a move that is made by hand, so those are still there.
func EndOldDrains(ctx context.Context, s *site.Site, revision *folder.Revision) error {
	caller, err := admin.For(revision.Authority)
	if err != nil {
		return err
	}
	probes := newProbes(caller.Credential)
	defer probes.close()
	for _, c := range s.Clusters[:len(revision.Before.Clusters)] {
		if names := comingBack(c, revision.Before); names != nil {
			if err := probes.forgetDrains(ctx, c.Group, names); err != nil {
				return fmt.Errorf("%s cannot go back to %s while that does not answer: %w", hostlist.Compress(names), c.Name, err)
			}
		}
	}
	return nil
}

// comingBack lists the nodes that a cluster once had, and now takes straight from another.
func comingBack(c *site.Cluster, before site.Roster) (names []string) {
	left, inUse := map[string]bool{}, map[string]bool{}
	addNames(left, before.Clusters[c.Group-1].Removed)
	if len(left) == 0 {
		return nil
	}
	for _, was := range before.Clusters {
		had, removed := map[string]bool{}, map[string]bool{}
		addNames(had, was.Nodes)
		addNames(removed, was.Removed)
		for name := range left {
			inUse[name] = inUse[name] || had[name] && !removed[name]
		}
	}
	for _, n := range c.Nodes {
		if !n.Removed && inUse[n.Name] {
			names = append(names, n.Name)
		}
	}
	return names
}

// forgetDrains resumes only those of some nodes that a cluster knows to be removed. It may not have
// restarted since they left, and their drains then still keep its jobs off them.
func (p *probes) forgetDrains(ctx context.Context, group int, names []string) error {
	ctx, cancel := context.WithTimeout(ctx, 2*session.Timeout)
	defer cancel()
	return p.atLeader(ctx, group, func(leader tuttiv1connect.SchedulerClient) error {
		nodes, err := leader.Nodes(ctx, &tuttiv1.NodesRequest{})
		kept := map[string]bool{}
		for _, set := range nodes.GetRemovedDrains() {
			addNames(kept, set.Names)
		}
		if old := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !kept[name] }); len(old) > 0 {
			_, err = leader.Drain(ctx, &tuttiv1.DrainRequest{Nodes: hostlist.Compress(old), Resume: true})
		}
		return err
	})
}
