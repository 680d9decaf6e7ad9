package audit

import (
	"fmt"
	"slices"

	"tutti/internal/lab/record"
)

// checkRecovery checks what failures cost. No attempt is lost or frozen without cause,
// the healthy nodes of a lost one are freed, and it runs again in time.
func (h *history) checkRecovery(v *Verdict) {
	for _, j := range h.jobs {
		if j.uncoupled || j.submit == nil {
			continue
		}
		h.checkDoubts(v, j)
		for i, a := range j.attempts {
			if !j.workflow {
				h.checkPartners(v, j, a)
			}
			if h.checkFreezes(v, j, a); j.unclearEnd {
				continue
			}
			h.checkFailure(v, j, a, i == len(j.attempts)-1)
			if a.has(record.NodeFailure, record.KilledAlone) {
				v.Checked++
				h.checkLoss(v, j, a)
				h.checkOutliving(v, j, a)
				h.checkRerun(v, j, a, j.attempts[i+1:])
			}
		}
	}
	for _, halt := range h.Halts {
		if j := h.byID[halt.ID]; !h.faults.during(-never, halt.At, down|silent|nodeLost, j.groups()) && !h.exitedInGrace(j, halt.At) {
			v.blame(j, "was held at %v for its lost tries, though no node had failed", moment(halt.At))
		}
	}
	v.Detail = fmt.Sprintf("%d lost attempts", v.Checked)
}

// firstBroken returns the first of an attempt's runs to end without completing, or nil.
func (a *attempt) firstBroken() (first *record.Run) {
	for _, run := range a.own() {
		if run.End != nil && run.Outcome != record.Completed && (first == nil || *run.End < *first.End) {
			first = run
		}
	}
	return first
}

// checkPartners checks that the rest of an attempt stops once a part of it has broken,
// or has been silent for the node timeout. One that is not to be requeued has until its limit.
func (h *history) checkPartners(v *Verdict, j *job, a *attempt) {
	if len(a.runs) < 2 || j.unclearEnd {
		return
	}
	stop := func(source *record.Run, at float64, what string) bool {
		i := slices.IndexFunc(a.runs, func(run *record.Run) bool { return h.outlives(j, run, at, source) })
		if i >= 0 {
			v.blame(j, "%s at %v, but a partner ran until %v", what, moment(at), moment(endOf(a.runs[i])))
		}
		return i >= 0
	}
	if first := a.firstBroken(); first != nil && stop(first, *first.End, "lost a piece") {
		return
	}
	for _, o := range h.faults {
		if o.harm&mute == 0 || o.back < h.waitedFor(j, o)+cleanUp || o.from < a.lastStart {
			continue
		}
		for _, run := range a.own() {
			if j.onNodeLoss(run) == "" && o.from < endOf(run)-record.MergeWithin.Seconds() && o.strikes(run) &&
				!j.givesUp(run, a.lastStart, o.from+h.nodeTimeout) && stop(run, o.from, "had a node fall silent") {
				return
			}
		}
	}
}

// givesUp reports whether a run's piece may have been cancelled between two times. The rest of its attempt then runs on without it.
func (j *job) givesUp(run *record.Run, from, until float64) bool {
	return slices.ContainsFunc(j.pieceCancels, func(c *record.Cancel) bool {
		return sameIndex(c.Piece, run.Piece) && from < or(c.Sent, c.Due) && or(c.Sent, c.Due) < until
	})
}

// mayBeGivenUp reports whether any of an attempt's nodes may have been silent for the node timeout by some time.
// An outage of the schedulers is no such silence, but a long one may outlast a workflow's lease.
func (h *history) mayBeGivenUp(j *job, a *attempt, by float64) bool {
	own, groups := h.faults.on(a.runs...), j.groups()
	return own.lasted(h.nodeTimeout, a.firstStart, by, silent, groups) || j.workflow && own.lasted(longOutage, a.firstStart, by, down, groups)
}

// leftAlone reports whether no silence can have cost an attempt by some time: it is not to be
// requeued, its start was confirmed, and either its fence has not come, or it has no lease and its limit has not.
func (h *history) leftAlone(j *job, a *attempt, by float64) bool {
	own, groups := h.faults.on(a.runs...), j.groups()
	if !j.submit.NoRequeue || own.during(a.firstStart-lag, a.lastStart+lag, down|silent, groups) {
		return false
	}
	limit, _ := j.limits(a.runs[0])
	return !j.workflow && max(by, h.firstKill(a)) < a.firstStart+limit-lag || !own.lasted(longOutage, a.firstStart, by, down|silent, groups)
}

