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

// restartResliced restarts the agents of those machines, whose schedulers would not take their old nodes.
func (s *Site) restartResliced() error {
	for _, addr := range s.resliced {
		if s.processes[addr] == nil {
			if err := s.restart(addr); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Site) noteResliced(c *site.Cluster, before site.Roster) {
	names := reslicedNow(s.Config, c, before)
	for _, n := range c.Nodes {
		if len(names) > 0 && n.Name == names[0] {
			if names = names[1:]; !c.Vacant(n.Agent) {
				s.resliced = append(s.resliced, core.Addr{Peer: core.Peer{Group: c.Group, Agent: n.Agent}})
			}
		}
	}
}
