package planner

import (
	"slices"

	"tutti/internal/scheduling/plan"
)

// A layoutSearch lays a hold down over the others. Wherever a lot is then overbooked, one of the holds there must do with
// fewer of its nodes, and the search tries each in turn. So it misses no layout unless it runs out of steps.
type layoutSearch struct {
	*Planner
	// movable has the holds with one claim.
	movable []*Hold
	down    []int32
	now     int64
	steps   *int
	// most has the nodes of each lot that a hold may still take, once it has been moved. moved may list it repeatedly.
	most  map[*Hold][]int32
	moved []*Hold
}

// holdsInStep is how many holds a look for those in the way goes through, for the price of one step.
const holdsInStep = 128

// searchLayout reports whether a lifted hold has found room beside all that are laid down, and otherwise leaves those as they were.
func (p *Planner) searchLayout(h *Hold, holds []*Hold, down []int32, changed func(*Hold), steps *int) bool {
	if *steps -= len(holds) / holdsInStep; *steps <= 0 || len(h.Claims()) > 1 {
		return false
	}
	s := layoutSearch{Planner: p, down: down, now: int64(p.env.Now()), steps: steps, most: map[*Hold][]int32{}}
	s.movable = slices.DeleteFunc(slices.Clone(holds), func(other *Hold) bool { return len(other.Claims()) > 1 })
	if !s.relay(h, s.mostFor(h)) {
		return false
	}
	for _, one := range s.movable {
		if s.most[one] != nil {
			changed(one)
		}
	}
	return true
}

// room counts on the nodes that are down, as takeOn does.
func (s *layoutSearch) room(line *plan.Timeline, span Span) []int32 {
	free := line.Free(max(span.From, s.now), span.Until, nil)
	for lot, n := range s.down {
		free[lot] = max(0, free[lot]+n)
	}
	return free
}

func (s *layoutSearch) mostFor(h *Hold) []int32 {
	if most := s.most[h]; most != nil {
		return slices.Clone(most)
	}
	return s.room(s.running, h.SpanOf(h.Claims()[0]))
}

// relay gives a hold nodes within some bounds, the unclaimed ones first, and goes on from there. It undoes all if that leads nowhere.
func (s *layoutSearch) relay(h *Hold, most []int32) bool {
	claim, needs := h.Claims()[0], s.anyNodes(h, nil)
	if *s.steps--; *s.steps < 0 || !plan.Enough(needs, most) {
		return false
	}
	take, spans, spare, mostBefore := claim.Take, h.spans, h.spare, s.most[h]
	s.setSpans(h, nil)
	claim.Take = takeFrom(needs, topUp(needs, lesser(s.room(s.base, h.SpanOf(claim)), most), slices.Clone(most)))
	s.laySpans(h)
	if s.most[h], s.moved = most, append(s.moved, h); s.resolve() {
		return true
	}
	claim.Take, s.most[h], s.moved = take, mostBefore, s.moved[:len(s.moved)-1]
	s.setSpans(h, spans)
	s.setSpare(h, spare)
	return false
}

func (s *layoutSearch) resolve() bool {
	lot, at, found := s.firstOverbooked()
	if !found {
		return true
	}
	*s.steps -= len(s.movable) / holdsInStep
	var rivals []*Hold
	for _, h := range s.movable {
		if len(h.spans) > 0 && h.spans[0].From <= at && at < h.spans[0].Until && h.spans[0].Take[lot] > 0 {
			rivals = append(rivals, h)
		}
	}
	return slices.ContainsFunc(rivals, func(h *Hold) bool {
		most := s.mostFor(h)
		most[lot] = h.spans[0].Take[lot] - 1
		return s.relay(h, most)
	})
}

// firstOverbooked looks only where holds have moved to.
func (s *layoutSearch) firstOverbooked() (lot int32, at int64, found bool) {
	seen := map[*Hold]bool{}
	for _, h := range slices.Backward(s.moved) {
		if seen[h] {
			continue
		}
		seen[h] = true
		span := h.spans[0]
		for lot := range int32(len(span.Take)) {
			for at := max(span.From, s.now); span.Take[lot] > 0 && at < span.Until; at = s.base.StepEnd(lot, at) {
				if s.base.Lowest(lot, at, at+1)+s.down[lot] < 0 {
					return lot, at, true
				}
			}
		}
	}
	return 0, 0, false
}
