package planner

import (
	"container/list"
	"math"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/plan"
)

// A partState says what the parent has heard of a part's turn.
type partState int

const (
	// watching nudges when asking is worthwhile.
	watching partState = iota
	// offered has just nudged, and keeps its start for the parent to ask about.
	offered
	// asked awaits a quote.
	asked
	// pinned has been quoted, and keeps the quoted start for the Hold.
	pinned
	// deferred has just been put off. It is like watching but does not nudge yet,
	// which bounds how often a workflow is asked about.
	deferred
	// awaitingPartners has had its turn, and waits for its partners to have theirs.
	awaitingPartners
	// resting is like awaitingPartners, but goes back to watching after a while.
	resting
)

// keepsStart reports whether a part keeps a start for the parent to decide on.
func (s partState) keepsStart() bool { return s == offered || s == pinned }

// inLine reports whether a part that has no hold is waiting for this cluster, and not for others.
func (s partState) inLine() bool { return s == watching || s == deferred || s == offered }

const (
	// keepFor is how long an offered or pinned part waits for the parent.
	keepFor = time.Second
	// apartRest is how long a part rests when the quotes had no start in common.
	apartRest = 30 * time.Second
	// A part is wide if it needs 1/wideDivisor of the nodes that can serve it. Only then does it
	// count as work ahead of others before its turn.
	wideDivisor = 64
)

// parts are the workflows in the queue.
type parts struct {
	byJob map[uint64]*part
	// byMention has them in order of session, and withdrawal is set while stale ones wait for a batch.
	byMention  list.List
	withdrawal timers.Timer
	// asks await a pass, and pinned parts await the parent's decision.
	asks, pinned []*part
	// bookings are the booked parts, with holds or without.
	bookings []*part
	// bookingPlans are made one at a time, and the first has begun.
	bookingPlans []bookingPlan
	// quotes counts the quotes whose turn had come, and session the parent's sessions.
	quotes, session uint64
	linked          bool
	// lapsed is set from when waiting parts' offers have been kept in vain for keepFor, until a whole pass has ended.
	// They have been declined one after another from declinedAt on, unless that is zero.
	lapsed     bool
	declinedAt core.Time
	// heard numbers this session's latest aims, which belong to wave.
	heard uint64
	wave  *wave
	// takes has the lots that the last survey gave each waiting part that gave way, and has a choice of them.
	takes map[uint64][]int32
	// alternatives has those of each workflow that has any. foundAt is when one last had a long pass's quote.
	alternatives map[uint64][]*part
	foundAt      int64
	allowance    allowance
	unsaved      unsaved
	remnants     map[uint64]remnant
}

// A part is a workflow's place in this cluster's queue. It keeps that place with
// its hold, until the hold is armed.
type part struct {
	Entry
	spec  *wire.Part
	wide  bool
	hold  *Hold
	state partState
	timer timers.Timer
	// lapse takes a booked part out of the queue once its start has passed.
	lapse *timers.Timer
	// underCap is set if its owner has a cap on nodes. It never changes.
	underCap bool
	// asHeld is what it held, if it has lost a hold. It never changes.
	asHeld []plan.Need
	// session is the parent's session that last mentioned the part.
	session uint64
	mention *list.Element
	// survey numbers the latest that has told of it.
	survey uint64
	told   toldOfPart

	// apart is set once quotes have had no start in common. A gap within the
	// horizon has then proved too little, and is no longer worth a nudge.
	apart bool
	// presumed is set while the part is queued only in case its workflow is requeued.
	presumed bool
	// slipsUntil is how far its joint start may slip, while a partner awaits absent nodes.
	slipsUntil int64
	// barredUntil is how long a cap, or a lack of nodes, keeps it from starting on another cluster.
	barredUntil int64
	// noJoint is set if the parent has said that its workflow has no joint start.
	noJoint bool
	// aimed is set while the parent has given it a joint start, and aimedFar while that is distant on all its clusters.
	aimed, aimedFar bool
	former          formerAim
	// Until roughUntil that may turn out to be any later one, so no lower part is quoted its nodes for later.
	roughUntil core.Time
	// saved is set while the host keeps it for the next leader, and reaimed while that is with an earlier joint start.
	saved, reaimed bool
	// reach is from its aim, and allowed is what it takes of the allowance.
	reach, allowed int64

	ask *wire.Ask
	// found is a quote that a long pass made when it nudged, for an ask that no short one reaches.
	found *foundQuote
	// firm stops ordinary jobs from starting while the part is pinned.
	firm bool
	// inRoom is a tenant's pin, of which no pass knows.
	inRoom []Span
	// partnersFrom is a tenant's joint start, plan.Never if it has none, or zero if the parent has not said.
	partnersFrom int64
	pin          []Span
	// view is the plan at the part's rank when it was quoted, if the part has a
	// choice of classes, may keep a spare, or was quoted over lower holds. Those are not in it.
	view *plan.Timeline
	// overbooks is set if its hold was given others' room when it was last described.
	overbooks bool
}

