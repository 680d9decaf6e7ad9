package planner

import (
	"cmp"
	"slices"
	"time"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/fairshare"
	"tutti/internal/scheduling/plan"
)

// A sampler spaces out the passes that are witnessed, so that a record has many
// from a short run and stays small for a long one.
type sampler struct {
	first, next int64
}

// mostSampled is how many entries a sample has at most.
const mostSampled = 50_000

// sample copies the pass that has just been planned, and returns a function that witnesses
// it. That is nil if none is due.
func (p *pass) sample() (witness func()) {
	planner, now := p.planner, p.now
	if now < planner.sampler.next || !planner.env.Witnessing() || p.detached || p.vetoes.cast {
		return nil
	}
	sample := &wire.Pass{Now: p.now, Capacity: slices.Clone(p.planner.capacity), Partial: p.focus != nil}
	spans := slices.Concat(p.extra, planner.closed, planner.host.Running())
	planner.heldRoom(now, func(held []Span, decided bool) {
		if decided {
			spans = append(spans, held...)
		}
	})
	for _, s := range spans {
		sample.Spans = append(sample.Spans, &wire.Pass_Span{Job: s.Job, From: s.From, Until: s.Until, Take: s.Take})
	}

	walk, trail, lots := &fairshare.Walk[*Entry]{}, slices.Clone(p.trail), planner.lots
	walk.Reset(planner.Tree)
	walk.Detach()
	return func() {
		s := &planner.sampler
		s.first, s.next = cmp.Or(s.first, now), plan.Never
		planner.env.Background(func() { sample.Entries = describe(walk, trail, lots, now) }, func() {
			planner.env.Witness(&wire.Witness{Kind: wire.Witness_KIND_PASS, At: now - int64(planner.env.Now()), Pass: sample})
			gap := max(int64(time.Second), (now-s.first)/50)
			s.next = now + gap*int64(1+(len(sample.Spans)+len(sample.Entries))/200)
		})
	}
}

// clipExtra follows the keeping of spans over lower holds, and notes only what they have beside those. A sample
// has all its spans before any entry, so nodes that it counted twice would be missed by the higher entries.
func (p *pass) clipExtra(from int) {
	if p.quotes || !p.planner.env.Witnessing() {
		return
	}
	line, spans := &p.line.Timeline, slices.Clone(p.extra[from:])
	swap(line, spans, nil)
	p.extra = p.extra[:from]
	for _, s := range spans {
		p.extra = append(p.extra, clipToFree(line, s)...)
		s.reserve(line)
	}
}

// describe lists the entries that a pass visited, with those that it skipped between them.
func describe(walk *fairshare.Walk[*Entry], trail []visit, lots plan.Lots, now int64) (entries []*wire.Pass_Entry) {
	for len(trail) > 0 && len(entries) < mostSampled {
		item := walk.Next()
		e := item.Value
		v := visit{e, item.From, leftOut}
		if e == trail[0].entry {
			v, trail = trail[0], trail[1:]
		} else if item.Held {
			continue
		}
		if v.at == unplanned || v.from == plan.Never {
			continue
		}
		out := &wire.Pass_Entry{
			Job: item.ID, Priority: item.Priority, Submitted: int64(item.Submitted), NotBefore: max(e.NotBefore, v.from), Length: item.Length,
			Start: v.at, Started: v.at == now && e.part == nil, Part: e.part != nil, Spared: item.Spared(),
		}
		out.Owner, out.Standing = walk.Standings()
		for _, need := range lots.Needs(e.Needs) {
			out.Needs = append(out.Needs, &wire.Pass_Need{Nodes: need.Nodes, Classes: need.Classes})
		}
		entries = append(entries, out)
	}
	return entries
}
