package child

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/leads"
	"tutti/internal/scheduling/planner"
)

// A lead has time for two prologs, so that a node whose prolog fails at its end, or hangs, can be replaced by one
// that is named only then. That costs little, since a start comes as soon as its nodes are ready: see journal/phases.md.
const (
	prologsInLead = 2
	epilogsInTail = 1.25
	// The quickest prologs end first. So their times are trusted only once endedPerPending have ended for each that has not.
	endedPerPending = 4
	// pagesInBatch is how much of the queue a batch describes again.
	pagesInBatch = 32
)

// A timekeeper learns how long each class's prolog and epilog take, and keeps the plan's margins in step.
type timekeeper struct {
	*Child
	row *rows.ChildLeads
	// lastTimed has, by class, the jobs of the latest prolog and the latest epilog.
	lastTimed map[int][2]uint64
	sweep     timers.Timer
	// spreading is set while only some of the queue has the present margins. No job starts meanwhile, since it could pass a higher one that is like it.
	spreading bool
}

var leadsKey = core.NumberKey(tableLeads)

// waits reports whether a node that has had a piece's prolog may then be its job's until that has ended.
func (k *timekeeper) waits(piece *tuttiv1.Piece) bool {
	return !k.cluster.NodeEpilog && k.preparer.longestTail(piece) > 0
}

// load is repeated on a follower for each change, so that a new leader finds its queue described.
func (k *timekeeper) load(value []byte) error {
	was := k.margins()
	k.row = &rows.ChildLeads{}
	if err := proto.Unmarshal(value, k.row); err != nil {
		return err
	}
	if margins := k.margins(); !slices.Equal(was, margins) {
		k.planner.SetMargins(margins)
		k.redescribeJobs(k.jobs.pageNumbers())
	}
	return nil
}

// margins returns nil if no class has any.
func (k *timekeeper) margins() (byClass []planner.Margins) {
	for class, kind := range k.row.Kinds[:min(len(k.row.Kinds), len(k.cluster.Classes))] {
		if kind.Lead+kind.Tail > 0 {
			byClass = append(byClass, make([]planner.Margins, len(k.cluster.Classes)-len(byClass))...)
			byClass[class] = planner.Margins{Prolog: time.Duration(kind.Lead), Tail: time.Duration(kind.Tail), Waits: kind.Tail > 0 && !k.cluster.NodeEpilog}
		}
	}
	return byClass
}

func (k *timekeeper) kind(class int) *rows.ChildLeads_Kind {
	for len(k.row.Kinds) <= class {
		k.row.Kinds = append(k.row.Kinds, &rows.ChildLeads_Kind{})
	}
	return k.row.Kinds[class]
}

// ProgramsChanged implements fleet.ChoreTimer. A program is forgotten only once the agents have had time to speak.
func (k *timekeeper) ProgramsChanged() {
	changed := false
	for class := range k.cluster.Classes {
		note := func(times **rows.Times, has bool) {
			if has && *times == nil {
				*times, changed = &rows.Times{}, true
			} else if !has && *times != nil && k.fleet.Settled() && k.fleet.HasHeard(class) {
				*times, changed = nil, true
			}
		}
		if prolog, epilog := k.fleet.HasProgram(class); prolog || epilog || class < len(k.row.Kinds) {
			note(&k.kind(class).Prolog, prolog)
			note(&k.kind(class).Epilog, epilog)
		}
	}
	k.revise(changed)
}

// Timed implements fleet.ChoreTimer.
func (k *timekeeper) Timed(chore wire.Chore_Kind, class int, job uint64, took time.Duration) {
	times, which := k.kind(class).Prolog, 0
	if chore == wire.Chore_KIND_EPILOG {
		times, which = k.kind(class).Epilog, 1
	}
	if last := k.lastTimed[class]; times != nil {
		counts := last[which] != job
		last[which] = job
		k.lastTimed[class] = last
		k.revise(leads.Add(times, took, counts))
	}
}

// distrust follows a start for which no prolog ended in time. Until more have, the lead is their limit.
func (k *timekeeper) distrust(classes []int32) {
	for _, class := range classes {
		if kind := k.kind(int(class)); kind.Prolog != nil {
			kind.Trusted, kind.Prolog.Count = false, 0
		}
	}
	k.revise(true)
}

