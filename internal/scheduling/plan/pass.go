package plan

import "slices"

// A Pass is a timeline on which one job after another is planned. While room
// only shrinks, a start that was ruled out for one job is ruled out for every
// job that is no smaller and no shorter, so searches need not begin at now.
// The zero Pass is ready for Reset.
type Pass struct {
	Timeline
	// hints has an entry for each list of classes searched since Reset. Those that hash
	// alike are chained from buckets, by their index plus one.
	hints   []hints
	buckets [256]int32
	// Looks counts how often a search has looked at a class since Reset, as a measure of its work.
	Looks int
	sums  sums
}

// Reset makes p a copy of base from now on.
func (p *Pass) Reset(base *Timeline, now int64) {
	p.Borrow(base, now)
	p.Detach()
}

// Borrow is Reset at less cost, if base does not change until p is done with or detached.
func (p *Pass) Borrow(base *Timeline, now int64) {
	p.borrow(base)
	p.Trim(now)
	p.forget()
	p.Looks = 0
}

// CopyFrom is Timeline.CopyFrom, and forgets what searches have proved.
func (p *Pass) CopyFrom(src *Timeline) {
	p.Timeline.CopyFrom(src)
	p.forget()
}

// Release is Timeline.Release, and forgets what searches have proved.
func (p *Pass) Release(from, until int64, take []int32) {
	p.Timeline.Release(from, until, take)
	p.forget()
}

// Resize is Timeline.Resize, and forgets what searches have proved.
func (p *Pass) Resize(class int, delta int32) {
	p.Timeline.Resize(class, delta)
	p.forget()
}

func (p *Pass) forget() {
	p.hints = p.hints[:0]
	clear(p.buckets[:])
}

// Earliest is Timeline.Earliest, and counts its looks.
func (p *Pass) Earliest(needs []Need, notBefore, notAfter, length int64) (start int64, ok bool) {
	start, looks := p.search(needs, notBefore, notAfter, length)
	p.Looks += looks
	return found(start, notAfter)
}

// Take is Timeline.Take, and counts its work as looks.
func (p *Pass) Take(needs []Need, at, length int64, out []int32) ([]int32, bool) {
	out, ok, looks := p.take(needs, at, length, out)
	p.Looks += looks
	return out, ok
}

// Find returns what Earliest would, beginning where earlier searches left off.
func (p *Pass) Find(needs []Need, notBefore, notAfter, length int64) (start int64, ok bool) {
	floor := p.start
	var known *hints
	for _, need := range needs {
		known = p.hintsFor(need.Classes)
		floor = max(floor, known.floor(need.Nodes, length))
	}
	start, looks := p.search(needs, max(floor, notBefore), notAfter, length)
	p.Looks += looks
	// A search that skipped ahead to notBefore proves nothing about the time before.
	if len(needs) == 1 && notBefore <= floor && start > floor {
		known.record(needs[0].Nodes, length, start)
	}
	return found(start, notAfter)
}

func (p *Pass) hintsFor(classes []int32) *hints {
	var hash int32
	for _, class := range classes {
		hash = 31*hash + class + 1
	}
	bucket := &p.buckets[uint8(hash)]
	for i := *bucket; i != 0; i = p.hints[i-1].next {
		if slices.Equal(p.hints[i-1].classes, classes) {
			return &p.hints[i-1]
		}
	}
	p.hints = slices.Grow(p.hints, 1)[:len(p.hints)+1]
	fresh := &p.hints[len(p.hints)-1]
	fresh.reset(classes)
	fresh.next, *bucket = *bucket, int32(len(p.hints))
	return fresh
}