func (p *Planner) newPart(spec *wire.Part) *part {
	limit := time.Duration(spec.Limit)
	pt := &part{spec: spec}
	pt.part, pt.ID, pt.Priority, pt.Submitted = pt, spec.Job, spec.Priority, core.Time(spec.Submitted)
	pt.Describe(p.cluster, spec.Pieces, core.Time(spec.Begin-pt.Lead()), limit, time.Duration(spec.Slack)+core.HoldLength(limit))
	if padding := p.paddingFor(pt); padding > 0 {
		pt.Pad(padding)
		p.keepPadding(pt)
	}
	pt.AllowGrace(time.Duration(spec.Grace))
	pt.Fenced = spec.Fenced && spec.CandidateOf == 0 && spec.Reservation == ""
	p.Own(&pt.Entry, spec.Account, spec.User)
	pt.asHeld, pt.underCap = p.needsAsHeld(pt), p.quotas.of(pt.Owner) != nil
	var fraction float64
	for _, need := range pt.Needs {
		eligible := 0
		for _, class := range need.Classes {
			eligible += p.cluster.Classes[class].Count
		}
		fraction += float64(need.Nodes) / float64(eligible)
	}
	pt.wide = fraction*wideDivisor >= 1 || spec.AtOnce
	return pt
}

// refile tells passes when they may skip the part.
func (p *Planner) refile(pt *part) {
	if pt.isTenant() {
		p.refileTenant(pt)
		return
	}
	kind, from := pt.family.kindOf(pt.Nodes), pt.NotBefore
	// A narrowed pass may leave out any contender.
	neverLeftOut := pt.saved && p.LacksParts() || p.lingers(pt)
	switch {
	case pt.capped():
		kind, from = kindCapped, plan.Never
	case pt.hold != nil && pt.hold.isFixed() && pt.state == watching && !neverLeftOut:
		kind, from = kindFixed, plan.Never
	case pt.hold != nil || pt.state == asked || pt.state == pinned || neverLeftOut:
		kind, from = kindVisited, math.MinInt64
	case pt.state.inLine():
	case pt.former.until != 0 && pt.former.stands(int64(p.env.Now())):
		from = max(from, min(pt.From, pt.former.from))
	case pt.From == plan.Never:
		kind, from = kindIdle, plan.Never
	default:
		from = max(from, pt.From)
	}
	if pt.Fenced && !pt.capped() {
		kind = kindVisited
	}
	pt.SetKind(kind)
	p.retract(&pt.Entry)
	if pt.state == watching && pt.hold == nil && !neverLeftOut {
		p.offer(&pt.Entry)
	} else {
		p.index.fileOther(&pt.Entry, from)
	}
}

// mayMatter is false for a part that has its room already, and wants no more.
func (pt *part) mayMatter(now int64) bool {
	return pt.hold == nil || pt.state == asked || pt.claimsRoom(now) || pt.hold.hopes(now)
}

