package audit

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tutti/internal/lab/record"
)

// padding is the most that a plan adds to a job's limit, with the time that a start may take.
const padding = 12 + lag

// checkDelays looks, without the scheduler's samples, for a start that delayed a higher job.
// It works out a time by which any plan must have reserved that job's start, and then
// sees whether the lower job left it room at that time. It returns how many starts it judged.
// On a large site it judges only as many as keep its cost in step with the record's size.
func (h *history) checkDelays(v *Verdict) (judged int) {
	const firstBudget, budgetPerStart = 20_000_000, 200
	lines, starts := h.newTimelines()
	if lines == nil {
		v.skip("delays by backfill, since the record does not describe the site and each job")
	}
	budget, delayed := firstBudget, map[*job]bool{}
	samples := slices.SortedStableFunc(slices.Values(h.Passes), func(a, b record.Pass) int { return cmp.Compare(a.At, b.At) })
	checkSamples := func(until float64) {
		for ; len(samples) > 0 && samples[0].At < until; samples = samples[1:] {
			judged += h.checkJointStarts(v, lines, samples[0])
		}
	}
	for _, low := range starts {
		checkSamples(low.Start)
		budget += budgetPerStart
		if budget < 0 || low.late || !decidedAtOnce(low) {
			continue
		}
		line := lines[low.Cluster]
		front, _ := line.front(low.Start)
		for _, high := range front {
			if high == low.job || delayed[high] || low.Replaces != "" && high.submit.Priority == low.job.submit.Priority ||
				high.submit.Priority < low.job.submit.Priority || !h.surelyQueued(line, high, low.Start) {
				continue
			}
			judged++
			budget -= len(line.runs.live) + len(front)
			if due, harmed := h.delayed(lines, high, low); harmed && h.outranks(line, high, low.job, low.Start) {
				delayed[high] = true
				v.violate("%q started at %v, and took nodes until %v that %q, which ranks higher, needed by %v",
					low.ID, moment(low.Start), moment(low.Start+low.shortest), high.id, moment(due))
			}
		}
	}
	checkSamples(never)
	return judged
}

// checkJointStarts checks that no part near the front of a sampled pass is reserved at a joint
// start that is later than it need be, as a stale one would be. It returns how many it judged.
func (h *history) checkJointStarts(v *Verdict, lines map[string]*timeline, sample record.Pass) (judged int) {
	line, entries := lines[sample.Cluster], sample.Plan.GetEntries()
	if line == nil {
		return 0
	}
	front, _ := line.front(sample.At)
	nobody := &tenant{Run: &record.Run{Start: sample.At}, order: math.MaxInt}
	for _, e := range entries[:min(len(entries), shortQueue)] {
		i := slices.IndexFunc(front, func(j *job) bool { return j.submit.Job == e.GetJob() })
		if !e.GetPart() || i < 0 || !h.surelyQueued(line, front[i], sample.At) {
			continue
		}
		judged++
		joint := sample.At + time.Duration(e.NotBefore-sample.Plan.Now).Seconds()
		if due := h.reservedBy(lines, front[i], nobody); joint > due {
			v.blame(front[i], "was reserved on %q at %v for %v, though all its clusters had room by %v",
				sample.Cluster, moment(sample.At), moment(joint), moment(due))
		}
	}
	return judged
}

// decidedAtOnce leaves out a workflow whose hold was placed earlier, since that is a promise.
func decidedAtOnce(t *tenant) bool {
	return t.Replaces != "" || !slices.ContainsFunc(t.job.holds, func(hold *record.Hold) bool { return hold.Attempt == t.Attempt && hold.Placed < t.Start-lag })
}

// reservedBy returns a time by which high's start was surely reserved just before low started, or never.
// Once running jobs leave it room, each hold, window or job that may rank above it can
// block only the starts that would overlap it, wherever it lies. So can a reservation's slot, unless there is room beside it.
// A tenant has no rank, and so no reserved start.
func (h *history) reservedBy(lines map[string]*timeline, high *job, low *tenant) float64 {
	now, needs := low.Start, h.needs(high)
	if needs == nil || high.isReserved() || high.workflow && h.faults.during(now-jointAge-cleanUp, now+lag, down|cut, high.groups()) {
		return never
	}
	room, blocked := max(now, or(high.submit.Begin, now)), 0.0
	margin := 0.0
	for _, n := range needs {
		margin = max(margin, h.margins[n.cluster])
	}
	// Nodes may be tidying for a margin, and each job is planned with one.
	room = max(room, now+margin)
	block := func(length float64) { blocked += length + high.longest() + 2*(padding+margin) }
	beside := room
	for _, n := range needs {
		line := lines[n.cluster]
		n.nodes += int(h.widest(line, high, now) - high.nodesOn(n.cluster))
		room = max(room, h.roomAt(line, n, low, 0))
		if reserved := h.mayBeReserved(n.cluster, now-jointAge, now, never); reserved > 0 {
			beside = max(beside, h.roomAt(line, n, low, reserved))
		}
		front, floor := line.front(now)
		if floor >= float64(high.submit.Priority) {
			return never
		}
		for _, other := range front {
			if other != high && other != low.job && slices.Max(other.priorities(-never, never)) >= int64(high.submit.Priority) {
				block(other.longest())
			}
		}
		for _, s := range line.holds.at(now) {
			switch hold := s.item; {
			case hold.ID == high.id && hold.Placed < now:
				room = max(room, hold.From)
			case hold.ID != high.id && hold.ID != low.ID:
				block(hold.Until - hold.From)
			}
		}
	}
	for _, u := range h.Upkeep {
		if u.Begin != nil && u.Sent <= now+lag && *u.Begin+u.For > now-jointAge && high.nodesOn(u.Cluster) > 0 {
			block(u.For)
		}
	}
	if high.workflow {
		blocked += margin // A part waits for its partners' leads.
	}
	beside = max(beside, room) + blocked
	for _, n := range needs {
		h.slotsInTheWay(n.cluster, now, block)
	}
	return min(beside, room+blocked) + padding
}

