package sbatch

import (
	"math"
	"sort"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/site"
	"tutti/internal/scheduling/jobspec"
)

const maxCount = math.MaxInt32

func ceil(a, b int64) int64 { return (a + b - 1) / b }

// times multiplies, and stops at an amount that no node has.
func times(a, b int64) int64 {
	const most = 1 << 60
	if b != 0 && a > most/b {
		return most
	}
	return a * b
}

// allowedFrom returns the first number of nodes from n on that --nodes allows.
// If there is none, the result is over maxCount.
func (a *ask) allowedFrom(n int64) int64 {
	best := int64(maxCount + 1)
	for _, s := range a.nodes {
		if n <= s.last {
			best = min(best, s.first+ceil(max(n-s.first, 0), s.step)*s.step)
		}
	}
	return best
}

// on returns the piece that spreads the ask evenly over n nodes. What each node
// needs never grows with n.
func (a *ask) on(n int64) *tuttiv1.Piece {
	tasks := max(a.tasksPerNode, 1)
	if a.tasks > 0 {
		tasks = ceil(a.tasks, n)
	}
	gpus := max(a.gpusPerNode, ceil(a.gpus, n), times(tasks, a.gpusPerTask))
	if a.overcommit {
		tasks = 1
	}
	cpus := max(times(tasks, max(a.cpusPerTask, 1)), a.cpusPerNode, times(gpus, a.cpusPerGPU))
	piece := &tuttiv1.Piece{
		Nodes: int32(min(n, maxCount)), Gpus: int32(min(gpus, maxCount)), GpuType: a.gpuType, Storage: a.storage, Features: a.features,
		Memory: max(a.memPerNode, times(cpus, a.memPerCPU), times(gpus, a.memPerGPU)), Exclusive: a.exclusive, Exclude: a.exclude,
	}
	if cpus > 1 || a.oneCPU && a.mayBeSliced {
		piece.Cpus = int32(min(cpus, maxCount))
	}
	return piece
}

// fit packs the ask onto the least scarce class that can take it, and returns the
// piece and that class. If there is none, the piece is the nearest miss. It is spread over
// slices only if no larger nodes would make that fewer.
func (a *ask) fit(cluster *site.Cluster) (*tuttiv1.Piece, *site.Class) {
	var best, miss *tuttiv1.Piece
	var bestClass *site.Class
	a.mayBeSliced = cluster.HasSlices()
	for i := range cluster.Classes {
		class := &cluster.Classes[i]
		n := a.allowedFrom(a.least + int64(sort.Search(int(a.most-a.least+1), func(more int) bool {
			need := site.Need(a.on(a.least + int64(more)))
			return class.Meets(&need)
		})))
		if n > a.most {
			continue
		}
		switch piece := a.on(n); {
		case jobspec.Fits(cluster, piece) != nil:
			miss = piece
		// With no tasks to spread, the script is likely one process, and needs its GPUs beside it.
		case best == nil, a.tasks == 0 && n == 1 && best.Nodes > 1:
			best, bestClass = piece, class
		case bestClass.Slices > 0 && piece.Nodes < best.Nodes && (class.GPUs == 0 || bestClass.GPUs > 0):
			best, bestClass = piece, class
		}
	}
	if best == nil && miss == nil {
		return a.on(a.most), nil
	} else if best == nil {
		return miss, nil
	}
	return best, bestClass
}
