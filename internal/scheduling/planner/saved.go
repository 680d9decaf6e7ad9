package planner

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/timers"
)

// The parent names the waiting parts in each session, but a new leader may have none for a while. So the
// first savedParts are saved with their joint starts, and stay so until they are twice as far down.
// A new one has no known rank, so as many again are saved until a survey has told of them. Of the rest, only the earliest joint start is saved.
const savedParts = 512

type unsaved struct {
	// from is the time before which none of the rest reserves anything, or zero if there are none.
	from int64
	// lacking is set while a new leader has yet to be told of them. They rank behind so many saved parts.
	lacking bool
	behind  int
	// unranked is the highest priority of those that are unsaved only for want of room among the new, or nil. They may rank anywhere within it.
	unranked *int64
	// fresh has the parts that are saved only for being new. overflowed numbers the first survey that has all those for which it had no room.
	fresh      map[uint64]bool
	overflowed uint64
	// reaimed has the saved parts whose joint starts have changed since. They are saved again by saving.
	reaimed []*part
	saving  timers.Timer
}

// saveNew follows the parent's naming a waiting part.
func (p *Planner) saveNew(pt *part) {
	switch u := &p.parts.unsaved; {
	case pt.saved || pt.survey != 0 || !pt.maySave():
	case len(u.fresh) < savedParts:
		u.fresh[pt.ID] = true
		p.savePart(pt)
	default:
		u.overflowed = p.surveyor.begun + 1
		unranked := u.unranked
		if unranked == nil || *unranked < pt.Priority {
			unranked = new(pt.Priority)
		}
		p.saveUnsaved(earlierOf(u.from, pt.reservedFrom()), unranked)
	}
}

func (pt *part) maySave() bool {
	return pt.hold == nil && !pt.spec.Booked && !pt.isAlternative() && !pt.isTenant()
}

// saveFront takes some of a survey's parts, which come after so many others. It returns when the first of
// those that stay unsaved is reserved, or zero.
func (p *Planner) saveFront(found []surveyed, ahead int) (from int64) {
	for i, f := range found {
		pt := f.part
		switch {
		case !p.has(pt) || !pt.maySave():
			continue
		case ahead+i >= 2*savedParts, ahead+i >= savedParts && p.parts.unsaved.fresh[pt.ID]:
			p.unsavePart(pt)
		case ahead+i < savedParts && !pt.saved:
			p.savePart(pt)
		}
		delete(p.parts.unsaved.fresh, pt.ID)
		if !pt.saved {
			from = earlierOf(from, pt.reservedFrom())
		}
	}
	return from
}

// saveRest follows saveFront. Only a survey that has had all the parts can put the time off.
func (p *Planner) saveRest(s *survey, all bool) {
	if u := &p.parts.unsaved; all && s.number >= u.overflowed {
		p.saveUnsaved(s.unsavedFrom, nil)
	} else {
		p.saveUnsaved(earlierOf(u.from, s.unsavedFrom), u.unranked)
	}
}

// reservedFrom is never zero.
func (pt *part) reservedFrom() int64 { return max(1, pt.From, pt.NotBefore) }

// earlierOf takes zero for no time at all.
func earlierOf(a, b int64) int64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }

func (p *Planner) saveUnsaved(from int64, unranked *int64) {
	if u := &p.parts.unsaved; from != u.from || unranked != u.unranked {
		u.from, u.unranked = from, unranked
		p.host.SaveUnsaved(from, unranked)
	}
}

// saveAim follows a change to a part's joint start, which it had from former on. One that is put off, or is distant, is saved only once it
// counts, since many may come before that.
func (p *Planner) saveAim(pt *part, former int64) {
	switch u := &p.parts.unsaved; {
	case !pt.saved && pt.hold == nil:
		p.saveUnsaved(min(u.from, pt.reservedFrom()), u.unranked) // A deep survey may be minutes away.
	case !pt.saved:
	case former == 0, pt.From < former && !pt.aimedFar:
		p.savePart(pt)
	case !pt.reaimed:
		if pt.reaimed, u.reaimed = true, append(u.reaimed, pt); !u.saving.Pending() {
			p.timers.Set(&u.saving, p.env.Now().Add(core.AimPatience), p.saveAims)
		}
	}
}

func (p *Planner) saveAims() {
	u := &p.parts.unsaved
	for _, pt := range u.reaimed {
		if pt.reaimed = false; pt.saved {
			p.savePart(pt)
		}
	}
	u.reaimed = nil
	p.timers.Stop(&u.saving)
}

func (p *Planner) savePart(pt *part) {
	spec := pt.spec
	if spec.Priority != pt.Priority {
		spec = proto.CloneOf(spec)
		spec.Priority = pt.Priority
	}
	pt.saved = true
	p.host.SavePart(&rows.ChildPart{Part: spec, From: pt.From, SlipsUntil: pt.slipsUntil})
}

func (p *Planner) unsavePart(pt *part) {
	if pt.saved {
		pt.saved = false
		delete(p.parts.unsaved.fresh, pt.ID)
		p.host.DeletePart(pt.ID)
	}
}

// RestoreParts queues the parts that an earlier leader saved, and takes up what it last gave to Host.SaveUnsaved.
// They stay as long as that leader would have kept them.
func (p *Planner) RestoreParts(saved []*rows.ChildPart, unsavedFrom int64, unranked *int64) {
	u := &p.parts.unsaved
	u.unranked = unranked
	u.from, u.lacking, u.behind = unsavedFrom, unsavedFrom != 0, min(len(saved), savedParts)
	for _, row := range saved {
		pt := p.partFor(row.Part)
		pt.saved, pt.slipsUntil = true, row.SlipsUntil
		p.reserveFrom(pt, row.From)
		p.refile(pt)
	}
}

// LacksParts reports whether an earlier leader had parts that this one has yet to be told of.
func (p *Planner) LacksParts() bool { return p.parts.unsaved.lacking }

// mayDelayUnsaved reports whether a job that starts now could be in the way of a part that the queue lacks.
func (p *pass) mayDelayUnsaved(e *Entry) bool {
	u := &p.planner.parts.unsaved
	return u.lacking && (p.savedAhead >= u.behind || u.unranked != nil && e.Priority <= *u.unranked) && p.now+e.Length > u.from
}
