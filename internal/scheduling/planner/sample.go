package planner

import (
	"cmp"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/plan"
)

// A sampler spaces out the passes that are witnessed, so that a record has many
// from a short run and stays small for a long one.
type sampler struct {
	first, next int64
}

// sample describes the pass that has just been planned, or is nil if none is due.
func (p *pass) sample() *wire.Pass {
	if p.now < p.planner.sampler.next || !p.planner.env.Witnessing() {
		return nil
	}
	sample := &wire.Pass{Now: p.now, Capacity: slices.Clone(p.planner.capacity)}
	spans := slices.Concat(p.extra, p.planner.closed)
	for _, h := range slices.Concat(p.planner.holds.booked, p.planner.holds.armed) {
		spans = append(spans, h.spare...)
	}
	for _, f := range p.planner.holds.fallbacks {
		spans = append(spans, f.spans...)
	}
	spans = append(spans, p.planner.host.Running()...)
	for _, h := range p.planner.holds.booked {
		spans = append(spans, h.spans...)
	}
	for _, s := range spans {
		sample.Spans = append(sample.Spans, &wire.Pass_Span{Job: s.Job, From: s.From, Until: s.Until, Take: s.Take})
	}

	p.walk.Reset(p.planner.Tree)
	for trail := p.trail; len(trail) > 0; {
		e := p.next()
		v := visit{e, e.From, beyondWall}
		if e == trail[0].entry {
			v, trail = trail[0], trail[1:]
		}
		if v.at == unplanned || v.from == plan.Never {
			continue
		}
		out := &wire.Pass_Entry{
			Job: e.ID, Priority: e.Priority, Submitted: int64(e.Submitted), NotBefore: max(e.NotBefore, v.from), Length: e.Length,
			Start: v.at, Started: v.at == p.now && e.part == nil, Part: e.part != nil,
		}
		out.Owner, out.Standing = p.walk.Standings()
		for _, need := range p.planner.lots.Needs(e.Needs) {
			out.Needs = append(out.Needs, &wire.Pass_Need{Nodes: need.Nodes, Classes: need.Classes})
		}
		sample.Entries = append(sample.Entries, out)
	}
	return sample
}

func (s *sampler) witness(env core.Env, sample *wire.Pass) {
	env.Witness(&wire.Witness{Kind: wire.Witness_KIND_PASS, Pass: sample})
	s.first = cmp.Or(s.first, sample.Now)
	gap := max(int64(time.Second), (sample.Now-s.first)/50)
	s.next = sample.Now + gap*int64(1+(len(sample.Spans)+len(sample.Entries))/200)
}
