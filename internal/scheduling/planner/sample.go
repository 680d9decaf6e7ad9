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
	spans := slices.Concat(p.extra, planner.closed, planner.reservations.laid(), planner.host.Running())
	planner.heldRoom(now, func(held []Span, decided bool) {
		if decided {
			spans = append(spans, held...)
		}
	})
	atRank := map[uint64][]*wire.Pass_Span{}
	for i, s := range spans {
		sample.Spans = append(sample.Spans, &wire.Pass_Span{Job: s.Job, From: s.From, Until: s.Until, Take: s.Take})
		if i < len(p.extra) {
			atRank[s.Job] = append(atRank[s.Job], sample.Spans[i])
		}
	}
	for _, s := range p.lent {
		sample.Lent = append(sample.Lent, &wire.Pass_Span{From: s.From, Until: s.Until, Take: s.Take})
	}

	walk, trail, lots := &fairshare.Walk[*Entry]{}, slices.Clone(p.trail), planner.lots
	walk.Reset(planner.Tree)
	walk.Detach()
	return func() {
		s := &planner.sampler
		s.first, s.next = cmp.Or(s.first, now), plan.Never
		planner.env.Background(func() { sample.Entries = describe(walk, trail, atRank, lots, now) }, func() {
			planner.env.Witness(&wire.Witness{Kind: wire.Witness_KIND_PASS, At: now - int64(planner.env.Now()), Pass: sample})
			gap := max(int64(time.Second), (now-s.first)/50)
			s.next = now + gap*int64(1+(len(sample.Spans)+len(sample.Entries))/200)
		})
	}
}

// describe lists the entries that a pass visited, with those that it skipped between them. It notes where each kept its other spans.
func describe(walk *fairshare.Walk[*Entry], trail []visit, atRank map[uint64][]*wire.Pass_Span, lots plan.Lots, now int64) (entries []*wire.Pass_Entry) {
	for len(trail) > 0 && len(entries) < mostSampled {
		item := walk.Next()
		e := item.Value
		v := visit{e, item.From, leftOut}
		if e == trail[0].entry {
			v, trail = trail[0], trail[1:]
		} else if item.Held || item.Kind == kindCapped {
			continue
		}
		listed := v.at != unplanned && v.from != plan.Never
		for _, span := range atRank[item.ID] {
			if span.After = int32(len(entries)); listed {
				span.After++
			}
		}
		if !listed {
			continue
		}
		out := &wire.Pass_Entry{
			Job: item.ID, Priority: item.Priority, Submitted: int64(item.Submitted), NotBefore: max(e.NotBefore, v.from), Length: item.Length,
			Start: v.at, Started: v.at == now && e.part == nil, Part: e.part != nil, Spared: item.Spared(), Borrows: e.Borrows,
		}
		out.Owner, out.Standing = walk.Standings()
		for _, need := range lots.Needs(e.Needs) {
			out.Needs = append(out.Needs, &wire.Pass_Need{Nodes: need.Nodes, Classes: need.Classes})
		}
		entries = append(entries, out)
	}
	return entries
}
