package planner

import (
	"slices"

	"tutti/internal/scheduling/fairshare"
	"tutti/internal/scheduling/plan"
)

// A running job that has lost a node takes another ahead of the queue, but for entries of a higher admin priority. It
// takes none that a hold or a maintenance window needs. So that one is at hand, some may be kept from the queue.

// KeepForRuns replaces the nodes that are kept idle for running jobs of some priority. They are kept only while no
// entry has a higher one. Like a hold's spares they may overbook the plan, and refuse no hold.
func (p *Planner) KeepForRuns(spans []Span, priority int64) {
	if spans != nil && p.index.topPriority() > priority {
		spans = nil
	}
	if !slices.EqualFunc(spans, p.forRuns, func(a, b Span) bool { return a.Until == b.Until && slices.Equal(a.Take, b.Take) }) {
		swap(p.padded, p.forRuns, spans)
		p.forRuns = spans
		p.Replan()
	}
}

// NoteOvertaken comes before a queued entry, which may be nil, is given its nodes. Backfill has shown that those
// delay no higher entry. One more might, so none is kept for it until they have started.
func (p *Planner) NoteOvertaken(e *Entry) {
	if e != nil && e.replaces {
		until := int64(p.env.Now()) + e.Length
		p.notePassed(e.ID, e, func(other *Entry) bool {
			return other.NotBefore < until && slices.ContainsFunc(other.family.lots, func(lot int32) bool { return slices.Contains(e.family.lots, lot) })
		})
	}
}

// PresumeOvertaken does the same for a run that an earlier leader started. It overtook no entry that could have had its place.
func (p *Planner) PresumeOvertaken(run Span) {
	p.notePassed(run.Job, nil, func(other *Entry) bool {
		var had int32
		for _, lot := range other.family.lots {
			had += run.Take[lot]
		}
		return had > 0 && int64(other.Submitted) <= run.From && other.NotBefore < run.Until && (other.Nodes > had || other.Length > run.Until-run.From)
	})
}

func (p *Planner) notePassed(job uint64, last *Entry, rival func(*Entry) bool) {
	delete(p.passed, job)
	var walk fairshare.Walk[*Entry]
	walk.Reset(p.Tree)
	for item, left := walk.Next(), mostDisplacers; item != nil && item.Value != last && left > 0; item, left = walk.Next(), left-1 {
		if !item.Held && rival(item.Value) {
			p.passed[job] = append(p.passed[job], item.Value)
		}
	}
}

// ForgetOvertaken drops the entries that wait no longer, as far as Overtook needs.
func (p *Planner) ForgetOvertaken() {
	for job, entries := range p.passed { //nolint:gocritic // each is by itself
		if i := slices.IndexFunc(entries, func(e *Entry) bool { return e.Queued() && !e.Held }); i < 0 {
			delete(p.passed, job)
		} else {
			p.passed[job] = entries[i:]
		}
	}
}

// Overtook reports whether a job has overtaken an entry that still waited then.
func (p *Planner) Overtook(job uint64) bool { return p.passed[job] != nil }

// LotsFor lists the lots whose nodes would meet a need, best first.
func (p *Planner) LotsFor(need plan.Need) []int32 { return p.lots.Needs([]plan.Need{need})[0].Classes }

// RoomForRun returns as many as there are of some nodes that a running job needs until a time, given the idle nodes of each lot.
func (p *Planner) RoomForRun(need plan.Need, priority, until int64, idle []int32) []int32 {
	now := int64(p.env.Now())
	room := lesser(p.base.Free(now, until, nil), idle)
	take := takeUpTo(need.Nodes, p.LotsFor(need), room)
	if Total(take) == 0 || p.index.topPriority() <= priority {
		return take
	}
	if p.expected != nil {
		p.noteCapacity(p.env.Now()) // A higher entry may count on the node that has just been lost.
	}
	s := &sweep{}
	s.beginPlan(p, now)
	swap(&s.line.Timeline, p.forRuns, nil)
	s.reserveAbove(priority)
	return takeUpTo(need.Nodes, p.LotsFor(need), lesser(room, s.line.Free(now, until, nil)))
}

// reserveAbove gives the waiting entries above a priority their reserved starts.
func (s *sweep) reserveAbove(priority int64) {
	for e, left := s.next(), mostDisplacers; e != nil && e.Priority > priority && left > 0; e, left = s.next(), left-1 {
		if !e.Held {
			s.reserveWaiter(s.waiter())
		}
	}
}

func takeUpTo(nodes int32, lots, room []int32) []int32 {
	take := make([]int32, len(room))
	for _, lot := range lots {
		take[lot] = max(0, min(nodes, room[lot]))
		nodes -= take[lot]
	}
	return take
}
