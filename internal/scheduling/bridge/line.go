package bridge

import (
	"maps"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// The line is the uplink.Queue. It has the parts that wait for nodes, or hold some and may yet move.
// It answers the parent's questions about them, and nudges when asking is worthwhile.
type line struct {
	*shared
	book   *book
	parts  map[uint64]*part
	probes map[string]*probe
	asks   []ask
	// order has the parts as they came, and some that have left. Next goes round it.
	order []*part
	next  int
	// due has the jobs to look at before the next scan.
	due    []uint64
	quotes uint64
	// sweepDue is set when a workflow has left, and the next scan may be far off.
	sweepDue bool

	admitted admitted
	// oldPieces has those that the parent has acknowledged.
	oldPieces []*wire.OldPiece
}

// A part is a workflow's pieces on this cluster.
type part struct {
	spec *wire.Part
	// since is when it joined the line.
	since core.Time
	// told is set while the parent knows that asking is worthwhile.
	told bool
	// restUntil is when it may nudge again.
	restUntil core.Time
	// outlook is what the last look at it found.
	outlook outlook
	// openings were last sent at openingsAt, for its partners to reserve nodes by.
	openings   []int64
	openingsAt core.Time
	aim        aim
}

// An ask is answered by its deadline, with whatever is known then.
type ask struct {
	*wire.Ask
	deadline core.Time
}

// partFor returns a workflow's part, and lines it up if it is new.
func (l *line) partFor(spec *wire.Part) *part {
	pt := l.parts[spec.Job]
	if pt == nil {
		pt = &part{since: l.env.Now()}
		l.parts[spec.Job], l.order = pt, append(l.order, pt)
	}
	l.useProbe(spec)
	l.dropProbe(pt.spec)
	pt.spec = spec
	l.book.respecify(spec)
	if l.unprivileged() {
		l.reviewSoon(spec.Job)
	}
	return pt
}

func (l *line) Watch(spec *wire.Part) {
	pt := l.partFor(l.asSubmitted(spec))
	pt.told, pt.openingsAt = false, 0
	l.changed = true
}

// Withdraw takes a part out of the line, unless it has a hold that may move.
func (l *line) Withdraw(job uint64) {
	l.book.dequeue(job)
	l.sweepDue = true
	if pt := l.parts[job]; pt != nil && l.book.standing[job] == nil {
		delete(l.parts, job)
		l.dropProbe(pt.spec)
		l.asks = slices.DeleteFunc(l.asks, func(a ask) bool { return a.Part.Job == job && !a.Dry })
	}
}

// forgetParent follows the end of a session. The next one says again who waits.
func (l *line) forgetParent() {
	l.asks = nil
	l.parts, l.probes, l.order, l.changed = map[uint64]*part{}, map[string]*probe{}, nil, true
	for _, h := range inOrder(l.book.standing) {
		l.partFor(h.row.Part)
	}
}

func (l *line) Ask(m *wire.Ask) {
	m = &wire.Ask{Id: m.Id, Dry: m.Dry, Part: l.asSubmitted(m.Part)}
	if !m.Dry {
		l.partFor(m.Part)
	}
	l.asks = append(l.asks, ask{m, l.env.Now().Add(askPatience)})
	l.changed = true
}

func (l *line) Decline(m *wire.Decline) {
	if pt := l.parts[m.Job]; pt != nil && m.Apart && l.book.standing[m.Job] == nil {
		pt.told, pt.restUntil = false, l.env.Now().Add(apartRest)
	}
}

// reconsider has a part nudge again, when it has cause.
func (l *line) reconsider(job uint64) {
	if pt := l.parts[job]; pt != nil {
		pt.told = false
		l.reviewSoon(job)
	}
}

func (l *line) reviewSoon(job uint64) {
	if !slices.Contains(l.due, job) {
		l.due = append(l.due, job)
	}
}

func (l *line) AskEstimates(m *wire.AskEstimates) {
	answer := &wire.Estimates{Id: m.Id}
	for _, job := range m.Jobs {
		if pt := l.parts[job]; pt != nil {
			answer.Quotes = append(answer.Quotes, &wire.Quote{Job: job, Estimate: int64(pt.outlook.start), Reason: pt.outlook.reason})
		}
	}
	l.link.Advise(&wire.ToParent{Body: &wire.ToParent_Estimates{Estimates: answer}})
}

// scanned lists the parts to look at: all that have holds, the first that the parent waits to
// hear about, and the next few of all that wait.
func (l *line) scanned() {
	l.sweepAdmitted()
	l.due = slices.AppendSeq(l.due[:0], maps.Keys(l.book.standing))
	slices.Sort(l.due)
	if len(l.order) > 2*len(l.parts) {
		l.order = slices.DeleteFunc(l.order, func(pt *part) bool { return l.parts[pt.spec.Job] != pt })
	}
	if l.view == nil {
		return
	}
	share := max(leastReviews, reviewWork/(1+len(l.view.Nodes)+len(l.view.Jobs))) / 2
	if l.large() {
		share *= int(l.view.pace() / busyPeriod)
	}
	left := share
	for _, pt := range l.order[:min(len(l.order), reviewWork/leastReviews)] {
		if left > 0 && !pt.told && l.waits(pt) {
			l.due, left = append(l.due, pt.spec.Job), left-1
		}
	}
	for range min(share, len(l.order)) {
		l.next = (l.next + 1) % len(l.order)
		if pt := l.order[l.next]; l.waits(pt) && !slices.Contains(l.due, pt.spec.Job) {
			l.due = append(l.due, pt.spec.Job)
		}
	}
}

func (l *line) waits(pt *part) bool {
	return l.parts[pt.spec.Job] == pt && l.book.standing[pt.spec.Job] == nil
}

// advance does a batch of the planning that is due, and returns when there will be more.
func (l *line) advance() core.Time {
	now, next, budget := l.env.Now(), core.Never, batchReviews
	if l.sweepDue && l.view != nil && l.view.pace() > idlePeriod {
		l.sweepAdmitted()
	}
	l.asks = slices.DeleteFunc(l.asks, func(a ask) bool {
		switch {
		case now < a.deadline && l.awaitsSlurm(a.Ask):
			next = min(next, a.deadline)
			return false
		case budget == 0:
			next = now
			return false
		}
		budget--
		l.answer(a.Ask)
		return true
	})
	for ; budget > 0 && len(l.due) > 0; l.due = l.due[1:] {
		if pt := l.parts[l.due[0]]; pt != nil {
			l.review(pt)
			budget--
		}
	}
	if len(l.due) > 0 {
		return now
	}
	return next
}

// awaitsSlurm reports whether an ask would get a better answer after the next scan.
func (l *line) awaitsSlurm(m *wire.Ask) bool {
	if l.trouble != "" {
		return false
	}
	return !l.fresh() || !l.view.covers(m.Part) ||
		!l.unprivileged() && (l.env.Now().Sub(l.view.at) > staleAfter && !l.large() || !m.Dry && l.awaitsProbe(m.Part))
}

func (l *line) answer(m *wire.Ask) {
	o := l.look(m.Part)
	l.quotes++
	q := &wire.Quote{
		Id: m.Id, Job: m.Part.Job, Serial: l.quotes, Estimate: int64(o.start), Reason: o.reason,
		Turn: o.turn, Refused: o.refused,
	}
	for _, s := range o.steps {
		if o.turn {
			q.From, q.Room = append(q.From, int64(s.from)), append(q.Room, s.room)
		}
	}
	if o.turn && o.queued && l.view != nil {
		q.Growth, q.Least = l.view.noGrowth(m.Part, o.start), l.view.leastOfRanges(m.Part)
	} else if o.turn && l.view != nil {
		q.Overhead = int64(max(0, l.view.lead(m.Part)-l.view.longestLead()))
		q.ClearBy = l.view.clearBy(m.Part, o.start, l.env.Now())
		q.Growth, q.Least = l.view.growth(m.Part, o.steps), l.view.leastOfRanges(m.Part)
	}
	l.link.Advise(&wire.ToParent{Body: &wire.ToParent_Quote{Quote: q}})
	if pt := l.parts[m.Part.Job]; pt != nil && !m.Dry {
		pt.outlook, pt.told = o, q.Turn && l.book.standing[m.Part.Job] == nil
		if q.Turn {
			pt.restUntil = l.env.Now().Add(moveRest)
		}
	}
}

// survey tells the parent of a waiting part's openings, if they have changed.
func (l *line) survey(pt *part) {
	now, edges := l.env.Now(), pt.outlook.openings()
	if pt.openingsAt != 0 && slices.Equal(edges, pt.openings) {
		return
	}
	if due := pt.openingsAt.Add(openingsPeriod); now >= due {
		pt.openings, pt.openingsAt = edges, now
		l.link.Send(&wire.ToParent{Body: &wire.ToParent_Survey{Survey: &wire.Survey{Parts: []*wire.Openings{{Job: pt.spec.Job, Edges: edges}}}}})
	} else if h := l.book.find(pt.spec.Job, 0); h != nil {
		l.book.wakeAt(h, due) // The next scan may be a minute off.
	}
}

// review nudges for a part if the parent could do something for it.
func (l *line) review(pt *part) {
	h := l.book.standing[pt.spec.Job]
	if h != nil {
		l.book.lookOut(h)
	}
	if h != nil && (pt.told || !h.mayMove()) {
		return
	}
	now := l.env.Now()
	pt.outlook = l.look(pt.spec)
	nudge, worthwhile := &wire.Nudge{Job: pt.spec.Job}, pt.outlook.turn || pt.outlook.refused
	if h != nil {
		nudge.Revision = h.row.Committed.Revision
		worthwhile = worthwhile && h.start().Sub(pt.outlook.start) >= core.MoveGain(h.start().Sub(now))
	} else {
		l.survey(pt)
	}
	if worthwhile && !pt.told && now >= pt.restUntil {
		pt.told = true
		l.link.Send(&wire.ToParent{Body: &wire.ToParent_Nudge{Nudge: nudge}})
	}
}
