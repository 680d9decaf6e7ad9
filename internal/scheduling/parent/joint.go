package parent

import (
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
)

// A waiting workflow's joint start is the first instant in all its parts' openings. Each
// child reserves its part from then on, so that lower jobs leave it room and none idles nodes
// for a start that its partners cannot make.

// quoteLife is how long after its estimate a quote stands for a part's openings.
const quoteLife = time.Minute

// openings are when a part could start, as in wire.Openings.
type openings struct {
	// overhead bounds the part's lead, by its last quote.
	overhead time.Duration
	edges    []int64
	// From expires on, the edges say nothing. It is zero if they are not known.
	expires                 core.Time
	slipsUntil, barredUntil int64
	// tier is zero until a survey has told of it.
	tier    int64
	distant bool
	// rough is set while a rough estimate stands for them.
	rough bool
}

// An aim is what a child is told of a waiting workflow.
type aim struct {
	start                   core.Time
	tier                    int64
	slipsUntil, barredUntil int64
	reach                   time.Duration
	distant, rough          bool
}

// imminent is how near a joint start must be to count as now. Telling the children of each
// step that it then takes would only lead to another survey.
const imminent = core.ArmAhead + core.Slack + 3*time.Second

func (a aim) differs(told aim, now core.Time) bool {
	moved := a.start != told.start && (told.start == 0 || max(a.start, told.start) > now.Add(imminent))
	return moved || a.slipsUntil != told.slipsUntil || a.barredUntil != told.barredUntil || a.reach != told.reach || a.tier != told.tier ||
		a.distant != told.distant || a.rough != told.rough
}

// surveyed takes a child's openings.
func (n *negotiator) surveyed(l *link, parts []*wire.Openings) {
	var told []*workflow
	for _, o := range parts {
		w, pt := n.findWay(l, o.Job)
		if o.Held {
			n.followHope(w, pt, o)
			continue
		}
		if w == nil || !w.eligible() || w.row.Stage == rows.ParentProgress_STAGE_STARTED && pt.runsOn() {
			// A child queues a part again by itself when an attempt fails, which may cross its end.
			n.withdraw(l, o.Job)
			continue
		}
		if !w.committed() || pt.candidate.GetJob() == o.Job {
			n.order.stale = n.order.stale || !pt.ranked()
			if !o.Unreached {
				pt.openings = openings{edges: o.Edges, expires: core.Never, slipsUntil: o.SlipsUntil, barredUntil: o.BarredUntil, distant: o.Distant, overhead: pt.openings.overhead}
			}
			pt.openings.tier, told = o.Tier, append(told, w)
		}
	}
	n.reorder()
	for _, w := range told {
		n.aim(w)
	}
}

// runsOn reports whether all of the part's pieces are known to be running still.
func (pt *part) runsOn() bool {
	return !pt.ended() && !pt.silent() && !slices.ContainsFunc(pt.report.GetPieces(), func(run *wire.RunStatus) bool { return run.Outcome != 0 })
}

// aimByQuotes has a round's quotes stand for the openings that no survey has given yet.
func (n *negotiator) aimByQuotes(w *workflow, bids []bid) {
	aimTenant(w, bids)
	for _, b := range bids {
		b.part.openings.overhead = b.part.link.holdLength(time.Duration(b.quote.Overhead))
		if o := &b.part.openings; o.expires != core.Never && !b.quote.Surveyed {
			o.edges, o.expires = nil, max(core.Time(b.quote.Estimate), n.env.Now()).Add(quoteLife)
			o.rough = b.quote.Serial == 0 && b.part.link.traits == nil
			if b.quote.Estimate != 0 {
				o.edges, o.slipsUntil = []int64{soonest(b.quote)}, b.quote.Hope.GetUntil()
			}
		}
	}
	// It counts at once on each cluster that has come to the part, even if it rests on another's rough estimate.
	first := every(bids, func(b bid) bool { return b.part.aim.start == 0 })
	n.aim(w)
	for _, b := range bids {
		if start := b.part.aim.start; first && start != 0 && start != core.Never && b.quote.Serial != 0 && b.part.link.traits == nil {
			n.recordAim(b)
		}
	}
}

// aim tells the children of a change to w's joint start.
func (n *negotiator) aim(w *workflow) {
	if w.menu != nil {
		n.wake(w) // Another combination may now be the best.
	}
	start, known := n.jointStart(w.parts)
	if !known || w.ordinary() || w.isTenant() || w.committed() || !w.eligible() || n.live[w.id] != w {
		return
	}
	a := aim{start: start, tier: n.tierOf(w), distant: start != core.Never}
	reach, longest := n.reachOf(w), time.Duration(0)
	var barred int64
	for _, pt := range w.parts {
		barred = max(barred, pt.openings.barredUntil)
		a.slipsUntil, a.distant = max(a.slipsUntil, pt.openings.slipsUntil), a.distant && pt.openings.distant
		longest, a.rough = max(longest, pt.openings.overhead), a.rough || pt.openings.rough
	}
	if start == core.Never {
		n.inStep(w) // If a clock is to blame, no survey will tell of its return.
	}
	for _, pt := range w.parts {
		a.reach = max(reach, n.reachPast(w, longest-pt.openings.overhead))
		if a.barredUntil = 0; barred-int64(time.Minute) > pt.openings.barredUntil {
			a.barredUntil = barred
		}
		if pt.link.open && pt.reconciled() && a.differs(pt.aim, n.env.Now()) {
			aims := &pt.link.aims
			pt.aim, aims.pressing = a, aims.pressing || !a.distant || a.tier != pt.aim.tier
			aims.unsent = append(aims.unsent, &wire.Aim{
				Job: w.id, Start: int64(a.start), Tier: a.tier, SlipsUntil: a.slipsUntil, Reach: int64(a.reach), Distant: a.distant, Rough: a.rough, BarredUntil: a.barredUntil,
			})
		}
	}
}

