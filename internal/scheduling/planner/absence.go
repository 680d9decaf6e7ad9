package planner

import (
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/site"
	"tutti/internal/contract/timers"
	"tutti/internal/scheduling/plan"
)

// A node that has failed or been drained is absent for ShortAbsence, and then gone. Nothing
// starts, and nothing is promised, on absent nodes. But an entry that could start sooner if they
// came back keeps the other nodes that it would then need, as well as its reserved start.
const (
	ShortAbsence = 12 * time.Minute
	// Losses within absenceGrain of each other end together, which bounds how many are remembered.
	absenceGrain = 30 * time.Second
	// soonest is how soon an absent node is taken to return.
	soonest = int64(time.Second)
)

// absences go by count: a class lacks as many nodes as it is below its recent peak.
type absences struct {
	row   *rows.ChildAbsences
	timer timers.Timer
	// absent is by class, and nil if every count is zero. None is absent beyond until.
	absent []int32
	until  int64
	// latest is when a node last left, or when this leader first saw that any had.
	latest core.Time
}

// RestoreAbsences takes up what an earlier leader gave to Host.SaveAbsences.
func (p *Planner) RestoreAbsences(row *rows.ChildAbsences) { p.absences.row = row }

// noteCapacity follows changes to the nodes that are up, once those are known.
func (p *Planner) noteCapacity(now core.Time) {
	row, up := p.absences.row, p.lots.ByClass(p.capacity)
	if edited := p.followSizes(up); !edited && slices.Equal(row.Up, up) && (len(row.Peaks) == 0 || p.absences.timer.Pending()) {
		return
	}
	until := int64(now.Add(ShortAbsence + absenceGrain))
	until -= until % int64(absenceGrain)
	for class, had := range row.Up[:min(len(row.Up), len(up))] {
		known := func(peak *rows.ChildAbsences_Peak) bool {
			return int(peak.Class) == class && peak.Nodes >= had && peak.Until >= until
		}
		if had > up[class] || p.absences.latest == 0 && len(row.Peaks) > 0 {
			p.absences.latest = now
		}
		if had > up[class] && !slices.ContainsFunc(row.Peaks, known) {
			row.Peaks = append(row.Peaks, &rows.ChildAbsences_Peak{Class: int32(class), Nodes: had, Until: until})
		}
	}
	row.Up = slices.Clone(up)
	row.Peaks = slices.DeleteFunc(row.Peaks, func(peak *rows.ChildAbsences_Peak) bool {
		return peak.Until <= int64(now) || int(peak.Class) >= len(up) || peak.Nodes <= up[peak.Class]
	})
	p.host.SaveAbsences(row)

	p.absences.absent = nil
	p.timers.Stop(&p.absences.timer)
	if len(row.Peaks) > 0 {
		p.absences.absent, p.absences.until = make([]int32, len(up)), row.Peaks[len(row.Peaks)-1].Until
		for _, peak := range row.Peaks {
			p.absences.absent[peak.Class] = max(p.absences.absent[peak.Class], peak.Nodes-up[peak.Class])
		}
		p.timers.Set(&p.absences.timer, core.Time(row.Peaks[0].Until), func() {})
	}
	p.Replan()
}

// followSizes expects no node back that the site file has taken from its class, and reports whether that has changed.
func (p *Planner) followSizes(up []int32) (edited bool) {
	row, classes := p.absences.row, p.cluster.Classes
	if slices.EqualFunc(row.Sizes, classes, func(size int32, c site.Class) bool { return int(size) == c.Count }) {
		return false
	}
	sizes, taken := make([]int32, len(classes)), make([]int32, len(classes))
	for class := range classes {
		sizes[class] = int32(classes[class].Count)
		if class < min(len(row.Sizes), len(row.Up)) {
			taken[class] = max(0, min(row.Sizes[class]-sizes[class], row.Up[class]-up[class]))
		}
		if class < len(row.Up) {
			row.Up[class] = min(row.Up[class]-taken[class], sizes[class])
		}
	}
	for _, peak := range row.Peaks {
		if int(peak.Class) < len(classes) {
			peak.Nodes = min(peak.Nodes-taken[peak.Class], sizes[peak.Class])
		}
	}
	row.Sizes = sizes
	return true
}

// loans are a sweep's account of the absent nodes, each of which one entry at a time may count on.
type loans struct {
	absent []int32
	until  int64
	free   *plan.Pass
}

func newLoans(a *absences, now int64) loans {
	if a.absent == nil {
		return loans{}
	}
	free := &plan.Pass{}
	free.Borrow(plan.NewTimeline(a.absent), now+soonest)
	return loans{a.absent, a.until, free}
}

// serve reports whether a family could use any absent node.
func (l loans) serve(f *family) bool {
	return l.absent != nil && slices.ContainsFunc(f.classes, func(class int32) bool { return l.absent[class] > 0 })
}

// A loan divides an entry's needs into absent nodes and others.
type loan struct {
	absent, others []plan.Need
}

// divide gives an entry all the absent nodes that it could use.
func (l loans) divide(e *Entry) (d loan) {
	if !l.serve(e.family) {
		return d
	}
	left := slices.Clone(l.absent)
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

// earliestWith returns an entry's first start in [first, last] with a loan, or NoRoom.
func (s *sweep) earliestWith(d loan, e *Entry, first, last int64) int64 {
	if d.absent == nil || d.others == nil {
		return NoRoom
	}
	for first = max(first, s.now+soonest); ; {
		at, ok := s.loans.free.Find(d.absent, first, last, e.Length)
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
// absent nodes came back. It returns the spans that this adds.
func (s *sweep) borrow(e *Entry, first, last int64, reserved Span) []Span {
	d := s.loans.divide(e)
	if d.absent == nil {
		return nil
	}
	if reserved.Take != nil {
		last = min(last, reserved.From-1)
	}
	// Lifting the reserved span costs more than all the rest, and most entries have no sooner start to look for.
	if _, free := s.loans.free.Earliest(d.absent, max(first, s.now+soonest), last, e.Length); !free || d.others == nil {
		return nil
	}
	hoped, more := s.reserveAlso(e, d.others, func() int64 { return s.earliestWith(d, e, first, last) }, reserved)
	if hoped.Take == nil {
		return nil
	}
	lent, _ := s.loans.free.Take(d.absent, hoped.From, e.Length, nil)
	s.loans.free.Reserve(hoped.From, hoped.Until, lent)
	return append(more, s.reserveSlip(e, hoped, s.loans.until, reserved)...)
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
