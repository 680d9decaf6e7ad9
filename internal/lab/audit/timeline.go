package audit

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"tutti/internal/lab/record"
)

// A spell is the time for which an item matters.
type spell[T any] struct {
	item        T
	from, until float64
}

// A parade gives the items that matter at each of a rising series of times.
type parade[T any] struct {
	spells, live []spell[T]
	// next is the first spell that has not begun, and ends has all their ends in order.
	next int
	ends []float64
}

func (p *parade[T]) add(item T, from, until float64) {
	p.spells, p.ends = append(p.spells, spell[T]{item, from, until}), append(p.ends, max(from, until))
}

// close follows the last add.
func (p *parade[T]) close() {
	slices.SortStableFunc(p.spells, func(a, b spell[T]) int { return cmp.Compare(a.from, b.from) })
	slices.Sort(p.ends)
}

// count costs nothing like len(at(now)).
func (p *parade[T]) count(now float64) int {
	return sort.Search(len(p.spells), func(i int) bool { return p.spells[i].from > now }) - sort.SearchFloat64s(p.ends, now)
}

func (p *parade[T]) at(now float64) []spell[T] {
	for ; p.next < len(p.spells) && p.spells[p.next].from <= now; p.next++ {
		p.live = append(p.live, p.spells[p.next])
	}
	p.live = slices.DeleteFunc(p.live, func(s spell[T]) bool { return s.until < now })
	return p.live
}

// A timeline follows what one cluster's scheduler may have been planning with, from what
// clients, agents and holds show. Its times must rise.
type timeline struct {
	cluster string
	runs    parade[*tenant]
	holds   parade[*record.Hold]
	// tidying has the number of nodes of each epilog.
	tidying parade[float64]
	// queues has the jobs that may be waiting, by the highest priority that each ever had.
	queues map[int64]*parade[*job]
	levels []int64 // the highest first
	usage  *roll
	// ending is what lastToEnd returned for endingAt.
	ending   []*tenant
	endingAt float64
}

// A tenant is a run with its job. It starts when its nodes begin to be prepared.
type tenant struct {
	*record.Run
	job *job
	// order is its place among all starts.
	order int
	// Its limit is between shortest and longest.
	shortest, longest float64
	// late is set if it was given its nodes at some earlier time, which the record does not show.
	late bool
	// keptUntil is set for nodes that were only prepared. Those may be kept until then, and surely are for no time.
	keptUntil float64
	// byKind counts its nodes, once that is needed.
	byKind []int
}

// takenBy counts those of a run's nodes that a need on its cluster could use.
func (l *layout) takenBy(t *tenant, n need) (count int) {
	if t.byKind == nil {
		t.byKind = l.byKind(t.Cluster, expand(t.Nodes))
	}
	return n.among(t.byKind)
}

// lastToEnd returns the runs that matter now, with the latest end first.
func (t *timeline) lastToEnd(now float64) []*tenant {
	if t.ending == nil || t.endingAt != now {
		t.ending, t.endingAt = t.ending[:0], now
		for _, s := range t.runs.at(now) {
			t.ending = append(t.ending, s.item)
		}
		slices.SortFunc(t.ending, func(a, b *tenant) int { return cmp.Compare(b.latestEnd(now), a.latestEnd(now)) })
	}
	return t.ending
}

// newTimelines also returns all runs, in order of start. It returns nil if the record
// does not describe the site and every job.
func (h *history) newTimelines() (lines map[string]*timeline, starts []*tenant) {
	if len(h.kinds) == 0 || h.Site.Uncoupled {
		return nil, nil
	}
	lines = map[string]*timeline{}
	for cluster := range h.kinds {
		lines[cluster] = &timeline{cluster: cluster, queues: map[int64]*parade[*job]{}}
	}
	for _, j := range h.jobs {
		if !j.described() || slices.ContainsFunc(j.wants(), func(s share) bool { return lines[s.cluster] == nil }) {
			return nil, nil
		}
		h.enter(lines, j)
		starts = append(starts, h.tenantsOf(j)...)
	}
	starts = slices.DeleteFunc(starts, func(t *tenant) bool { return lines[t.Cluster] == nil })
	slices.SortStableFunc(starts, func(a, b *tenant) int { return cmp.Compare(a.Start, b.Start) })
	for i, t := range starts {
		t.order = i
		heard := max(endOf(t.Run), t.keptUntil) + lag
		if h.faults.during(t.Start, heard, down|silent, []string{t.Cluster}) {
			heard += rerun
		}
		lines[t.Cluster].runs.add(t, t.Start, heard+jointAge)
	}
	for _, c := range h.Epilogs {
		if line := lines[c.Cluster]; line != nil {
			line.tidying.add(float64(len(expand(c.Nodes))), c.Start, or(c.End, never))
		}
	}
	for _, line := range lines {
		line.close()
	}
	return lines, starts
}

