package planner

import (
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/plan"
)

// A Span is nodes of each lot, taken for a job over [From, Until).
type Span struct {
	Job         uint64
	From, Until int64
	Take        []int32
}

func (s Span) reserve(t *plan.Timeline) { t.Reserve(s.From, s.Until, s.Take) }

func (s Span) release(t *plan.Timeline) { t.Release(s.From, s.Until, s.Take) }

func (s Span) empty() bool { return s.From >= s.Until || Total(s.Take) == 0 }

// beyond returns what s needs on top of spans that are its owner's already, so that
// a workflow that is moving can start in either place.
func (s Span) beyond(own ...Span) []Span {
	spans := slices.DeleteFunc([]Span{s}, Span.empty)
	for _, o := range own {
		if o.empty() {
			continue
		}
		var rest []Span
		for _, s := range spans {
			more := make([]int32, len(s.Take))
			for class := range more {
				more[class] = max(0, s.Take[class]-o.Take[class])
			}
			rest = append(rest,
				Span{s.Job, s.From, min(s.Until, o.From), slices.Clone(s.Take)},
				Span{s.Job, max(s.From, o.From), min(s.Until, o.Until), more},
				Span{s.Job, max(s.From, o.Until), s.Until, slices.Clone(s.Take)})
		}
		spans = slices.DeleteFunc(rest, Span.empty)
	}
	return spans
}

// A hold of at least spareFrom nodes keeps one more idle at its start for each
// spareEach, so that a failed node can be replaced. Slices fail together, so it keeps a machine's worth of those.
const (
	spareFrom = 8
	spareEach = 256
)

// spareFor returns the spares of a claim whose span begins at a time. One whose nodes have prologs has more.
func (p *Planner) spareFor(job uint64, from int64, c *Claim) []Span {
	nodes := Total(c.GetTake())
	spares := 1 + nodes/spareEach
	if c.GetProlog() {
		spares = SparesFor(nodes)
	} else if nodes < spareFrom {
		return nil
	}
	take, most := make([]int32, len(c.Take)), slices.Index(c.Take, slices.Max(c.Take))
	if take[most] = spares; nodes >= spareFrom && p.cluster.HasSlices() {
		take[most] = max(spares, int32(p.cluster.Classes[slices.Index(p.lots.ByClass(take), spares)].Slices))
	}
	until := from + c.Lead + int64(core.ArmAhead+core.StartWindow)
	if c.Prolog {
		until += min(c.Tail, int64(p.LongestTail())) // Spares have epilogs, but no grace.
	}
	return []Span{{job, from, until, take}}
}

// within reports whether some nodes of each lot are among the free ones.
func within(take, free []int32) bool {
	return slices.EqualFunc(take, free, func(taken, free int32) bool { return taken == 0 || taken <= free })
}
