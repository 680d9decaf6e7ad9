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
func reslicedNow(s *site.Site, old *site.Cluster, before site.Roster) (names []string) {
	if !slices.ContainsFunc(s.Clusters, (*site.Cluster).HasSlices) {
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
	for _, n := range old.Nodes {
		if machine := namings[old.Group].Machine(n.Name); inUse[n.Name] == old.Group && is[machine] != 0 && is[machine] != was[machine] {
			names = append(names, n.Name)
		}
	}
	return names
}

// checkReslicing refuses such a revision unless they are idle and will stay so. A job on one would overlap the new ones.
func checkReslicing(ctx context.Context, caller admin.Caller, s *site.Site, old *site.Cluster, before site.Roster) error {
	if names := reslicedNow(s, old, before); checkRenames(ctx, caller, old, slices.Clone(names), mayGetBusy) != nil {
		return fmt.Errorf("this edit changes the slices of %s: drain them, and wait until %s shows them idle", hostlist.Compress(hostlist.WithSlices.Machines(names)), old.Name)
	}
	return nil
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
