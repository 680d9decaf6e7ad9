package explore

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
)

// With this bit of the seed, machines are offered as slices.
const slicedSeeds = 1 << 55

func (r *run) isSliced() bool {
	return r.seed&slicedSeeds != 0 && r.seed&focusedSeeds == 0 && !hasRelays(r.seed) && !hasLongQueues(r.seed)
}

var nodeTables = regexp.MustCompile(`\n\[\[cluster.nodes]]\nnames = "(\w+)\[(\d+)-(\d+)]"\ncpus = 8\nmemory = "8G"\n(gpus = 1\n)?`)

// sliceMachines leaves up to two of each table's machines whole.
func sliceMachines(siteFile string, d dice) string {
	return nodeTables.ReplaceAllStringFunc(siteFile, func(table string) string {
		parts, n := nodeTables.FindStringSubmatch(table), pick(d, 2, 2, 4)
		first, _ := strconv.Atoi(parts[2])
		last, _ := strconv.Atoi(parts[3])
		if parts[4] != "" {
			table = strings.Replace(table, "gpus = 1", fmt.Sprint("gpus = ", n), 1)
		} else if whole := min(d.between(0, 2), last-first-spareNodes); whole > 0 {
			table = fmt.Sprintf(nodeTable+nodeTable, parts[1], first, first+whole-1, parts[1], first+whole, last)
		}
		return fmt.Sprintf("%sslices = %d\n", table, n)
	})
}

// addSizes has most pieces say that a slice is enough. The rest want whole machines, where there are enough of those.
func (r *run) addSizes(d dice) {
	for _, job := range r.trace.Lines {
		wanted := map[string]int{}
		var size func(piece *trace.Piece)
		size = func(piece *trace.Piece) {
			whole := 0
			for _, class := range r.site.Cluster(piece.Cluster).Classes {
				if class.Slices == 0 && piece.GPUs == 0 && !r.losesOneForGood() {
					whole += class.Count
				}
			}
			if piece.CPUs = 1; wanted[piece.Cluster]+int(piece.Nodes) <= whole && d.chance(0.6) {
				wanted[piece.Cluster] += int(piece.Nodes)
				piece.CPUs, piece.Exclusive = pick[int32](d, 0, 0, 1, 8), d.chance(0.5)
			}
			for i := range piece.Or {
				size(&piece.Or[i])
			}
		}
		for i := range job.Pieces {
			size(&job.Pieces[i])
		}
	}
}

func (r *run) nodesOf(group, agent int) (names []string) {
	for _, name := range r.site.Group(group).NodesOf(agent) {
		names = append(names, name)
	}
	return names
}

// countIn counts those of some nodes that are of one of a group's classes.
func (r *run) countIn(group int, class *tuttiv1.NodeClass, nodes []string) (count int) {
	cluster := r.site.Group(group)
	for _, node := range cluster.Nodes {
		if slices.Contains(nodes, node.Name) && cluster.Classes[node.Class].String() == class.Description {
			count++
		}
	}
	return count
}

// portions bounds how much of a machine each of a run's nodes is charged as. That is the mean of those that its
// piece was given, which the record has only if they all started.
func portions(played *record.Record, run record.Run, job record.Submit) (least, most float64) {
	var sum, count float64
	for _, other := range played.Runs {
		if other.ID == run.ID && other.Attempt == run.Attempt && *other.Piece == *run.Piece && other.Replaces == "" && other.Outcome != record.NotLaunched {
			for _, node := range expand(other.Nodes) {
				sum, count = sum+portionOf(played, node), count+1
			}
		}
	}
	wider := func(p trace.Piece) bool { return p.Cluster == run.Cluster && count < float64(max(p.Nodes, p.MaxNodes)) }
	if !slices.ContainsFunc(job.Pieces[*run.Piece].Options(), wider) {
		return sum / count, sum / count
	}
	return portionsIn(played, run.Cluster)
}

// portionsIn returns those of a cluster's smallest and largest kinds.
func portionsIn(played *record.Record, name string) (least, most float64) {
	least = 1
	for _, cluster := range played.Site.Clusters {
		for _, kind := range cluster.Kinds {
			if portion := 1 / float64(max(1, kind.Slices)); cluster.Name == name {
				least, most = min(least, portion), max(most, portion)
			}
		}
	}
	return least, most
}

func portionOf(played *record.Record, node string) float64 {
	for _, cluster := range played.Site.Clusters {
		for _, kind := range cluster.Kinds {
			if kind.Slices > 0 && slices.Contains(expand(kind.Names), node) {
				return 1 / float64(kind.Slices)
			}
		}
	}
	return 1
}
