package planner

import "slices"

// A fallback is the room that a hold has moved away from, kept in case the new start is
// missed. Like spare nodes it keeps new work out, but gives way to anything that is promised.
type fallback struct {
	hold  *Hold
	spans []Span
	// lost is called when the room can no longer be kept. It must call DropFallback.
	lost func()
}

// KeepFallback lays down the room of a hold's fallback claim. While its committed claim
// is sure to stay taken, only what lies beyond that is needed.
func (p *Planner) KeepFallback(h *Hold, besideCommitted bool, lost func()) {
	p.DropFallback(h)
	f := fallback{h, []Span{h.SpanOf(h.Row.Fallback)}, lost}
	if besideCommitted {
		f.spans = f.spans[0].beyond(h.Committed())
	}
	swap(p.padded, nil, f.spans)
	p.holds.fallbacks, p.holds.floor = append(p.holds.fallbacks, f), min(p.holds.floor, h.Row.Part.Priority)
}

// DropFallback undoes KeepFallback.
func (p *Planner) DropFallback(h *Hold) {
	if i := slices.IndexFunc(p.holds.fallbacks, func(f fallback) bool { return f.hold == h }); i >= 0 {
		swap(p.padded, p.holds.fallbacks[i].spans, nil)
		p.holds.fallbacks = slices.Delete(p.holds.fallbacks, i, i+1)
		p.Replan()
	}
}

func (p *Planner) loseFallbacks() {
	for _, f := range slices.Clone(p.holds.fallbacks) {
		f.lost()
	}
}
