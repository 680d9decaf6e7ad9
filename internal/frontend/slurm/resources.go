package slurm

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/site"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/hostlist"
)

// resources are sums over a row's nodes. No node lacks CPUs, so zero means that they are not known.
type resources struct{ cpus, gpus int }

// saved reports whether the row is of a run that is over, whose nodes may have changed since.
func (r *row) saved() bool { return r.finished() && (r.started() != 0 || r.NodeSeconds != 0) }

// nodesToCount fetches the nodes of the clusters whose rows saved no counts. A partner does not list its nodes.
func (c *command) nodesToCount(ctx context.Context, rows []*row) ([]node, error) {
	var clusters []string
	for _, r := range rows {
		if !r.saved() && !jobspec.Remote(&tuttiv1.Piece{Cluster: r.cluster}) && !slices.Contains(clusters, r.cluster) {
			clusters = append(clusters, r.cluster)
		}
	}
	if len(clusters) == 0 {
		return nil, nil
	}
	return c.nodes(ctx, clusters)
}

// countResources counts those of a job's nodes, which it has whole. Until they are named, it counts on the cluster's smallest.
func countResources(rows []*row, nodes []node) {
	byName, least := make(map[string]resources, len(nodes)), map[string]int{}
	kinds, seen := map[string]*site.Cluster{}, map[*tuttiv1.NodeSet]bool{}
	for _, n := range nodes {
		if !seen[n.NodeSet] {
			seen[n.NodeSet], kinds[n.cluster] = true, cmp.Or(kinds[n.cluster], &site.Cluster{})
			kinds[n.cluster].Classes = append(kinds[n.cluster].Classes, site.Need(n.Attributes))
		}
		byName[n.name] = resources{n.cpus(), int(n.Attributes.GetGpus())}
		least[n.cluster] = min(n.cpus(), cmp.Or(least[n.cluster], n.cpus()))
	}
	for _, r := range rows {
		switch {
		case r.saved(), r.own(r.Cpus) > 0:
			r.has = resources{r.own(r.Cpus), r.own(r.Gpus)}
		case r.hosts() == "":
			r.has = resources{cpus: r.size * cmp.Or(fewestCPUs(kinds[r.cluster], r.request()), least[r.cluster], r.askedCPUs())}
		default:
			names, _ := hostlist.Expand(r.hosts()) // the scheduler wrote it
			r.has = resources{}
			for _, name := range names {
				r.has.cpus += cmp.Or(byName[name].cpus, least[r.cluster], r.askedCPUs())
				r.has.gpus += byName[name].gpus
			}
		}
	}
}

// askedCPUs is the least that each node has.
func (r *row) askedCPUs() int { return max(1, int(r.request().GetCpus())) }

// fewestCPUs returns those of the smallest node that a piece may get, if the cluster has slices.
func fewestCPUs(cluster *site.Cluster, piece *tuttiv1.Piece) (fewest int) {
	if cluster != nil && cluster.HasSlices() {
		for _, class := range cluster.Matching(piece) {
			fewest = min(cluster.Classes[class].CPUs, cmp.Or(fewest, math.MaxInt))
		}
	}
	return fewest
}

// own returns the row's piece's count, or zero.
func (r *row) own(counts []int64) int {
	if r.piece < len(counts) {
		return int(counts[r.piece])
	}
	return 0
}

// ofCPUs shows a figure that rests on the row's CPUs, if those are known.
func (r *row) ofCPUs(figure string) string {
	if r.saved() && r.has.cpus == 0 {
		return ""
	}
	return figure
}

func (r *row) cpuCount() string { return r.ofCPUs(strconv.Itoa(r.has.cpus)) }

// byCPUs leaves a field empty where the CPUs are not known.
func byCPUs(f field[row]) field[row] {
	text := f.text
	f.text = func(r *row) string { return r.ofCPUs(text(r)) }
	return f
}

func (r *row) asked() resources {
	request := r.request()
	cpus := int(request.GetTasks()) * max(int(request.GetCpusPerTask()), 1)
	if each := max(int(request.GetCpus()), 1); cpus == 0 || (each-max(int(request.GetCpusPerTask()), 1))*r.size >= cpus {
		// It asked for more on each node than its tasks come to.
		cpus = each * r.size
	}
	return resources{cpus, int(request.GetGpus()) * r.size}
}

// allocated has at least the GPUs that were asked for, since older jobs saved no count.
func (r *row) allocated() resources { return resources{r.has.cpus, max(r.has.gpus, r.asked().gpus)} }

// trackable writes resources in Slurm's way. As there, the memory is what was asked for.
func (r *row) trackable(sum resources, nodes int, unit string) string {
	var items []string
	if sum.cpus > 0 {
		items = append(items, fmt.Sprint("cpu=", sum.cpus))
	}
	if sum.gpus > 0 {
		items = append(items, fmt.Sprint("gres/gpu=", sum.gpus))
	}
	if bytes := r.request().GetMemory(); bytes > 0 {
		items = append(items, "mem="+memory(bytes*int64(nodes), unit))
	}
	return strings.Join(append(items, fmt.Sprint("node=", nodes)), ",")
}
