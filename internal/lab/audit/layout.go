package audit

import (
	"cmp"
	"slices"

	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
)

// A layout is what the record says of the site. Without a site line it knows no node.
type layout struct {
	// homes has each node's cluster, and kindOf its place in that cluster's kinds.
	homes       map[string]string
	kindOf      map[string]int
	kinds       map[string][]record.Kind
	nodeTimeout float64
	// slurms has the clusters that keep their own. Their holds are not judged, and their order is Slurm's.
	slurms []string
}

func newLayout(site *record.Site) layout {
	l := layout{homes: map[string]string{}, kindOf: map[string]int{}, kinds: map[string][]record.Kind{}, nodeTimeout: defaultNodeTimeout}
	if site == nil {
		return l
	}
	l.nodeTimeout = cmp.Or(site.NodeTimeout, l.nodeTimeout)
	for _, cluster := range site.Clusters {
		if cluster.Slurm != nil {
			l.slurms = append(l.slurms, cluster.Name)
		}
		kinds := slices.Clone(cluster.Kinds)
		if len(kinds) == 0 {
			kinds = []record.Kind{{Names: cluster.Names}}
		}
		for i, kind := range kinds {
			names := expand(kind.Names)
			kinds[i].Nodes = int32(len(names))
			for _, name := range names {
				l.homes[name], l.kindOf[name] = cluster.Name, i
			}
		}
		l.kinds[cluster.Name] = kinds
	}
	return l
}

// usesSlurm reports whether a job has, or may have, a piece on such a cluster.
func (l *layout) usesSlurm(j *job) bool {
	return l.slurms != nil && slices.ContainsFunc(j.wants(), func(s share) bool { return slices.Contains(l.slurms, s.cluster) })
}

func (l *layout) size(cluster string) (nodes int) {
	for _, kind := range l.kinds[cluster] {
		nodes += int(kind.Nodes)
	}
	return nodes
}

// A need is a job's nodes on one cluster.
type need struct {
	share
	// suits tells for each kind of node whether it suits all the job's pieces there.
	suits []bool
	// total counts the nodes of those kinds.
	total int
}

// needs returns nil unless the job's pieces on each cluster all take the same kinds of node.
// It is nil for a job with a choice too.
func (l *layout) needs(j *job) (all []need) {
	if j.chooses() {
		return nil
	}
	for _, want := range j.wants() {
		n := need{share: want}
		for _, piece := range j.submit.Pieces {
			if piece.Cluster != want.cluster {
				continue
			}
			var suits []bool
			n.total = 0
			for _, kind := range l.kinds[want.cluster] {
				suits = append(suits, l.serves(kind, piece))
				if l.serves(kind, piece) {
					n.total += int(kind.Nodes)
				}
			}
			if n.suits != nil && !slices.Equal(n.suits, suits) || n.total < n.nodes {
				return nil
			}
			n.suits = suits
		}
		all = append(all, n)
	}
	return all
}

func meets(node, piece trace.Piece) bool {
	lacks := func(feature string) bool { return !slices.Contains(node.Features, feature) }
	return node.CPUs >= piece.CPUs && node.Memory >= piece.Memory && node.GPUs >= piece.GPUs && node.Storage >= piece.Storage &&
		(piece.GPUType == "" || piece.GPUType == node.GPUType) && !slices.ContainsFunc(piece.Features, lacks)
}

// suitable counts those of some nodes that a need could use.
func (l *layout) suitable(n need, nodes []string) int { return n.among(l.byKind(n.cluster, nodes)) }

// byKind counts those of some nodes that are of each of a cluster's kinds.
func (l *layout) byKind(cluster string, nodes []string) []int {
	counts := make([]int, len(l.kinds[cluster]))
	for _, node := range nodes {
		if l.homes[node] == cluster {
			counts[l.kindOf[node]]++
		}
	}
	return counts
}

// among adds up the counts of the kinds that suit.
func (n need) among(byKind []int) (count int) {
	for kind, nodes := range byKind {
		if n.suits[kind] {
			count += nodes
		}
	}
	return count
}
