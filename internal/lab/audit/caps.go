package audit

import (
	"cmp"
	"maps"
	"slices"

	"tutti/internal/lab/record"
)

// mayBeCapped reports whether a job may wait for a cap on its owner's nodes.
func (j *job) mayBeCapped() bool {
	return j.submit != nil && len(j.submit.Caps) > 0 && !j.isBooking() && !j.mayEvict()
}

// checkCaps checks that the jobs under a cap never have more nodes of a cluster. It returns how many starts it judged.
func (h *history) checkCaps(v *Verdict) (judged int) {
	under, budget := map[string][]*job{}, 50_000_000
	for _, j := range h.jobs {
		if j.mayBeCapped() && j.described() && !j.uncoupled {
			for holder := range maps.Keys(j.submit.Caps) {
				under[holder] = append(under[holder], j)
			}
		}
	}
	for _, holder := range slices.Sorted(maps.Keys(under)) {
		for _, j := range under[holder] {
			for _, a := range j.attempts {
				for _, run := range a.runs {
					if budget < 0 {
						continue
					}
					judged, budget = judged+1, budget-len(under[holder])
					if nodes := busyAt(under[holder], run.Cluster, run.Start, run.Start); nodes > j.submit.Caps[holder] && nodes-h.awayUnder(under[holder], run, nil) > j.submit.Caps[holder] {
						v.blame(j, "started at %v, with which %s had %d nodes of %q", moment(run.Start), holder, nodes, run.Cluster)
					}
				}
			}
		}
	}
	return judged
}

// findUncapped gives each job its uncapped. On a large site it does so for only as many as keep its cost small.
func (h *history) findUncapped() {
	under, budget := map[string][]*job{}, 5_000_000
	for _, j := range h.jobs {
		if j.described() {
			for holder := range maps.Keys(j.submit.Caps) {
				under[holder] = append(under[holder], j)
			}
		}
	}
	for _, j := range h.jobs {
		if j.uncapped = never; !j.mayBeCapped() || !j.described() || budget < 0 {
			continue
		}
		j.uncapped = -never
		for holder, most := range maps.All(j.submit.Caps) {
			for _, want := range j.wants() {
				j.uncapped, budget = max(j.uncapped, h.fitsUnder(j, under[holder], want.cluster, most)), budget-len(under[holder])
			}
		}
	}
}

// fitsUnder returns the time from which a job surely fits under a cap on a cluster, beside the others of that cap
// that may come first: those ahead of it in line, and those that had nodes before the line had its last order.
func (h *history) fitsUnder(j *job, mates []*job, cluster string, most int) float64 {
	mates = slices.DeleteFunc(slices.Clone(mates), func(other *job) bool {
		return other.nodesOn(cluster) == 0 || other.submit.Answer == record.Refused && len(other.holds) == 0 || other.sent() > j.over()
	})
	priority := slices.Min(j.priorities(-never, never))
	ahead := func(other *job) bool {
		if other.submit.User != j.submit.User && slices.Max(other.priorities(-never, never)) == priority && !h.lighter(j, other, cluster, other.sent(), j.turn()) {
			return true
		}
		return other.sent() <= max(j.submit.Replied, or(j.submit.Begin, -never))+clockSlack || !other.mayBeCapped() || slices.Max(other.priorities(-never, never)) > priority
	}
	settled := -never
	for _, other := range mates {
		if ahead(other) {
			settled = max(settled, h.seated(other))
		}
	}
	mates = slices.DeleteFunc(mates, func(other *job) bool {
		return other == j || !ahead(other) && other.turn() > settled && !slices.ContainsFunc(other.holds, func(hold *record.Hold) bool { return hold.Placed <= settled })
	})
	slices.SortFunc(mates, func(a, b *job) int { return cmp.Compare(b.over(), a.over()) })
	left := float64(most) - j.nodesOn(cluster)
	for _, other := range mates {
		if left -= other.nodesOn(cluster); left < 0 {
			return h.faults.deadline(other.over(), lag, down|cut|silent|struck, nil)
		}
	}
	return -never
}

// seated returns the time from which a job counted against its cap without a break, or never.
func (h *history) seated(j *job) float64 {
	if !j.acknowledged() || len(j.attempts) > 1 || len(j.updates) > 0 || j.chooses() || h.faults.during(-never, j.over(), down|cut|silent|nodeLost|struck, nil) {
		return never
	} else if !j.mayBeCapped() {
		return j.turn() + window
	}
	return h.ungated(j) + lag
}

// surelyCapped reports whether its owner's runs leave a job too few nodes under a cap, from its begin time on.
func (t *timeline) surelyCapped(j *job, now float64) bool {
	begin := or(j.submit.Begin, -never)
	for holder, left := range maps.All(j.submit.Caps) {
		for _, s := range t.runs.at(now) {
			run := s.item
			lasts := begin <= now || run.Start+run.job.submit.Limit > begin
			if run.job.submit.Caps[holder] > 0 && run.Replaces == "" && endOf(run.Run) > now && lasts {
				left -= nodesOf(run.Run)
			}
		}
		if j.mayBeCapped() && !j.chooses() && float64(left) < j.nodesOn(t.cluster) {
			return true
		}
	}
	return false
}
