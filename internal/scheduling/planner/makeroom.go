package planner

import (
	"cmp"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/plan"
)

// Holds choose their lots one at a time. Where lots are small, each then soon has some hold ahead of it, and none is
// free for long, however many nodes are. So work that has lost a node has holds moved to other lots, at their own times.

const (
	// mostRelaid bounds the holds that one pass lays down again for that.
	mostRelaid = 512
	// mostReruns bounds the lost jobs for which one pass plans the front of the queue.
	mostReruns = 8
	// roomRetry is the least time between two tries for one hold or job.
	roomRetry = time.Second
)

// makeRoom moves holds until the base has room for some needs over a span's time, and returns that room or nil.
func (p *Planner) makeRoom(own Span, needs []plan.Need, moved func(*Hold), budget *int) []int32 {
	var fallbacks []Span
	for _, f := range p.holds.fallbacks {
		fallbacks = append(fallbacks, f.spans...)
	}
	swap(p.base, nil, fallbacks)
	defer swap(p.base, fallbacks, nil)
	before, most := *budget, unclaimed(p.running, own)
	for own.Take = nil; own.Take == nil && *budget > 0; {
		wanted := topUp(needs, lesser(unclaimed(p.base, own), most), slices.Clone(most))
		if wanted == nil {
			break
		}
		own.Take = takeFrom(needs, wanted)
		p.moveAside(own, moved, budget)
		if left := unclaimed(p.base, own); !within(own.Take, left) {
			for lot, n := range own.Take {
				if n > left[lot] {
					most[lot] = left[lot]
				}
			}
			own.Take = nil
		}
	}
	if *budget < before {
		p.holds.relaid = true
		p.ReplanSoon()
	}
	return own.Take
}

func unclaimed(line *plan.Timeline, s Span) []int32 {
	free := line.Free(s.From, s.Until, nil)
	for lot := range free {
		free[lot] = max(0, free[lot])
	}
	return free
}

// moveAside gives other lots to the holds that are in a span's way, if they can have any.
func (p *Planner) moveAside(own Span, moved func(*Hold), budget *int) {
	own.reserve(p.base)
	defer own.release(p.base)
	*budget--
	for _, h := range p.holds.placed {
		if *budget > 0 && h.Row.Fallback == nil && slices.ContainsFunc(h.spans, func(s Span) bool { return p.clash(s, own) }) {
			*budget--
			if p.setSpans(h, nil); !p.refit(h, nil, moved, p.anyNodes) {
				p.laySpans(h)
			}
		}
	}
}

// clash reports whether two spans of the base take from a lot that has too few nodes for both.
func (p *Planner) clash(a, b Span) bool {
	if !a.overlaps(b) {
		return false
	}
	for lot, free := range p.base.Free(max(a.From, b.From), min(a.Until, b.Until), nil) {
		if free < 0 && a.Take[lot] > 0 && b.Take[lot] > 0 {
			return true
		}
	}
	return false
}

// makeRoomForShort follows a look at the short holds in which some found no other nodes. It gives them all
// claims that can be met, as far as there are any. Tries grow closer as a start nears.
func (p *Planner) makeRoomForShort(short, stuck []*Hold, now int64) {
	for _, h := range stuck {
		if now >= h.roomAt {
			p.holds.relaid, h.roomAt = true, now+max(int64(roomRetry), (h.Committed().From-now)/2)
		}
		p.replanIn(time.Duration(h.roomAt - now))
	}
	if !p.holds.relaid {
		return
	}
	budget := mostRelaid
	slices.SortStableFunc(short, func(a, b *Hold) int { return cmp.Compare(b.firmness(), a.firmness()) })
	for _, h := range short {
		own := h.Committed()
		if own.From = max(own.From, now); h.Row.Tentative != nil || !p.clash(own, own) {
			continue
		}
		p.setSpans(h, nil)
		if take := p.makeRoom(own, p.anyNodes(h, nil), p.saveOusted, &budget); take != nil {
			h.Row.Committed.Take = take
			p.saveOusted(h)
		}
		p.laySpans(h)
	}
}

// A rerun is a job whose attempt here was lost.
type rerun struct {
	job uint64
	// entry returns its place in the queue, or nil.
	entry         func() *Entry
	roomAt, until int64
}

// ExpectRerun follows the loss of an attempt, whose job may run again from a time on. The holds were laid around its old nodes.
func (p *Planner) ExpectRerun(job uint64, from core.Time, entry func() *Entry) {
	if len(p.capacity) > 1 {
		others := slices.DeleteFunc(p.holds.reruns, func(r *rerun) bool { return r.job == job })
		p.holds.reruns = others[max(0, len(others)-mostRelaid):]
		p.holds.reruns = append(p.holds.reruns, &rerun{job: job, entry: entry, until: int64(from.Add(2 * ShortAbsence))})
	}
}

// makeRoomForReruns lets those start now that only the holds' choice of lots keeps waiting.
func (p *Planner) makeRoomForReruns(now int64) {
	p.holds.reruns = slices.DeleteFunc(p.holds.reruns, func(r *rerun) bool { return now >= r.until })
	budget, tries := mostRelaid, mostReruns
	for _, r := range p.holds.reruns {
		e := r.entry()
		if e == nil || !p.waitsForHolds(e, now) {
			continue
		}
		if now >= r.roomAt && tries > 0 {
			r.roomAt, tries = now+int64(roomRetry), tries-1
			if higher, reached := p.reservedBefore(e, now); reached {
				swap(p.base, nil, higher)
				p.makeRoom(Span{Job: e.ID, From: now, Until: now + e.Length + int64(keepFor)}, p.lots.Needs(e.Needs), p.host.SaveHold, &budget)
				swap(p.base, higher, nil)
			}
		}
	}
}

func (p *Planner) waitsForHolds(e *Entry, now int64) bool {
	length := e.Length
	if pt := e.part; pt != nil {
		if pt.presumed || pt.hold != nil && !pt.hold.movable(now) {
			return false
		}
		length = pt.lacksFrom(now)
	}
	return e.NotBefore <= now && p.running.Fits(e.Needs, now, e.Length) && !p.base.Fits(e.Needs, now, length)
}

// reservedBefore returns the room of the waiting entries that rank above one, if that is in the front of the queue.
func (p *Planner) reservedBefore(e *Entry, now int64) (spans []Span, reached bool) {
	var s sweep
	s.beginPlan(p, now)
	s.eachInFront(func(w waiter) {
		if reached = reached || w.Entry == e; !reached {
			reserved, more := s.reserveWaiter(w)
			for _, span := range append(more, reserved) {
				span.Take = slices.Clone(span.Take)
				spans = append(spans, span)
			}
		}
	}, func(h *Hold) { reached = reached || &h.part.Entry == e })
	return spans, reached
}

// makeRoomForLosses serves the holds first, since they are promises.
func (p *Planner) makeRoomForLosses(now core.Time) {
	short, stuck := p.coverShortfalls(now)
	p.makeRoomForShort(short, stuck, int64(now))
	if p.makeRoomForReruns(int64(now)); p.holds.relaid {
		p.holds.relaid = false
		p.coverShortfalls(now)
	}
}
