package planner

import (
	"cmp"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/plan"
)

// A DrainingNode is drained, and would not be free before its run's end even if it were resumed.
type DrainingNode struct {
	Class int32
	// Since is zero if an earlier leader drained it.
	Since, BusyUntil core.Time
	Preemptible      bool
}

// A stock is the absent nodes that would be free if they came back. It never changes.
type stock struct {
	line *plan.Timeline
	// cleared is line without the preemptible runs.
	cleared *plan.Timeline
	// stages has their counts by class: from now, after some of the ends of runs, and once cleared. The last has them all.
	stages [][]int32
}

// mostStages bounds how many ends of runs an entry's loan is tried for.
const mostStages = 8

// DrainingChanged follows any change to a run that has a drained node.
func (p *Planner) DrainingChanged() {
	if p.absences.stock != nil {
		p.absences.stock = nil
		p.Replan()
	}
}

// takeStock leaves out the draining nodes that are gone, since those are not among the absent.
func (p *Planner) takeStock(now int64) *stock {
	a := &p.absences
	nodes := slices.DeleteFunc(p.host.Draining(), func(n DrainingNode) bool {
		return n.Since == 0 && a.inherited <= now || n.Since != 0 && goneAt(n.Since) <= now
	})
	slices.SortStableFunc(nodes, func(x, y DrainingNode) int { return cmp.Compare(x.BusyUntil, y.BusyUntil) })
	s, free := &stock{line: plan.NewTimeline(a.absent), cleared: plan.NewTimeline(a.absent)}, slices.Clone(a.absent)
	cleared := slices.Clone(a.absent)
	var busy []DrainingNode
	for _, n := range nodes {
		if free[n.Class] > 0 {
			free[n.Class]--
			s.line.Add(n.Class, 0, int64(n.BusyUntil), -1)
			if busy = append(busy, n); !n.Preemptible {
				cleared[n.Class]--
				s.cleared.Add(n.Class, 0, int64(n.BusyUntil), -1)
			}
		}
	}
	for i, n := range busy {
		if i%((len(busy)+mostStages-1)/mostStages) == 0 {
			s.stages = append(s.stages, slices.Clone(free))
		}
		free[n.Class]++
	}
	if !slices.Equal(cleared, free) && !slices.Equal(cleared, s.stages[0]) {
		s.stages = append(s.stages, cleared)
	}
	s.stages = append(s.stages, free)
	return s
}

// loans are a sweep's account of the absent nodes, each of which one entry at a time may count on.
type loans struct {
	absent []int32
	until  int64
	stock  *stock
	free   *plan.Pass
	// overLower counts the entries whose loans have been tried over lower holds.
	overLower int
}

func (p *Planner) newLoans(now int64) loans {
	a := &p.absences
	if a.absent == nil {
		return loans{}
	}
	if a.stock == nil {
		a.stock = p.takeStock(now)
	}
	free := &plan.Pass{}
	free.Borrow(a.stock.line, now+soonest)
	return loans{absent: a.absent, until: a.until, stock: a.stock, free: free}
}

// serve reports whether a family could use any absent node.
func (l loans) serve(f *family) bool {
	return l.absent != nil && slices.ContainsFunc(f.classes, func(class int32) bool { return l.absent[class] > 0 })
}

// suffice reports whether the absent nodes are all that an entry needs.
func (l loans) suffice(e *Entry) bool { return l.serve(e.family) && divide(e, l.absent).others == nil }

// A loan divides an entry's needs into absent nodes and others.
type loan struct {
	absent, others []plan.Need
}

// divide gives an entry all that it could use of some absent nodes.
func divide(e *Entry, absent []int32) (d loan) {
	left := slices.Clone(absent)
	for _, need := range e.Needs {
		rest := need.Nodes
		for _, class := range need.Classes {
			n := min(rest, left[class])
			rest, left[class] = rest-n, left[class]-n
		}
		if rest < need.Nodes {
			d.absent = append(d.absent, plan.Need{Nodes: need.Nodes - rest, Classes: need.Classes})
		}
		if rest > 0 {
			d.others = append(d.others, plan.Need{Nodes: rest, Classes: need.Classes})
		}
	}
	return d
}

// mayClearAbsent reports whether an entry counts even on the draining nodes of preemptible runs, since those may be its victims.
func (e *Entry) mayClearAbsent() bool { return e.part != nil && e.part.spec.Evicts }

// offers returns the loans that an entry might start with in [first, last], beside other nodes.
func (s *sweep) offers(e *Entry, first, last int64) (list []loan) {
	if !s.loans.serve(e.family) {
		return nil
	}
	line := &s.loans.free.Timeline
	if e.mayClearAbsent() {
		line = s.loans.stock.cleared
	}
	for _, absent := range s.loans.stock.stages {
		d := divide(e, absent)
		if d.absent == nil || d.others == nil {
			continue
		}
		if _, free := line.Earliest(d.absent, max(first, s.now+soonest), last, e.Length); free {
			list = append(list, d)
		}
	}
	return list
}

