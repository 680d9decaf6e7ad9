package hosting

import (
	"errors"
	"slices"
	"strings"
	"time"
	"unicode"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/crossing"
	"tutti/internal/scheduling/jobspec"
)

// A question's id here has a mark, the opening of its link and its id at home. The parent's own have no mark.
const (
	questionMark = 1 << 61
	homeIDBits   = 40
	openingMask  = questionMark>>homeIDBits - 1
)

func (l *link) questionID(atHome uint64) uint64 {
	return questionMark | l.opening&openingMask<<homeIDBits | atHome&(1<<homeIDBits-1)
}

const (
	// mostSlip bounds how far ahead room is kept for a start that may slip, a hope or a fallback.
	mostSlip = time.Hour
	// mostSignals is far more than a user sends to one attempt.
	mostSignals = 1 << 16
	// mostPlaceBytes is room for the scattered nodes of a very wide piece.
	mostPlaceBytes = 256 << 10
)

// aboutAttempt is any order that names one.
type aboutAttempt interface {
	GetJob() uint64
	GetAttempt() uint32
}

// obey checks an order, and passes on what it comes to.
func (l *link) obey(sent *wire.ToChild) {
	switch body := sent.GetBody().(type) {
	case nil:
		return
	case *wire.ToChild_Watch:
		l.watch(body.Watch.GetPart())
		return
	case *wire.ToChild_Ask:
		l.ask(body.Ask)
		return
	case *wire.ToChild_Hold:
		l.hold(body.Hold)
		return
	case *wire.ToChild_Visit:
		l.visit(body.Visit)
		return
	case *wire.ToChild_Copy:
		l.copy(body.Copy)
		return
	}
	order := crossing.Copy(l.rules, sent, crossing.Conversion{Job: l.localID})
	switch m := crossing.Body(order).(type) {
	case *wire.Watched:
		l.watched()
	case *wire.Aims:
		l.aim(m)
	case *wire.AskEstimates:
		l.spend(planEffort)
		m.Id = l.questionID(m.Id)
		l.pass(order)
	case *wire.Withdraw:
		l.doorway.remove(sent.GetWithdraw().Job)
		l.takeBack(m)
	case *wire.Rank:
		if g := l.guestOf(m.Job); g != nil && g.row.Id == m.Job {
			g.rank(m)
		}
	case aboutAttempt:
		if g := l.guestOf(m.GetJob()); g != nil && g.row.Id == m.GetJob() {
			g.obey(order, m)
		} else if sent.GetRelease() != nil || sent.GetCommit() != nil {
			l.reportEnded(crossing.Body(sent).(aboutAttempt).GetJob(), m.GetAttempt())
		}
	case interface{ GetJob() uint64 }:
		if m.GetJob() != 0 {
			l.pass(order)
		}
	}
}

func (l *link) takeBack(m *wire.Withdraw) {
	g := l.guestOf(m.Job)
	switch {
	case g == nil:
		return
	case m.Job == g.row.Id:
		g.leave(m.Final)
	default:
		g.withdraw(m.Job)
	}
	g.closeIfOver()
}

// reportEnded tells the home that an attempt of one of its jobs has nothing here, and never will.
func (l *link) reportEnded(homeJob uint64, attempt uint32) {
	l.carry(l.env.Send, &wire.ToParent{Body: &wire.ToParent_Report{Report: &wire.Report{Job: homeJob, Attempt: attempt, Phase: wire.Phase_PHASE_ENDED}}})
}

// watch answers a part that is refused with a nudge, so that the home asks and hears why.
func (l *link) watch(sent *wire.Part) {
	if g, w, err := l.admit(sent); err == nil {
		l.question(g, &wire.ToChild{Body: &wire.ToChild_Watch{Watch: &wire.Watch{Part: w.part}}})
	} else if !errors.Is(err, errNoRoomYet) {
		l.nudge(&wire.Nudge{Job: sent.GetJob()})
	}
}

