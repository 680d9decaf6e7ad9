package audit

import (
	"slices"

	"tutti/internal/lab/record"
	"tutti/internal/text/hostlist"
)

// armAhead is how long before its start a workflow has its nodes, and so counts as running.
const armAhead = 2

// checkUpkeep checks that no job is given nodes that an admin was told are drained,
// or are in a window that its limit reaches.
func (h *history) checkUpkeep(v *Verdict) {
	if len(h.Upkeep) == 0 {
		return
	}
	runsOn := map[string][]*record.Run{}
	for i := range h.Runs {
		for _, node := range expand(h.Runs[i].Nodes) {
			runsOn[node] = append(runsOn[node], &h.Runs[i])
		}
	}
	for i := range h.Upkeep {
		u := &h.Upkeep[i]
		if u.Answer != record.OK || u.Resume != "" || u.Remove {
			continue
		}
		v.Checked++
		undone, seen := h.undone(u), map[*record.Run]bool{}
		for _, node := range expand(u.Hosts()) {
			for _, run := range runsOn[node] {
				if !seen[run] && run.Start < undone(node) {
					seen[run] = true
					h.checkKeptClear(v, u, node, run, undone(node))
				}
			}
		}
	}
}

// undone gives, for each node, the earliest time at which a drain or window may have been taken back.
func (h *history) undone(u *record.Upkeep) func(node string) float64 {
	removed, resumed := never, map[string]float64{}
	for _, other := range h.Upkeep {
		switch {
		case other.Answer == record.Refused || other.Answer == record.OK && other.Replied < u.Sent:
		case u.Maintenance != "" && other.Remove && other.ID == u.ID && other.Cluster == u.Cluster:
			removed = min(removed, other.Sent)
		case u.Drain != "":
			for _, node := range expand(other.Resume) {
				if at, ok := resumed[node]; !ok || other.Sent < at {
					resumed[node] = other.Sent
				}
			}
		}
	}
	return func(node string) float64 {
		if at, ok := resumed[node]; ok {
			return at
		}
		return removed
	}
}

// limitFrom returns when a run's limit began to count. A replacement has only what is left of its attempt's.
func (j *job) limitFrom(run *record.Run) float64 {
	if run.Replaces != "" {
		return min(run.Start, j.attempt(run.Attempt).firstStart)
	}
	return run.Start
}

func (h *history) checkKeptClear(v *Verdict, u *record.Upkeep, node string, run *record.Run, undone float64) {
	j := h.byID[run.ID]
	if j.unclearEnd && run.Replaces == run.Nodes {
		return // Its piece already had the node.
	}
	afterwards := run.Start > u.Replied+blur
	if u.Drain != "" {
		if afterwards {
			v.blame(j, "started at %v on %q, which was drained at %v", moment(run.Start), node, moment(u.Replied))
		}
		return
	}
	from, reach := or(u.Begin, never)-run.SiteAhead, endOf(run)
	if j.described() {
		reach = j.limitFrom(run) + j.shortest(run)
	}
	switch {
	case j.described() && j.prolongedInto(run, u, from, undone):
		v.blame(j, "was given more time on %q, with which it could run into the window %q", node, u.ID)
	case reach <= from || run.Start >= from+u.For-clockSlack:
	case afterwards:
		v.blame(j, "started at %v on %q, and could run into the window %q, which was booked at %v", moment(run.Start), node, u.ID, moment(u.Replied))
	case undone <= u.Replied && len(u.Overlapping) == 0: // The answer may be to a repeat, which found the window gone.
	case endOf(run) > u.Replied+lag && run.Outcome == record.Completed && !slices.Contains(u.Overlapping, j.id) &&
		!h.faults.during(-never, endOf(run), struck|nodeLost, j.groups()):
		v.blame(j, "could run on %q into the window %q, but was not reported when that was booked", node, u.ID)
	}
}

// clockSlack is how far site time, by which a window ends, may be ahead of the true clock.
const clockSlack = 0.5

// tookNodes reports whether a drain or a booking may have come to any of the groups in [from, until].
func (h *history) tookNodes(from, until float64, groups []string) bool {
	return slices.ContainsFunc(h.Upkeep, func(u record.Upkeep) bool { return cameTo(u, from, until, groups) })
}

func cameTo(u record.Upkeep, from, until float64, groups []string) bool {
	return u.Resume == "" && !u.Remove && u.Answer != record.Refused && slices.Contains(groups, u.Cluster) &&
		u.Sent <= until && (u.Replied >= from || u.Answer == record.Unknown)
}

func expand(list string) []string {
	names, _ := hostlist.Expand(list) // checkNodes reports a run's bad list
	return names
}
