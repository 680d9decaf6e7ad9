package planner

import (
	"maps"
	"slices"

	"tutti/internal/scheduling/plan"
)

// A tenancy is what the tenants of one reservation have: in holds, in preparations and in runs.
type tenancy struct {
	// line has that taken from nothing, and spans counts it by job.
	line  *plan.Timeline
	spans map[uint64]int
}

// CountTenant replaces some of what a job has, if it names a reservation.
func (l *layers) CountTenant(reservation string, old, fresh []Span) {
	if reservation == "" || len(old)+len(fresh) == 0 {
		return
	}
	t := l.tenancies[reservation]
	if t == nil {
		t = &tenancy{l.blankLine(), map[uint64]int{}}
		l.tenancies[reservation] = t
	}
	swap(t.line, old, fresh)
	for _, s := range fresh {
		t.spans[s.Job]++
	}
	for _, s := range old {
		if t.spans[s.Job]--; t.spans[s.Job] == 0 {
			delete(t.spans, s.Job)
		}
	}
	if len(t.spans) == 0 {
		delete(l.tenancies, reservation)
	}
	l.relet, l.memo.laid = true, false
}

// countPreparing brings the tenancies up to date with the preparations, which are few at any time.
func (p *Planner) countPreparing() {
	fresh := p.reservations.keeper.Preparing()
	if maps.EqualFunc(p.preparing, fresh, func(a, b []Span) bool {
		return sameFrom(0, a, b) && slices.EqualFunc(a, b, func(a, b Span) bool { return a.Job == b.Job })
	}) {
		return
	}
	for name, spans := range fresh { //nolint:gocritic // they are only added up
		p.CountTenant(name, nil, spans)
	}
	for name, spans := range p.preparing { //nolint:gocritic // as above
		p.CountTenant(name, spans, nil)
	}
	p.preparing = fresh
}

// takenFrom returns a new line, with what a reservation's tenants have taken from nothing.
func (l *layers) takenFrom(r *reservation) *plan.Timeline {
	if t := l.tenancies[r.Spec.Name]; t != nil {
		return t.line.Clone()
	}
	return l.blankLine()
}

// housing returns the place of the reservation in which a job has nodes or a hold, or their count.
func (p *Planner) housing(job uint64) int {
	for i, r := range p.reservations.list {
		if t := p.tenancies[r.Spec.Name]; t != nil && t.spans[job] > 0 {
			return i
		}
	}
	return len(p.reservations.list)
}

// linesOf returns a reservation's idle room and its cover, as free nodes. The caller must not change them.
func (l *layers) linesOf(r *reservation) (idle, cover *plan.Timeline) {
	if r.idle == nil {
		r.idle, r.cover = l.blankLine(), l.blankLine()
		for _, s := range r.slots {
			swap(r.idle, s.idle, nil)
			swap(r.cover, s.cover, nil)
		}
	}
	return r.idle, r.cover
}
