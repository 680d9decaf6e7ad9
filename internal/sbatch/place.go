package sbatch

import (
	"cmp"
	"slices"
	"strings"

	"tutti/api/tuttiv1"
	"tutti/internal/site"
	"tutti/internal/suggest"
	"tutti/internal/units"
)

// generalPartitions are what centres call a partition that has nothing special.
var generalPartitions = []string{"batch", "compute", "cpu", "debug", "default", "general", "long", "main", "normal", "regular", "short", "standard"}

// A choice is one way to meet a part's options.
type choice struct {
	ask
	cluster string
	// guessed is set if the partition names nothing that the site has.
	guessed bool
}

// place makes whole nodes of a part, on the first of its clusters that has them.
// A cluster comes last if it would spend nodes with GPUs on a job that wants none.
func (r *reader) place(p part, a ask) *tuttiv1.Piece {
	clusters, partitions := r.clusters(p)
	var piece *tuttiv1.Piece
	var chosen choice
	fits := false
	for c := range r.choices(p, a, clusters, partitions) {
		if len(clusters) == 1 && len(partitions) == 0 && a.least == a.most && !strings.Contains(p["constraint"].value, "|") {
			// With nothing to choose, the site is not asked, and the scheduler does the checking.
			piece, chosen, fits = c.on(a.least), c, true
			break
		}
		candidate, class := c.fit(r.describe(c.cluster).Classes)
		ideal := class != nil && (class.GPUs == 0 || candidate.Gpus > 0)
		if piece == nil || ideal || class != nil && !fits {
			piece, chosen, fits = candidate, c, class != nil
		}
		if ideal || r.err != nil {
			break
		}
	}
	switch {
	case piece == nil:
		r.reject(p["partition"], "the site has no such cluster, feature or GPU type%s", suggest.Hint(p["partition"].value, r.Site.Clusters))
		return &tuttiv1.Piece{}
	case !fits && len(clusters) > 1:
		r.fail(p.first("nodes", "ntasks").at, "none of %s has %s with at least %s",
			strings.Join(clusters, ", "), units.Count(int(piece.Nodes), "node"), cmp.Or(site.Need(piece).String(), "1 CPU"))
	case chosen.guessed:
		r.warn(p["partition"].at, "--partition=%.40s names no cluster, feature or GPU type, so the job takes any nodes of %s with at least %s",
			p["partition"].value, chosen.cluster, cmp.Or(site.Need(piece).String(), "1 CPU"))
	case len(clusters) > 1 && !p.has("clusters") && !p.has("partition"):
		r.warn("", "no cluster is named, so the job goes to %s, the first that suits it; choose one with -M", chosen.cluster)
	}
	if len(a.nodes) > 1 || a.nodes[0].first < a.nodes[0].last && p.has("nodes") && !p.has("use-min-nodes") {
		r.warn(p["nodes"].at, "--nodes=%.40s gives %s, even if more are free", p["nodes"].value, units.Count(int(piece.Nodes), "node"))
	}
	piece.Cluster = chosen.cluster
	return piece
}

// clusters returns those that a part may use, and its partitions if they name none.
func (r *reader) clusters(p part) (clusters, partitions []string) {
	given, partition := p["clusters"], p["partition"]
	if clusters = list(given.value); len(clusters) == 0 || given.value == "all" {
		clusters = r.Site.Clusters
	}
	for _, name := range clusters {
		if !slices.Contains(r.Site.Clusters, name) {
			r.reject(given, "unknown cluster %.40q%s", name, suggest.Hint(name, r.Site.Clusters))
		}
	}
	among := func(names, known []string) []string {
		return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !slices.Contains(known, name) })
	}
	partitions = list(partition.value)
	named := among(partitions, r.Site.Clusters)
	switch both := among(named, clusters); {
	case len(named) == 0:
		return clusters, partitions
	case len(both) > 0:
		return both, nil
	case partition.source > given.source:
		return named, nil
	case partition.source == given.source:
		r.reject(partition, "it names another cluster than --clusters=%.40s", given.value)
	}
	return clusters, nil
}

// choices gives the ways to meet a part, best first. It describes a cluster only
// when the choices before it have been turned down.
func (r *reader) choices(p part, a ask, clusters, partitions []string) func(func(choice) bool) {
	constraints := [][]string{nil}
	if p.has("constraint") {
		constraints = value(r, p, "constraint", parseConstraint)
	}
	return func(yield func(choice) bool) {
		some := false
		offer := func(c choice) bool {
			some = true
			own := c.features
			return !slices.ContainsFunc(constraints, func(features []string) bool {
				c.features = slices.Concat(features, own)
				return r.err != nil || !yield(c)
			})
		}
		for _, partition := range partitions {
			for _, cluster := range clusters {
				if c, ok := narrow(choice{ask: a, cluster: cluster}, partition, r.describe(cluster).Classes); ok && !offer(c) {
					return
				}
			}
		}
		// An unknown partition is harmless only if it cannot have been meant to choose the cluster.
		general := slices.ContainsFunc(partitions, func(name string) bool { return slices.Contains(generalPartitions, name) })
		if len(partitions) == 0 || !some && (general || len(clusters) == 1 || p.has("clusters")) {
			for _, cluster := range clusters {
				if !offer(choice{a, cluster, len(partitions) > 0}) {
					return
				}
			}
		}
	}
}

// narrow reads a partition's name as a kind of node, if the cluster has that kind.
func narrow(c choice, partition string, classes []site.Class) (choice, bool) {
	has := func(need site.Class) bool {
		return slices.ContainsFunc(classes, func(class site.Class) bool { return class.Meets(&need) })
	}
	switch {
	case has(site.Class{Features: []string{partition}}):
		c.features = []string{partition}
	case has(site.Class{GPUType: partition}) && cmp.Or(c.gpuType, partition) == partition:
		c.gpuType = partition
	case has(site.Class{GPUs: 1}) && strings.Contains(strings.ToLower(partition), "gpu"):
		c.gpusPerNode, c.guessed = max(c.gpusPerNode, 1), partition != "gpu"
	default:
		return c, false
	}
	return c, true
}
