package audit

import (
	"slices"

	"tutti/internal/lab/record"
)

// lostToNodes reports whether nodes that failed since a promise may have cost it its start. They did not if
// enough others were left to take their place, and there was time for that.
func (h *history) lostToNodes(j *job, p *record.Promise) bool {
	var needs []need
	if j.described() {
		needs = h.needs(j)
	}
	return slices.ContainsFunc(h.faults, func(o outage) bool {
		known := o.from
		if o.harm&unfit != 0 {
			known = o.until
		}
		if !o.does(nodeLost, j.groups()) || known < p.At-lag || o.from > p.Start+window || o.back < p.Start-armAhead-lag {
			return false
		}
		return needs == nil || o.nodes == nil || slices.ContainsFunc(needs, func(n need) bool {
			late := o.from >= p.Start-armAhead-lag
			return o.does(nodeLost, []string{n.cluster}) && (late && h.suitable(n, o.nodes) > 0 || h.leftFor(j, p, n, o.from) < n.nodes)
		})
	})
}

// leftFor returns how many nodes a promise surely still had on a cluster just after some failed, if every
// other hold came first, and every run lasted to its limit.
func (h *history) leftFor(j *job, p *record.Promise, n need, failed float64) int {
	margin := h.margins[n.cluster]
	from, until := p.Start-armAhead-margin, p.Start+j.submit.Limit+padding+margin
	var away []string
	for _, o := range h.faults {
		if o.does(nodeLost|silent, []string{n.cluster}) && o.from <= p.Start+window && o.back >= from-lag {
			if o.nodes == nil {
				return 0
			}
			away = append(away, o.nodes...)
		}
	}
	for _, u := range h.Upkeep {
		if u.Sent <= p.Start+window {
			away = append(away, expand(u.Hosts())...)
		}
	}
	held := h.mayBeReserved(n.cluster, min(from, failed), until, until)
	for _, other := range h.jobs {
		var most int32
		for _, hold := range other.holds {
			if other != j && hold.Cluster == n.cluster && hold.Placed <= failed+lag && or(hold.Released, never) >= failed && hold.From < until && from < hold.Until {
				most = max(most, hold.Count)
			}
		}
		held += int(most)
		for _, c := range other.chores {
			if other != j && c.Cluster == n.cluster && c.Start <= p.Start && failed <= c.Start+h.margins[n.cluster] {
				away = append(away, expand(c.Nodes)...)
			}
		}
		for _, a := range other.attempts {
			for _, run := range a.runs {
				if run.Start <= failed+lag && endOf(run) >= failed-cleanUp-margin && (!other.described() || run.Start+other.submit.Limit+padding+margin > from) {
					away = append(away, expand(run.Nodes)...)
				}
			}
		}
	}
	slices.Sort(away)
	return n.total - h.suitable(n, slices.Compact(away)) - held
}
