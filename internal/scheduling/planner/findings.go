package planner

import (
	"slices"
	"time"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/plan"
)

// findings are all that a pass has decided so far. It sends nothing and changes nothing: carryOut does.
type findings struct {
	starts  []Start
	answers []answer
	// turns are in the order of their finding, and turnOf has each part's index there.
	turns  []turn
	turnOf map[*part]int
	// spent counts each band's entries that have a start or a turn, and so contend no more.
	spent map[*band]int
	// reached has the holds that it came to, and hopes those that keep room for one.
	reached []*Hold
	hopes   []hopeFound
	// overdue parts should no longer be waiting.
	overdue []*part
	// againAt is when another pass will find more with no other change, or zero.
	againAt int64
}

// An answer is a quote. If it has a part, a plan in the background must finish it, or for a booking or a move make it.
type answer struct {
	quote *wire.Quote
	part  *part
	// exact is set if it is no rough estimate, and so gets a serial.
	exact bool
}

// A turn is a part's next state, with what that keeps.
type turn struct {
	part   *part
	state  partState
	nudges bool
	pin    []Span
	view   *plan.Timeline
	found  *foundQuote
}

type hopeFound struct {
	hold    *Hold
	hasRoom bool
}

// stateOf returns the state that a part will have.
func (f *findings) stateOf(pt *part) partState {
	if i, ok := f.turnOf[pt]; ok {
		return f.turns[i].state
	}
	return pt.state
}

// pinOf returns the start that a part will keep, if it will be pinned.
func (f *findings) pinOf(pt *part) []Span {
	if i, ok := f.turnOf[pt]; ok {
		return f.turns[i].pin
	}
	return pt.pin
}

// decide gives a part its next state. The turn that it returns is good until the next call.
func (f *findings) decide(pt *part, state partState) *turn {
	i, ok := f.turnOf[pt]
	if !ok {
		i, f.turns = len(f.turns), append(f.turns, turn{part: pt})
		f.turnOf[pt] = i
		f.spend(&pt.Entry)
	}
	f.turns[i].state = state
	return &f.turns[i]
}

func (f *findings) spend(e *Entry) {
	if e.band != nil {
		f.spent[e.band]++
	}
}

// shortest returns no more than the length of any of a shape's contenders that are left, or plan.Never if none is.
func (f *findings) shortest(s *shape) int64 {
	for _, b := range s.bands {
		if f.spent[b] < len(b.entries) {
			return b.shortest
		}
	}
	return plan.Never
}

func (f *findings) passAgainAt(at int64) { f.againAt = earlierOf(f.againAt, at) }

// takeNote makes all of a pass's findings so far the planner's state, and sends them, but for its starts.
func (p *Planner) takeNote(pass *pass) {
	f := &pass.findings
	for _, s := range f.starts {
		p.retract(s.Entry)
	}
	for _, t := range f.turns {
		p.become(t.part, t.state)
		if t.state == pinned {
			t.part.pin, t.part.view, t.part.firm = t.pin, t.view, t.part.ask.Firm
		}
		if t.found != nil {
			t.part.found = t.found
		}
	}
	p.sendAnswers(f.answers)
	for _, t := range f.turns {
		if t.nudges {
			p.nudge(t.part)
		}
	}
	for _, h := range f.reached {
		h.reachedAt = pass.now
	}
	for _, found := range f.hopes {
		p.noteHope(found.hold, found.hasRoom, pass.now)
	}
	for _, pt := range f.overdue {
		// A survey will have the parent look at it again.
		p.tellAgain(pt)
		p.version++
	}
	if f.againAt != 0 {
		p.replanIn(time.Duration(f.againAt - pass.now))
	}
	p.pace.learnFrom(pass)
	f.reset()
}

// reset keeps the starts.
func (f *findings) reset() {
	clear(f.turns)
	clear(f.turnOf)
	clear(f.spent)
	*f = findings{starts: f.starts, answers: f.answers[:0], turns: f.turns[:0], turnOf: f.turnOf, spent: f.spent, reached: f.reached[:0]}
}

func (p *Planner) sendAnswers(answers []answer) {
	for _, a := range answers {
		p.cutToCaps(a.quote)
		if a.exact {
			p.parts.quotes++
			a.quote.Serial = p.parts.quotes
		}
		switch {
		case a.part == nil:
			p.host.Quote(a.quote)
		case a.quote == nil && a.part.hold != nil:
			p.quoteMoveLater(a.part)
		case a.quote == nil:
			p.quoteBookingLater(a.part, a.part.ask)
		default:
			p.host.QuoteLater(a.quote, &a.part.Entry, true)
		}
	}
}

// carryOut acts on a pass's findings so far. Any starts that must wait are contenders again.
func (p *Planner) carryOut(pass *pass) {
	p.takeNote(pass)
	if pass.detached {
		pass.starts = slices.DeleteFunc(pass.starts, p.overtaken)
	}
	left := pass.starts
	frozen := p.startsAwaitAims(pass) || p.env.Now() < p.holds.ousted.awaitedUntil || slices.ContainsFunc(p.parts.pinned, func(pt *part) bool { return pt.firm })
	if !frozen && len(left) > 0 {
		sample := pass.sample()
		if left = p.host.Launch(pass.starts); sample != nil && len(left) == 0 {
			sample()
		}
	}
	for _, s := range left {
		p.offer(s.Entry)
	}
	pass.starts = pass.starts[:0]
}

// overtaken reports whether a start that was planned on a copy no longer has its nodes.
func (p *Planner) overtaken(s Start) bool {
	defer p.lendOn(p.padded, s.Entry)()
	now := int64(p.env.Now())
	for lot, n := range s.Take {
		if n > 0 && p.padded.Lowest(int32(lot), now, now+s.Entry.Length) < n {
			p.offer(s.Entry)
			return true
		}
	}
	return false
}
