package planner

import "slices"

// A fallback is the room that a hold has moved away from, kept in case the new start is
// missed. Like spare nodes it keeps new work out, but gives way to anything that is promised.
type fallback struct {
	hold  *Hold
	spans []Span
	// besideCommitted is set if spans leave out the committed claim.
	besideCommitted bool
	// lost is called when the room can no longer be kept. It must call DropFallback.
	lost func()
}

// KeepFallback lays down the room of a hold's fallback claim. While its committed claim
// is sure to stay taken, only what lies beyond that is needed.
func (p *Planner) KeepFallback(h *Hold, besideCommitted bool, lost func()) {
	p.DropFallback(h)
	f := fallback{hold: h, besideCommitted: besideCommitted, lost: lost}
	p.layFallback(&f)
	p.countFallback(f, 1)
	p.holds.fallbacks, p.holds.floor = append(p.holds.fallbacks, f), min(p.holds.floor, h.Row.Part.Priority)
}

func (p *Planner) layFallback(f *fallback) {
	f.spans = []Span{f.hold.SpanOf(f.hold.Row.Fallback)}
	if f.besideCommitted {
		f.spans = f.spans[0].beyond(f.hold.Committed())
	}
	swap(p.padded, nil, f.spans)
}

// countFallback keeps its room under its owner's caps too, once the attempt that had that room has failed.
func (p *Planner) countFallback(f fallback, sign int32) {
	if part := f.hold.Row.Part; !f.besideCommitted {
		for _, piece := range part.Pieces {
			p.CountNodes(p.Tree.Member(part.Account, part.User), sign*piece.Nodes)
		}
	}
}

// DropFallback undoes KeepFallback.
func (p *Planner) DropFallback(h *Hold) {
	if i := slices.IndexFunc(p.holds.fallbacks, func(f fallback) bool { return f.hold == h }); i >= 0 {
		swap(p.padded, p.holds.fallbacks[i].spans, nil)
		p.countFallback(p.holds.fallbacks[i], -1)
		p.holds.fallbacks = slices.Delete(p.holds.fallbacks, i, i+1)
		p.holds.rousing.freed = true
		p.Replan()
	}
}

func (p *Planner) loseFallback(h *Hold) {
	if i := slices.IndexFunc(p.holds.fallbacks, func(f fallback) bool { return f.hold == h }); i >= 0 {
		p.holds.fallbacks[i].lost()
	}
}

// displace gives up a hold. A fallback that overlaps it was laid only beyond it, and so loses its room too.
func (p *Planner) displace(h *Hold, reason string) {
	if h.Row.Fallback != nil && h.SpanOf(h.Row.Fallback).overlaps(h.Committed()) {
		p.loseFallback(h)
	}
	p.host.Displace(h, reason)
}

// FallingBack lists the holds that keep a fallback.
func (p *Planner) FallingBack() (holds []*Hold) {
	for _, f := range p.holds.fallbacks {
		holds = append(holds, f.hold)
	}
	return holds
}

// RelayFallbacks follows Inherit. Fallbacks too cost nothing when lots are joined.
func (p *Planner) RelayFallbacks() {
	for i := range p.holds.fallbacks {
		f := &p.holds.fallbacks[i]
		swap(p.padded, f.spans, nil)
		p.layFallback(f)
	}
}

// refitFallbacks gives each any nodes that the holds have left for it, and loses those that find too few.
func (p *Planner) refitFallbacks(down []int32, changed func(*Hold)) {
	if len(p.holds.fallbacks) == 0 {
		return
	}
	runs := map[uint64][]Span{}
	for _, run := range p.host.Running() {
		runs[run.Job] = append(runs[run.Job], run)
	}
	for i := range p.holds.fallbacks {
		f := &p.holds.fallbacks[i]
		swap(p.padded, f.spans, nil)
		f.spans = nil
	}
	for _, f := range slices.Clone(p.holds.fallbacks) {
		h := f.hold
		// What is left of the attempt that has moved is never in the way of the next.
		own := slices.Concat(h.spans, h.spare, runs[h.Row.Part.Job])
		swap(p.padded, own, nil)
		take := p.takeOn(p.padded, h.SpanOf(h.Row.Fallback), down, p.needsOf(h.Row.Part))
		swap(p.padded, nil, own)
		if take == nil {
			f.lost()
			continue
		}
		h.Row.Fallback.Take = take
		p.KeepFallback(h, f.besideCommitted, f.lost)
		changed(h)
	}
}
