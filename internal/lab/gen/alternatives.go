package gen

import (
	"math/rand/v2"
	"slices"

	"tutti/internal/contract/site"
	"tutti/internal/lab/trace"
)

// AddAlternatives gives one alternative to a share of a trace's workflows, and of its ordinary
// jobs. It changes nothing else, so the traces with and without them can be compared.
//
// Any one piece gets it: as many nodes of any kind on another cluster. That is one which the job
// does not use, if there is such, and is drawn by size. Jobs that share their pieces fare alike.
func AddAlternatives(s *site.Site, t *trace.Trace, workflows, jobs float64, seed uint64) {
	d := dice{rand.New(rand.NewPCG(seed, 1))}
	given := map[*trace.Piece][]trace.Piece{}
	for _, l := range t.Lines {
		if len(l.Pieces) == 0 {
			continue
		}
		share, shared := workflows, &l.Pieces[0]
		if len(l.Pieces) == 1 {
			share = jobs
		}
		if given[shared] == nil {
			given[shared] = l.Pieces
			if d.chance(share) {
				given[shared] = d.withAlternative(s, l.Pieces)
			}
		}
		l.Pieces = given[shared]
	}
}

func (d dice) withAlternative(s *site.Site, pieces []trace.Piece) []trace.Piece {
	pieces = slices.Clone(pieces)
	for _, i := range d.Perm(len(pieces)) {
		suits := func(c *site.Cluster) bool { return c.Name != pieces[i].Cluster && len(c.Nodes) >= int(pieces[i].Nodes) }
		if !slices.ContainsFunc(s.Clusters, suits) {
			continue
		}
		other := s.Clusters[d.pick(weigh(len(s.Clusters), func(n int) float64 {
			switch c := s.Clusters[n]; {
			case !suits(c):
				return 0
			case slices.ContainsFunc(pieces, func(p trace.Piece) bool { return p.Cluster == c.Name }):
				return 1e-6
			default:
				return float64(len(c.Nodes))
			}
		}))]
		pieces[i].Or = []trace.Piece{{Cluster: other.Name, Nodes: pieces[i].Nodes}}
		break
	}
	return pieces
}