// firstKill returns when an attempt was first beyond saving. A run that is killed frozen is dated by its freeze,
// and could have been thawed until its machine was back.
func (h *history) firstKill(a *attempt) float64 {
	first := never
	for _, run := range a.own() {
		at := endOf(run)
		for _, o := range h.faults.on(run) {
			if n := len(run.Frozen); n > 0 && run.Frozen[n-1].Until == nil && o.harm&mute != 0 && o.from <= at {
				at = max(at, o.back)
			}
		}
		if run.Outcome != record.Completed {
			first = min(first, at)
		}
	}
	return first
}

func (h *history) checkLoss(v *Verdict, j *job, a *attempt) {
	first := a.firstBroken()
	if first == nil || a.short || j.workflow && !j.together(a) || a.has(record.Failed, record.Timeout) {
		return
	}
	end := *first.End + record.MergeWithin.Seconds()
	own, groups := h.faults.on(a.runs...), j.groups()
	switch {
	case j.cancelSent() < end, h.settledUnheard(j, end), j.holdSent(a.firstStart-tooLate) < a.firstStart:
	case own.during(a.firstStart-lag, end, nodeLost, groups), h.mayBeGivenUp(j, a, end) && !h.leftAlone(j, a, end):
	case j.cutShort(first):
	case j.workflow && own.during(a.firstStart-lag, min(end, a.firstStart+young), down|cut|silent, groups):
	case j.workflow && own.lasted(longOutage, a.firstStart, end, down|cut|silent, groups):
	default:
		v.blame(j, "lost attempt %d at %v, though no node had failed or been silent for long", a.number, moment(*first.End))
	}
}

// cutShort reports whether a run came to its limit without having had all of it, for a freeze that another rule must allow.
func (j *job) cutShort(run *record.Run) bool {
	limit, _ := j.limits(run)
	had := *run.End - run.Start
	for _, freeze := range run.Frozen {
		had -= or(freeze.Until, *run.End) - freeze.From
	}
	return len(run.Frozen) > 0 && *run.End-run.Start >= limit-lag && had < limit-blur
}

// checkFailure checks that a failure is held against a job if it had all of its nodes, and not otherwise.
func (h *history) checkFailure(v *Verdict, j *job, a *attempt, last bool) {
	first := a.firstBroken()
	if first == nil || first.Outcome != record.Failed || !j.described() {
		return
	}
	switch {
	case a.short && last && j.final == record.Failed && !j.submit.NoRequeue && !j.mayHaveHadNoStart(h.closed) && *first.End > a.firstStart+window:
		v.blame(j, "failed for good at %v, though some of its nodes never started", moment(*first.End))
	case a.short || last || j.workflow && !j.together(a) || a.has(record.NodeFailure, record.KilledAlone):
	case a.preemptedAt() <= *first.End+record.MergeWithin.Seconds():
	case !h.resultLost(j, a):
		v.blame(j, "failed by itself at %v, and ran again", moment(*first.End))
	}
}

// checkFreezes leaves out an attempt that never started whole, which is lost in any case.
func (h *history) checkFreezes(v *Verdict, j *job, a *attempt) {
	if a.short {
		return
	}
	for _, run := range a.runs {
		for _, freeze := range run.Frozen {
			if !h.faults.on(run).lasted(h.frozenAfter(j, run), freeze.From, freeze.From, down|silent, []string{run.Cluster}) && !h.reachedShortFence(j, run, freeze.From) {
				v.blame(j, "was frozen at %v, though its nodes had had word in time", moment(freeze.From))
			}
		}
	}
}

// reachedShortFence reports whether a run that may be requeued had, by some time, had no word from its scheduler for about the
// node timeout, and perhaps none from its arbiters. In an outage of the schedulers, that takes its own agent or, of over three nodes, two others.
func (h *history) reachedShortFence(j *job, run *record.Run, at float64) bool {
	span, cluster := max(h.nodeTimeout, leastShortFence), []string{run.Cluster}
	if j.submit.NoRequeue && j.onNodeLoss(run) == "" || !h.faults.on(run).lasted(span-lag, at, at, down|silent, cluster) {
		return false
	}
	var away []string
	for _, o := range h.faults {
		if o.does(silent, cluster) && o.from <= at && o.back+lag >= at-lag {
			if o.strikes(run) || h.size(run.Cluster) <= 3 {
				return true
			}
			away = append(away, o.nodes...)
		}
	}
	slices.Sort(away)
	return len(slices.Compact(away)) >= 2
}

