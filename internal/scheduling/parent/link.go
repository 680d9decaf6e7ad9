package parent

import (
	"maps"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
)

// A link is the parent's side of one child.
//
// While it is open, the child has been sent a Release for every attempt that it
// knows and that is not some live workflow's current one.
type link struct {
	cluster *site.Cluster
	// index is its place among the links.
	index int
	// open lasts from a session's inventory to its end, which was at closedAt.
	open     bool
	closedAt core.Time
	// session counts the inventories.
	session uint64
	// expected is until when clients wait for the closed link to open, because
	// this leader or the child's is new.
	expected core.Time
	// settled is until when they wait for the open link's child to hear its agents.
	settled core.Time
	// parts holds the live workflows' parts on this cluster, by job.
	parts map[uint64]*part
	// ways holds all those of the workflows that have a choice, whether or not they are chosen.
	ways map[uint64][]*part
	// traits is nil unless the child has said how it differs from Tutti's own.
	traits   *wire.Traits
	reserved reserved
	// keysAfter is that of the last question about keys.
	keysAfter uint64
	aims      aims
	// unaiming takes those back from the partners of a closed link.
	unaiming timers.Timer
	// front has its first waiting workflows in order of rank, and some that have since left.
	front []uint64
	// workflows has every live one that may use this cluster.
	workflows idSet
	// lastHold ends the chain of holds sent to this child. All up to lastGone have left the parent.
	lastHold, lastGone *sentHold
	// changes is scratch for the search for a common start.
	changes []change
	// offers are in the order of their quotes.
	offers []offer
	// lastSerial is that of the latest quote that had one.
	lastSerial uint64
	// stalled holds the jobs that wait for this child's clock to be in step.
	stalled    map[uint64]bool
	clockCheck timers.Timer
	// strayedAt is since when this session has seen the clock out of step, or zero.
	strayedAt core.Time
	// search is the parent's, if it has one.
	search *search
	// restoredAlone is as in its last inventory.
	restoredAlone bool
	parting       parting
}

func (g *registry) link(group int) *link {
	if core.Remote(group) {
		return g.remoteLink(group)
	}
	return g.links[group-1]
}

func (g *registry) send(l *link, msg *wire.ToChild) { l.carry(g.env.Send, msg) }

// A sender is the environment's Send or Advise.
type sender func(core.Peer, *wire.Message)

func (l *link) carry(send sender, msg *wire.ToChild) {
	if l.open {
		send(l.peer(), &wire.Message{Body: &wire.Message_ToChild{ToChild: msg}})
	}
}

// Connected expects the child's inventory, which will open the link.
func (p *Parent) Connected(peer core.Peer) {
	if !p.partners.Connected(peer) {
		p.expect(p.link(peer.Group))
	}
}

func (p *Parent) expect(l *link) {
	l.expected = p.env.Now().Add(openingTime)
	p.timers.Set(&timers.Timer{}, l.expected, p.unpark)
}

// Disconnected closes a link.
func (p *Parent) Disconnected(peer core.Peer) {
	if !p.partners.Disconnected(peer) {
		p.lose(p.link(peer.Group))
	}
}

func (p *Parent) lose(l *link) {
	if !l.open {
		return
	}
	l.open, l.closedAt = false, core.LostSince(p.env, l.peer())
	p.endWalk(l)
	p.running.reviewAllEpilogs()
	p.agreeing.aimWithout(l)
	for _, id := range p.activeOn(l) {
		w := p.live[id]
		p.agreeing.dropRound(w)
		w.standsBack = false // Its withdrawal may be lost, and the next session queues it again.
		p.wake(w)
	}
}

// Receive takes a child's message.
func (p *Parent) Receive(peer core.Peer, msg *wire.Message) {
	if m := p.partners.Receive(peer, msg); m != nil {
		p.hear(p.link(peer.Group), m)
	}
}

