package sbatch

import (
	"cmp"
	"errors"
	"iter"
	"slices"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/site"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/suggest"
	"tutti/internal/text/units"
)

// maxMisses bounds the reasons that are given for a job that fits nowhere.
const maxMisses = 8

// place makes whole nodes of a part, on the first of its clusters that has them.
func (r *reader) place(p part, a ask) *tuttiv1.Piece {
	clusters, partitions := r.clusters(p)
	constraints := [][]string{nil}
	if p.has("constraint") {
		constraints = value(r, p, "constraint", parseConstraint)
	}
	if r.err != nil {
		return &tuttiv1.Piece{}
	}
	var piece *tuttiv1.Piece
	if len(clusters) == 1 && len(partitions) == 0 && len(constraints) == 1 && a.least == a.most && !r.Site.Free {
		// With nothing to choose, the site is not asked, and the scheduler does the checking.
		a.features = constraints[0]
		piece = a.on(a.least)
		piece.Cluster = clusters[0]
	} else {
		piece = r.choose(p, r.choices(a, clusters, partitions, p.has("clusters")), constraints)
		if r.err != nil && !p.has("clusters") && r.recount() {
			r.err = nil
			return r.place(p, a)
		}
	}
	if len(clusters) > 1 && !p.has("clusters") && !p.has("partition") {
		r.warn("", "no cluster is named, so the job goes to %s, the first that suits it; choose one with -M", piece.Cluster)
	}
	if p.has("nodes") && !p.has("use-min-nodes") && (len(a.nodes) > 1 || a.nodes[0].first < a.nodes[0].last) {
		r.warn(p["nodes"].at, "%s gives %s, even if more are free", p["nodes"], units.Count(int(piece.Nodes), "node"))
	}
	return piece
}

// choose takes the first choice that fits, but passes over one that would spend
// nodes with GPUs on a job that wants none, if a later one would not.
func (r *reader) choose(p part, choices iter.Seq[choice], constraints [][]string) *tuttiv1.Piece {
	var best *tuttiv1.Piece
	var guessed bool
	var misses []error
	var blamed setting
search:
	for c := range choices {
		cluster, own := r.describe(c.cluster).Cluster, c.features
		for _, features := range constraints {
			c.features = slices.Concat(features, own)
			piece, class := c.fit(cluster)
			piece.Cluster = c.cluster
			switch {
			case class == nil:
				misses, blamed = append(misses, jobspec.Fits(cluster, piece)), cmp.Or(blamed, p.blame(cluster, piece))
			case class.GPUs == 0 || piece.Gpus > 0:
				best, guessed = piece, c.guessed
				break search
			case best == nil:
				best, guessed = piece, c.guessed
			}
		}
	}
	switch partition := p["partition"]; {
	case best == nil && len(misses) == 0:
		r.reject(partition, "the site has no such cluster, feature or GPU type%s", suggest.Hint(partition.value, r.Site.Clusters))
	case best == nil:
		r.reject(blamed, "%w", errors.Join(misses[:min(len(misses), maxMisses)]...))
	case guessed:
		r.warn(partition.at, "%s names no cluster, feature or GPU type, so the job takes any nodes of %s that suit it", partition, best.Cluster)
	}
	return cmp.Or(best, &tuttiv1.Piece{})
}

// blame returns the setting that most likely keeps a piece from fitting.
func (p part) blame(cluster *site.Cluster, piece *tuttiv1.Piece) setting {
	for _, suspect := range []struct {
		alone   *tuttiv1.Piece
		options []string
	}{
		{&tuttiv1.Piece{Features: piece.Features}, []string{"constraint"}},
		{&tuttiv1.Piece{Gpus: piece.Gpus, GpuType: piece.GpuType}, []string{"gres", "gpus-per-node", "gpus", "gpus-per-task"}},
		{&tuttiv1.Piece{Cpus: piece.Cpus}, []string{"cpus-per-task", "cpus-per-gpu", "mincpus", "ntasks-per-node", "ntasks"}},
		{&tuttiv1.Piece{Memory: piece.Memory}, []string{"mem", "mem-per-cpu", "mem-per-gpu"}},
		{&tuttiv1.Piece{Storage: piece.Storage}, []string{"tmp"}},
	} {
		if len(cluster.Matching(suspect.alone)) == 0 {
			return p.first(suspect.options...)
		}
	}
	return p.first("nodes", "ntasks", "gpus")
}
