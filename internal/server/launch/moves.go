package launch

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/scheduling/fleet"
	"tutti/internal/scripts/watchdog"
	"tutti/internal/text/hostlist"
	"tutti/internal/upkeep/admin"
	"tutti/internal/upkeep/folder"
)

// A node has moved if one cluster has removed it and another has it. Clusters know nothing of each
// other's nodes, so the new one must not hear from it while a job of the old one may be on it.

// movedFrom returns the nodes that have left a cluster for another, and their new agents.
func movedFrom(s *site.Site, old *site.Cluster) map[string]core.Addr {
	removed, moved := map[string]bool{}, map[string]core.Addr{}
	for _, n := range old.Nodes {
		if n.Removed {
			removed[n.Name] = true
		}
	}
	for _, c := range s.Clusters {
		for _, n := range c.Nodes {
			if !n.Removed && removed[n.Name] {
				moved[n.Name] = core.Addr{Peer: core.Peer{Group: c.Group, Agent: n.Agent}}
			}
		}
	}
	return moved
}

// stillTaken refuses those of the moved nodes that are in the way, or that have a job after their removal.
func stillTaken(old *site.Cluster, moved map[string]core.Addr, nodes *tuttiv1.NodesResponse, inTheWay func(*tuttiv1.NodeSet) bool) error {
	taken := namesIn(nodes, inTheWay)
	addNames(taken, nodes.GetRemovedBusy())
	var names []string
	for _, n := range old.Nodes {
		if _, leaves := moved[n.Name]; leaves && taken[n.Name] {
			names = append(names, n.Name)
		}
	}
	if names == nil {
		return nil
	}
	return fmt.Errorf("%s cannot move to another cluster while %s may have a job there: drain them, and wait until they are idle",
		hostlist.Compress(names), old.Name)
}

func isBusy(set *tuttiv1.NodeSet) bool { return set.Busy }

// leavingNow returns those of a cluster's moved nodes that had not arrived before this revision.
func leavingNow(s *site.Site, old *site.Cluster, before site.Roster) map[string]core.Addr {
	moved := movedFrom(s, old)
	if len(moved) == 0 {
		return nil
	}
	homes := namesInUse(before)
	maps.DeleteFunc(moved, func(name string, agent core.Addr) bool { return homes[name] == agent.Group })
	return moved
}

// checkLeaving refuses to let nodes leave a cluster that is silent, or that has them in a window or in the way.
func checkLeaving(ctx context.Context, caller admin.Caller, old *site.Cluster, leaving map[string]core.Addr, inTheWay func(*tuttiv1.NodeSet) bool) error {
	if len(leaving) == 0 {
		return nil
	}
	names, nodes := slices.Sorted(maps.Keys(leaving)), askBriefly(ctx, caller, old)
	if nodes == nil {
		return fmt.Errorf("%s cannot move to another cluster while %s does not answer, since it may have a job there", hostlist.Compress(names), old.Name)
	}
	for _, w := range nodes.Windows {
		closed := closedBy(old, w)
		if i := slices.IndexFunc(names, func(name string) bool { return closed[name] }); i >= 0 {
			return fmt.Errorf("%s cannot move to another cluster while it is in the window %q of %s: remove that, and add it again after the move", names[i], w.Name, old.Name)
		}
	}
	return stillTaken(old, leaving, nodes, inTheWay)
}

// closedBy returns the nodes that a window names, by their own names or their machines'.
func closedBy(c *site.Cluster, w *tuttiv1.Window) map[string]bool {
	closed, naming := map[string]bool{}, c.Naming()
	addNames(closed, w.Nodes)
	for _, n := range c.Nodes {
		if closed[naming.Machine(n.Name)] {
			closed[n.Name] = true
		}
	}
	return closed
}

// mayGetBusy does not trust the drain of a node that cannot launch jobs, which ends by itself.
func mayGetBusy(set *tuttiv1.NodeSet) bool {
	return set.Busy || !set.Drained || fleet.IsUnfit(set.Reason)
}

// CheckMoves refuses a site file that is to be applied by hand, unless the nodes that it moves are
// idle and will stay so.
func CheckMoves(ctx context.Context, s *site.Site, revision *folder.Revision) error {
	caller, err := admin.For(revision.Authority)
	if err != nil {
		return err
	}
	for _, old := range s.Clusters {
		if err := checkLeaving(ctx, caller, old, leavingNow(s, old, revision.Before), mayGetBusy); err != nil {
			return err
		}
		if err := checkReslicing(ctx, caller, s, old, revision.Before); err != nil {
			return err
		}
		if err := checkRenames(ctx, caller, old, renamedNow(s, old, revision.Before), mayGetBusy); err != nil {
			return err
		}
	}
	return nil
}

// checkMoves is CheckMoves for a restart. An idle node need not be drained if its new agent has
// yet to start, since that waits until the old cluster has let go. For the same reason, that cluster may be stopped.
func (s *Site) checkMoves(ctx context.Context, caller admin.Caller, before site.Roster) error {
	for _, old := range s.Config.Clusters {
		if err := checkLeaving(ctx, caller, old, s.returning(old, before), mayGetBusy); err != nil {
			return err
		}
		if s.runsAReplica(old.Group) {
			if err := checkReslicing(ctx, caller, s.Config, old, before); err != nil {
				return err
			}
			if err := checkLeaving(ctx, caller, old, leavingNow(s.Config, old, before), isBusy); err != nil {
				return err
			}
			if err := checkRenames(ctx, caller, old, renamedNow(s.Config, old, before), isBusy); err != nil {
				return err
			}
		}
	}
	return nil
}

// returning returns the nodes that now leave a cluster for an agent that is running.
func (s *Site) returning(old *site.Cluster, before site.Roster) map[string]core.Addr {
	leaving := leavingNow(s.Config, old, before)
	maps.DeleteFunc(leaving, func(_ string, agent core.Addr) bool { return s.processes[agent] != nil })
	return leaving
}

// checkScripts refuses to move or rename a node while a script of its old cluster runs there, which only the
// folder can tell if that cluster is stopped. Every other job is found to be gone when its agent returns.
func (s *Site) checkScripts(before site.Roster) error {
	for _, old := range s.Config.Clusters {
		leaving := map[string]string{}
		for name := range leavingNow(s.Config, old, before) {
			leaving[name] = "move to another cluster"
		}
		for _, name := range reslicedNow(s.Config, old, before) {
			leaving[name] = "be sliced anew"
		}
		for _, name := range renamedNow(s.Config, old, before) {
			leaving[name] = "give way to a new name"
		}
		leaves := func(node int) bool { return node < len(old.Nodes) && leaving[old.Nodes[node].Name] != "" }
		for _, agent := range folder.Agents(s.Config, old.Group) {
			if !slices.ContainsFunc(old.Agents[agent.Agent-1].Nodes, leaves) {
				continue
			}
			nodes := s.scripted(agent)
			if i := slices.IndexFunc(nodes, leaves); i >= 0 {
				name := old.Nodes[nodes[i]].Name
				return fmt.Errorf("%s cannot %s while a script of %s runs there: let it end, or end it with `tutti down`", name, leaving[name], old.Name)
			}
		}
	}
	return nil
}

// scripted returns the nodes on which an agent's scripts are running.
func (s *Site) scripted(agent core.Addr) (nodes []int) {
	for _, order := range watchdog.Running(s.Folder.Process(s.Config, agent).Data()) {
		for _, node := range order.Nodes {
			nodes = append(nodes, int(node))
		}
	}
	return nodes
}