func (p *Parent) hear(l *link, m *wire.ToParent) {
	switch body := m.GetBody().(type) {
	case *wire.ToParent_Inventory:
		p.reconcile(l, body.Inventory)
	case *wire.ToParent_Lacks:
		p.takeLacks(l, body.Lacks)
	case *wire.ToParent_EpilogDebts:
		p.running.hearEpilogDebts(l, body.EpilogDebts)
	case *wire.ToParent_Copied:
		p.staging.queue.Hear(l.cluster.Name, body.Copied)
	case *wire.ToParent_Traits:
		l.traits = body.Traits
	case *wire.ToParent_Quote:
		p.agreeing.quoted(l, body.Quote)
	case *wire.ToParent_Estimates:
		p.agreeing.estimated(l, body.Estimates)
	case *wire.ToParent_Nudge:
		p.agreeing.takeNudge(l, body.Nudge)
	case *wire.ToParent_Survey:
		l.aims.heard = max(l.aims.heard, body.Survey.Heard)
		p.agreeing.noteFront(l, body.Survey.Front)
		p.agreeing.inbound.add(l, body.Survey)
	case *wire.ToParent_Held:
		p.agreeing.held(l, body.Held)
	case *wire.ToParent_Report:
		if kept := p.keepBack(l, body.Report); !kept {
			p.reported(l, body.Report)
		}
	case *wire.ToParent_JobNews:
		p.hearOfRestores(l, body.JobNews)
		p.lobby.Receive(l.cluster.Group, body.JobNews)
	}
}

// find returns a live workflow and its part on l, or nils.
func (g *registry) find(l *link, job uint64) (*workflow, *part) {
	if pt := l.parts[job]; pt != nil {
		return g.live[job], pt
	}
	return nil, nil
}

func (p *Parent) reported(l *link, report *wire.Report) {
	p.running.chargeStageIns(l, report)
	w, pt := p.find(l, report.Job)
	if w == nil || w.row.Attempt != report.Attempt {
		p.running.hearOfStart(report)
		p.running.followStopOrder(l, report, false)
		if report.Phase == wire.Phase_PHASE_ENDED {
			p.running.closeAttempt(l, report)
		}
		return
	}
	wasSilent := pt.silent()
	pt.report = report
	// A later hold's answer may have overtaken the report.
	if report.Tentative == 0 || report.Tentative > pt.tentative {
		pt.tentative = report.Tentative
	}
	// A child that is ready again has changed leader or agents, and lacks the go.
	if pt.sent == orderedGo && pt.ready() {
		pt.sent = noOrder
	}
	if !wasSilent {
		p.wake(w)
		return
	}
	// The news may be old, so no call may be answered before it has been acted on.
	p.step(w)
	if len(p.parked) > 0 {
		p.timers.Set(&p.unparking, p.env.Now(), p.unpark)
	}
}

// closedLink returns the first closed link that the parts need, or nil.
func closedLink(parts []*part) *link {
	for _, pt := range parts {
		if !pt.link.open && pt.needsLink() {
			return pt.link
		}
	}
	return nil
}

// strayClock returns the first of w's links whose clock is not in step, or nil.
func (g *registry) strayClock(w *workflow) *link {
	for _, pt := range w.parts {
		if !g.env.InStep(pt.link.cluster.Group) && pt.needsLink() {
			return pt.link
		}
	}
	return nil
}

// inStep reports whether all of w's links are in step.
func (g *registry) inStep(w *workflow) bool {
	return w.every(func(pt *part) bool { return g.linkInStep(w, pt.link) })
}

// reachable reports whether a round may begin with some parts of w.
func (g *registry) reachable(w *workflow, parts []*part) bool {
	return every(parts, func(pt *part) bool { return g.linkInStep(w, pt.link) && pt.reconciled() })
}

// linkInStep reports whether a child can be reached, and agrees with the parent
// on the time. If not, w is woken when that may have changed.
func (g *registry) linkInStep(w *workflow, l *link) bool {
	if !l.open || g.env.InStep(l.cluster.Group) {
		return l.open
	}
	if l.stalled == nil {
		l.stalled = map[uint64]bool{}
		g.recheckClockSoon(l)
	}
	l.stalled[w.id] = true
	return false
}

func (g *registry) recheckClockSoon(l *link) {
	g.timers.Set(&l.clockCheck, g.env.Now().Add(clockPeriod), func() { g.driver.recheckClock(l) })
}

func (p *Parent) recheckClock(l *link) {
	if l.open && !p.env.InStep(l.cluster.Group) {
		p.recheckClockSoon(l)
		return
	}
	for _, id := range slices.Sorted(maps.Keys(l.stalled)) {
		if w := p.live[id]; w != nil {
			p.agreeing.aim(w)
			p.wake(w)
		}
	}
	l.stalled = nil
}

func (l *link) outOfReach() string {
	return "cluster " + l.cluster.Name + " is out of reach of the parent scheduler"
}

func (l *link) outOfStep() string {
	return "the clock of cluster " + l.cluster.Name + " is not in step with the parent's"
}
