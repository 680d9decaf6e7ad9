package launch

import (
	"context"
	"fmt"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/upkeep/folder"
)

// An agent whose nodes have all been removed is vacant. It is started only if a job may still
// be on them. Without its word, that job would wait for the node timeout and the fence.

// wanted lists the processes of the site, but for vacant agents.
func (s *Site) wanted() (addrs []core.Addr) {
	for group := range len(s.Config.Clusters) + 1 {
		addrs = append(addrs, s.wantedIn(group)...)
	}
	return addrs
}

func (s *Site) wantedIn(group int) []core.Addr {
	agents := slices.DeleteFunc(folder.Agents(s.Config, group), func(a core.Addr) bool { return s.Config.Group(group).Vacant(a.Agent) })
	return append(folder.Replicas(s.Config, group), agents...)
}

// startVacant starts the vacant agents whose word a scheduler awaits.
func (s *Site) startVacant(ctx context.Context) error {
	for _, cluster := range s.Config.Clusters {
		if cluster.Size() == len(cluster.Nodes) {
			continue
		}
		busy, err := s.removedBusy(ctx, cluster)
		for _, node := range cluster.Nodes {
			if err == nil && busy[node.Name] && cluster.Vacant(node.Agent) {
				err = s.startIfStopped(core.Addr{Peer: core.Peer{Group: cluster.Group, Agent: node.Agent}})
			}
		}
		if err != nil {
			return fmt.Errorf("%s: %w", cluster.Name, err)
		}
	}
	return nil
}

func (s *Site) removedBusy(ctx context.Context, cluster *site.Cluster) (map[string]bool, error) {
	busy := map[string]bool{}
	return busy, s.whileSound(ctx, func(ctx context.Context) error {
		nodes, err := s.probes.nodes(ctx, cluster.Group)
		addNames(busy, nodes.GetRemovedBusy())
		addNames(busy, nodes.GetRemovedUnheard())
		return err
	})
}

func (s *Site) startIfStopped(addr core.Addr) error {
	if s.processes[addr] != nil {
		return nil
	}
	if err := s.claimIfStopped(addr); err != nil || s.processes[addr] == nil {
		return err
	}
	if err := s.processes[addr].locked((*process).renew); err != nil {
		return err
	}
	return s.processes[addr].locked((*process).start)
}
