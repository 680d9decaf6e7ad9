package child

import (
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/plan"
)

// A span is nodes of each class, taken for a job over [from, until).
type span struct {
	job         uint64
	from, until int64
	take        []int32
}

func (s span) reserve(t *plan.Timeline) { t.Reserve(s.from, s.until, s.take) }

func (s span) release(t *plan.Timeline) { t.Release(s.from, s.until, s.take) }

// beyond returns what s needs on top of spans that are its owner's already, so that
// a workflow that is moving can start in either place.
func (s span) beyond(own ...span) []span {
	spans := []span{s}
	for _, o := range own {
		var rest []span
		for _, s := range spans {
			more := make([]int32, len(s.take))
			for class := range more {
				more[class] = max(0, s.take[class]-o.take[class])
			}
			rest = append(rest,
				span{s.job, s.from, min(s.until, o.from), slices.Clone(s.take)},
				span{s.job, max(s.from, o.from), min(s.until, o.until), more},
				span{s.job, max(s.from, o.until), s.until, slices.Clone(s.take)})
		}
		spans = slices.DeleteFunc(rest, func(s span) bool { return s.from >= s.until || total(s.take) == 0 })
	}
	return spans
}

// A hold of at least spareFrom nodes keeps one more idle at its start for each
// spareEach, so that a failed node can be replaced.
const (
	spareFrom = 8
	spareEach = 256
)

func spareFor(held span) []span {
	nodes := total(held.take)
	if nodes < spareFrom {
		return nil
	}
	take := make([]int32, len(held.take))
	take[slices.Index(held.take, slices.Max(held.take))] = 1 + nodes/spareEach
	return []span{{held.job, held.from, held.from + int64(core.ArmLead+core.StartWindow), take}}
}