// partFor returns a workflow's part, and queues it if it is new.
func (p *Planner) partFor(spec *wire.Part) *part {
	pt := p.parts.byJob[spec.Job]
	if pt != nil && pt.hold == nil && (!pt.describes(spec) || pt.padding != p.paddingFor(pt)) {
		p.removePart(pt)
		pt = nil
	}
	if pt == nil {
		pt = p.newPart(spec)
		p.parts.byJob[pt.ID], pt.mention = pt, p.parts.byMention.PushBack(pt)
		p.enlist(pt)
		p.Add(&pt.Entry)
		if p.lingers(pt) || pt.isTenant() {
			p.refile(pt)
		}
	}
	p.parts.byMention.MoveToBack(pt.mention)
	pt.session, pt.presumed = p.parts.session, false
	return pt
}

func (p *Planner) removePart(pt *part) {
	if job := pt.ID; pt.Fenced { // This leader may not have seen the loss.
		p.ExpectRerun(job, p.env.Now(), func() *Entry { return p.Part(job) })
	}
	pt.reach = 0
	delete(p.parts.takes, pt.ID)
	p.unsavePart(pt)
	p.become(pt, awaitingPartners)
	p.Remove(&pt.Entry)
	p.parts.asks, pt.ask = slices.DeleteFunc(p.parts.asks, func(other *part) bool { return other == pt }), nil
	delete(p.parts.byJob, pt.ID)
	p.parts.byMention.Remove(pt.mention)
	p.delist(pt)
}

// become changes a part's state, and drops whatever the old state kept.
func (p *Planner) become(pt *part, state partState) {
	p.timers.Stop(&pt.timer)
	if pt.state == pinned {
		p.parts.pinned = slices.DeleteFunc(p.parts.pinned, func(other *part) bool { return other == pt })
		pt.pin, pt.view, pt.firm = nil, nil, false
	}
	pt.state = state
	p.parts.allowance.count(pt)
	p.refile(pt)
	switch state {
	case pinned:
		p.parts.pinned = append(p.parts.pinned, pt)
		fallthrough
	case offered:
		p.becomeAfter(pt, keepFor, awaitingPartners)
	case deferred:
		p.becomeAfter(pt, keepFor-stagger(pt.ID, p.env.Now()), watching)
	}
}

// stagger returns up to a quarter of keepFor. Two workflows that were each put off by the other's quoted start must not ask together again.
func stagger(job uint64, now core.Time) time.Duration {
	const golden = 0x9e3779b97f4a7c15
	return keepFor / 4 / 256 * time.Duration((job^uint64(now))*golden>>56)
}

func (p *Planner) becomeAfter(pt *part, d time.Duration, state partState) {
	p.timers.Set(&pt.timer, p.env.Now().Add(d), func() {
		p.parts.lapsed = p.parts.lapsed || pt.state == offered && pt.hold == nil
		if pt.state.keepsStart() {
			p.ReplanFor(&pt.Entry)
		}
		p.become(pt, state)
		p.recount(pt)
		p.ReplanSoon()
	})
}

// setHold attaches a hold to a part, or detaches it.
func (p *Planner) setHold(pt *part, h *Hold) {
	p.unsavePart(pt)
	pt.Dequeue()
	pt.hold, pt.Held = h, h != nil
	p.seat(&pt.Entry)
	pt.Enqueue()
	delete(p.parts.takes, pt.ID)
	p.tellAgain(pt)
	p.weighDeferral(&pt.Entry)
	p.become(pt, offered)
}

// offerTurn has a part keep its start for the parent, and says so.
func (p *Planner) offerTurn(pt *part) {
	p.become(pt, offered)
	p.nudge(pt)
}

func (p *Planner) nudge(pt *part) {
	nudge := &wire.Nudge{Job: pt.ID, Keeps: pt.state == offered}
	if pt.hold != nil {
		nudge.Revision = pt.hold.Row.Committed.Revision
	}
	p.host.Nudge(nudge)
}
