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
)

// maxMisses bounds the reasons that are given for a job that fits nowhere.
const maxMisses = 8

// place makes whole nodes of a part, in each way that its options name. There is at least one,
// even after an error.
func (r *reader) place(p part, a ask) []placement {
	clusters, partitions := r.clusters(p)
	constraints := [][]string{nil}
	if p.has("constraint") {
		constraints = value(r, p, "constraint", parseConstraint)
	}
	if r.err != nil {
		return nowhere(a)
	}
	if len(clusters) == 1 && len(partitions) == 0 && len(constraints) == 1 && a.least == a.most && len(a.nodes) == 1 && a.nodes[0].step == 1 && !r.Site.Free {
		// With nothing to choose, the site is not asked, and the scheduler does the checking.
		a.features = constraints[0]
		only := placement{a.on(a.least), choice{ask: a}}
		only.Cluster = clusters[0]
		return only.sizes(nil)
	}
	isCluster := func(name string) bool { return slices.Contains(r.Site.Clusters, name) }
	named := p.has("clusters") || p.has("partition") && len(partitions) == 0 || slices.ContainsFunc(partitions, isCluster)
	several := named && len(clusters) > 1 || len(partitions) > 1 || len(constraints) > 1
	r.Trail.Schedulers = slices.DeleteFunc(slices.Clone(clusters), isAbroad)
	if slices.ContainsFunc(clusters, isAbroad) || several || a.widest > a.least || r.parents {
		r.Trail.Schedulers = append(r.Trail.Schedulers, site.ParentName)
	}
	var silence error
	if named && len(clusters) > 1 {
		clusters, silence = r.inReach(clusters)
	}
	found := r.choose(p, r.choices(a, clusters, partitions, p.has("clusters")), constraints, named, several)
	switch {
	case r.err == nil:
	case silence != nil:
		// The job may well fit there.
		r.err = silence
		return nowhere(a)
	case !p.has("clusters") && r.recount():
		r.err = nil
		return r.place(p, a)
	default:
		return nowhere(a)
	}
	var all []placement
	for _, f := range found {
		all = append(all, f.sizes(r.describe(f.Cluster).Cluster)...)
	}
	if len(clusters) > 1 && !p.has("clusters") && !p.has("partition") {
		r.warn("", "no cluster is named, so the job goes to %s, the first that suits it; choose one with -M", all[0].Cluster)
	}
	return distinct(all)
}

func nowhere(a ask) []placement { return []placement{{&tuttiv1.Piece{}, choice{ask: a}}} }

// choose takes a choice that fits for each partition and constraint, and for each cluster if
// they are named. That is the first, but it passes over one that would spend nodes with GPUs
// on a job that wants none, if a later one would not. Those that would come last.
func (r *reader) choose(p part, choices iter.Seq[choice], constraints [][]string, named, several bool) []placement {
	type found struct {
		placement
		constraint int
		wasteful   bool
	}
	var best []found
	var misses []error
	var blamed setting
	for c := range choices {
		cluster, own := r.describe(c.cluster).Cluster, c.features
		if cluster.Slurm != nil {
			misses = append(misses, jobspec.OnlyWorkflows(cluster))
			continue
		}
		for n, features := range constraints {
			c.features = slices.Concat(features, own)
			piece, class := c.fit(cluster)
			piece.Cluster = c.cluster
			if class == nil {
				misses, blamed = append(misses, jobspec.Fits(cluster, piece)), cmp.Or(blamed, p.blame(cluster, piece))
				continue
			}
			f := found{placement{piece, c}, n, class.GPUs > 0 && piece.Gpus == 0}
			switch i := slices.IndexFunc(best, func(b found) bool {
				return b.constraint == n && b.partition == c.partition && (!named || b.cluster == c.cluster)
			}); {
			case i < 0:
				best = append(best, f)
			case best[i].wasteful && !f.wasteful:
				best[i] = f
			}
		}
		if !several && len(best) > 0 && !best[0].wasteful {
			break
		}
	}
	var first, last []placement
	for _, f := range best {
		if f.wasteful {
			last = append(last, f.placement)
		} else {
			first = append(first, f.placement)
		}
	}
	first = append(first, last...)
	guess := slices.IndexFunc(first, func(f placement) bool { return f.guessed })
	switch partition := p["partition"]; {
	case best == nil && len(misses) == 0:
		r.reject(partition, "the site has no such cluster, feature or GPU type%s", suggest.Hint(partition.value, r.Site.Clusters))
	case best == nil:
		r.reject(blamed, "%w", errors.Join(misses[:min(len(misses), maxMisses)]...))
	case guess >= 0:
		r.warn(partition.at, "%s names no cluster, feature or GPU type, so the job takes any nodes of %s that suit it", partition, first[guess].Cluster)
	}
	return first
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
