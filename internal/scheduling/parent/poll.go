package parent

import (
	"cmp"
	"maps"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/calibration"
	"tutti/internal/scheduling/lobby"
)

// A poll asks each part of a workflow for a quote.
type poll struct {
	id       uint64
	question *wire.Ask
	bids     []bid
	// heard is called after each quote.
	heard func(*bid)
	// stretch calibrates the bound in its outlook.
	stretch calibration.Stretch
}

// A bid is one part's answer to a poll.
type bid struct {
	part *part
	// quote is nil until it arrives.
	quote *wire.Quote
	// seen is the last hold that was sent before the question. Later ones may overtake it.
	seen *sentHold
	// session is the link's when the poll began.
	session uint64
}

// newPoll returns a poll whose heard the caller sets before it asks.
func (n *negotiator) newPoll(parts []*part, question *wire.Ask) *poll {
	n.lastPoll++
	pl := &poll{id: n.lastPoll, question: question, bids: make([]bid, len(parts)), stretch: n.bounds.Stretch}
	n.polls[pl.id] = pl
	for i, pt := range parts {
		pl.bids[i] = bid{part: pt, seen: pt.link.lastHold, session: pt.link.session}
	}
	return pl
}

// ask sends a copy of the question to each part.
func (n *negotiator) ask(pl *poll) {
	for _, b := range pl.bids {
		pl.sendAsk(n.env.Send, b.part)
	}
}

// askEarly is ask with no wait for the disk.
func (n *negotiator) askEarly(pl *poll) {
	for i, b := range pl.bids {
		b.part.link.passHolds()
		pl.bids[i].seen = b.part.link.lastGone
		pl.sendAsk(n.env.Advise, b.part)
	}
}

func (pl *poll) sendAsk(send sender, pt *part) {
	ask := &wire.Ask{Id: pl.id, Part: pt.known(), Firm: pl.question.Firm, Dry: pl.question.Dry, Precise: pl.question.Precise}
	ask.Unwatched, ask.Unsurveyed = pl.question.Unwatched, !ask.Dry && pt.openings.expires != core.Never
	pt.link.carry(send, &wire.ToChild{Body: &wire.ToChild_Ask{Ask: ask}})
}

// repeatProbes asks again what a link left unanswered when it closed. Rounds ended then.
func (n *negotiator) repeatProbes(l *link) {
	for _, id := range slices.Sorted(maps.Keys(n.polls)) {
		pl := n.polls[id]
		for _, b := range pl.bids {
			if pl.question.Dry && b.part.link == l && b.quote == nil && b.session != l.session {
				pl.sendAsk(n.env.Send, b.part)
			}
		}
	}
}

func (n *negotiator) closePoll(pl *poll) { delete(n.polls, pl.id) }

func (n *negotiator) quoted(l *link, quote *wire.Quote) {
	l.lastSerial = cmp.Or(quote.Serial, l.lastSerial)
	pl := n.polls[quote.Id]
	if pl == nil {
		return
	}
	if b := pl.note(l, quote); b != nil {
		pl.heard(b)
	}
}

// note returns the bid that a link's quote belongs to, or nil.
func (pl *poll) note(l *link, quote *wire.Quote) *bid {
	i := slices.IndexFunc(pl.bids, func(b bid) bool { return b.part.link == l })
	if i < 0 {
		return nil
	}
	pl.bids[i].quote = quote
	return &pl.bids[i]
}

// probe asks when some parts could start, and changes nothing at the children.
// It calls done once: when all have answered, or at the deadline.
func (n *negotiator) probe(parts []*part, deadline core.Time, done func(*poll)) {
	pl := n.newPoll(parts, &wire.Ask{Dry: true, Precise: true})
	var timer timers.Timer
	finish := func() {
		n.closePoll(pl)
		done(pl)
	}
	pl.heard = func(*bid) {
		if pl.silent() == nil {
			n.timers.Set(&timer, n.env.Now(), finish)
		}
	}
	n.ask(pl)
	n.timers.Set(&timer, deadline, finish)
}

// silent returns a part that has not answered, or nil.
func (pl *poll) silent() *part {
	for _, b := range pl.bids {
		if b.quote == nil {
			return b.part
		}
	}
	return nil
}

// An outlook is what a full set of quotes means for a workflow.
type outlook struct {
	// turn is set if every part's turn has come, and firm if start also fits all
	// of their quotes. Otherwise start is an estimate, or zero if there is none.
	turn, firm bool
	start      core.Time
	reason     string
	// likely and latest are its forecast, or zero.
	likely, latest core.Time
}

func (pl *poll) outlook(now core.Time) outlook {
	binding := slices.MaxFunc(pl.bids, func(a, b bid) int {
		if a.quote.Turn != b.quote.Turn {
			if a.quote.Turn {
				return -1
			}
			return 1
		}
		return cmp.Compare(a.heldBackUntil(), b.heldBackUntil())
	})
	o := outlook{turn: binding.quote.Turn, reason: binding.whyItWaits()}
	if o.turn {
		if o.start, o.firm = pl.bookedStart(now); !o.firm {
			o.start, o.firm = firstCommonStart(pl.bids, now)
		}
		if o.firm {
			o.likely, o.latest, o.reason = o.start, o.start, pl.whatSets(o.start, now)
			return o
		}
		o.reason = "its clusters have no free window in common yet"
	}
	for _, b := range pl.bids {
		// A workflow starts with its slowest part.
		o.start = max(o.start, b.estimate())
		o.likely = max(o.likely, cmp.Or(core.Time(b.quote.Likely), b.estimate()))
		o.latest = max(o.latest, cmp.Or(core.Time(b.quote.Latest), b.estimate()))
	}
	if o.start == core.Never {
		o.start, o.likely, o.latest = 0, 0, 0
	}
	o.latest = pl.stretch.Latest(o.likely, o.latest)
	return o
}

func (b bid) estimate() core.Time {
	return cmp.Or(core.Time(b.quote.Estimate), core.Never)
}

// shownOutlook has no start for a workflow that waits for a cluster's memory, of which the plan knows nothing.
func (pl *poll) shownOutlook(now core.Time) outlook {
	if i := slices.IndexFunc(pl.bids, func(b bid) bool { return b.quote.Reason == lobby.LacksMemory }); i >= 0 {
		return outlook{reason: pl.bids[i].whyItWaits()}
	}
	return pl.outlook(now)
}