func (l *link) nudge(m *wire.Nudge) {
	l.carry(l.env.Send, &wire.ToParent{Body: &wire.ToParent_Nudge{Nudge: m}})
}

// question passes on a Watch or an Ask. A child with traits is told of no id that a crash could give to another.
func (l *link) question(g *guest, order *wire.ToChild) {
	if l.child.traits == nil {
		g = nil
	}
	l.passAfter(g, order)
}

func (l *link) ask(sent *wire.Ask) {
	ask := &wire.Ask{Id: l.questionID(sent.GetId()), Dry: sent.GetDry(), Precise: sent.GetPrecise(), Unsurveyed: sent.GetUnsurveyed(), Unwatched: sent.GetUnwatched()}
	var g *guest
	var err error
	if ask.Dry {
		ask.Part, err = l.stranger(sent.Part)
	} else {
		var w *way
		if g, w, err = l.admit(sent.GetPart()); err == nil {
			ask.Part, w.asked, w.quote = w.part, ask.Id, nil
		}
	}
	if err != nil {
		refusal := &wire.Quote{Id: sent.GetId(), Job: sent.GetPart().GetJob(), Refused: !errors.Is(err, errNoRoomYet), Reason: err.Error()}
		l.carry(l.env.Send, &wire.ToParent{Body: &wire.ToParent_Quote{Quote: refusal}})
		return
	}
	l.spend(guestEffort)
	if ask.Precise {
		l.spend(planEffort)
	}
	l.question(g, &wire.ToChild{Body: &wire.ToChild_Ask{Ask: ask}})
}

// stranger is admit for a part of which the child keeps nothing.
func (l *link) stranger(sent *wire.Part) (*wire.Part, error) {
	part, err := l.vet(sent)
	if err != nil {
		return nil, err
	}
	if g := l.guests[part.Job]; g != nil {
		return g.row.Part, nil
	}
	part.Job, part.CandidateOf, part.Submitted = 0, 0, int64(l.env.Now())
	return part, l.affords(nil, part, true)
}

// AnyRevision is that of no hold. A nudge with it asks whether a workflow has finished.
const AnyRevision = ^uint32(0)

// watched withdraws the guests that the home has not mentioned.
func (l *link) watched() {
	l.spend(len(l.guests) / guestEffort)
	for _, g := range sorted(l.guests) {
		if !g.mentioned && len(g.attempts) == 0 {
			if g.leave(false); g.lasts() {
				l.nudge(&wire.Nudge{Job: g.row.HomeJob, Revision: AnyRevision})
			}
		}
		g.mentioned = true
		g.closeIfOver()
	}
}

// aim lets no guest have a better place in the order than its own rank here gives it.
func (l *link) aim(m *wire.Aims) {
	if len(m.Parts) == 0 {
		// The child's surveys count only the parent's aims, so the home is not kept waiting for one.
		l.carry(l.env.Send, &wire.ToParent{Body: &wire.ToParent_Survey{Survey: &wire.Survey{Heard: m.Number}}})
		return
	}
	l.spend(len(m.Parts) / guestEffort)
	aims := &wire.Aims{}
	for _, aim := range m.Parts {
		if g := l.guestOf(aim.Job); g != nil && g.ways[aim.Job] != nil {
			if aim.Tier != 0 {
				aim.Tier = max(aim.Tier, g.ways[aim.Job].tier, 1)
			}
			aim.Rough = aim.Rough && l.env.Now() < core.Time(g.row.Part.Submitted).Add(mostSlip)
			aim.SlipsUntil, aims.Parts = l.soon(aim.SlipsUntil), append(aims.Parts, aim)
		}
	}
	if len(aims.Parts) > 0 {
		l.pass(&wire.ToChild{Body: &wire.ToChild_Aims{Aims: aims}})
	}
}

func (l *link) soon(t int64) int64 { return min(t, int64(l.env.Now().Add(mostSlip))) }

