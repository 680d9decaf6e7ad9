package audit

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"tutti/internal/lab/record"
	"tutti/internal/scheduling/plan/reference"
)

// checkIdleness looks, without the scheduler's samples, for a job that waited while its
// reserved start was now. It plans a cluster's queue in each lull, if the cluster has one
// kind of node, no recent fault, no upkeep and no workflow. It returns how many lulls it planned.
func (h *history) checkIdleness(v *Verdict) (planned int) {
	if !slices.ContainsFunc(slices.Collect(maps.Values(h.kinds)), func(kinds []record.Kind) bool { return len(kinds) == 1 }) {
		return 0
	}
	lines, _ := h.newTimelines()
	for _, cluster := range slices.Sorted(maps.Keys(lines)) {
		line, keptUp := lines[cluster], func(u record.Upkeep) bool { return u.Cluster == cluster }
		if len(h.kinds[cluster]) > 1 || slices.ContainsFunc(h.Upkeep, keptUp) {
			continue
		}
		idled, bookings := map[*job]bool{}, h.bookingsOn(cluster)
		for _, now := range h.lulls(cluster) {
			if slices.ContainsFunc(bookings, func(j *job) bool { return h.endUnheard(j, now) }) {
				continue
			}
			queue := h.rankedQueue(line, now)
			planned += min(1, len(queue))
			if j := h.dueAt(line, queue, now); j != nil && !idled[j] {
				idled[j] = true
				v.blame(j, "was waiting at %v, though it fitted beside every job that ranks higher", moment(now))
			}
		}
	}
	return planned
}

// dueAt returns a job of a ranked queue that any plan must start now, or nil.
func (h *history) dueAt(line *timeline, queue []*job, now float64) *job {
	padded := func(j *job) bool { return h.widest(line, j, now) > j.nodesOn(line.cluster) }
	if h.margins[line.cluster] > 0 || h.mayStand(line.cluster, now, now) != nil || slices.ContainsFunc(queue, padded) {
		return h.dueWithAnyMargins(line, queue, now)
	}
	// The plan must not hang on a tie between two times.
	j := h.firstToStart(line, queue, now, grace, 0)
	if j != nil && j == h.firstToStart(line, queue, now, grace-1, 0) && j == h.firstToStart(line, queue, now, grace+1, 0) &&
		j == h.firstToStart(line, queue, now, grace, h.keptInDoubt(j, line.cluster, now)+int32(h.standingBy(line, now))) {
		return j
	}
	return nil
}

// keptInDoubt counts the nodes that workflows which may outrank a job keep on a cluster: their pieces there have
// ended, and a machine that is silent elsewhere, and not yet given up, may have them requeued.
func (h *history) keptInDoubt(j *job, cluster string, now float64) (nodes int32) {
	mayOutrank := func(priority int64) bool {
		return slices.ContainsFunc(j.priorities(now, now), func(own int64) bool { return own <= priority })
	}
	for _, w := range h.jobs {
		if !w.workflow || !w.described() || w.submit.NoRequeue || !slices.ContainsFunc(w.priorities(now, now), mayOutrank) {
			continue
		}
		for _, a := range w.attempts {
			awaited := func(o outage) bool {
				return o.harm&silent != 0 && o.from <= now && a.firstStart <= o.back &&
					slices.ContainsFunc(a.runs, func(run *record.Run) bool { return o.strikes(run) && o.from <= endOf(run)+lag }) &&
					now <= h.faults.deadline(min(o.back+lag, o.until+cleanUp, w.cancelled()+lag), 0, down|cut, w.groups())
			}
			for _, run := range a.runs {
				if run.Cluster == cluster && endOf(run) <= now && slices.ContainsFunc(h.faults, awaited) {
					nodes += int32(nodesOf(run))
				}
			}
		}
	}
	return nodes
}

// lulls returns moments with no event on a cluster for longer than news takes, before or after.
func (h *history) lulls(cluster string) (moments []float64) {
	events := []float64{h.closed}
	for _, j := range h.jobs {
		if j.nodesOn(cluster) == 0 {
			continue
		}
		events = append(events, j.sent(), j.submit.Replied, or(j.submit.Begin, h.closed), j.cancelSent(), j.cancelled())
		if j.mayBeCapped() {
			events = append(events, h.letIn(j))
		}
		for _, a := range j.attempts {
			events = append(events, a.firstStart, a.lastStart, a.firstEnd, a.lastEnd)
		}
	}
	for _, c := range h.Chores() {
		if c.Cluster == cluster {
			events = append(events, c.Start, or(c.End, h.closed))
		}
	}
	for _, r := range h.mayStand(cluster, -never, never) {
		events = append(events, h.goneBy(r))
	}
	slices.Sort(events)
	for i, next := range events[1:] {
		if next <= h.closed && next-events[i] > 2*(lag+blur) {
			moments = append(moments, events[i]+lag+blur)
		}
	}
	return moments
}

