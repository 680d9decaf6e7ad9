package planner

import (
	"maps"
	"slices"
	"time"

	"tutti/internal/scheduling/plan"
)

// A roll keeps the victims from one batch to the next, so that only those which have changed are described again.
type roll struct {
	// victims are by price, as at listedAt, with a tail after their grace.
	victims  []Victim
	listedAt int64
	tail     time.Duration
	// changed has the jobs to describe again. It is nil until the first listing.
	changed map[uint64]bool
	// ends has each victim's nodes as free until its run would end.
	ends *plan.Timeline
}

// spareChanges is how many more changes than victims a roll keeps, before it would rather list them afresh.
const spareChanges = 1024

// RunChanged follows any change to a job's preemptible run.
func (p *Planner) RunChanged(job uint64) {
	if r := &p.roll; len(r.changed) > len(r.victims)+spareChanges {
		p.roll = roll{}
	} else if r.changed != nil {
		r.changed[job] = true
	}
	p.memo = memo{}
}

// listVictims returns them by price, as they were at the first call since one changed in this batch. The caller must not change or keep them.
func (p *Planner) listVictims(now int64) []Victim {
	r, evictor := &p.roll, p.clearing.evictor
	if p.memo.listed {
		return r.victims
	}
	jobs := evictor.Staging()
	if r.changed == nil || now < r.listedAt || r.tail != p.LongestTail() {
		*r = roll{changed: map[uint64]bool{}, tail: p.LongestTail(), ends: p.blankLine()}
		jobs = append(jobs, evictor.Preemptible()...)
	}
	for _, job := range jobs {
		r.changed[job] = true
	}
	var fresh []Victim
	gone := r.age(now)
	for _, job := range slices.Sorted(maps.Keys(r.changed)) {
		fresh = append(fresh, evictor.VictimsOf(job, now)...)
	}
	if len(fresh)+len(gone) > 0 {
		r.ends = r.ends.Plus(p.stacked(untilTheirEnds(fresh), untilTheirEnds(gone)))
	}
	r.merge(fresh)
	clear(r.changed)
	r.listedAt, p.memo.listed = now, true
	return r.victims
}

// age brings the victims up to a time, and takes out those that must be described again.
func (r *roll) age(now int64) (gone []Victim) {
	kept, ordered := r.victims[:0], true
	for i := range r.victims {
		v := &r.victims[i]
		if now > v.GoodUntil || r.changed[v.Job()] {
			r.changed[v.Job()], gone = true, append(gone, *v)
			continue
		}
		for i := range v.Spans {
			v.Spans[i].From += now - r.listedAt
		}
		v.Loss = v.Work.LostAt(now)
		ordered = ordered && (len(kept) == 0 || byPrice(kept[len(kept)-1], *v) <= 0)
		kept = append(kept, *v)
	}
	if r.victims = kept; !ordered {
		slices.SortFunc(kept, byPrice)
	}
	return gone
}

// merge adds some victims, from the back, so that each that is there moves once.
func (r *roll) merge(fresh []Victim) {
	slices.SortFunc(fresh, byPrice)
	end := len(r.victims)
	r.victims = append(r.victims, fresh...)
	for i, v := range slices.Backward(fresh) {
		at, _ := slices.BinarySearchFunc(r.victims[:end], v, byPrice)
		copy(r.victims[at+i+1:], r.victims[at:end])
		r.victims[at+i], end = v, at
	}
}

// strike takes out some that have just been told to stop. Their own change is all that has come since they were listed.
func (p *Planner) strike(told []Victim) {
	r := &p.roll
	if r.changed == nil || len(told) > spareChanges {
		return
	}
	for _, v := range told {
		// The cheapest are told, so few are ahead of one.
		if at, found := slices.BinarySearchFunc(r.victims, v, byPrice); found {
			copy(r.victims[1:], r.victims[:at])
			r.victims = r.victims[1:]
			swap(r.ends, nil, untilTheirEnds([]Victim{v}))
		}
		r.changed[v.Job()] = true
	}
	p.memo = memo{listed: true}
}

func untilTheirEnds(victims []Victim) []Span {
	spans := givenUpBy(victims)
	for i := range spans {
		spans[i].From = 0
	}
	return spans
}

// freedIn returns a line on which only the victims' nodes are free, as they would be if all were told after a delay.
func (p *Planner) freedIn(delay time.Duration, now int64) *plan.Timeline {
	var staying []Span
	places, place := map[int64]int{}, 0
	victims := p.listVictims(now)
	for i := range victims {
		for _, s := range victims[i].Spans {
			if gone := min(s.From+int64(delay), s.Until); staying == nil || staying[place].Until != gone {
				if _, known := places[gone]; !known {
					places[gone], staying = len(staying), append(staying, Span{Until: gone, Take: make([]int32, len(s.Take))})
				}
				place = places[gone]
			}
			for lot, n := range s.Take {
				staying[place].Take[lot] += n
			}
		}
	}
	return p.roll.ends.Plus(p.stacked(nil, staying))
}
