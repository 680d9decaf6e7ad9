package audit

import (
	"cmp"
	"math"
	"slices"

	"tutti/internal/lab/record"
)

func (j *job) isBooking() bool { return j.submit != nil && j.submit.Book && j.submit.Begin != nil }

// keepsBooking reports whether the job is a booking that had been held nodes by a time.
func (j *job) keepsBooking(by float64) bool {
	return j.isBooking() && slices.ContainsFunc(j.holds, func(h *record.Hold) bool { return h.Placed <= by })
}

// granted reports whether a booking's owner was told that it stands, or a start was agreed for it
// with no outage to keep the parent from hearing that its clusters were bound, and no admin to unbind them first.
func (h *history) granted(j *job) bool {
	return j.acknowledged() || slices.ContainsFunc(j.answers, func(q *record.Query) bool { return q.State == record.Promised }) ||
		!h.takenBeforeAnswer(j) &&
			slices.ContainsFunc(j.promises, func(p *record.Promise) bool { return !h.faults.during(j.sent()-lag, p.At+lag, down|cut, j.groups()) })
}

// takenBeforeAnswer reports whether a booking lost a hold as a drain, or a window in its time, came to that cluster, and was then refused.
func (h *history) takenBeforeAnswer(j *job) bool {
	return j.submit.Answer == record.Refused && slices.ContainsFunc(j.holds, func(hold *record.Hold) bool {
		released, margin := or(hold.Released, never), h.margins[hold.Cluster]
		from, until := *j.submit.Begin-armAhead-lag, *j.submit.Begin+window+j.submit.Limit+cleanUp
		from, until = min(from, max(hold.From, from-margin)), max(until, min(hold.Until, until+margin)) // Its lead and tail need the nodes too.
		return released <= j.submit.Replied+blur && slices.ContainsFunc(h.Upkeep, func(u record.Upkeep) bool {
			return cameTo(u, released-blur, min(released+blur, j.submit.Replied), []string{hold.Cluster}) && !misses(u, from, until)
		})
	})
}

// onlyRefused reports whether all that is left of a booking is its refusal, which the history keeps for retries.
func (h *history) onlyRefused(j *job) bool {
	return j.isBooking() && j.final == record.Failed && !h.granted(j) && len(j.attempts) == 0
}

// missedBooking reports whether a booking had cause to fail by a time in its booked time, with no run. One whose answer
// was lost may have been refused. Any other may run only once, and a fault must have hidden whether it began.
func (h *history) missedBooking(j *job, by float64) bool {
	return j.isBooking() && len(j.attempts) == 0 && (!h.granted(j) || *j.submit.Begin <= by+blur && h.hadItsOnlyTry(j))
}

func (h *history) hadItsOnlyTry(j *job) bool {
	return j.submit.NoRequeue && h.keptFromStart(j) && slices.ContainsFunc(j.holds, func(hold *record.Hold) bool {
		return hold.Armed != nil && h.faults.during(*hold.Armed-lag, *hold.Armed+armAhead+window, silent|nodeLost, j.groups())
	})
}

// preparedInVainFrom reports whether a booking began to be prepared as soon as some nodes were back, and that went on unbroken past its start.
func (j *job) preparedInVainFrom(back float64) bool {
	chores := slices.SortedFunc(slices.Values(j.chores), func(a, b *record.Chore) int { return cmp.Compare(a.Start, b.Start) })
	const handOver = 0.1
	busyUntil := back
	for _, c := range chores {
		if back-handOver <= c.Start && c.Start <= busyUntil+handOver {
			busyUntil = max(busyUntil, or(c.End, never))
		}
	}
	return busyUntil > *j.submit.Begin+armAhead
}

