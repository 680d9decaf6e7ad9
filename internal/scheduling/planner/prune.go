package planner

import (
	"slices"

	"tutti/internal/scheduling/fairshare"
	"tutti/internal/scheduling/plan"
)

// Past the front of the queue, a pass cuts each lot's plan short, and leaves out the entries
// that start after the cutoffs. No choice of cutoffs can give a wrong start. Early ones save work,
// but may leave it unsure of a start that is due now. It then tries again with more caution.
const (
	// A lot with no blockage is cut once it has taken this many reservations, and as many as were planned in full.
	cutEvery = 128
	// A shared blockage is looked for among up to fewLots.
	fewLots = 16

	// A walk is first narrowed to up to fewEntries. If more could matter, it goes on for
	// firstLeg of work, and then twice that, and so on. Ranking an entry is taken as rankWork.
	fewEntries = 32
	firstLeg   = 1024
	rankWork   = 32
	// It is not narrowed if that means looking at over mostLooks entries that are not contenders.
	mostLooks = 1 << 15
)

// pruning is what a pass keeps in order to cut its plan short.
type pruning struct {
	// caution is the most that a wanted lot has. The first cutoffs came after cutAfter visits.
	caution  uint8
	cutAfter int
	style    style
	// lots is empty until the pass is past the front.
	lots []lotPlan
	all  []int32
	// active has every family in the queue. No contender fits now of a family that is before
	// prospects[next] or is not among them, or if it does, that is for another pass.
	active    []*family
	prospects []prospect
	next      int
	// prospectOf gives the position of each active family among the prospects, or -1.
	prospectOf []int32
	// leg is the work between tries at narrowing the walk.
	leg   int
	items []*fairshare.Item[*Entry]
}

// A style is a way to choose cutoffs.
type style int

const (
	// atSharedBlockages makes no entry a risk.
	atSharedBlockages style = iota
	// byLot cuts each lot as early as it can. It suits entries that are tied to one lot.
	byLot
	// whereDense cuts all lots at about one time. Entries that span lots are then sure of any gap before it.
	whereDense
)

// A prospect is a family that may have a contender that fits now. None with under smallest nodes does.
type prospect struct {
	*family
	smallest int32
	// counted is set while it keeps its lots open.
	counted bool
}

type lotPlan struct {
	// The lot is cut no earlier than exactTo, for an ask's sake, and unless that is at a blockage,
	// no earlier than wantedTo.
	exactTo, wantedTo int64
	wanted            bool
	// open counts the prospects, asks and holds that may yet start on the lot.
	open int32
	// latest is the latest start of the count of reservations since the lot was last cut.
	count  int
	latest int64
}

// reset has prospects for the families that can use a lot in focus, or for all if that is nil.
func (r *pruning) reset(x *index, focus []bool) {
	r.caution, r.lots, r.prospects, r.next, r.leg = 0, r.lots[:0], r.prospects[:0], 0, firstLeg
	r.active = append(r.active[:0], x.active...)
	r.prospectOf = slices.Grow(r.prospectOf[:0], len(x.families))[:len(x.families)]
	for _, f := range r.active {
		r.prospectOf[f.number] = -1
		if f.inFocus(focus) {
			r.prospectOf[f.number], r.prospects = int32(len(r.prospects)), append(r.prospects, prospect{family: f})
		}
	}
}

func (f *family) inFocus(focus []bool) bool {
	return focus == nil || slices.ContainsFunc(f.lots, func(lot int32) bool { return focus[lot] })
}

// anyFitsNow reports whether any contender has room now. Room only shrinks, so it never
// looks again at one that had none.
func (p *pass) anyFitsNow() bool {
	for r := &p.pruning; r.next < len(r.prospects); r.next++ {
		if p.fitsNow(&r.prospects[r.next]) != nil {
			return true
		}
	}
	return false
}

// fitsNow returns a family's smallest shape with a contender that may fit now, or nil.
func (p *pass) fitsNow(h *prospect) (found *shape) {
	if p.borrows(h.family) {
		p.asBorrower(func() { found = p.fitsNow(h) })
		return found
	}
	f, smallest := h.family, &h.smallest
	tooLong := int64(plan.Never)
	for _, s := range f.shapes[f.shapeFrom(*smallest):] {
		*smallest = s.nodes
		length := p.shortest(s)
		if length >= tooLong {
			continue
		}
		p.work += lookWork * f.breadth()
		switch {
		case p.line.Fits(s.needs, p.now, length) && !p.vetoes.forbid(f, s.nodes, p.now+length):
			return s
		case !f.single:
		case !p.line.Fits(s.needs, p.now, 1):
			tooLong = 0
		default:
			tooLong = length
		}
	}
	*smallest++
	return nil
}

