package hosting

import (
	"cmp"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/site"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/crossing"
)

// leastRecountGap keeps a partner from having a child list all its holds very often.
const leastRecountGap = 250 * time.Millisecond

type linkState int

const (
	closed linkState = iota
	// recounting waits for the inventory that will open it.
	recounting
	open
)

// A link joins one home to one of the site's clusters.
type link struct {
	*home
	cluster *site.Cluster
	child   *child

	state   linkState
	opening uint64
	// nextRecount is the earliest time for one, and later puts it off until then.
	nextRecount core.Time
	later       timers.Timer
	toldFront   []uint64
	// counted is set once an inventory has said what attempts the guests have.
	counted bool

	// toldFenced is what the last inventory told the home.
	toldFenced bool
	fencePoll  timers.Timer
	// guests are by their ids at home.
	guests  map[uint64]*guest
	doorway doorway
	// outbox has the orders that wait for a row to be saved, and those behind them.
	outbox []outgoing
	// unsent has the instalments of an inventory that await their turns, and the news behind them.
	unsent         []*wire.News
	nextInstalment timers.Timer
}

type outgoing struct {
	order *wire.ToChild
	// after, if it is set, must be saved first.
	after *guest
}

// takes reports whether an order belongs to the link's present opening. l may be nil.
func (l *link) takes(m *wire.Order) bool {
	return l != nil && l.state == open && l.opening == m.Opening
}

func (l *link) add(row *rows.Guest) *guest {
	g := &guest{link: l, row: row, ways: map[uint64]*way{}, attempts: map[uint32]*attempt{}, withdrawn: row.Idle, final: row.Archived && row.WrittenOff == ""}
	l.guests[row.HomeJob], l.byID[row.Id] = g, g
	g.reckon()
	return g
}

// pass sends the child an order. It waits for no disk, so that one partner's orders stay in order at the speed of advice.
func (l *link) pass(order *wire.ToChild) { l.passAfter(nil, order) }

func (l *link) passAfter(g *guest, order *wire.ToChild) {
	if l.child.up {
		l.outbox = append(l.outbox, outgoing{order, g})
		l.flush()
	}
}

func (l *link) flush() {
	for len(l.outbox) > 0 && (l.outbox[0].after == nil || l.outbox[0].after.unsaved == 0) {
		l.env.Advise(core.Peer{Group: l.cluster.Group}, &wire.Message{Body: &wire.Message_ToChild{ToChild: l.outbox[0].order}})
		l.outbox[0], l.outbox = outgoing{}, l.outbox[1:]
	}
}

func (l *link) wrap(news *wire.News) *wire.Message {
	news.Cluster, news.Opening = l.cluster.Name, l.opening
	return toPartner(&wire.ToPartner{Body: &wire.ToPartner_News{News: news}})
}

// tell sends the home some news, with the ids that it knows, once all that has been changed is saved.
func (l *link) tell(m *wire.ToParent) { l.carry(l.env.Send, l.forHome(m)) }

func (l *link) forHome(m *wire.ToParent) *wire.ToParent {
	m = crossing.Copy(l.rules, m, crossing.Conversion{Job: l.homeID})
	for _, report := range append(m.GetInventory().GetReports(), m.GetReport()) {
		if report.GetReason() != "" {
			report.Reason = whyGivenUp(report.Reason)
		}
		for _, run := range slices.Concat(report.GetPieces(), report.GetStageIns()) {
			veil(run)
			run.HostJob = l.localID(report.Job)
		}
	}
	return m
}

func (l *link) carry(send func(core.Peer, *wire.Message), m *wire.ToParent) {
	l.post(send, &wire.News{Body: &wire.News_News{News: m}})
}

func (l *link) close() {
	if l.state == open {
		l.env.Send(l.peer(), l.wrap(&wire.News{Body: &wire.News_Closed{Closed: true}}))
		l.doorway.clear()
		l.dropUnsent()
		for _, g := range sorted(l.guests) {
			g.mentioned = false
			g.reckon()
		}
	}
	l.state = closed
}

// reopen is the one way to tell a home that an order was not carried out.
func (l *link) reopen() {
	l.close()
	l.recount()
}

