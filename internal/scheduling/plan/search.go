package plan

import "math"

// Earliest returns the first start in [notBefore, notAfter] from which the needs
// fit for length. It is never before the trimmed start.
func (t *Timeline) Earliest(needs []Need, notBefore, notAfter, length int64) (start int64, ok bool) {
	return found(t.search(needs, notBefore, notAfter, length), notAfter)
}

func found(start, notAfter int64) (int64, bool) {
	if start > notAfter || start == Never {
		return Never, false
	}
	return start, true
}

// search returns a time such that no start from notBefore up to it fits. Unless
// it is Never or after notAfter, it fits itself.
//
// A window is checked from its far end. If its steps from some step on cannot
// hold the needs, nor can any later window that begins by that step, since it
// holds them all. So one clash near the end rules out a whole length of starts.
func (t *Timeline) search(needs []Need, notBefore, notAfter, length int64) int64 {
	var buffer [fewClasses]int32
	d, free := newDemand(t.lots.Needs(needs), t.classes), t.counts(buffer[:])
	start := max(notBefore, t.starts[0])
	if start > notAfter {
		return start
	}
	at := t.locate(start)
	for start <= notAfter && start != Never {
		var opens int64
		at, opens = t.firstOpening(&d, at, notAfter, free)
		if start = max(start, opens); start > notAfter || start == Never {
			break
		}
		clash, ok := t.lastClash(&d, at, t.seek(at, End(start, length)-1), free)
		if !ok {
			break
		}
		at, start = t.next(clash)
	}
	return start
}

// firstOpening returns the first step, from at on, in which d fits, and its time.
// It may instead give up with a time after notAfter, having ruled out all before.
func (t *Timeline) firstOpening(d *demand, at cursor, notAfter int64, free []int32) (cursor, int64) {
	if p, ok := d.pair(); ok {
		return p.firstOpening(t, at, notAfter)
	}
	for b, lo := at.block, at.step; b < len(t.blocks); b, lo = b+1, 0 {
		if t.starts[b] > notAfter {
			return at, t.starts[b]
		}
		bounds := t.bounds[b*t.classes:]
		for _, c := range d.classes {
			free[c] = bounds[c].high
		}
		if !d.fits(free) {
			continue
		}
		blk := t.blocks[b]
		for i := lo; i < blk.steps; i++ {
			for _, c := range d.classes {
				free[c] = blk.free[c][i] + bounds[c].offset
			}
			if d.fits(free) {
				return cursor{b, i}, blk.times[i]
			}
		}
	}
	return at, Never
}

// lastClash returns the latest step, from first to last, such that d does not
// fit throughout the steps from it to last.
func (t *Timeline) lastClash(d *demand, first, last cursor, free []int32) (cursor, bool) {
	if p, ok := d.pair(); ok {
		return p.lastClash(t, first, last)
	}
	var buffer [fewClasses]int32
	trial := t.counts(buffer[:])
	for _, c := range d.classes {
		free[c] = math.MaxInt32 / int32(len(d.classes))
	}
	for b := last.block; b >= first.block; b-- {
		bounds := t.bounds[b*t.classes:]
		lo, hi := t.part(b, first, last)
		if b != last.block || b == first.block {
			for _, c := range d.classes {
				trial[c] = min(free[c], bounds[c].low)
			}
			if d.fits(trial) {
				copy(free, trial)
				continue
			}
		}
		blk := t.blocks[b]
		for i := hi - 1; i >= lo; i-- {
			if d.lower(free, blk, i, bounds) && !d.fits(free) {
				return cursor{b, i}, true
			}
		}
	}
	return first, false
}