// keptFromStart reports whether a booking's schedulers or nodes were away when it was to be armed or
// started. Nothing that was over by then excuses it, however long it lasted, unless it left too little time to prepare. No other job does.
func (h *history) keptFromStart(j *job) bool {
	from, until, groups := *j.submit.Begin-armAhead-lag, *j.submit.Begin+window, j.groups()
	return slices.ContainsFunc(h.faults.butFailovers(), func(o outage) bool {
		return o.does(down|cut|silent|nodeLost, groups) && o.from <= until && (o.back >= from || o.does(nodeLost, groups) && j.preparedInVainFrom(o.back))
	}) || slices.ContainsFunc(h.Upkeep, func(u record.Upkeep) bool {
		return slices.Contains(groups, u.Cluster) && u.Sent <= until && h.takesNodes(u, from, until+j.submit.Limit+cleanUp)
	})
}

// misses reports whether u is a window that lies outside [from, until].
func misses(u record.Upkeep, from, until float64) bool {
	return u.Begin != nil && (*u.Begin > until || *u.Begin+u.For < from)
}

// takesNodes reports whether a drain or window may have been in force at some time in [from, until].
func (h *history) takesNodes(u record.Upkeep, from, until float64) bool {
	if u.Resume != "" || u.Remove || u.Answer == record.Refused || misses(u, from, until) {
		return false
	}
	return u.Answer == record.Unknown || !slices.ContainsFunc(h.Upkeep, func(undo record.Upkeep) bool {
		undoes := u.Drain != "" && undo.Resume == u.Drain || undo.Remove && undo.ID == u.ID && undo.Maintenance == u.Maintenance
		return undoes && undo.Answer == record.OK && u.Replied < undo.Sent && undo.Replied < from
	})
}

// checkBooking checks that a booking starts when it was booked for, and at no other time.
func (h *history) checkBooking(v *Verdict, j *job) {
	start := *j.submit.Begin
	for _, p := range j.promises {
		if math.Abs(p.Start-start) > blur && !h.triesAgain(j, p) {
			v.blame(j, "was booked for %v, but promised %v", moment(start), moment(p.Start))
		}
	}
	started, void := j.startedBy(-never, start+cleanUp), h.voidedByRestore(j.sent(), start, j.parents()[:1])
	if h.granted(j) && !started && !void && start+window < min(h.closed, j.cancelSent()) && !h.keptFromStart(j) {
		v.blame(j, "was booked for %v, and did not start then", moment(start))
	}
	if h.granted(j) && !void && j.final == record.Failed && len(j.attempts) == 0 && !h.hadItsOnlyTry(j) && !h.stageFailed(j, never) && h.hadRoomAtLast(j) {
		v.blame(j, "missed its start, and failed though there was room in its booked time")
	}
}

// hadRoomAtLast reports whether a booking's clusters were whole, and had nodes for it, as its booked time came to an end.
func (h *history) hadRoomAtLast(j *job) bool {
	until, needs := j.lastStart(), h.needs(j)
	from := until - cleanUp
	return needs != nil && *j.submit.Begin+window < from && until < h.closed && !h.faults.during(from, until, down|cut, j.groups()) &&
		!slices.ContainsFunc(needs, func(n need) bool { return !h.hasRoom(j, n, from, until) })
}

// triesAgain reports whether a promise is in a booking's booked time, and follows an attempt that was armed for its start, or a fault then.
func (h *history) triesAgain(j *job, p *record.Promise) bool {
	return (j.mayTryAgain() || h.keptFromStart(j)) && *j.submit.Begin-lag < p.At && p.Start <= j.lastStart()+blur
}

func (j *job) mayTryAgain() bool {
	return j.isBooking() && !j.submit.NoRequeue && slices.ContainsFunc(j.holds, func(hold *record.Hold) bool { return hold.Armed != nil && hold.Placed < *j.submit.Begin })
}

func (h *history) bookingsOn(cluster string) (bookings []*job) {
	for _, j := range h.jobs {
		if j.isBooking() && j.nodesOn(cluster) > 0 {
			bookings = append(bookings, j)
		}
	}
	return bookings
}

// endUnheard reports whether a fault may keep a cluster from knowing that a booking was cancelled.
func (h *history) endUnheard(j *job, now float64) bool {
	return j.cancelSent() <= now && now <= *j.submit.Begin+window && h.faults.during(now-lag, now, down|cut, j.groups())
}
