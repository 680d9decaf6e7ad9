package backup

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/fleet"
	"tutti/internal/scheduling/lobby"
)

// A node is restored with the drain that it had at the backup, in whichever cluster it was then.

// takingDrains leaves a cluster's drains for saveDrains.
func takingDrains(drains fleet.SavedDrains, restore restorer) restorer {
	return func(key core.Key, value []byte, r lobby.Restoration) ([]byte, bool, error) {
		if taken, err := drains.Take(key, value); taken {
			return nil, false, err
		}
		return restore(key, value, r)
	}
}

// saveDrains saves those, and the drains of the nodes that have come to the cluster since.
func (b *Backup) saveDrains(c *site.Cluster, drains fleet.SavedDrains, save func([]*wire.RowChange) error) error {
	if drains == nil {
		return nil
	}
	for i := 0; b.was != nil && i < len(b.was.Clusters); i++ {
		brought, err := b.drainsBrought(b.was.Clusters[i], c)
		if err != nil {
			return err
		}
		maps.Copy(drains, brought)
	}
	all, err := drains.Rows()
	return cmp.Or(err, save(all))
}

// drainsBrought has an entry for each node of a cluster whose machine was in another. One that is sliced anew takes any drain of its machine.
func (b *Backup) drainsBrought(from, to *site.Cluster) (fleet.SavedDrains, error) {
	if from.Group == to.Group || from.Slurm != nil {
		return nil, nil
	}
	had, sources, oldNaming, naming := map[string][]string{}, map[string][]string{}, from.Naming(), to.Naming()
	for _, n := range from.Nodes {
		if machine := oldNaming.Machine(n.Name); !n.Removed {
			had[machine] = append(had[machine], n.Name)
		}
	}
	for _, n := range to.Nodes {
		switch was := had[naming.Machine(n.Name)]; {
		case n.Removed || was == nil:
		case slices.Contains(was, n.Name):
			sources[n.Name] = []string{n.Name}
		default:
			sources[n.Name] = was
		}
	}
	if len(sources) == 0 {
		return nil, nil
	}
	old, brought := fleet.SavedDrains{}, fleet.SavedDrains{}
	err := b.read(from.Group, func(batch []*wire.RowChange) (all error) {
		for _, row := range batch {
			_, err := old.Take(core.Key(row.Key), row.Value)
			all = errors.Join(all, err)
		}
		return all
	})
	for name, was := range sources {
		if slices.Contains(b.Lacks, from.Group) {
			brought[name] = "it has come from " + from.Name + ", which the restored backup lacks"
		}
		for _, source := range was {
			brought[name] = cmp.Or(brought[name], old[source])
		}
	}
	return brought, err
}
