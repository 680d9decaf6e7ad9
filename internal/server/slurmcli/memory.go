package slurmcli

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"tutti/internal/scheduling/bridge"
)

const mebibyte = 1 << 20

// A memoryCap is the most mebibytes that a job may ask for. Slurm has at most one of the two.
type memoryCap struct{ perCPU, perNode int64 }

func readMemoryCap(r record) memoryCap {
	return memoryCap{perCPU: r.number("MaxMemPerCPU"), perNode: r.number("MaxMemPerNode")}
}

// An overhead is what a node keeps for its system, and gives to no job.
type overhead struct{ cpus, mebibytes int64 }

// readOverheads takes scontrol's lines of nodes, since sinfo shows none.
func readOverheads(output string) map[string]overhead {
	all := map[string]overhead{}
	for line := range strings.Lines(output) {
		if !strings.Contains(line, "Spec") {
			continue
		}
		r := pairs(line)
		o := overhead{mebibytes: r.number("MemSpecLimit")}
		if left := r.number("CPUEfctv"); left != 0 {
			o.cpus = r.number("CPUTot") - left
		}
		all[r["NodeName"]] = o
	}
	return all
}

// memoryOption returns sbatch's option for the most memory that a job may have on some of a scan's
// nodes, or on any if none is named. Slurm never starts one that asks for more. It checks --mem=0
// as the whole memory of a node of its own choosing, which need not be one of the job's.
func (c *config) memoryOption(s *bridge.Scan, names []string, asked int64) string {
	var largest int64
	for _, node := range s.Nodes {
		largest = max(largest, s.Classes[node.Class].Memory/mebibyte+c.overheads[node.Name].mebibytes)
	}
	m, most, capped := c.memory, c.memory, false
	// allowed is what every node may give under a cap for each CPU, and fewest the CPUs of the narrowest.
	allowed, fewest := largest, int64(math.MaxInt32)
	for _, node := range s.Nodes {
		if _, named := slices.BinarySearch(names, node.Name); names != nil && !named {
			continue
		}
		has, cpus := s.Classes[node.Class].Memory/mebibyte, int64(max(1, s.Classes[node.Class].CPUs))
		most = memoryCap{perCPU: min(most.perCPU, has/cpus), perNode: min(most.perNode, has)}
		allowed, fewest = min(allowed, has, m.perCPU*cpus), min(fewest, cpus)
		capped = capped || m.perCPU*cpus+m.perNode < largest
	}
	switch {
	case m == memoryCap{} || !capped:
		return "--mem=0"
	case m.perCPU != 0 && most.perCPU*fewest*mebibyte < asked:
		// The figure that suits the widest node would give the narrowest less than the piece has asked for.
		return fmt.Sprint("--mem=", allowed)
	case m.perCPU != 0:
		return fmt.Sprint("--mem-per-cpu=", most.perCPU)
	}
	return fmt.Sprint("--mem=", most.perNode)
}
