package audit

import (
	"fmt"
	"slices"

	"tutti/internal/lab/record"
)

// countAppointments counts the promised starts that were kept, and those that
// were missed or moved later.
func (h *history) countAppointments() Appointments {
	count, neverShown := Appointments{}, h.NeverShown()
	var explained []string
	broken := func(j *job, p *record.Promise, what string) {
		count.Broken++
		cause := h.cause(&count, j, p)
		*cause++
		examples := &explained
		if cause == &count.Unexplained {
			examples = &count.Examples
		}
		if len(*examples) < maxExamples {
			*examples = append(*examples, fmt.Sprintf("%q was promised %v, %s", j.id, moment(p.Start), what))
		}
	}
	for _, j := range h.jobs {
		binding := slices.DeleteFunc(slices.Clone(j.promises), func(p *record.Promise) bool { return slices.Contains(j.interrupted, p) || neverShown(p) })
		for i, p := range binding {
			var next *record.Promise
			if i+1 < len(binding) {
				next = binding[i+1]
			}
			switch a := j.attempt(p.Attempt); {
			case next != nil && next.Attempt == p.Attempt:
				if next.Start > p.Start+blur {
					broken(j, p, fmt.Sprint("which was moved to ", moment(next.Start)))
				}
			case a != nil && j.together(a), len(j.interrupted) > 0 && j.startedBy(p.At, p.Start+window):
				count.Kept++
			case j.holdSent(p.At-blur) < p.Start+window, h.settledLate(j, p):
			case next != nil:
				broken(j, p, fmt.Sprint("which was given up for ", moment(next.Start)))
			case p.Start+window < min(h.closed, j.cancelSent()):
				broken(j, p, "and did not start then")
			}
		}
	}
	count.Examples = append(count.Examples, explained[:min(len(explained), maxExamples-len(count.Examples))]...)
	return count
}

// dropVoidDecisions forgets each attempt that was decided on a hold which some cluster
// never saved. It is no appointment, so a client that is told of it has been told wrong.
func (j *job) dropVoidDecisions() {
	if !j.described() {
		return
	}
	void := map[uint32]bool{}
	for i, p := range j.promises {
		first := i == 0 || j.promises[i-1].Attempt != p.Attempt
		if j.chooses() {
			void[p.Attempt] = void[p.Attempt] || first && !j.wasHeld(p)
			continue
		}
		for _, piece := range j.submit.Pieces {
			held := func(h *record.Hold) bool {
				return h.Cluster == piece.Cluster && h.Attempt == p.Attempt && h.Revision == p.Revision
			}
			void[p.Attempt] = void[p.Attempt] || first && !slices.ContainsFunc(j.holds, held)
		}
	}
	j.promises = slices.DeleteFunc(j.promises, func(p *record.Promise) bool { return void[p.Attempt] })
}

// findBrokenMoves finds each move that an outage met before every cluster had committed it, or just before
// its start if that was near. The old start then stands.
func (h *history) findBrokenMoves(j *job) {
	committed := func(hold *record.Hold) bool { return hold.Committed != nil }
	for i, p := range j.promises {
		if i == 0 || j.promises[i-1].Attempt != p.Attempt || !slices.ContainsFunc(j.holds, committed) {
			continue
		}
		done := p.At
		for _, hold := range j.holds {
			if hold.Attempt == p.Attempt && hold.Revision == p.Revision {
				done = max(done, or(hold.Committed, or(hold.Released, never)))
			}
		}
		near := p == j.promise(p.Attempt) && p.Start <= p.At+linkLease
		if h.faults.during(p.At-lag, done, down|cut, j.groups()) || near && h.faults.during(p.Start-armAhead-lag, p.Start, down|cut, j.groups()) {
			j.interrupted = append(j.interrupted, p)
		}
	}
}

// settledLate reports whether a promise became needless, because word came that an attempt
// which had been given up had come to its own end.
func (h *history) settledLate(j *job, p *record.Promise) bool {
	if len(j.attempts) == 0 || j.unfinished() {
		return false
	}
	last := j.attempts[len(j.attempts)-1]
	return last.number < p.Attempt && (last.completed() || last.has(record.Failed, record.Timeout)) && h.mayBeGivenUp(j, last, p.At)
}

func (j *job) startedBy(from, until float64) bool {
	return slices.ContainsFunc(j.attempts, func(a *attempt) bool { return from <= a.firstStart && a.firstStart <= until && j.together(a) })
}

// firstMade returns the promise that p goes back to, if a move from the same start has just failed, and otherwise p.
// The two are one appointment.
func (j *job) firstMade(p *record.Promise) *record.Promise {
	i := slices.Index(j.promises, p)
	if i < 2 {
		return p
	}
	old, move := j.promises[i-2], j.promises[i-1]
	if old.Start == p.Start && old.Attempt == move.Attempt && move.Attempt < p.Attempt {
		return old
	}
	return p
}

// stillLacksNodes reports whether p goes back to an earlier promise, and nodes that were lost since that one
// were not back in time for the start. Whatever else came between the two excuses nothing.
func (h *history) stillLacksNodes(j *job, p *record.Promise) bool {
	first, groups := j.firstMade(p), j.groups()
	return slices.ContainsFunc(h.faults, func(o outage) bool {
		if o.harm&unfit != 0 && o.until >= p.At-lag {
			return false // Spares are for these, and lostToNodes judges whether any were left.
		}
		return o.does(nodeLost, groups) && first.At-lag <= o.from && o.from <= p.At && o.back >= p.Start-armAhead-lag
	})
}

// cause returns the count under which a broken promise belongs.
func (h *history) cause(count *Appointments, j *job, p *record.Promise) *int {
	groups, due := j.groups(), p.Start+window
	switch {
	case h.faults.butFailovers().during(p.Start-armAhead, due, down|cut, groups), h.faults.lasted(linkLease, p.At, due, down|cut, groups):
		return &count.ByFault
	case h.faults.during(p.Start-armAhead-lag, due, silent, groups), h.faults.lasted(writtenOff, p.At-lag, due, silent, groups):
		return &count.ByFault
	case h.voidedByRestore(p.At-clockSlack, due, groups), h.evictedLate(j, p):
		return &count.ByFault
	case h.lostToNodes(j, p), h.lostInPreparing(j, p), h.stillLacksNodes(j, p):
		return &count.ByNodeFailure
	case h.tookNodes(p.At-lag, due, groups):
		return &count.ByUpkeep
	case !j.described():
		return &count.Unjudged
	case len(j.priorities(p.At-lag, due)) > 1:
		return &count.ByPriority
	}
	lowest := slices.Min(j.priorities(-never, due))
	for _, other := range h.jobs {
		if other.submit == nil || other.isUrgent() || other.sent() > due || slices.Max(other.priorities(-never, due)) <= lowest {
			continue
		}
		if other.waitedAfter(p.At-lag) && slices.ContainsFunc(other.wants(), func(s share) bool { return slices.Contains(groups, s.cluster) }) {
			return &count.ByPriority
		}
	}
	return &count.Unexplained
}

// waitedAfter reports whether the job may have been in a queue after the given time.
func (j *job) waitedAfter(when float64) bool {
	if n := len(j.attempts); n > 0 {
		if last := j.attempts[n-1]; last.firstStart < when && !last.has(record.NodeFailure, record.KilledAlone, record.Preempted) {
			return false
		}
	}
	return j.cancelled() >= when
}
