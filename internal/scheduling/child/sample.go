package child

import (
	"cmp"
	"slices"
	"time"

	"tutti/internal/contract/wire"
)

// A sampler spaces out the passes that are witnessed, so that a record has many
// from a short run and stays small for a long one.
type sampler struct {
	first, next int64
}

// sample witnesses the pass that has just been planned, if one is due.
func (p *pass) sample() {
	if p.now < p.sampler.next || !p.env.Witnessing() {
		return
	}
	sample := &wire.Pass{Now: p.now, Capacity: slices.Clone(p.capacity)}
	spans := slices.Concat(p.extra, p.closed)
	for _, h := range slices.Concat(p.booked, p.armed) {
		spans = append(spans, h.spare...)
	}
	for _, o := range p.occupancy.inOrder() {
		spans = append(spans, span{o.run.ID.Job, p.now, int64(o.until), slices.Clone(o.take)})
	}
	for _, h := range p.booked {
		spans = append(spans, h.spans...)
	}
	for _, s := range spans {
		sample.Spans = append(sample.Spans, &wire.Pass_Span{Job: s.job, From: s.from, Until: s.until, Take: s.take})
	}

	p.walk.Reset(p.tree)
	for trail := p.trail; len(trail) > 0; {
		e, at := p.walk.Next().Value, int64(beyondWall)
		if e == trail[0].entry {
			at, trail = trail[0].at, trail[1:]
		} else if e.part != nil && !e.part.reserves() {
			at = unplanned
		}
		if at == unplanned {
			continue
		}
		out := &wire.Pass_Entry{
			Job: e.ID, Priority: e.Priority, Submitted: int64(e.Submitted), NotBefore: e.notBefore, Length: e.length,
			Start: at, Started: at == p.now && e.job != nil, Part: e.part != nil,
		}
		out.Owner, out.Standing = p.walk.Standings()
		for _, need := range p.lots.Needs(e.needs) {
			out.Needs = append(out.Needs, &wire.Pass_Need{Nodes: need.Nodes, Classes: need.Classes})
		}
		sample.Entries = append(sample.Entries, out)
	}
	p.env.Witness(&wire.Witness{Kind: wire.Witness_KIND_PASS, Pass: sample})

	p.sampler.first = cmp.Or(p.sampler.first, p.now)
	gap := max(int64(time.Second), (p.now-p.sampler.first)/50)
	p.sampler.next = p.now + gap*int64(1+(len(sample.Spans)+len(sample.Entries))/200)
}
