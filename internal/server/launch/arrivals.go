package launch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/api/tuttiv1/tuttiv1connect"
	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/text/hostlist"
	"tutti/internal/upkeep/admin"
	"tutti/internal/upkeep/folder"
)

// Whichever command starts the new agent of a moved node first finishes the move. It goes only by the
// folder and by what the old cluster has saved, so it needs nothing from the command that began it.

// MarkArrivals records which agents that have run before get nodes from another cluster in a revision.
func MarkArrivals(dir folder.Folder, s *site.Site, before site.Roster) error {
	for _, old := range s.Clusters {
		for _, agent := range leavingNow(s, old, before) {
			if p := dir.Process(s, agent); exists(p.Log()) && !exists(p.Arriving()) {
				if err := folder.WritePrivate(p.Arriving(), nil); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// arriving reports whether an agent is about to start for the first time since it got its moved nodes.
func (s *Site) arriving(agent core.Addr) bool {
	p := s.processes[agent]
	return p != nil && (exists(p.folder.Arriving()) || !hasRun(p))
}

// regained returns the nodes that have left a cluster for an agent that is running, in a move that is unfinished.
func (s *Site) regained(old *site.Cluster) map[string]core.Addr {
	moved := movedFrom(s.Config, old)
	maps.DeleteFunc(moved, func(_ string, agent core.Addr) bool {
		return s.processes[agent] != nil || !exists(s.Folder.Process(s.Config, agent).Arriving())
	})
	return moved
}

// heldBack returns the agents that are arriving.
func (s *Site) heldBack() map[core.Addr]bool {
	agents := map[core.Addr]bool{}
	for _, old := range s.Config.Clusters {
		for _, agent := range movedFrom(s.Config, old) {
			if !agents[agent] && s.arriving(agent) {
				agents[agent] = true
			}
		}
	}
	return agents
}

// startMoved starts those agents, once every replica has the site file.
func (s *Site) startMoved(ctx context.Context, arriving map[core.Addr]bool) error {
	if !slices.ContainsFunc(s.Config.Clusters, func(old *site.Cluster) bool { return len(movedFrom(s.Config, old)) > 0 }) {
		return nil
	}
	agents := slices.Collect(maps.Keys(arriving))
	if err := s.startVacant(ctx); err != nil {
		return err
	}
	for _, old := range s.Config.Clusters {
		if err := s.finishMoves(ctx, old, arriving); err != nil {
			return err
		}
	}
	finished := slices.Clone(agents)
	for _, old := range s.Config.Clusters {
		if s.options.Restart != nil {
			finished = slices.AppendSeq(finished, maps.Values(s.regained(old)))
		}
	}
	for _, agent := range finished {
		if err := os.Remove(s.Folder.Process(s.Config, agent).Arriving()); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return s.each(agents, (*process).start)
}

// finishMoves hands what closed a cluster's moved nodes to their new clusters. The old one then forgets
// their drains, which would otherwise come back at a later move.
func (s *Site) finishMoves(ctx context.Context, old *site.Cluster, arriving map[core.Addr]bool) error {
	moved := movedFrom(s.Config, old)
	if len(moved) == 0 {
		return nil
	}
	unheard := maps.Clone(moved)
	maps.DeleteFunc(unheard, func(_ string, agent core.Addr) bool { return !arriving[agent] })
	awaited, regained := s.needingWord(old, unheard, arriving), s.regained(old)
	if s.options.Restart != nil {
		maps.Copy(awaited, regained)
	} else {
		// Only a restart finishes those moves. But the drain cannot wait if a replica that has been started brings the new cluster the file.
		for name, agent := range regained {
			if _, news := s.unlisted[name]; news && s.startsAReplica(agent.Group) {
				unheard[name] = agent
			} else {
				delete(moved, name)
			}
		}
	}
	nodes, err := s.awaitIdle(ctx, old, awaited)
	if err != nil {
		return err
	}
	listed, kept := namesIn(nodes, anySet), map[string]bool{}
	for _, set := range nodes.RemovedDrains {
		addNames(kept, set.Names)
	}
	var forgotten []string
	for _, n := range old.Nodes {
		if agent, left := moved[n.Name]; arriving[agent] && listed[n.Name] {
			return fmt.Errorf("%s still has %s, which has moved to another cluster: `tutti restart` finishes the move", old.Name, n.Name)
		} else if left && kept[n.Name] {
			forgotten = append(forgotten, n.Name)
		}
	}
	if err := s.carryDrains(ctx, old, nodes, unheard); err != nil || forgotten == nil {
		return err
	}
	return s.drain(ctx, old.Group, &tuttiv1.DrainRequest{Nodes: hostlist.Compress(forgotten), Resume: true})
}

// needingWord leaves out the nodes whose old agent is itself held back, and so cannot say that they are
// empty. They are, unless a script has outlived it there.
func (s *Site) needingWord(old *site.Cluster, moved map[string]core.Addr, arriving map[core.Addr]bool) map[string]core.Addr {
	moved = maps.Clone(moved)
	for _, agent := range folder.Agents(s.Config, old.Group) {
		if !arriving[agent] {
			continue
		}
		scripted := s.scripted(agent)
		for _, node := range old.Agents[agent.Agent-1].Nodes {
			if !slices.Contains(scripted, node) {
				delete(moved, old.Nodes[node].Name)
			}
		}
	}
	return moved
}

// drainAhead checks the nodes that go back to a running agent, whenever their file was saved, and carries their
// drains. Their cluster uses them as soon as it has that file, and until then keeps the drains as for any removed node.
func (s *Site) drainAhead(ctx context.Context, caller admin.Caller) error {
	s.probes = newProbes(caller.Credential)
	defer s.probes.close()
	for _, old := range s.Config.Clusters {
		regained := s.regained(old)
		if len(regained) == 0 {
			continue
		}
		// Where the move is over, by hand or in an earlier try, the new cluster's word on the drain stands.
		due, nodes := s.notYetListed(ctx, caller, regained), askBriefly(ctx, caller, old)
		listed := namesIn(nodes, anySet)
		for name, agent := range regained {
			if nodes == nil || listed[name] {
				due[name] = agent // It is not over while the old cluster may have the node too.
			}
		}
		if err := checkLeaving(ctx, caller, old, due, mayGetBusy); err != nil {
			return err
		}
		if err := stillTaken(old, regained, nodes, mayGetBusy); err != nil {
			return err
		}
		if len(due) == 0 {
			continue
		}
		nodes, err := s.awaitIdle(ctx, old, due)
		if err == nil {
			err = s.carryDrains(ctx, old, nodes, due)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// noteUnlisted is for an up, before it starts anything.
func (s *Site) noteUnlisted(ctx context.Context, caller admin.Caller) {
	s.unlisted = map[string]core.Addr{}
	for _, old := range s.Config.Clusters {
		maps.Copy(s.unlisted, s.notYetListed(ctx, caller, s.regained(old)))
	}
}

// notYetListed returns those of some moved nodes that their new clusters do not say that they have.
func (s *Site) notYetListed(ctx context.Context, caller admin.Caller, moved map[string]core.Addr) map[string]core.Addr {
	due, listed := maps.Clone(moved), map[int]map[string]bool{}
	maps.DeleteFunc(due, func(name string, agent core.Addr) bool {
		if listed[agent.Group] == nil {
			listed[agent.Group] = namesIn(askBriefly(ctx, caller, s.Config.Group(agent.Group)), anySet)
		}
		return listed[agent.Group][name]
	})
	return due
}

func anySet(*tuttiv1.NodeSet) bool { return true }

// carryDrains drains some moved nodes in their new clusters, if the old one has them drained or in a window.
// A window is there only if a stopped site could not be asked about it, or if it was booked during the move.
func (s *Site) carryDrains(ctx context.Context, old *site.Cluster, nodes *tuttiv1.NodesResponse, moved map[string]core.Addr) error {
	reasons := map[string]string{}
	for _, w := range nodes.Windows {
		for name := range closedBy(old, w) {
			reasons[name] = "it left a maintenance window behind in " + old.Name
		}
	}
	for _, set := range slices.Concat(nodes.Sets, nodes.RemovedDrains) {
		if set.Drained {
			names, _ := hostlist.Expand(set.Names) // A scheduler wrote it.
			for _, name := range names {
				reasons[name] = set.Reason
			}
		}
	}
	carried := map[movedDrain][]string{}
	for _, n := range old.Nodes {
		if agent, left := moved[n.Name]; left && reasons[n.Name] != "" {
			drain := movedDrain{agent.Group, reasons[n.Name]}
			carried[drain] = append(carried[drain], n.Name)
		}
	}
	for drain, names := range carried {
		list := hostlist.Compress(names)
		if err := s.drain(ctx, drain.group, &tuttiv1.DrainRequest{Nodes: list, Reason: drain.reason, Carried: true}); err != nil {
			return fmt.Errorf("%s could not be drained in its new cluster: %w", list, err)
		}
		s.Drained = append(s.Drained, fmt.Sprintf("%s is drained in %s: %s", list, s.Config.GroupName(drain.group), drain.reason))
	}
	return nil
}

// A movedDrain is a drain that follows nodes to a new cluster.
type movedDrain struct {
	group  int
	reason string
}

// awaitIdle returns a cluster's nodes, once it has no job on those that have moved. One that a stop has
// ended is found to be gone only when its agent returns.
func (s *Site) awaitIdle(ctx context.Context, old *site.Cluster, moved map[string]core.Addr) (nodes *tuttiv1.NodesResponse, err error) {
	err = s.whileSound(ctx, func(ctx context.Context) (taken error) {
		for ; ; time.Sleep(probeInterval) {
			if nodes, err = s.probes.nodes(ctx, old.Group); err != nil {
				return cmp.Or(taken, err)
			}
			if taken = stillTaken(old, moved, nodes, isBusy); taken == nil {
				return nil
			}
		}
	})
	return nodes, err
}

// drain repeats a request until a leader takes it, and fails at once if that lacks the nodes.
func (s *Site) drain(ctx context.Context, group int, request *tuttiv1.DrainRequest) error {
	return s.whileSound(ctx, func(ctx context.Context) (refusal error) {
		err := s.probes.atLeader(ctx, group, func(leader tuttiv1connect.SchedulerClient) error {
			_, err := leader.Drain(ctx, request)
			if connect.CodeOf(err) == connect.CodeInvalidArgument {
				refusal, err = fmt.Errorf("%w: `tutti restart` finishes the move", err), nil
			}
			return err
		})
		return cmp.Or(err, refusal)
	})
}
