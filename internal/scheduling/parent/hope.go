package parent

import (
	"cmp"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// soonest returns a quote's earliest start, were the absent nodes to come back.
func soonest(q *wire.Quote) int64 { return cmp.Or(q.Hope.GetStart(), q.Estimate) }

// beginHope takes the start that absent nodes would allow from the quotes of a first promise, if any part awaits some.
func (w *workflow) beginHope(pl *poll) {
	hope := &wire.Hope{}
	for _, b := range pl.bids {
		start := soonest(b.quote)
		hope.Start, hope.Until = max(hope.Start, start), max(hope.Until, b.quote.Hope.GetUntil())
		b.part.hoped = openings{}
		if b.part.link.traits != nil { // A bridge surveys no holds.
			b.part.hoped = openings{edges: []int64{start}, expires: core.Never}
		}
	}
	if hope.Until == 0 {
		hope = nil
	}
	w.hope, w.hopedFor = hope, core.Time(hope.GetStart())
}

// followHope moves that start by a held part's openings. w may be nil.
func (n *negotiator) followHope(w *workflow, pt *part, o *wire.Openings) {
	if w == nil || !w.committed() || !slices.Contains(w.parts, pt) {
		return
	}
	pt.hoped = openings{edges: o.Edges, expires: core.Never}
	for _, other := range w.parts {
		if other.link.traits != nil && other.hoped.expires == 0 {
			// Its quote went with an earlier leader.
			other.hoped = openings{edges: []int64{0}, expires: core.Never}
		}
	}
	start, known := n.firstInAll(w.parts, func(pt *part) *openings { return &pt.hoped })
	if !known || !(aim{start: start}).differs(aim{start: w.hopedFor}, n.env.Now()) {
		return
	}
	if w.hopedFor = start; start == core.Never {
		n.endHope(w)
	} else {
		n.sendHope(w, start)
	}
}

// endHope has the clusters stop keeping room for that start.
func (n *negotiator) endHope(w *workflow) { n.sendHope(w, 0) }

// sendHope tells only Tutti's own clusters.
func (n *negotiator) sendHope(w *workflow, start core.Time) {
	w.hope = &wire.Hope{Start: int64(start), Until: w.hope.GetUntil()}
	for _, pt := range w.parts {
		if w.committed() && pt.link.traits == nil {
			n.send(pt.link, n.commitMessage(w, pt))
		}
	}
}
