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

// DrainMoving gives the nodes that now move the drains that they have in the cluster that they leave, and returns
// a line on each. The agents of those that go back to a cluster are running, so it uses them as soon as it has the file. These
// take the place of any drains that it has kept, since no command finishes a move that is made by hand.
func DrainMoving(ctx context.Context, s *site.Site, revision *folder.Revision) (drained []string, _ error) {
	caller, err := admin.For(revision.Authority)
	if err != nil {
		return nil, err
	}
	probes := newProbes(caller.Credential)
	defer probes.close()
	for _, c := range s.Clusters[:len(revision.Before.Clusters)] {
		names := movingInto(c, revision.Before, true)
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
				drained = append(drained, drainedLine(c, list, reason))
			}
		}
	}
	drained = append(drained, drainResliced(s, revision.Before)...)
	arrived, err := recordDrains(ctx, caller, s, revision.Before)
	return append(drained, arrived...), err
}

// recordDrains puts in the roster the drains of nodes that go to a cluster which does not know them yet.
func recordDrains(ctx context.Context, caller admin.Caller, s *site.Site, before site.Roster) (drained []string, _ error) {
	for _, c := range s.Clusters {
		names := movingInto(c, before, false)
		if names == nil {
			continue
		}
		reasons, err := drainsLeft(ctx, caller, s, before, names)
		if err != nil {
			return nil, err
		}
		for _, reason := range slices.Sorted(maps.Keys(reasons)) {
			drain := site.Drain{Nodes: hostlist.Compress(reasons[reason]), Reason: cmp.Or(reason, "it has moved"), Layouts: len(c.Layouts)}
			c.Drains, drained = append(c.Drains, drain), append(drained, drainedLine(c, drain.Nodes, drain.Reason))
		}
	}
	return drained, nil
}

func drainedLine(c *site.Cluster, nodes, reason string) string {
	return fmt.Sprintf("%s is drained in %s until you resume it: %s", nodes, c.Name, reason)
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

// movingInto lists the nodes that a cluster now takes straight from another: those that it once had, or else the others.
func movingInto(c *site.Cluster, before site.Roster, back bool) (names []string) {
	had, homes := map[string]bool{}, namesInUse(before)
	if c.Group <= len(before.Clusters) {
		addNames(had, before.Clusters[c.Group-1].Removed)
	}
	for _, n := range c.Nodes {
		if home := homes[n.Name]; !n.Removed && home != 0 && home != c.Group && had[n.Name] == back {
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
