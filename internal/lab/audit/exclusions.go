package audit

import (
	"slices"

	"tutti/internal/text/hostlist"
)

// A job that excludes nodes may be planned as wider, by as many of them as were free within recount seconds.
const recount = 10

// excluded lists the nodes that a job excludes, and that would suit it.
func (l *layout) excluded(j *job) (nodes []string) {
	if !j.described() || j.submit.Pieces[0].Exclude == "" {
		return nil
	}
	piece := j.submit.Pieces[0]
	names := expand(piece.Exclude)
	for _, kind := range l.kinds[piece.Cluster] {
		for _, node := range expand(kind.Names) {
			if (slices.Contains(names, node) || slices.Contains(names, hostlist.Naming(kind.Slices > 0).Machine(node))) && l.serves(kind, piece) {
				nodes = append(nodes, node)
			}
		}
	}
	return nodes
}

// checkExclusions checks that nothing was done for a job on a node that it excludes.
func (h *history) checkExclusions(v *Verdict, uses []use) {
	for _, u := range uses {
		if j := h.byID[u.id]; j != nil && slices.ContainsFunc(h.excluded(j), func(node string) bool { return slices.Contains(expand(u.nodes), node) }) {
			v.blame(j, "had %s, though it excludes %s", u.nodes, j.submit.Pieces[0].Exclude)
		}
	}
}

// widest bounds the nodes for which a queued job is planned.
func (h *history) widest(line *timeline, j *job, now float64) float64 {
	free := h.excluded(j)
	if free == nil {
		return j.nodesOn(line.cluster)
	}
	for _, s := range line.runs.at(now) {
		if t := s.item; t.Start < now-recount-lag && endOf(t.Run) > now {
			free = slices.DeleteFunc(free, func(node string) bool { return slices.Contains(expand(t.Nodes), node) })
		}
	}
	return j.nodesOn(line.cluster) + float64(len(free))
}
