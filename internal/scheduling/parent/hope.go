package parent

import (
	"cmp"

	"tutti/internal/contract/wire"
)

// hope returns the start that absent nodes would allow, or nil if no part awaits any.
func (pl *poll) hope() *wire.Hope {
	var start, until int64
	for _, b := range pl.bids {
		start, until = max(start, cmp.Or(b.quote.Hope.GetStart(), b.quote.Estimate)), max(until, b.quote.Hope.GetUntil())
	}
	if until == 0 {
		return nil
	}
	return &wire.Hope{Start: start, Until: until}
}

// endHope has Tutti's own clusters stop keeping room for that start.
func (p *Parent) endHope(w *workflow) {
	w.hope = &wire.Hope{}
	for _, pt := range w.parts {
		if w.committed() && pt.link.traits == nil {
			p.send(pt.link, p.commitMessage(w, pt))
		}
	}
}