// recount asks for the inventory that opens a closed link, if both hops are there.
func (l *link) recount() {
	switch now := l.env.Now(); {
	case l.state != closed || !l.child.up || l.presence != present:
	case now < l.nextRecount:
		l.timers.Set(&l.later, l.nextRecount, l.recount)
	default:
		l.openings++
		l.state, l.opening, l.nextRecount = recounting, l.openings, now.Add(leastRecountGap)
		l.pass(&wire.ToChild{Body: &wire.ToChild_Recount{Recount: &wire.Recount{Id: l.opening}}})
	}
}

// takeStock follows an inventory that the child made after all of the link's orders, and opens the link if the home is there.
func (l *link) takeStock(inventory *wire.Inventory) {
	guests, own := sorted(l.guests), &wire.Inventory{Fenced: l.fenced()}
	l.doorway.clear()
	l.counted = false
	for _, g := range guests {
		clear(g.attempts)
	}
	for _, report := range inventory.Reports {
		if g := l.guestOf(report.Job); g != nil {
			g.attempts[report.Attempt] = &attempt{tentative: report.Tentative, doubt: core.Time(report.Doubt)}
			g.follow(report)
			own.Reports = append(own.Reports, report)
		}
	}
	l.counted, l.toldFenced = true, own.Fenced
	if l.presence == present {
		l.openings++
		l.state, l.opening = open, l.openings
		l.tellInventory(own)
		l.followFence()
		if traits := l.child.traits; traits != nil {
			l.tell(&wire.ToParent{Body: &wire.ToParent_Traits{Traits: traits}})
		}
		l.nudgeAll(own.Reports)
		l.toldFront = nil
		l.tell(&wire.ToParent{Body: &wire.ToParent_Survey{Survey: &wire.Survey{Front: l.newFront()}}})
	} else {
		l.doubtAll()
	}
	for _, g := range guests {
		g.chargeErased()
		g.dropCandidates()
		g.mentioned = false
		if g.row.Dismissed != "" {
			g.evict()
		}
		g.tellIfParted()
		g.closeIfOver()
	}
}

// nudgeAll makes up for the nudges that were lost with the last opening. The child repeats them only when its own session begins.
func (l *link) nudgeAll(reports []*wire.Report) {
	for _, report := range reports {
		if report.Phase == wire.Phase_PHASE_COMMITTED && !l.guestOf(report.Job).row.Part.FixedStart {
			l.tell(&wire.ToParent{Body: &wire.ToParent_Nudge{Nudge: &wire.Nudge{Job: report.Job, Revision: report.Revision}}})
		}
	}
}

// doubtAll has each hold dropped a lease after the home was lost, unless it would be sooner. Only the home ends that doubt.
func (l *link) doubtAll() {
	for _, g := range sorted(l.guests) {
		for _, number := range g.attemptNumbers() {
			a := g.attempts[number]
			a.doubt = min(cmp.Or(a.doubt, core.Never), l.lostAt.Add(core.LinkLease))
			l.pass(&wire.ToChild{Body: &wire.ToChild_Doubt{Doubt: &wire.Doubt{Job: g.row.Id, Attempt: number, Until: int64(a.doubt)}}})
		}
	}
}

// owner returns the id of the workflow that an id is, or is a candidate of.
func owner(id uint64) uint64 { return (id + core.MaxGroups - 1) / core.MaxGroups * core.MaxGroups }

// guestOf returns the link's guest that one of this site's ids belongs to, or nil.
func (l *link) guestOf(id uint64) *guest {
	if g := l.byID[owner(id)]; g != nil && g.link == l {
		return g
	}
	return nil
}

// localID and homeID convert a guest's or a candidate's id. They return 0 for any other.
func (l *link) localID(id uint64) uint64 {
	if g := l.guests[owner(id)]; g != nil && owner(id)-id <= mostCandidates {
		return g.row.Id - (owner(id) - id)
	}
	return 0
}

func (l *link) homeID(id uint64) uint64 {
	if g := l.guestOf(id); g != nil {
		return g.row.HomeJob - (g.row.Id - id)
	}
	return 0
}