// checkRerun is for a job that had the site to itself, as far as it needed it.
func (h *history) checkRerun(v *Verdict, j *job, a *attempt, later []*attempt) {
	lost, groups := -never, j.groups()
	for _, o := range h.faults {
		if o.from <= a.lastEnd && o.back >= a.firstStart && slices.ContainsFunc(a.runs, o.strikes) {
			lost = max(lost, o.from)
		}
	}
	due, again := lost+rerun, h.closed
	if len(later) > 0 {
		again = later[0].firstStart
	}
	if lost == -never || again <= due || !j.described() || j.submit.NoRequeue || j.gated() || j.cancelSent() < due ||
		a.has(record.Failed, record.Timeout) || j.final == record.Completed && len(later) == 0 ||
		h.faults.during(lost-cleanUp, due, down|cut, groups) || h.faults.during(lost+h.nodeTimeout+blur, due, nodeLost, groups) {
		return
	}
	needs := h.needs(j)
	roomBy := func(at float64) bool {
		return !slices.ContainsFunc(needs, func(n need) bool { return !h.hasRoom(j, n, at-2*cleanUp, at) })
	}
	if last := j.lastStart(); j.isBooking() && j.final == record.Failed && len(later) == 0 && last < due && !roomBy(last) {
		return // The room came after its booked time.
	}
	if needs != nil && roomBy(due) {
		v.blame(j, "lost a node at %v, and had not run again by %v, though there was room", moment(lost), moment(again))
	}
}

// hasRoom reports whether enough nodes were up and unused throughout [from, until], and no other job wanted any.
func (h *history) hasRoom(j *job, n need, from, until float64) bool {
	if slices.ContainsFunc(h.Upkeep, func(u record.Upkeep) bool { return u.Cluster == n.cluster && u.Sent <= until }) || j.mayBeCapped() && j.uncapped > from {
		return false
	}
	taken := h.excluded(j)
	for _, o := range h.faults {
		if o.from <= until && o.back+cleanUp >= from && o.does(silent|nodeLost, []string{n.cluster}) {
			if o.nodes == nil {
				return false
			}
			taken = append(taken, o.nodes...)
		}
	}
	for _, other := range h.jobs {
		if other == j || !other.described() || other.nodesOn(n.cluster) == 0 || other.sent() > until {
			continue
		}
		if other.waitedAfter(from) {
			return false
		}
		for _, a := range other.attempts {
			for _, run := range a.runs {
				if endOf(run) >= from {
					taken = append(taken, expand(run.Nodes)...)
				}
			}
		}
	}
	slices.Sort(taken)
	return n.total-h.suitable(n, slices.Compact(taken))-h.keptFrom(j, n.cluster, from, until) >= n.nodes
}

// checkAttemptsApart checks that no attempt ran beside an earlier one. A machine that
// was paused has a second to stop the old one when it wakes.
func (h *history) checkAttemptsApart(v *Verdict, j *job) {
	for i, a := range j.attempts {
		for _, later := range j.attempts[i+1:] {
			if (later.firstStart < a.lastEnd-blur || a.outlived != nil) && slices.ContainsFunc(a.runs, func(run *record.Run) bool { return h.ranAfter(run, later.firstStart) }) {
				v.blame(j, "began attempt %d at %v, while attempt %d ran until %v",
					later.number, moment(later.firstStart), a.number, moment(a.lastEnd))
			}
		}
	}
}

func (h *history) ranAfter(run *record.Run, at float64) bool {
	const waking = 1
	for _, o := range h.faults {
		if o.harm&paused != 0 && o.from <= at && o.strikes(run) {
			at = max(at, o.back+waking)
		}
	}
	for _, freeze := range run.Frozen {
		if freeze.From <= at+blur {
			at = max(at, or(freeze.Until, never))
		}
	}
	return at < endOf(run)-blur
}

// resultLost reports whether an attempt's end may never have reached its scheduler, because
// an agent died before it could pass the news on, or was silent until it was given up. A requeue sets it aside too.
func (h *history) resultLost(j *job, a *attempt) bool {
	return j.recalled(a) || slices.ContainsFunc(a.runs, func(run *record.Run) bool {
		own, groups, end := h.faults.on(run).keeping(run), []string{run.Cluster}, endOf(run)
		heard := end + lag
		for _, o := range own {
			if o.from <= heard && o.does(down|silent, groups) {
				heard = max(heard, o.until+lag)
			}
		}
		return own.during(end-record.MergeWithin.Seconds(), heard, nodeLost, groups) || h.mayBeGivenUp(j, a, heard)
	})
}
