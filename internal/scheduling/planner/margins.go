package planner

import (
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/plan"
)

// Margins are the time for which an entry has its nodes before it starts, and after it has been stopped. To a
// plan they only make it longer. A part's times are shifted by its lead where they cross the link.
type Margins struct {
	// Prolog is the part of the lead that is not the stage-in.
	Lead, Prolog, Tail time.Duration
	// Grace is the part of the tail that is the job's own.
	Grace time.Duration
	// Waits is set if its nodes stay the job's until that has ended everywhere, since their epilogs must wait for that.
	Waits bool
}

// Margins returns those that the entry is planned with.
func (e *Entry) Margins() Margins {
	if e.margins == nil {
		return Margins{}
	}
	return *e.margins
}

func (m Margins) total() int64 { return int64(m.Lead + m.Tail) }

// stageIn returns the margins of some pieces' stage-ins, or nil if they have none.
func stageIn(pieces []*tuttiv1.Piece) *Margins {
	var longest float64
	for _, piece := range pieces {
		longest = max(longest, piece.PrepareLimit)
	}
	if longest == 0 {
		return nil
	}
	return &Margins{Lead: core.DurationOf(longest) + time.Second}
}

// AllowGrace follows Describe, for a job that may have asked for more than the usual one.
func (e *Entry) AllowGrace(grace time.Duration) {
	if m := e.Margins(); grace > core.KillGrace {
		m.Grace = grace - core.KillGrace
		e.margins = &m
	}
}

// SetMargins gives each class's prolog and tail, for the reservations, and the entries that are described from now on.
func (q *Queue) SetMargins(byClass []Margins) {
	q.margins, q.planner.reservations.unfit = byClass, true
}

// MarginsFor returns those that an entry would be given now. It may have any of the classes that suit it.
func (q *Queue) MarginsFor(e *Entry) (m Margins) {
	for i := 0; q.margins != nil && i < len(e.Needs); i++ {
		for _, class := range e.Needs[i].Classes {
			m.Prolog, m.Tail = max(m.Prolog, q.margins[class].Prolog), max(m.Tail, q.margins[class].Tail)
			m.Waits = m.Waits || q.margins[class].Waits
		}
	}
	m.Grace = e.Margins().Grace
	if m.Tail += m.Grace; m.Waits && e.part != nil && !IsGuest(e.part.spec) {
		m.Tail += time.Duration(max(0, e.part.spec.Longest-e.part.spec.Limit))
	}
	m.Lead = m.Prolog + e.Margins().Lead - e.Margins().Prolog
	return m
}

// IsGuest reports whether a part is of a partner's workflow. It then has an id of its own, which no other part shares.
func IsGuest(part *wire.Part) bool { return part.Order != nil && part.AllPieces == 0 }

// allow lengthens an entry that has just been described.
func (q *Queue) allow(e *Entry) {
	if q.margins == nil && e.margins == nil {
		return
	}
	m := q.MarginsFor(e)
	if e.margins, e.Length = &m, e.Length+m.total(); e.part != nil {
		e.NotBefore -= int64(m.Lead)
	}
}

// MarginsOf returns those that a placed hold's part would be given now.
func (p *Planner) MarginsOf(h *Hold) Margins { return p.MarginsFor(&h.part.Entry) }

// sickShare is the share of nodes that spares allow for failing their prolog or their launch.
const sickShare = 0.01

// SparesFor returns how many nodes are prepared beside so many. They are too few about once in 20,000 times.
func SparesFor(nodes int32) int32 {
	sick := sickShare * float64(nodes)
	return int32(math.Ceil(sick+4*math.Sqrt(sick))) + 1
}

// allowIn writes margins into a claim.
func (m Margins) allowIn(c *Claim) *Claim {
	c.Lead, c.Tail, c.Prolog = int64(m.Lead), int64(m.Tail), m.Prolog > 0
	return c
}

// StaleParts lists the parts whose margins are not the present ones.
func (p *Planner) StaleParts() []uint64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(p.parts.byJob)), func(job uint64) bool {
		e := &p.parts.byJob[job].Entry
		return e.Margins() == p.MarginsFor(e)
	})
}

// Redescribe gives a part the present margins, and its hold as much of them as there is room for. It reports
// false if that must wait until the parent has decided. A hold that it returns must be laid again.
func (p *Planner) Redescribe(job uint64) (changed *Hold, done bool) {
	old := p.parts.byJob[job]
	switch {
	case old == nil || old.Margins() == p.MarginsFor(&old.Entry):
		return nil, true
	case old.state == asked || old.state == pinned || old.hold != nil && old.hold.Row.Tentative != nil:
		return nil, false
	}
	spec, was := proto.CloneOf(old.spec), *old
	spec.Priority = old.Priority
	p.removePart(old)
	pt := p.partFor(spec)
	pt.session, pt.presumed, pt.survey = was.session, was.presumed, was.survey
	if pt.session < p.parts.session {
		p.parts.byMention.MoveToFront(pt.mention)
	}
	if h := was.hold; h != nil {
		h.part = pt
		p.setHold(pt, h)
		p.refitMargins(h)
		return h, true
	}
	if was.saved {
		p.savePart(pt)
	}
	if from := was.From; from != 0 {
		if from != plan.Never {
			from += was.Lead()
		}
		reach := max(0, was.reach-int64(was.Margins().Tail)) // As the parent gave it.
		p.Aim(&wire.Aim{Job: job, Start: from, Tier: int64(was.Tier), Distant: was.aimedFar, Rough: p.env.Now() < was.roughUntil, SlipsUntil: was.slipsUntil, Reach: reach, BarredUntil: was.barredUntil})
	}
	return nil, true
}

// refitMargins shortens a hold's margins at once, and lengthens them as far as nothing else has the room.
// For a new prolog, a booking also takes that of other promises, as it would to make up for lost nodes.
func (p *Planner) refitMargins(h *Hold) {
	claim, held, m := h.Row.Committed, h.Committed(), h.part.Margins()
	lead, tail, hadProlog, now := claim.Lead, claim.Tail, claim.Prolog, int64(p.env.Now())
	m.allowIn(claim)
	if more := claim.Tail - tail; more > 0 {
		claim.Tail = tail + p.MayStay(held.Take, held.Until, held.Until+more) - held.Until
	}
	if more := claim.Lead - lead; more > 0 {
		if h.part.spec.Booked && !hadProlog {
			others := p.yieldingToLead(Span{From: held.From - more, Until: held.From})
			h.part.overbooks = others != nil
			defer lift(p.base, others)()
		}
		claim.Lead = lead + int64(sort.Search(int(more), func(less int) bool {
			from := max(now, held.From-int64(less)-1)
			return from < held.From && !within(held.Take, p.base.Free(from, held.From, nil))
		}))
	}
}

// yieldingToLead returns what holds have in a time, but for bookings and those that evict.
func (p *Planner) yieldingToLead(lead Span) (spans []Span) {
	for _, h := range p.holds.placed {
		if part := h.Row.Part; !part.Booked && !part.Evicts && slices.ContainsFunc(h.spans, lead.overlaps) {
			spans = append(spans, h.spans...)
		}
	}
	return spans
}

// Overbooks reports whether Redescribe may have laid a hold over others. The host must then Rebook.
func (p *Planner) Overbooks(h *Hold) bool { return h.part.overbooks }

// Open reports whether no maintenance window closes a lot between now and a time.
func (p *Planner) Open(lot int, until int64) bool {
	now := int64(p.env.Now())
	return !slices.ContainsFunc(p.closed, func(s Span) bool { return s.Take[lot] > 0 && s.From < until && now < s.Until })
}