// takeStock finds the lots on which something may yet start, and how cautious that makes the pass.
func (p *pass) takeStock() {
	r := &p.pruning
	r.all = r.all[:0]
	for lot := range p.planner.capacity {
		r.all, r.lots = append(r.all, int32(lot)), append(r.lots, lotPlan{exactTo: p.now, wantedTo: p.now})
	}
	want := func(f *family, from, length int64) {
		for _, lot := range f.lots {
			l := &r.lots[lot]
			l.open++
			l.wanted, l.exactTo, l.wantedTo = true, max(l.exactTo, from), max(l.wantedTo, from+length)
		}
	}
	for _, pt := range p.planner.parts.asks {
		if p.stateOf(pt) == asked {
			want(pt.family, p.askedUpTo(pt), pt.Length)
		}
	}
	for i := r.next; i < len(r.prospects); i++ {
		if s := p.fitsNow(&r.prospects[i]); s != nil {
			r.prospects[i].counted = true
			want(r.prospects[i].family, p.now, p.shortest(s))
		}
	}
	for _, h := range p.movers {
		want(h.part.family, p.now, 0)
	}
	r.caution = *p.planner.pace.retryOf(p.scope)
	for lot, c := range p.planner.pace.caution {
		if r.lots[lot].wanted {
			r.caution = max(r.caution, c.degree)
		}
	}
}

// cutIfDue makes the first cutoffs, once the pass has been cautious for long enough, or
// there is a blockage that all lots share. No entry is a risk behind that.
func (p *pass) cutIfDue() {
	r, from := &p.pruning, p.now
	if len(r.lots) == 0 {
		p.takeStock()
	}
	shared := cutoff{at: plan.Never}
	if len(r.all) <= fewLots {
		for _, l := range r.lots {
			from = max(from, l.exactTo)
		}
		if blockage := p.blockage(r.all, from, plan.Never); blockage != plan.Never {
			shared = cutoff{blockage + 1, true}
		}
	}
	due := len(p.trail) >= plannedInFull(r.caution)
	if !due && shared.at == plan.Never {
		return
	}
	r.cutAfter, r.style = len(p.trail), atSharedBlockages
	for range r.all {
		p.cutoffs = append(p.cutoffs, shared)
	}
	switch dense, spanning := p.denseUntil(); {
	case !due || r.caution > 0 && shared.at != plan.Never:
	case r.caution > 0 && spanning:
		r.style = whereDense
		for _, lot := range r.all {
			at := max(dense, r.lots[lot].wantedTo)
			if !p.cutAtBlockage(lot, at, at+(at-p.now)) {
				p.lower(lot, cutoff{at: at})
			}
		}
	default:
		r.style = byLot
		for _, lot := range r.all {
			p.closeIfUnwanted(lot)
			p.cutAtBlockage(lot, p.now, plan.Never)
		}
	}
	p.narrow(fewEntries)
}

// denseUntil reports whether many of the latest entries could use several lots. If so, it returns
// the median of their starts, before which few of the later ones will find room on any lot.
func (p *pass) denseUntil() (at int64, spanning bool) {
	latest := p.trail[len(p.trail)-min(len(p.trail)/2, 256):]
	var starts []int64
	for _, v := range latest {
		if v.at > p.now && v.from == 0 && len(v.entry.family.lots) > 1 {
			starts = append(starts, v.at)
		}
	}
	if len(starts) <= len(latest)/16 {
		return 0, false
	}
	slices.Sort(starts)
	return starts[len(starts)/2], true
}

func (p *pass) closeIfUnwanted(lot int32) {
	if p.pruning.lots[lot].open == 0 && p.pruning.style == byLot {
		p.lower(lot, cutoff{at: p.now})
	}
}

// dropProspect lets go of a family's lots once none of its contenders fits now.
func (p *pass) dropProspect(h *prospect) {
	if !h.counted || p.fitsNow(h) != nil {
		return
	}
	h.counted = false
	for _, lot := range h.lots {
		p.pruning.lots[lot].open--
		p.closeIfUnwanted(lot)
	}
}

