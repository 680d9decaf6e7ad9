package planner

import (
	"slices"

	"tutti/internal/contract/core"
)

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
	p.holds.fallbacks = append(p.holds.fallbacks, f)
}

// DropFallback undoes KeepFallback.
func (p *Planner) DropFallback(h *Hold) {
	if i := slices.IndexFunc(p.holds.fallbacks, func(f fallback) bool { return f.hold == h }); i >= 0 {
		swap(p.padded, p.holds.fallbacks[i].spans, nil)
		p.holds.fallbacks = slices.Delete(p.holds.fallbacks, i, i+1)
		p.Replan()
	}
}

// loseFallbacks gives up those of a priority below some other.
func (p *Planner) loseFallbacks(below int64) {
	for _, f := range slices.Clone(p.holds.fallbacks) {
		if int64(f.hold.Row.Part.Priority) < below {
			f.lost()
		}
	}
}

// yieldFallbacks gives up lower fallbacks if they may be what delays a higher admin priority.
func (p *Planner) yieldFallbacks(now core.Time) {
	if len(p.holds.fallbacks) == 0 {
		return
	}
	top := p.topDisplacer()
	lowest := top
	for _, f := range p.holds.fallbacks {
		lowest = min(lowest, f.hold.Row.Part.Priority)
	}
	t := &p.trials.ofFallbacks
	if lowest == top || !t.open(p, lowest, now) {
		return
	}
	var inTheWay bool
	t.run(p, func() { inTheWay = !slices.Equal(t.starts(t.padded, nil), t.starts(t.base, nil)) }, func() {
		if inTheWay {
			p.loseFallbacks(int64(top))
		}
	})
}
