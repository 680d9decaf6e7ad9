package gen

import (
	"fmt"
	"math"
	"slices"
	"strconv"

	"tutti/internal/contract/site"
	"tutti/internal/lab/trace"
)

// kindsInGroup is how many neighbouring kinds share a feature.
const kindsInGroup = 5

// SplitKinds returns a copy of s whose largest cluster has so many kinds of node, of equal
// size. Each has a feature of its own, and one that its neighbours share.
func SplitKinds(s *site.Site, kinds int) (*site.Site, error) {
	largest := slices.MaxFunc(s.Clusters, func(a, b *site.Cluster) int { return len(a.Nodes) - len(b.Nodes) })
	if kinds < 1 || kinds > len(largest.Nodes) {
		return nil, fmt.Errorf("%s can have from 1 to %d kinds", largest.Name, len(largest.Nodes))
	}
	split := *largest
	split.Classes = nil
	for kind := range kinds {
		class := largest.Classes[0]
		class.Count = len(largest.Nodes)*(kind+1)/kinds - len(largest.Nodes)*kind/kinds
		class.Features = []string{"kind" + strconv.Itoa(kind+1), "group" + strconv.Itoa(kind/kindsInGroup+1)}
		split.Classes = append(split.Classes, class)
	}
	out := *s
	out.Clusters = slices.Clone(s.Clusters)
	out.Clusters[slices.Index(s.Clusters, largest)] = &split
	return &out, nil
}

// tie has a share of the pool's work ask for one class, with a skew, and the rest for any
// class or for a feature that several have. The last idle classes get none of the first sort.
func (p *pool) tie(c *site.Cluster, share float64, idle int) {
	classes := len(c.Classes)
	p.idle = p.asks[1+classes-idle : 1+classes]
	for _, class := range c.Classes[:classes-idle] {
		for _, feature := range class.Features {
			ask := trace.Piece{Cluster: c.Name, Features: []string{feature}}
			known := slices.ContainsFunc(p.asks[1+classes:], func(a trace.Piece) bool { return a.Features[0] == feature })
			if !known && len(c.Matching(ask.Spec())) > 1 {
				p.asks, p.fits = append(p.asks, ask), append(p.fits, nodesFor(c, ask))
			}
		}
	}
	const skew = 0.7
	tied, groups := zipf(classes-idle, skew), len(p.asks)-1-classes
	p.weights = weigh(len(p.asks), func(i int) float64 {
		switch {
		case i == 0:
			return (1 - share) / float64(1+min(groups, 1))
		case i > classes:
			return (1 - share) / 2 / float64(groups)
		case i > classes-idle:
			return 0
		}
		return share * math.Pow(float64(i), -skew) / tied[len(tied)-1]
	})
}

// addTrickle appends small, short jobs for the idle kinds.
func (g *generator) addTrickle() {
	for at := range g.arrivals(g.Trickle, g.stop) {
		piece := g.largest.idle[g.IntN(len(g.largest.idle))]
		piece.Nodes = 1
		g.add(shape{[]trace.Piece{piece}, 60}, at, g.pick(g.arriving))
	}
}