// jointStart returns core.Never for a workflow that cannot start as things are.
func (n *negotiator) jointStart(parts []*part) (start core.Time, known bool) {
	return n.firstInAll(parts, func(pt *part) *openings { return &pt.openings })
}

// firstInAll is jointStart for any openings of the parts.
func (n *negotiator) firstInAll(parts []*part, of func(*part) *openings) (start core.Time, known bool) {
	now := n.env.Now()
	known = true
	for _, pt := range parts {
		l := pt.link
		switch {
		case !l.open && now >= pt.givenUpAt():
			return core.Never, true
		case of(pt).expires == 0:
			known = false
		case now >= of(pt).expires, l.open && n.longOutOfStep(l):
			return core.Never, true
		}
	}
	// Each part in turn moves the start to its next opening, until all have let it stand.
	start = now
	for i, agreed := 0, 0; known && agreed < len(parts) && start != core.Never; i++ {
		next := of(parts[i%len(parts)]).next(start)
		if next != start {
			start, agreed = next, 0
		}
		agreed++
	}
	return start, known
}

// givenUpAt returns until when the partners of a part whose link is closed keep room for it. One that was
// submitted as the link went, and has had no answer, is waited for only as long as a change of leader takes.
func (pt *part) givenUpAt() core.Time {
	closedAt := pt.link.closedAt
	if pt.openings.expires == 0 && core.Time(pt.wire.Submitted).Add(core.StartWindow) > closedAt {
		return closedAt.Add(core.AimPatience)
	}
	return closedAt.Add(core.LinkLease)
}

// aimIfGivenUp follows a step in which no round could begin.
func (n *negotiator) aimIfGivenUp(w *workflow) {
	for _, pt := range w.parts {
		if !pt.link.open && pt.openings.expires == 0 && w.menu == nil && !w.decided() && n.reached(w, pt.givenUpAt()) {
			n.aim(w)
		}
	}
}

// longOutOfStep reports whether an open link's clock has been out of step for as long as a closed link keeps
// its partners' nodes. After a cut it is so for a moment, only because it has not been read yet.
func (n *negotiator) longOutOfStep(l *link) bool {
	if n.env.InStep(l.cluster.Group) {
		l.strayedAt = 0
		return false
	}
	if l.strayedAt == 0 {
		l.strayedAt = n.env.Now()
		n.timers.Set(&l.unaiming, l.strayedAt.Add(core.LinkLease), func() { n.aimAll(l) })
	}
	return n.env.Now() >= l.strayedAt.Add(core.LinkLease)
}

// queueAfresh follows any change by which the children drop or replace w's parts, and their joint start with them.
// A round queues them again. If none can begin yet, they must not wait for that.
func (n *negotiator) queueAfresh(w *workflow) {
	watch := w.eligible() && (n.fencedLoss(w.id) != nil || n.lingers(w) || n.epilogsMayRun(w.id) || closedLink(w.parts) != nil)
	for _, pt := range w.parts {
		pt.openings, pt.aim = openings{}, aim{}
		if watch {
			n.sendWatch(pt)
		}
	}
}

// next returns the first possible start from a time on, or core.Never.
func (o openings) next(from core.Time) core.Time {
	passed, _ := slices.BinarySearch(o.edges, int64(from)+1)
	switch {
	case passed%2 == 1:
		return from
	case passed < len(o.edges):
		return core.Time(o.edges[passed])
	}
	return core.Never
}

// always reports whether every start from now on is possible.
func (o openings) always(now core.Time) bool {
	return len(o.edges) == 1 && core.Time(o.edges[0]) <= now.Add(imminent)
}

// aimWithout has the partners of a cluster that stays out of reach stop keeping nodes for its workflows.
func (n *negotiator) aimWithout(l *link) {
	n.timers.Set(&l.unaiming, l.closedAt.Add(core.LinkLease), func() { n.aimAll(l) })
}

// aimAll does so for a link that is closed or out of step. It does not cut short the comparison that a new session begins with.
func (n *negotiator) aimAll(l *link) {
	if !l.open || !n.env.InStep(l.cluster.Group) && !slices.ContainsFunc(n.walks.line, func(w *walk) bool { return w.link == l }) {
		n.walk(l, func(id uint64) { n.aim(n.live[id]) }, func() {})
	}
}
