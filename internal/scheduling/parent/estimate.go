package parent

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// A waiting workflow's start changes with every job on its clusters, and the parent hears
// of none of those. So it keeps no such start, and asks the children for each answer.

// inquirySlice is how many jobs of a listing are asked about at once, so that neither a
// batch nor a message grows with the queue.
const inquirySlice = 1024

// shownWith returns a copy of a waiting workflow's summary that has the outlook's start.
// Any other summary is returned as it is.
func (o outlook) shownWith(summary *tuttiv1.Summary) *tuttiv1.Summary {
	if summary.State != tuttiv1.State_STATE_WAITING || o == (outlook{}) {
		return summary
	}
	summary = proto.CloneOf(summary)
	summary.Start, summary.Forecast = o.start.Seconds(), o.forecast()
	if summary.Cause != tuttiv1.Cause_CAUSE_UNAVAILABLE {
		summary.Reason = cmp.Or(o.reason, summary.Reason)
		if summary.Cause == tuttiv1.Cause_CAUSE_CAPPED {
			summary.Cause = tuttiv1.Cause_CAUSE_PRIORITY
		}
		jobspec.ShowCapped(summary)
	}
	return summary
}

func (o outlook) forecast() *tuttiv1.Forecast {
	if o.likely == 0 {
		return nil
	}
	return &tuttiv1.Forecast{Likely: o.likely.Seconds(), Latest: o.latest.Seconds()}
}

// agreeingOn is the outlook of a workflow whose start is being agreed.
func agreeingOn(start core.Time) outlook { return outlook{start: start, likely: start, latest: start} }

// queued reports whether w waits in its clusters' queues, with no start on offer.
func (w *workflow) queued() bool {
	return !w.decided() && w.phase != holding && w.eligible() && !w.isTenant()
}

// outlookOr returns the start that w is being agreed for, if any, and otherwise o. The
// children's estimates would count its own holds against it.
func (w *workflow) outlookOr(o outlook) outlook {
	switch {
	case w.decided():
		return agreeingOn(w.start())
	case w.phase == holding:
		return agreeingOn(w.round.start)
	case !w.eligible():
		return outlook{}
	}
	return o
}

// getWithEstimate answers call after asking the children afresh. Calls that
// arrive meanwhile share the answer, so polling costs the children little.
func (p *Parent) getWithEstimate(call *core.Call, w *workflow) {
	w.askers = append(w.askers, call)
	if len(w.askers) > 1 {
		return
	}
	p.agreeing.probe(w.parts, p.env.Now().Add(answerPatience), func(pl *poll) {
		var o outlook
		if pl.silent() == nil {
			o = pl.shownOutlook(p.env.Now())
		}
		askers := w.askers
		w.askers = nil
		for _, call := range askers {
			if err := p.get(call, w.id, &o); err != nil {
				p.env.Reply(call, nil, err)
			}
		}
	})
}

// An inquiry gathers outlooks for the workflows of a listing, a slice at a time.
type inquiry struct {
	summaries []*tuttiv1.Summary
	// outlooks has one for each summary that has been dealt with.
	outlooks []outlook
	done     func([]outlook)

	// The present slice has a poll for each queued workflow, and awaits some links until the timer fires.
	id      uint64
	polls   map[uint64]*poll
	awaited []*link
	timer   timers.Timer
	// silent links have missed a slice, and are not asked again.
	silent []*link
}

// inquire calls done with an outlook for each summary, appended to room. That is empty for a workflow that is
// not waiting, or if one of its clusters does not say in time.
func (n *negotiator) inquire(summaries []*tuttiv1.Summary, room []outlook, done func([]outlook)) {
	n.askSlice(&inquiry{summaries: summaries, outlooks: room, done: done})
}

func (s *inquiry) slice() []*tuttiv1.Summary {
	rest := s.summaries[len(s.outlooks):]
	return rest[:min(len(rest), inquirySlice)]
}

func (n *negotiator) askSlice(s *inquiry) {
	n.lastPoll++
	s.id, s.polls, s.awaited = n.lastPoll, map[uint64]*poll{}, nil
	jobs := make([][]uint64, len(n.links))
	for _, summary := range s.slice() {
		if w := n.live[summary.Id]; w != nil && w.queued() {
			pl := &poll{bids: make([]bid, len(w.parts)), stretch: n.bounds.Stretch}
			for i, pt := range w.parts {
				at := pt.link.index
				pl.bids[i].part, jobs[at] = pt, append(jobs[at], w.id)
			}
			s.polls[w.id] = pl
		}
	}
	for i, l := range n.links {
		if len(jobs[i]) > 0 && l.open && !slices.Contains(s.silent, l) {
			s.awaited = append(s.awaited, l)
			n.send(l, &wire.ToChild{Body: &wire.ToChild_AskEstimates{AskEstimates: &wire.AskEstimates{Id: s.id, Jobs: jobs[i]}}})
		}
	}
	if len(s.awaited) == 0 {
		n.endSlice(s)
		return
	}
	n.inquiries[s.id] = s
	n.watchSlice(s, n.env.Now())
}

// watchSlice ends a slice once the links that it awaits have lost the session in which they were
// asked, or have had their time.
func (n *negotiator) watchSlice(s *inquiry, asked core.Time) {
	n.timers.Set(&s.timer, n.env.Now().Add(clockPeriod), func() {
		mayAnswer := func(l *link) bool { return l.closedAt <= asked && l.open }
		if n.env.Now() < asked.Add(answerPatience) && slices.ContainsFunc(s.awaited, mayAnswer) {
			n.watchSlice(s, asked)
		} else {
			n.endSlice(s)
		}
	})
}

func (n *negotiator) estimated(l *link, m *wire.Estimates) {
	s := n.inquiries[m.Id]
	if s == nil {
		return
	}
	for _, quote := range m.Quotes {
		if pl := s.polls[quote.Job]; pl != nil {
			pl.note(l, quote)
		}
	}
	s.awaited = slices.DeleteFunc(s.awaited, func(other *link) bool { return other == l })
	if len(s.awaited) == 0 {
		n.endSlice(s)
	}
}

func (n *negotiator) endSlice(s *inquiry) {
	n.timers.Stop(&s.timer)
	delete(n.inquiries, s.id)
	s.silent = append(s.silent, s.awaited...)
	for _, summary := range s.slice() {
		var o outlook
		if pl := s.polls[summary.Id]; pl != nil && pl.silent() == nil {
			o = pl.shownOutlook(n.env.Now())
		}
		if w := n.live[summary.Id]; w != nil {
			o = w.outlookOr(o)
		}
		s.outlooks = append(s.outlooks, o)
	}
	if len(s.outlooks) == len(s.summaries) {
		s.done(s.outlooks)
	} else {
		n.env.Background(func() {}, func() { n.askSlice(s) })
	}
}

// followBound has the bound that a submission was told count toward the next ones.
func (n *negotiator) followBound(w *workflow, told *tuttiv1.Forecast) {
	n.bounds.Told(w.id, core.TimeOf(told.Likely), core.TimeOf(told.Latest), n.env.Now())
	n.counter.Stretch = float64(n.bounds.Stretch)
}

// waits reports whether a workflow competes for nodes, or has a start that is yet to come.
func (n *negotiator) waits(id uint64) bool {
	w := n.live[id]
	return w != nil && w.eligible()
}
