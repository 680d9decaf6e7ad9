package slurmcli

import (
	"fmt"
	"slices"

	"tutti/internal/scheduling/bridge"
)

const mebibyte = 1 << 20

// A memoryCap is the most mebibytes that a job may ask for. Slurm has at most one of the two.
type memoryCap struct{ perCPU, perNode int64 }

func readMemoryCap(r record) memoryCap {
	return memoryCap{perCPU: r.number("MaxMemPerCPU"), perNode: r.number("MaxMemPerNode")}
}

// option returns sbatch's option for the most memory that a job may have on some of a scan's
// nodes, or on any if none is named. Slurm never starts one that asks for more.
func (m memoryCap) option(s *bridge.Scan, names []string) string {
	most, capped := m, false
	for _, node := range s.Nodes {
		if _, named := slices.BinarySearch(names, node.Name); names != nil && !named {
			continue
		}
		has, cpus := s.Classes[node.Class].Memory/mebibyte, int64(max(1, s.Classes[node.Class].CPUs))
		most = memoryCap{perCPU: min(most.perCPU, has/cpus), perNode: min(most.perNode, has)}
		capped = capped || m.perCPU*cpus+m.perNode < has
	}
	switch {
	case m == memoryCap{} || !capped:
		return "--mem=0"
	case m.perCPU != 0:
		return fmt.Sprint("--mem-per-cpu=", most.perCPU)
	}
	return fmt.Sprint("--mem=", most.perNode)
}