func (h *history) enter(lines map[string]*timeline, j *job) {
	if j.submit.Answer == record.Refused {
		return
	}
	left := j.cancelled()
	if n := len(j.attempts); n > 0 && !j.waitedAfter(j.attempts[n-1].firstStart+lag) {
		left = min(left, j.attempts[n-1].firstStart)
	}
	level := slices.Max(j.priorities(-never, never))
	for _, want := range j.wants() {
		line := lines[want.cluster]
		if line.queues[level] == nil {
			line.queues[level] = &parade[*job]{}
		}
		line.queues[level].add(j, j.sent()-lag, left+lag+jointAge)
	}
	for _, hold := range j.holds {
		if line := lines[hold.Cluster]; line != nil {
			line.holds.add(hold, hold.Placed-lag, or(hold.Released, never)+lag+jointAge)
		}
	}
}

func (t *timeline) close() {
	t.runs.close()
	t.holds.close()
	t.tidying.close()
	t.levels = slices.Sorted(maps.Keys(t.queues))
	slices.Reverse(t.levels)
	for _, queue := range t.queues {
		queue.close()
	}
}

// shortQueue is the most jobs whose order is worked out from outside.
const shortQueue = 64

// front returns the jobs that may be waiting at the highest priorities, for as many
// priorities as keep them few. It has all those above the floor.
func (t *timeline) front(now float64) (jobs []*job, floor float64) {
	for _, level := range t.levels {
		queue := t.queues[level]
		if len(jobs)+queue.count(now) > shortQueue {
			return jobs, float64(level)
		}
		for _, s := range queue.at(now) {
			jobs = append(jobs, s.item)
		}
	}
	return jobs, -never
}

// standing bounds what a job's owner has used of the cluster, leaving the job out. It
// reports false if the record cannot tell.
func (h *history) standing(t *timeline, j *job, now float64) (usage, bool) {
	if h.Site.Accounts > 0 || j.submit.Account != "" || h.faults.during(-never, now+lag, down|silent|nodeLost, []string{t.cluster}) {
		return usage{}, false
	}
	if t.usage == nil {
		t.usage = h.newRoll(t.cluster)
	}
	if t.usage.now != now || len(t.usage.live) == 0 {
		t.usage.advance(now)
	}
	user := j.submit.User
	users := map[string]usage{user: t.usage.past[user]}
	for _, other := range t.usage.live {
		if other.submit.User == user && other.job != j && other.usesFrom <= now+lag {
			t.usage.charge(users, other.job)
		}
	}
	return users[user], true
}

// surelyQueued reports whether nothing but its rank kept a job from its first start
// throughout [now - lag, now + lag].
func (h *history) surelyQueued(t *timeline, j *job, now float64) bool {
	left := min(j.cancelSent(), j.mayFail, h.closed, j.turn())
	return j.acknowledged() && h.letIn(j) <= now-lag && left > now+lag && len(j.priorities(-never, never)) == 1 &&
		(!h.maybeSent(j, now) || h.neverFitted(t, j, now))
}

// neverFitted reports whether jobs that still run have left too few nodes for j since it was submitted.
func (h *history) neverFitted(t *timeline, j *job, now float64) bool {
	free := h.size(t.cluster)
	for _, s := range t.runs.at(now) {
		if s.item.Start <= j.sent() && endOf(s.item.Run) >= now {
			free -= nodesOf(s.item.Run)
		}
	}
	return float64(free) < j.nodesOn(t.cluster)
}

// maybeSent reports whether a job that has not run may have been sent to nodes that
// failed, so that it was out of the queue or had to wait for their fence.
func (h *history) maybeSent(j *job, now float64) bool {
	groups := j.groups()
	return (len(j.attempts) == 0 || j.attempts[0].number > 1) &&
		(h.faults.during(now-cleanUp, now+lag, down|nodeLost, groups) || h.faults.during(now-h.nodeTimeout-cleanUp, now+lag, silent, groups)) &&
		(!j.workflow || slices.ContainsFunc(j.holds, func(hold *record.Hold) bool { return or(hold.Armed, never) < now+lag }))
}
