package sbatch

import (
	"cmp"
	"iter"
	"slices"
	"strings"

	"tutti/internal/contract/site"
)

// generalPartitions are what centres call a partition that has nothing special.
var generalPartitions = []string{"batch", "compute", "cpu", "debug", "default", "general", "long", "main", "normal", "regular", "short", "standard"}

// A choice is one way to meet a part's options.
type choice struct {
	ask
	cluster string
	// partition is the one that stands for a kind of node, if any does.
	partition string
	// guessed is set if the partition names nothing that the site has.
	guessed bool
}

// clusters returns those that a part may use, and its partitions unless they all name clusters.
func (r *reader) clusters(p part) (clusters, partitions []string) {
	given, partition := p["clusters"], p["partition"]
	for _, s := range []setting{given, partition} {
		if len(list(s.value)) > maxChoices {
			r.reject(s, "it has more than %d names", maxChoices)
			return nil, nil
		}
	}
	r.lookFor(append(list(given.value), list(partition.value)...)...)
	clusters = list(given.value)
	if len(clusters) == 0 || given.value == "all" {
		clusters = r.Site.Clusters
	}
	for _, name := range clusters {
		if !r.mayName(name) {
			r.reject(given, "%s", r.unknownCluster(name))
		}
	}
	among := func(names, known []string) []string {
		return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !slices.Contains(known, name) })
	}
	partitions = list(partition.value)
	named := among(partitions, r.Site.Clusters)
	switch both := among(named, clusters); {
	case len(named) > 0 && len(named) < len(partitions) && len(both) == 0 && partition.source > given.source:
		return r.Site.Clusters, partitions
	case len(named) < len(partitions) || len(named) == 0:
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

// choices gives the ways to read a part's partitions, best first. It describes a
// cluster only when the choices before it have been turned down.
func (r *reader) choices(a ask, clusters, partitions []string, named bool) iter.Seq[choice] {
	return func(yield func(choice) bool) {
		anywhere := func() {
			for _, cluster := range clusters {
				if !yield(choice{ask: a, cluster: cluster, guessed: len(partitions) > 0}) {
					return
				}
			}
		}
		some := false
		var unknown []string
		for _, partition := range partitions {
			found := false
			for _, cluster := range clusters {
				c, ok := r.within(a, cluster, partition)
				found = found || ok
				if ok && !yield(c) {
					return
				}
			}
			some = some || found
			if !found && slices.Contains(generalPartitions, partition) {
				// Any nodes will do, so the later names add nothing.
				anywhere()
				return
			} else if !found {
				unknown = append(unknown, partition)
			}
		}
		if some && unknown != nil {
			r.warn("", "the partition %.80s is left out, because it names none of the job's clusters, nor a feature or GPU type of theirs", strings.Join(unknown, ","))
		}
		// An unknown partition is harmless only if it cannot have been meant to choose the cluster.
		if len(partitions) == 0 || !some && (named || len(clusters) == 1) {
			anywhere()
		}
	}
}

// within returns the choice that a partition stands for on a cluster, if there is one.
func (r *reader) within(a ask, cluster, partition string) (choice, bool) {
	if slices.Contains(r.Site.Clusters, partition) {
		return choice{ask: a, cluster: cluster}, partition == cluster
	}
	return narrow(choice{ask: a, cluster: cluster, partition: partition}, partition, r.describe(cluster).Classes)
}

// narrow reads a partition's name as a kind of node, if the cluster has that kind.
func narrow(c choice, partition string, classes []site.Class) (choice, bool) {
	count := func(need site.Class) (n int) {
		for _, class := range classes {
			if class.Meets(&need) {
				n++
			}
		}
		return n
	}
	switch withGPUs := count(site.Class{GPUs: 1}); {
	case count(site.Class{Features: []string{partition}}) > 0:
		c.features = []string{partition}
	case count(site.Class{GPUType: partition}) > 0 && cmp.Or(c.gpuType, partition) == partition:
		c.gpuType = partition
	case withGPUs > 0 && strings.Contains(strings.ToLower(partition), "gpu"):
		c.guessed = partition != "gpu"
		if withGPUs < len(classes) {
			// The GPU that this adds is no sign that a slice would do.
			c.exclusive = c.exclusive || !site.Sized(c.on(c.least)) && count(site.Class{GPUs: 1, Whole: true}) < withGPUs
			c.gpusPerNode = max(c.gpusPerNode, 1)
		}
	default:
		return c, false
	}
	return c, true
}
