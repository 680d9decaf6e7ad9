package planner

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"tutti/internal/scheduling/plan"
)

// A gap is room that is wanted in a line, and that victims may have to make.
type gap struct {
	line *plan.Timeline
	// needs are by lot, and most bounds what each lot may give, unless it is nil.
	needs       []plan.Need
	most        []int32
	from, until int64
}

func (g gap) free() []int32 {
	free := g.line.Free(g.from, g.until, nil)
	if g.most != nil {
		lesser(free, g.most)
	}
	return free
}

// take returns the nodes of each lot that fill the gap, or nil.
func (g gap) take() []int32 { return takeFrom(g.needs, g.free()) }

// lacks returns no more than the nodes that are missing, and zero only if none is.
func (g gap) lacks() int32 {
	free := g.free()
	if plan.Enough(g.needs, free) {
		return 0
	}
	lacks := int32(1)
	for _, need := range g.needs {
		for _, lot := range need.Classes {
			need.Nodes -= max(0, free[lot])
		}
		lacks = max(lacks, need.Nodes)
	}
	return lacks
}

// leastToFree is lacks, and the overbooking that must first be made up on some lot.
func (g gap) leastToFree() int32 {
	lacks, free, most := g.lacks(), g.free(), int32(math.MinInt32)
	for _, need := range g.needs {
		for _, lot := range need.Classes {
			most = max(most, free[lot])
		}
	}
	if lacks == 0 || most == math.MinInt32 {
		return lacks
	}
	return lacks - min(0, most)
}

// gainFrom returns, in few spans, what some victims would free up to the gap's end.
func (g gap) gainFrom(victims []Victim) (spans []Span) {
	for _, v := range victims {
		for _, s := range v.Spans {
			s.Until = min(s.Until, max(g.until, g.from+1))
			if n := len(spans); n == 0 || spans[n-1].From != s.From || spans[n-1].Until != s.Until {
				spans = append(spans, Span{0, s.From, s.Until, make([]int32, len(s.Take))})
			}
			for lot, n := range s.Take {
				spans[len(spans)-1].Take[lot] += n
			}
		}
	}
	return spans
}

func (g gap) gainsFrom(s Span) bool {
	return s.From < g.until && g.from < s.Until && slices.ContainsFunc(g.needs, func(need plan.Need) bool {
		return slices.ContainsFunc(need.Classes, func(lot int32) bool { return s.Take[lot] > 0 })
	})
}

// soonest returns the first time, to the millisecond, from which the gap is filled once another line is added to its own. That is plan.Never if it is after last.
func (g gap) soonest(freed *plan.Timeline, last int64) int64 {
	const step = int64(time.Millisecond)
	g.line = g.line.Plus(freed)
	first, steps := g.from, int((max(0, min(last, g.until-step)-g.from)+step-1)/step)+1
	found := sort.Search(steps, func(i int) bool {
		g.from = first + int64(i)*step
		return g.lacks() == 0
	})
	if found == steps {
		return plan.Never
	}
	return first + int64(found)*step
}

// mostTries bounds the search for cheaper victims. It finds the cheapest of all among a dozen.
const mostTries = 4096

// cheapest returns the victims that fill the gap with the least loss of work, and the nodes that it then has.
// Those are nil if all are too few. It takes them by price, and leaves the line as it was.
func (g gap) cheapest(victims []Victim) (chosen []Victim, take []int32) {
	if g.beginsTooSoon(victims) {
		return nil, nil
	}
	s := selection{gap: g}
	lacks, lifted := g.leastToFree(), 0
	filled := lacks == 0
	for ; !filled && len(victims) > 0; victims = victims[1:] {
		v := victims[0]
		if !slices.ContainsFunc(v.Spans, g.gainsFrom) {
			continue
		}
		if s.victims, lacks = append(s.victims, v), lacks-v.nodes(); lacks <= 0 {
			swap(g.line, g.gainFrom(s.victims[lifted:]), nil)
			lifted, filled = len(s.victims), g.lacks() == 0
		}
	}
	take = g.take()
	swap(g.line, nil, g.gainFrom(s.victims[:lifted]))
	if !filled {
		return nil, nil
	} else if lacks == 0 {
		return s.victims, take // The cheapest nodes were just enough.
	}
	s.best, _ = g.spareSome(s.victims)
	for _, v := range s.best {
		s.least += v.Loss
	}
	// One node of any later victim costs as much as all of the best.
	for ; len(victims) > 0 && victims[0].price() < s.least; victims = victims[1:] {
		if slices.ContainsFunc(victims[0].Spans, g.gainsFrom) {
			s.victims = append(s.victims, victims[0])
		}
	}
	// The search varies only the last few, which matter less among many.
	const few = 16
	s.tries = min(mostTries, len(s.best)+mostTries/(1+len(s.best)/few))
	s.extend(nil, 0, 0)
	return g.spareSome(s.best)
}

// beginsTooSoon reports whether too few of some victims could be gone by the gap's first instant.
func (g gap) beginsTooSoon(victims []Victim) bool {
	free := g.line.Free(g.from, g.from, nil)
	for _, v := range victims {
		for _, s := range v.Spans {
			if s.From > g.from {
				continue
			}
			for lot, n := range s.Take {
				free[lot] += n
			}
			if plan.Enough(g.needs, free) {
				return false
			}
		}
	}
	return !plan.Enough(g.needs, free)
}

// price is the loss for each node that is freed here.
func (v Victim) price() float64 { return v.Loss / float64(v.nodes()) }

func byPrice(a, b Victim) int {
	return cmp.Or(cmp.Compare(a.price(), b.price()), cmp.Compare(b.Loss, a.Loss), cmp.Compare(a.Job(), b.Job()))
}

// spareSome takes victims that fill the gap, and leaves out those that it can do without, the dearest first.
func (g gap) spareSome(victims []Victim) (needed []Victim, take []int32) {
	swap(g.line, givenUpBy(victims), nil)
	for _, v := range slices.SortedStableFunc(slices.Values(victims), func(a, b Victim) int { return cmp.Compare(b.Loss, a.Loss) }) {
		if swap(g.line, nil, v.Spans); g.lacks() > 0 {
			swap(g.line, v.Spans, nil)
			needed = append(needed, v)
		}
	}
	take = g.take()
	swap(g.line, nil, givenUpBy(needed))
	return needed, take
}

// A selection is a search, by branch and bound, of victims that are in order of price.
type selection struct {
	gap
	victims, best []Victim
	// least is the loss of best.
	least float64
	tries int
}

// extend tries adding each victim from some place on to those that are off the line, and have some loss.
func (s *selection) extend(chosen []Victim, loss float64, next int) {
	// A gain must be more than rounding.
	const gain = 1 + 1e-9
	lacks := s.lacks()
	if lacks == 0 {
		s.best, s.least = slices.Clone(chosen), loss
	}
	for i := next; lacks > 0 && i < len(s.victims) && s.tries > 0; i++ {
		v := s.victims[i]
		if (loss+float64(lacks)*v.price())*gain >= s.least {
			return
		}
		if (loss+v.Loss)*gain < s.least {
			s.tries--
			swap(s.line, v.Spans, nil)
			s.extend(append(chosen, v), loss+v.Loss, i+1)
			swap(s.line, nil, v.Spans)
		}
	}
}
