package parent

import (
	"maps"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/hosting"
)

// Waiting workflows have one order across the site, so that their joint starts settle. It rests on ranks alone.
//
// First come those on which the clusters agree: each is first on all its clusters, once those before it are struck out. The
// rest are in a circle of ranks, or behind one, or behind another home's. Their aims have a tier, by which each child sorts them alike.
type siteOrder struct {
	agreed map[uint64]bool
	// stale is set if a survey may have changed who is.
	stale bool
}

// noteFront takes a cluster's first waiting workflows. A shallow survey has fewer than a deep one, and the rest stay behind those.
func (n *negotiator) noteFront(l *link, front []uint64) {
	if len(front) == 0 {
		return
	}
	listed := make(map[uint64]bool, len(front))
	for _, job := range front {
		listed[job] = true
	}
	rest := slices.DeleteFunc(l.front, func(job uint64) bool { return listed[job] || l.parts[job] == nil })
	if front[len(front)-1] == hosting.Foreign {
		rest = nil
	}
	l.front = slices.Concat(front, rest)
	l.front, n.order.stale = l.front[:min(len(l.front), core.FrontWorkflows)], true
}

// ranked reports whether the part's cluster has told of its rank, or keeps no order for it.
func (pt *part) ranked() bool { return pt.openings.tier != 0 || pt.link.traits != nil }

// inOrder reports whether w has a place in the site's order. It may be nil.
func (w *workflow) inOrder() bool {
	return w != nil && !w.committed() && w.eligible() && w.every((*part).ranked)
}

// tierOf returns what w's aims say of its place.
func (n *negotiator) tierOf(w *workflow) (tier int64) {
	if !w.inOrder() || n.order.agreed[w.id] {
		return 0
	}
	for _, pt := range w.parts {
		tier = max(tier, pt.openings.tier)
	}
	return tier
}

// reorder finds the agreed workflows again, and aims those for which that is news.
func (n *negotiator) reorder() {
	if !n.order.stale {
		return
	}
	changed := n.order.agreed
	n.order = siteOrder{agreed: n.findAgreed()}
	for job := range n.order.agreed { //nolint:gocritic // it fills a map
		include(changed, job, !changed[job])
	}
	for _, job := range slices.Sorted(maps.Keys(changed)) {
		if w := n.live[job]; w != nil {
			n.aim(w)
		}
	}
}

// findAgreed costs nothing for those that are behind a circle.
func (n *negotiator) findAgreed() map[uint64]bool {
	agreed, struck := map[uint64]bool{}, map[*link]int{}
	firstOn := func(l *link) *workflow {
		for ; struck[l] < len(l.front) && l.front[struck[l]] != hosting.Foreign; struck[l]++ {
			if w, _ := n.find(l, l.front[struck[l]]); w.inOrder() && !agreed[w.id] {
				return w
			}
		}
		return nil
	}
	for open := slices.Clone(n.links); len(open) > 0; open = open[1:] {
		w := firstOn(open[0])
		if w == nil || !w.every(func(pt *part) bool { return pt.link.traits != nil || firstOn(pt.link) == w }) {
			continue
		}
		agreed[w.id] = true
		for _, pt := range w.parts {
			open = append(open, pt.link)
		}
	}
	return agreed
}