// rankedQueue returns the front of a cluster's queue, as far as its order is certain.
func (h *history) rankedQueue(line *timeline, now float64) (ranked []*job) {
	away := func(o outage) bool {
		return o.does(down|silent|nodeLost, []string{line.cluster}) && o.from <= now+lag && o.back >= now-rerun
	}
	waiting, _ := line.front(now)
	if len(waiting) == 0 || line.holds.count(now) > 0 || slices.ContainsFunc(h.faults, away) {
		return nil
	}
	waiting = slices.DeleteFunc(waiting, func(j *job) bool {
		return j.sent() > now || !j.waitedAfter(now) || j.beingPrepared(now) || line.surelyCapped(j, now)
	})
	if slices.ContainsFunc(waiting, func(j *job) bool { return j.workflow || !h.surelyQueued(line, j, now) || h.needs(j) == nil }) {
		return nil
	}
	slices.SortFunc(waiting, func(a, b *job) int {
		return cmp.Or(cmp.Compare(b.submit.Priority, a.submit.Priority), cmp.Compare(a.submit.Job, b.submit.Job))
	})
	standings := map[string]usage{}
	for _, j := range waiting {
		used, known := h.standing(line, j, now)
		if !known {
			return waiting[:soleLeader(waiting)]
		}
		standings[j.submit.User] = used
	}
	for i := nextInRank(waiting, standings); i >= 0; i = nextInRank(waiting, standings) {
		j := waiting[i]
		nodes, used := j.nodesOn(line.cluster), standings[j.submit.User]
		standings[j.submit.User] = usage{used.least + nodes*math.Floor(j.longest()), used.most + nodes*math.Ceil(j.longest())}
		ranked, waiting = append(ranked, j), slices.Delete(waiting, i, i+1)
	}
	return ranked
}

// soleLeader returns 1 if the first of some jobs has a higher priority than all the rest.
func soleLeader(waiting []*job) int {
	if len(waiting) == 1 || waiting[0].submit.Priority > waiting[1].submit.Priority {
		return 1
	}
	return 0
}

// nextInRank takes jobs in order of priority and number, and returns -1 if it cannot be sure.
func nextInRank(waiting []*job, standings map[string]usage) int {
	for i, j := range waiting {
		ours, rival := standings[j.submit.User], false
		for k, other := range waiting {
			theirs := standings[other.submit.User]
			tied := other.submit.User == j.submit.User || ours.most == 0
			before := other.submit.Priority < j.submit.Priority ||
				other.submit.Priority == j.submit.Priority && (ours.most < theirs.least || tied && i <= k)
			rival = rival || !before
		}
		if !rival {
			return i
		}
	}
	return -1
}

// firstToStart plans a queue in order on all but some kept nodes, and returns the first job that fits now, or nil.
func (h *history) firstToStart(line *timeline, queue []*job, now, pad float64, kept int32) *job {
	if len(queue) == 0 {
		return nil
	}
	plan := reference.New([]int32{max(0, int32(h.size(line.cluster))-kept)})
	for _, s := range line.runs.at(now) {
		if t := s.item; endOf(t.Run) > now {
			end := t.Start + t.longest + pad
			if t.job.workflow {
				end += window // It keeps the time in which it might have started late.
			}
			plan.Reserve(0, max(1, nanoseconds(end-now)), []int32{int32(nodesOf(t.Run))})
		}
	}
	for _, j := range queue {
		nodes, length := int32(j.nodesOn(line.cluster)), nanoseconds(j.longest()+pad)
		start := plan.Earliest([]reference.Need{{Nodes: nodes, Classes: []int32{0}}}, max(0, nanoseconds(or(j.submit.Begin, now)-now)), length)
		switch start {
		case 0:
			return j
		case reference.Never:
			return nil
		}
		plan.Reserve(start, start+length, []int32{nodes})
	}
	return nil
}