// pruneAfter makes the cutoffs that a new reservation allows.
func (p *pass) pruneAfter(f *family, s Span) {
	r := &p.pruning
	if r.style == atSharedBlockages {
		p.cutAtSharedBlockage(s.From, s.Until)
	}
	if r.style != byLot {
		return
	}
	if i := r.prospectOf[f.number]; i >= 0 {
		p.dropProspect(&r.prospects[i])
	}
	for lot, n := range s.Take {
		l := &r.lots[lot]
		if n == 0 {
			continue
		}
		p.cutAtBlockage(int32(lot), s.From, s.Until)
		l.count, l.latest = l.count+1, max(l.latest, s.From)
		if l.count < cutEvery+r.cutAfter {
			continue
		}
		// The plan is dense well before its latest start, so few entries begin there.
		if !p.cutAtBlockage(int32(lot), p.now+(l.latest-p.now)/2, l.latest+1) {
			p.lower(int32(lot), cutoff{at: max(l.latest, l.wantedTo)})
		}
		l.count, l.latest = 0, 0
	}
}

func (p *pass) cutAtBlockage(lot int32, from, until int64) bool {
	blockage := p.blockage(p.pruning.all[lot:lot+1], max(from, p.pruning.lots[lot].exactTo), min(until, p.cutoffs[lot].at))
	if blockage != plan.Never {
		p.lower(lot, cutoff{blockage + 1, true})
	}
	return blockage != plan.Never
}

func (p *pass) cutAtSharedBlockage(from, until int64) {
	r := &p.pruning
	for _, l := range r.lots {
		from = max(from, l.exactTo)
	}
	if blockage := p.blockage(r.all, from, min(until, p.cutoffs[0].at)); blockage != plan.Never {
		for _, lot := range r.all {
			p.lower(lot, cutoff{blockage + 1, true})
		}
	}
}

// lastStart is the latest start of e that comes before a cutoff. It tells the skip table what the
// cutoffs rule out for e's family.
func (p *pass) lastStart(f *family) int64 {
	cut, blockages := p.lastCutoff(f)
	switch {
	case cut == plan.Never:
		return p.limit()
	case cut <= p.now:
		p.skips.limit(f, 1, 0)
	case blockages && (len(f.lots) == 1 || p.pruning.style == atSharedBlockages):
		p.skips.limit(f, 1, cut-p.now)
	}
	return cut - 1
}

// narrow has the walk go straight to the entries that can start before the cutoffs, if there are
// no more than most. Either way, the skip table learns of all the shapes that cannot.
func (p *pass) narrow(most int) {
	r := &p.pruning
	r.items = r.items[:0]
	for i := range r.prospects {
		p.dropProspect(&r.prospects[i])
	}
	var last int64
	for _, f := range r.active {
		lastStart := p.lastStart(f)
		last = max(last, lastStart)
		if lastStart >= p.now && len(r.items) <= most {
			p.gather(f, lastStart, most)
		}
	}
	looks := 0
	for _, o := range p.planner.index.others {
		if o.from > last {
			continue
		}
		looks++
		if len(r.items) > most || looks > mostLooks {
			break
		}
		if e := o.entry; e.Length <= p.skips.longest[e.Kind] && (e.part == nil || e.part.mayMatter(p.now)) {
			r.items = append(r.items, &e.Item)
		}
	}
	p.work += len(p.planner.index.others)/8 + looks
	if len(r.items) <= most && looks <= mostLooks && p.walk.Narrow(r.items, most*rankWork*4) {
		p.walk.PauseAt = 0
		return
	}
	p.walk.PauseAt = p.walk.Work + r.leg
	r.leg *= 2
}

// gather adds a family's contenders that may start by last to the items, until those are more than most.
func (p *pass) gather(f *family, last int64, most int) {
	if p.borrows(f) {
		p.asBorrower(func() { p.gather(f, last, most) })
		return
	}
	r := &p.pruning
	longest := int64(plan.Never)
	for _, s := range f.shapes {
		longest = min(longest, p.skips.sizes(f, s.nodes)[0])
		for _, b := range s.bands {
			if b.shortest > longest {
				break
			}
			if _, ok := p.line.Find(s.needs, p.now, last, b.shortest); !ok && !p.loans.serve(f) {
				if f.single {
					longest = b.shortest - 1
					p.skips.limit(f, s.nodes, longest)
				}
				break
			}
			for _, e := range b.entries {
				r.items = append(r.items, &e.Item)
				if len(r.items) > most {
					return
				}
			}
		}
	}
}
