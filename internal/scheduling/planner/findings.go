package planner

import (
	"slices"

	"tutti/internal/contract/wire"
)

// findings are what a pass has decided so far. Nothing leaves the planner before carryOut.
type findings struct {
	starts  []Start
	nudges  []*wire.Nudge
	answers []answer
}

// An answer is a quote. If it has a part, a plan in the background must finish it, or for a booking make it.
type answer struct {
	quote *wire.Quote
	part  *part
}

// send gives the host the messages so far.
func (p *pass) send() {
	host := p.planner.host
	for _, a := range p.answers {
		switch {
		case a.part == nil:
			host.Quote(a.quote)
		case a.quote == nil:
			p.planner.quoteBookingLater(a.part, a.part.ask)
		default:
			host.QuoteLater(a.quote, &a.part.Entry, true)
		}
	}
	for _, nudge := range p.nudges {
		host.Nudge(nudge)
	}
	p.answers, p.nudges = p.answers[:0], p.nudges[:0]
}

// carryOut acts on the findings so far. Any starts that must wait are contenders again.
func (p *pass) carryOut() {
	p.send()
	if p.detached {
		p.starts = slices.DeleteFunc(p.starts, p.planner.overtaken)
	}
	left := p.starts
	if frozen := slices.ContainsFunc(p.planner.parts.pinned, func(pt *part) bool { return pt.firm }); !frozen && len(left) > 0 {
		left = p.launch()
	}
	for _, s := range left {
		p.planner.offer(s.Entry)
	}
	p.starts = p.starts[:0]
}

// launch returns the starts that the host has put off.
func (p *pass) launch() (left []Start) {
	sample := p.sample()
	left = p.planner.host.Launch(p.starts)
	if sample != nil && len(left) == 0 {
		sample()
	}
	return left
}

// overtaken reports whether a start that was planned on a copy no longer has its nodes.
func (p *Planner) overtaken(s Start) bool {
	now := int64(p.env.Now())
	for lot, n := range s.Take {
		if n > 0 && p.padded.Lowest(int32(lot), now, now+s.Entry.Length) < n {
			p.offer(s.Entry)
			return true
		}
	}
	return false
}