// bestOf returns an entry's first start in [first, last] with any of some loans, or NoRoom, and that loan.
func (s *sweep) bestOf(offers []loan, e *Entry, first, last int64) (start int64, best loan) {
	start = NoRoom
	for _, d := range offers {
		if at := s.earliestWith(d, e, first, last); at != NoRoom {
			start, best, last = at, d, at
		}
	}
	return start, best
}

// earliestWith returns an entry's first start in [first, last] with a loan, or NoRoom.
func (s *sweep) earliestWith(d loan, e *Entry, first, last int64) int64 {
	find := s.loans.free.Find
	if e.mayClearAbsent() {
		find = s.loans.stock.cleared.Earliest
	}
	for first = max(first, s.now+soonest); ; {
		at, ok := find(d.absent, first, last, e.Length)
		if ok {
			first, ok = s.line.Earliest(d.others, at, last, e.Length)
		}
		switch {
		case !ok:
			return NoRoom
		case first == at:
			return at
		}
	}
}

// borrow keeps what an entry would need, beyond its reserved span, to start sooner if the
// absent nodes came back, and the holds below its clout gave way. It returns the spans that this adds.
func (s *sweep) borrow(e *Entry, clout, first, last int64, reserved Span) []Span {
	if reserved.Take != nil {
		last = min(last, reserved.From-1)
	}
	// Lifting the reserved span costs more than all the rest, and most entries have no sooner start to look for.
	offers := s.offers(e, first, last)
	if offers == nil {
		return nil
	}
	var d loan
	var way []*obstacle
	hoped, more := s.reserveAlso(e, func() (at int64, needs []plan.Need) {
		way = s.liftForLoans(offers, e, clout, first)
		at, d = s.bestOf(offers, e, first, last)
		return at, d.others
	}, reserved)
	swap(&s.line.Timeline, nil, spansOf(way))
	if hoped.Take == nil {
		return nil
	}
	if lent, free := s.loans.free.Take(d.absent, hoped.From, e.Length, nil); free {
		s.loans.free.Reserve(hoped.From, hoped.Until, lent)
	}
	return append(more, s.reserveSlip(e, hoped, s.loans.until, reserved)...)
}

// borrowOverVictims is borrow for a waiting part that evicts, and lacks room at its joint start. For any other it returns nothing.
func (s *sweep) borrowOverVictims(w waiter, last int64, reserved Span) (more []Span) {
	if first := max(s.now, w.from, w.NotBefore); s.mayEvict(w) && s.loans.serve(w.family) && !s.line.Fits(w.Needs, first, w.Length) {
		s.without(s.spansOfVictims(s.evictable), func() { more = s.borrow(w.Entry, noClout, first, last, reserved) })
	}
	return more
}

// mostOverLower bounds the entries for which one sweep looks whether lower holds are in the way of a loan.
const mostOverLower = 16

// liftForLoans takes lower holds off the line, if only they stop an entry from starting with one of some loans as soon as it may.
// They yield once the absent nodes are back. Until then nothing lower may take the rest of its nodes.
func (s *sweep) liftForLoans(offers []loan, e *Entry, clout, first int64) []*obstacle {
	if !s.outranks(clout) || s.loans.overLower == mostOverLower {
		return nil
	}
	at := max(first, s.now+soonest)
	offers = slices.DeleteFunc(slices.Clone(offers), func(d loan) bool { return !s.loans.free.Fits(d.absent, at, e.Length) })
	fits := func() bool {
		return slices.ContainsFunc(offers, func(d loan) bool { return s.line.Fits(d.others, at, e.Length) })
	}
	if len(offers) == 0 || fits() {
		return nil
	}
	s.loans.overLower++
	s.line.Looks += len(s.obstacles)
	return s.liftWay(clout, at, at+e.Length, fits)
}

// reserveSlip keeps what room there is for a start to slip until a time, beyond a span that the
// entry has. It slips for as long as nodes stay away, so no hold may be placed just behind it.
func (s *sweep) reserveSlip(e *Entry, start Span, until int64, own ...Span) (more []Span) {
	for _, behind := range (Span{e.ID, start.Until, until + e.Length, slices.Clone(start.Take)}).beyond(own...) {
		behind.Take = lesser(behind.Take, s.line.Free(behind.From, behind.Until, nil))
		for lot, n := range behind.Take {
			behind.Take[lot] = max(n, 0)
		}
		more = append(more, s.reserveIfSure(e, behind)...)
	}
	s.slips = s.slips || len(more) > 0
	return more
}