// roomAt returns when running jobs, absent nodes and some reserved ones, at worst, leave room for a need.
func (h *history) roomAt(line *timeline, n need, low *tenant, reserved int) float64 {
	gone, room := h.absences(n.cluster, low.Start)
	free := n.total - h.suitable(n, gone) - h.standingBy(line, low.Start) - reserved
	if free < n.nodes {
		return never
	}
	for _, t := range line.lastToEnd(low.Start) {
		if t.order >= low.order || t.job == low.job {
			continue
		}
		free -= h.takenBy(t, n)
		if free < n.nodes {
			return max(room, t.latestEnd(low.Start)+padding+h.margins[n.cluster])
		}
	}
	return room
}

// latestEnd returns by when a plan that is made now must expect the run's nodes back.
func (t *tenant) latestEnd(now float64) float64 {
	return max(t.Start+t.longest, min(endOf(t.Run), now)) + t.frozenFor()
}

// plannedUntil returns until when a plan that is made now must count the run. A preemptible one that has been told to stop has only its grace.
func (t *tenant) plannedUntil(now float64) float64 {
	until := t.Start + t.shortest
	if told := or(t.Told, never); told <= now && t.job.isPreemptible() {
		return min(until, told+or(t.job.submit.Grace, grace))
	}
	return until
}

func (t *tenant) frozenFor() (seconds float64) {
	for _, freeze := range t.Frozen {
		seconds += or(freeze.Until, endOf(t.Run)) - freeze.From
	}
	return seconds
}

// An absence is a time in which some nodes, or any of a cluster's, may have been out of service.
type absence struct {
	nodes       []string
	from, until float64
}

// absences returns the nodes that a plan may have given up for gone, and a time by which it
// must expect the other absent ones back. Absences that overlap count from the first of them.
func (h *history) absences(cluster string, now float64) (gone []string, back float64) {
	var all []absence
	for _, o := range h.faults {
		if o.from <= now+lag && o.does(down|silent|nodeLost, []string{cluster}) {
			all = append(all, absence{o.nodes, o.from, o.back + cleanUp})
		}
	}
	for i, u := range h.Upkeep {
		if u.Sent <= now+lag && u.Cluster == cluster && u.Answer != record.Refused {
			for _, node := range expand(u.Drain) {
				all = append(all, absence{[]string{node}, u.Sent, h.resumed(&h.Upkeep[i], node) + lag})
			}
		}
	}
	slices.SortStableFunc(all, func(a, b absence) int { return cmp.Compare(a.from, b.from) })
	began, ended := -never, -never
	for _, a := range all {
		if a.from > ended {
			began = a.from
		}
		ended = max(ended, a.until)
		switch {
		case a.until < now-jointAge:
		case began > now-shortAbsence:
			back = now + absenceKept
		case a.nodes == nil:
			return nil, never
		default:
			gone = append(gone, a.nodes...)
		}
	}
	slices.Sort(gone)
	return slices.Compact(gone), back
}

// resumed returns when a drained node was surely back in service.
func (h *history) resumed(drain *record.Upkeep, node string) float64 {
	first := never
	for _, u := range h.Upkeep {
		if drain.Answer == record.OK && u.Answer == record.OK && u.Sent > drain.Replied && slices.Contains(expand(u.Resume), node) {
			first = min(first, u.Replied)
		}
	}
	return first
}

// crowdsOut reports whether low, with the jobs that were running, leaves high too few nodes at some time.
func (h *history) crowdsOut(line *timeline, high *job, low *tenant, at float64) bool {
	if low.Start+low.shortest <= at {
		return false
	}
	needs := h.needs(high)
	n := needs[slices.IndexFunc(needs, func(n need) bool { return n.cluster == line.cluster })]
	free := n.total
	for _, s := range line.runs.at(low.Start) {
		if t := s.item; t.order <= low.order && endOf(t.Run) >= low.Start && t.plannedUntil(low.Start) > at {
			free -= h.takenBy(t, n)
		}
	}
	return free < n.nodes
}

// outranks reports whether high surely ranked above low. Two workflows of one priority may
// go by an order for the whole site.
func (h *history) outranks(line *timeline, high, low *job, now float64) bool {
	if level := slices.Max(low.priorities(-never, never)); int64(high.submit.Priority) != level {
		return int64(high.submit.Priority) > level
	}
	earlier := high.submit.Replied < low.sent()
	switch {
	case low.workflow:
		return false
	case high.submit.User == low.submit.User && high.submit.Account == low.submit.Account:
		return earlier
	}
	ours, known := h.standing(line, high, now)
	theirs, alsoKnown := h.standing(line, low, now)
	front, _ := line.front(now)
	for _, other := range front {
		if other != high && !other.workflow && other.submit.User == high.submit.User {
			ours.most += other.nodesOn(line.cluster) * math.Ceil(other.longest())
		}
	}
	return known && alsoKnown && (ours.most < theirs.least || ours.most == 0 && earlier)
}
