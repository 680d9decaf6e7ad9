package audit

import (
	"maps"
	"slices"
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
					// A run that is given up may outlive its scheduler's count of it.
					if budget < 0 || h.faults.during(-never, run.Start, silent, []string{run.Cluster}) {
						continue
					}
					judged, budget = judged+1, budget-len(under[holder])
					if nodes := busyAt(under[holder], run.Cluster, run.Start, run.Start); nodes > j.submit.Caps[holder] {
						v.blame(j, "started at %v, with which %s had %d nodes of %q", moment(run.Start), holder, nodes, run.Cluster)
					}
				}
			}
		}
	}
	return judged
}