// obey takes an order about one of the guest's attempts.
func (g *guest) obey(order *wire.ToChild, about aboutAttempt) {
	a := g.attempts[about.GetAttempt()]
	if a == nil {
		// The child says that it does not know the attempt, or has only a fallback left of it.
		if order.GetRelease() != nil || order.GetForget() != nil || order.GetCommit() != nil {
			g.pass(bare(order))
		}
		return
	}
	if g.allows(a, about) {
		g.pass(order)
	}
	g.closeIfOver()
}

// bare leaves out what an order for an unknown attempt has no use for.
func bare(order *wire.ToChild) *wire.ToChild {
	if m := order.GetCommit(); m != nil {
		m.Revision, m.Fallback, m.Tasks, m.Hope = ^uint32(0), nil, nil, nil
	} else if m := order.GetRelease(); m != nil {
		m.Outcome = known(m.Outcome)
	}
	return order
}

func known(outcome wire.Outcome) wire.Outcome {
	if outcome == wire.Outcome_OUTCOME_UNSPECIFIED {
		return wire.Outcome_OUTCOME_KILLED_ALONE
	}
	return outcome
}

// allows notes what an order does to an attempt, and reports whether it is to be passed on.
func (g *guest) allows(a *attempt, about aboutAttempt) bool {
	switch m := about.(type) {
	case *wire.Commit:
		return g.commit(a, m)
	case *wire.Abort:
		if m.Revision == 0 || m.Revision != a.tentative {
			return false
		}
		g.dropTentative(m.Attempt)
	case *wire.Doubt:
		a.doubt = core.Time(m.Until)
	case *wire.Go:
		if !g.env.InStep(g.cluster.Group) {
			g.reopen()
			return false
		}
		meeting := m.Meeting
		sound := meeting != nil && max(len(meeting.Ports), len(meeting.Sites)) <= jobspec.MaxPieces && !slices.ContainsFunc(meeting.Ports, badPort) &&
			jobspec.CheckWords(meeting.Leads...) == nil && jobspec.CheckWords(meeting.Rendezvous) == nil
		a.went = a.went || sound
		return sound
	case *wire.SignalPart:
		for i, signals := range m.OfPieces {
			if !soundSignals(signals) {
				m.OfPieces[i] = &wire.Signals{}
			}
		}
		if m.OfPieces != nil {
			m.Signals = nil
		}
		return m.OfPieces != nil && len(m.OfPieces) <= jobspec.MaxPieces || soundSignals(m.Signals)
	case *wire.Cues:
		return max(len(m.Begin), len(m.Finish), len(m.Cancel), len(m.Leave)) <= jobspec.MaxPieces
	case *wire.Places:
		return len(m.Places) <= jobspec.MaxPieces && !slices.ContainsFunc(m.Places, badPlace)
	case *wire.Release:
		a.released, m.Outcome = true, known(m.Outcome)
		g.limitFallback(m.Fallback)
	case *wire.Forget:
		if !a.ended() {
			return false
		}
		delete(g.attempts, m.Attempt)
	}
	return true
}

func badPort(port int32) bool { return port < 0 || port > 65535 }

func badPlace(p *wire.Place) bool {
	return p.Piece < 0 || p.Piece >= jobspec.MaxPieces || badPort(p.Port) || jobspec.CheckWords(p.Lead) != nil ||
		len(p.Nodes)+len(p.Awaits) > mostPlaceBytes || strings.ContainsFunc(p.Nodes+p.Awaits, unicode.IsControl)
}

func soundSignals(signals *wire.Signals) bool {
	unsound := func(streak *wire.Signals_Streak) bool { return jobspec.CheckSignal(streak.Signal) != nil }
	return signals != nil && signals.Count <= mostSignals && len(signals.Earlier) <= mostSignals && !slices.ContainsFunc(signals.Earlier, unsound)
}

func (l *link) limitFallback(f *wire.Fallback) {
	if f != nil {
		f.Until = min(f.Until, int64(l.env.Now().Add(3*core.LinkLease)))
	}
}