// revise brings the margins up to date, and saves the row if they or anything else has changed.
func (k *timekeeper) revise(changed bool) {
	moved, grown := false, int64(0)
	for _, kind := range k.row.Kinds {
		if count := kind.Prolog.GetCount(); !kind.Trusted && count > 0 && count >= endedPerPending*uint64(len(k.preparer.open)) {
			kind.Trusted, changed = true, true
		}
		var lead, tail time.Duration
		if limit := k.cluster.Prolog.Limit; kind.Prolog != nil && kind.Trusted {
			lead = leads.Allowance(kind.Prolog, prologsInLead, limit) + time.Second
		} else if kind.Prolog != nil {
			lead = max(limit, prologsInLead*leads.Longest(kind.Prolog))
		}
		if kind.Epilog != nil {
			tail = leads.Allowance(k.epilogsFor(kind), epilogsInTail, k.cluster.Epilog.Limit) + time.Second
		}
		had := kind.Lead + kind.Tail
		moved = follow(&kind.Lead, lead) || moved
		moved = follow(&kind.Tail, tail) || moved
		grown += kind.Lead + kind.Tail - had
	}
	if changed || moved {
		k.env.Put(leadsKey, k.row)
	}
	if moved {
		k.planner.SetMargins(k.margins())
		// Passes go on meanwhile, so no job may be left shorter than an earlier one that is like it.
		pages := k.jobs.pageNumbers()
		if grown > 0 {
			slices.Reverse(pages)
		}
		k.redescribeQueue(pages, k.planner.StaleParts())
	}
}

// epilogsFor lends a kind that has timed none the longest of any other, as if that were its first. A job is planned with the longest
// tail of all the kinds that suit it, so one that is seldom used would otherwise keep most jobs at the epilog's limit.
func (k *timekeeper) epilogsFor(kind *rows.ChildLeads_Kind) *rows.Times {
	if kind.Epilog.Count > 0 {
		return kind.Epilog
	}
	lent := &rows.Times{}
	for _, other := range k.row.Kinds {
		if other.Epilog.GetCount() > 0 {
			lent.Count, lent.Longest = 1, max(lent.Longest, int64(leads.Longest(other.Epilog)))
		}
	}
	return lent
}

// follow has a margin cover what is wanted, and reports whether it had to change. It does so in few steps, since each costs a look at the whole queue.
func follow(margin *int64, wanted time.Duration) bool {
	if had := time.Duration(*margin); wanted <= had && had <= wanted+wanted/4+time.Second && (wanted > 0 || had == 0) {
		return false
	}
	*margin = int64((wanted + wanted/32 + time.Second - 1).Truncate(time.Second))
	return true
}

// redescribeQueue gives the queue the present margins, a slice in each batch.
func (k *timekeeper) redescribeQueue(pages, parts []uint64) {
	k.after(&k.sweep, 0, func() {
		some, later := min(len(parts), pagesInBatch*pageJobs), []uint64(nil)
		overbooked := false
		for _, job := range parts[:some] {
			if room, done := k.planner.Redescribe(job); !done {
				later = append(later, job)
			} else if room != nil {
				k.book.lay(k.book.of(room))
				k.book.save(k.book.of(room))
				overbooked = overbooked || k.planner.Overbooks(room)
			}
		}
		if overbooked {
			k.book.rebook(nil, "a booking needs its nodes for a prolog")
		}
		k.redescribeJobs(pages[:min(len(pages), pagesInBatch)])
		k.spreading = len(pages) > pagesInBatch || some < len(parts)
		k.planner.Replan()
		if pages, parts = pages[min(len(pages), pagesInBatch):], append(parts[some:], later...); len(pages)+len(parts) > 0 {
			k.after(&k.sweep, dispatchPause, func() { k.redescribeQueue(pages, parts) })
		}
	})
}

func (k *timekeeper) redescribeJobs(pages []uint64) {
	for _, page := range pages {
		k.jobs.eachOn(page, func(j *job) {
			if j.row.Until != 0 || j.row.Preparation != nil || j.Margins() == k.planner.MarginsFor(&j.Entry) {
				return
			}
			if j.queued() {
				k.planner.Remove(&j.Entry)
			}
			if j = k.renew(j); j.queued() {
				k.planner.Add(&j.Entry)
			}
		})
	}
}
