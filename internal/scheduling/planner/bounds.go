package planner

import (
	"cmp"
	"slices"

	"tutti/internal/scheduling/plan"
)

// bounds say how far a sweep's line can be trusted, once it has begun to leave entries out.
//
// The line has only reservations that a plan of the whole queue would make too. So it has no
// less room than that plan, and an entry's start in it is no later than the true one. The start
// is the true one if the entry would take the same nodes whatever those left out have taken:
//
//  1. Each lot has a cutoff. An entry that cannot start before any of its lots' cutoffs is left out,
//     so nothing is known of a lot from its cutoff on.
//  2. An entry that starts before a cutoff, but not surely, is left out too. It is a risk: it
//     may take its nodes from any of its lots, at any time from that start on.
type bounds struct {
	// cutoffs is by lot, and empty until the sweep has begun to leave entries out.
	cutoffs []cutoff
	risks   []risk
	// ownHold is a hold's span while that is off the line. No entry that was left out can have its nodes.
	ownHold Span
}

// A cutoff is a blockage if the lot has no node free in the instant before. Nothing can run across that,
// so an entry that uses only that lot is no risk.
type cutoff struct {
	at       int64
	blockage bool
}

type risk struct {
	from   int64
	nodes  int32
	family *family
}

// Beyond mostRisks, the latest turns into cutoffs.
const mostRisks = 64

func (b *bounds) lower(lot int32, to cutoff) {
	if to.at < b.cutoffs[lot].at {
		b.cutoffs[lot] = to
	}
}

// lastCutoff returns the latest of a family's cutoffs, and whether all are blockages.
func (b *bounds) lastCutoff(f *family) (at int64, blockages bool) {
	if len(b.cutoffs) == 0 {
		return plan.Never, false
	}
	blockages = true
	for _, lot := range f.lots {
		at, blockages = max(at, b.cutoffs[lot].at), blockages && b.cutoffs[lot].blockage
	}
	return at, blockages
}

func (b *bounds) addRisk(e *Entry, from int64) {
	b.risks = append(b.risks, risk{from, e.Nodes, e.family})
	if len(b.risks) <= mostRisks {
		return
	}
	latest := slices.MaxFunc(b.risks, func(x, y risk) int { return cmp.Compare(x.from, y.from) })
	for _, lot := range latest.family.lots {
		b.lower(lot, cutoff{at: latest.from})
	}
	b.risks = slices.DeleteFunc(b.risks, func(r risk) bool { return r.from == latest.from && r.family == latest.family })
}

// sure reports whether a span, which is not in the line, has its nodes whatever was left out.
func (s *sweep) sure(span Span) bool {
	if len(s.cutoffs) == 0 {
		return true
	}
	for lot, n := range span.Take {
		if n == 0 {
			continue
		}
		if span.Until > s.cutoffs[lot].at {
			return false
		}
		from, needed := span.Until, n
		for _, r := range s.risks {
			if r.from < span.Until && r.family.uses(int32(lot)) {
				from, needed = min(from, r.from), needed+r.nodes
			}
		}
		if needed > n && s.line.Lowest(int32(lot), max(from, span.From), span.Until) < needed {
			return false
		}
	}
	return true
}

// reserveIfSure reserves spans for an entry, and returns them. If any is not sure, the
// entry is a risk instead.
func (s *sweep) reserveIfSure(e *Entry, spans ...Span) []Span {
	if slices.ContainsFunc(spans, func(span Span) bool { return !s.sure(span) }) {
		s.addRisk(e, slices.MinFunc(spans, func(a, b Span) int { return cmp.Compare(a.From, b.From) }).From)
		return nil
	}
	swap(&s.line.Timeline, nil, spans)
	return spans
}

// atWorst runs look while the line has, on a family's lots, only the room that is sure.
func (s *sweep) atWorst(f *family, look func()) {
	// allNodes is more than any lot has.
	const allNodes = 1 << 24
	take := func(sign int32) {
		for _, lot := range f.lots {
			s.line.Add(lot, s.cutoffs[lot].at, plan.Never, sign*allNodes)
			for _, r := range s.risks {
				if r.family.uses(lot) {
					s.line.Add(lot, r.from, plan.Never, sign*r.nodes)
				}
			}
		}
	}
	if len(s.cutoffs) == 0 {
		look()
		return
	}
	own := s.ownHold
	if own.Take != nil {
		own.Take = lesser(s.line.Free(own.From, own.Until, nil), own.Take)
	}
	take(-1)
	missing := missingFrom(&s.line.Timeline, own)
	swap(&s.line.Timeline, missing, nil)
	look()
	swap(&s.line.Timeline, nil, missing)
	take(1)
}

// missingFrom returns what a line must be given for all of a span to be free.
func missingFrom(line *plan.Timeline, s Span) (spans []Span) {
	for i, n := range s.Take {
		for lot, from := int32(i), s.From; n > 0 && from < s.Until; {
			until := min(s.Until, line.StepEnd(lot, from))
			if free := line.Lowest(lot, from, until); free < n {
				take := make([]int32, len(s.Take))
				take[lot] = n - free
				spans = append(spans, Span{s.Job, from, until, take})
			}
			from = until
		}
	}
	return spans
}
