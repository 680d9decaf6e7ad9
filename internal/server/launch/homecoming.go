package launch

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"tutti/api/tuttiv1"
	"tutti/api/tuttiv1/tuttiv1connect"
	"tutti/internal/contract/site"
	"tutti/internal/replication/session"
	"tutti/internal/text/hostlist"
	"tutti/internal/upkeep/admin"
	"tutti/internal/upkeep/folder"
)

// DrainReturning gives the nodes that now go back to a cluster the drains that they have in the one that they leave,
// and returns a line on each. Their agents are running, so that cluster uses them as soon as it has the file. These
// take the place of any drains that it has kept, since no command finishes a move that is made by hand.
func DrainReturning(ctx context.Context, s *site.Site, revision *folder.Revision) (drained []string, _ error) {
	caller, err := admin.For(revision.Authority)
	if err != nil {
		return nil, err
	}
	probes := newProbes(caller.Credential)
	defer probes.close()
	for _, c := range s.Clusters[:len(revision.Before.Clusters)] {
		names := comingBack(c, revision.Before)
		if names == nil {
			continue
		}
		reasons, err := drainsLeft(ctx, caller, s, revision.Before, names)
		if err != nil {
			return nil, err
		}
		for _, reason := range slices.Sorted(maps.Keys(reasons)) {
			list := hostlist.Compress(reasons[reason])
			if err := probes.replaceDrains(ctx, c.Group, reasons[reason], reason); err != nil {
				return nil, fmt.Errorf("%s cannot go back to %s while that does not answer: %w", list, c.Name, err)
			}
			if reason != "" {
				drained = append(drained, fmt.Sprintf("%s is drained in %s until you resume it: %s", list, c.Name, reason))
			}
		}
	}
	return drained, nil
}

// drainsLeft sorts some nodes by why they are drained in the clusters that they now leave. One that
// such a cluster does not list yet has no reason.
func drainsLeft(ctx context.Context, caller admin.Caller, s *site.Site, before site.Roster, names []string) (map[string][]string, error) {
	reasonOf := map[string]string{}
	for _, old := range s.Clusters {
		leaving := leavingNow(s, old, before)
		if len(leaving) == 0 {
			continue
		}
		nodes := askBriefly(ctx, caller, old)
		if nodes == nil {
			return nil, fmt.Errorf("%s cannot move to another cluster while %s does not answer", hostlist.Compress(names), old.Name)
		}
		for _, set := range nodes.Sets {
			listed, _ := hostlist.Expand(set.Names) // A scheduler wrote it.
			for _, name := range listed {
				reasonOf[name] = cmp.Or(set.Reason, reasonOf[name])
			}
		}
	}
	byReason := map[string][]string{}
	for _, name := range names {
		byReason[reasonOf[name]] = append(byReason[reasonOf[name]], name)
	}
	return byReason, nil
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

// replaceDrains drains some nodes. With no reason, it resumes those that the cluster knows to be removed. It may
// not have restarted since the others left, and their drains then still keep its jobs off them.
func (p *probes) replaceDrains(ctx context.Context, group int, names []string, reason string) error {
	ctx, cancel := context.WithTimeout(ctx, 2*session.Timeout)
	defer cancel()
	return p.atLeader(ctx, group, func(leader tuttiv1connect.SchedulerClient) error {
		if reason != "" {
			_, err := leader.Drain(ctx, &tuttiv1.DrainRequest{Nodes: hostlist.Compress(names), Reason: reason, Carried: true})
			return err
		}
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
