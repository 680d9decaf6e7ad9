package launch

import (
	"context"
	"fmt"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/text/hostlist"
	"tutti/internal/upkeep/admin"
)

// reslicedNow returns those of a cluster's nodes before a revision whose machines it divides in another way.
// If it puts a machine back, those are removed ones, which may still have jobs.
func reslicedNow(s *site.Site, old *site.Cluster, before site.Roster) (names []string) {
	if old.Group > len(before.Clusters) || !slices.ContainsFunc(s.Clusters, (*site.Cluster).HasSlices) {
		return nil
	}
	inUse, was, is := namesInUse(before), map[string]int{}, map[string]int{}
	namings := map[int]hostlist.Naming{}
	for _, c := range s.Clusters {
		namings[c.Group] = c.Naming()
		for _, n := range c.Nodes {
			if !n.Removed {
				is[namings[c.Group].Machine(n.Name)]++
			}
		}
	}
	for name, group := range inUse {
		was[namings[group].Machine(name)]++
	}
	had := before.Clusters[old.Group-1].Slices()
	for _, n := range old.Nodes {
		machine := namings[old.Group].Machine(n.Name)
		mayBeBusy := inUse[n.Name] == old.Group || was[machine] == 0 && had[n.Name] != 0
		if mayBeBusy && is[machine] != 0 && is[machine] != had[n.Name] {
			names = append(names, n.Name)
		}
	}
	return names
}

// movedAmong returns those of such nodes whose machines go to another cluster, and the nodes that they become there.
func movedAmong(resliced []string, old, to *site.Cluster) (left, arrived []string) {
	if resliced == nil || old == to {
		return nil, nil
	}
	oldNaming, naming, had := old.Naming(), to.Naming(), map[string][]string{}
	for _, name := range resliced {
		had[oldNaming.Machine(name)] = append(had[oldNaming.Machine(name)], name)
	}
	for _, n := range to.Nodes {
		machine := naming.Machine(n.Name)
		if names, moves := had[machine]; moves && !n.Removed {
			left, arrived, had[machine] = append(left, names...), append(arrived, n.Name), nil
		}
	}
	return left, arrived
}

// drainResliced puts a drain of such nodes in the roster, and returns a line on each. No drain can follow them by name.
func drainResliced(s *site.Site, before site.Roster) (drained []string) {
	for _, old := range s.Clusters {
		resliced := reslicedNow(s, old, before)
		for _, c := range s.Clusters {
			if _, names := movedAmong(resliced, old, c); names != nil {
				drain := site.Drain{Nodes: hostlist.Compress(names), Reason: "it has come from " + old.Name + ", and been sliced anew", Layouts: len(c.Layouts)}
				c.Drains, drained = append(c.Drains, drain), append(drained, drainedLine(c, drain.Nodes, drain.Reason))
			}
		}
	}
	return drained
}

// checkReslicing refuses such a revision unless they are idle and will stay so. A job on one would overlap the new ones.
func checkReslicing(ctx context.Context, caller admin.Caller, s *site.Site, old *site.Cluster, before site.Roster) error {
	names := reslicedNow(s, old, before)
	if checkRenames(ctx, caller, old, slices.Clone(names), mayGetBusy) != nil {
		return fmt.Errorf("this edit changes the slices of %s: drain them, and wait until %s shows them idle", hostlist.Compress(hostlist.WithSlices.Machines(names)), old.Name)
	}
	leaving := map[string]core.Addr{}
	for _, c := range s.Clusters {
		left, _ := movedAmong(names, old, c)
		for _, name := range left {
			leaving[name] = core.Addr{Peer: core.Peer{Group: c.Group}}
		}
	}
	return checkLeaving(ctx, caller, old, leaving, mayGetBusy)
}

// restartResliced restarts the agents of a cluster's machines whose slices have ever changed, if its leader does not take their nodes.
// So it also finishes the work of a restart that was cut short.
func (s *Site) restartResliced(ctx context.Context, c *site.Cluster) error {
	resliced := map[string]bool{}
	for _, drain := range c.Drains {
		if drain.Reason == "" {
			addNames(resliced, drain.Nodes)
		}
	}
	if len(resliced) == 0 {
		return nil
	}
	down, err := s.nodesDown(ctx, c)
	naming := c.Naming()
	for _, n := range c.Nodes {
		addr := core.Addr{Peer: core.Peer{Group: c.Group, Agent: n.Agent}}
		if err == nil && down[n.Name] && resliced[naming.Machine(n.Name)] && s.processes[addr] == nil {
			err = s.restart(addr)
		}
	}
	return err
}

// nodesDown waits until a cluster's leader has heard each node or given up on it.
func (s *Site) nodesDown(ctx context.Context, c *site.Cluster) (map[string]bool, error) {
	down := map[string]bool{}
	return down, s.whileSound(ctx, func(ctx context.Context) error {
		if _, err := s.probes.await(ctx, c.Group, nodesKnown); err != nil {
			return err
		}
		nodes, err := s.probes.nodes(ctx, c.Group)
		for _, set := range nodes.GetSets() {
			if set.Down {
				addNames(down, set.Names)
			}
		}
		return err
	})
}
