package planner

import (
	"maps"
	"math"
	"slices"

	"tutti/internal/contract/wire"
)

// A hold for which a survey has nudged may be too deep for the pass that quotes. It is then quoted from a plan in the
// background, which all such asks share. The state of its part is offered meanwhile.
type deepMoves struct {
	asks     []deepAsk
	planning bool
}

type deepAsk struct {
	part        *part
	id, session uint64
}

// leaveToBackground reports whether the pass has left a hold's quote to such a plan.
func (p *pass) leaveToBackground(pt *part) bool {
	if pt.hold.foundBySurvey {
		p.decide(pt, offered)
		p.answers, p.stale = append(p.answers, answer{part: pt}), true
	}
	return pt.hold.foundBySurvey
}

func (p *Planner) quoteMoveLater(pt *part) {
	pt.hold.foundBySurvey = false
	p.holds.deep.asks = append(p.holds.deep.asks, deepAsk{pt, pt.ask.Id, p.parts.session})
}

// quoteDeepMoves begins a plan for the asks so far, unless one is being made.
func (p *Planner) quoteDeepMoves() {
	deep := &p.holds.deep
	if deep.planning || len(deep.asks) == 0 {
		return
	}
	asks, rooms, quotes := deep.asks, map[uint64][]Span{}, map[uint64]*wire.Quote{}
	for _, a := range asks {
		if h := a.part.hold; h != nil && h.movable(int64(p.env.Now())) {
			rooms[a.part.ID] = h.ownRoom()
		}
	}
	deep.asks, deep.planning = nil, true
	s, left := p.Snapshot(int64(p.env.Now())), maps.Clone(rooms)
	p.env.Background(func() {
		for e := range s.Plan(math.MaxInt) {
			if room := left[e.ID]; room != nil && s.item.Held {
				quotes[e.ID] = s.quoteMove(s.waiter(), room)
			}
			if delete(left, e.ID); len(left) == 0 {
				return
			}
		}
	}, func() {
		deep.planning = false
		for _, a := range asks {
			q := quotes[a.part.ID]
			if h := a.part.hold; q == nil || h == nil || len(h.spans) == 0 || h.spans[0].From != rooms[a.part.ID][0].From {
				q = &wire.Quote{Job: a.part.ID, Reason: "it has no room to move"}
				if h != nil && h.Row.Committed != nil && a.part.state == offered {
					p.MoveFailed(h)
				}
			}
			if q.Id = a.id; a.session == p.parts.session {
				p.host.Quote(q)
			}
		}
	})
}

// quoteMove returns nil unless a hold has a usefully earlier start. room is its own.
func (s *Snapshot) quoteMove(w waiter, room []Span) (q *wire.Quote) {
	s.without(slices.Concat(s.lowerThan(w.clout), room), func() {
		if at, own, ok := s.earlierStart(w, room[0]); ok {
			q = quoteOf(w.part, at, s.now, s.line.Room(w.Needs, at, own, w.Length))
		}
	})
	return q
}

// earlierStart looks for a move of a hold, which is lifted. own is when its span would begin if it stayed.
func (s *Snapshot) earlierStart(w waiter, held Span) (at, own int64, ok bool) {
	first := max(s.now, w.NotBefore)
	own = max(first, w.part.spanFrom(held))
	at, ok = s.line.Earliest(w.Needs, first, own, w.Length)
	return at, own, ok && w.gainsEnough(held, at, s.now)
}
