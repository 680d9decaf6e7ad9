package plan

import "math"

// Openings lists the starts from notBefore to notAfter at which the needs fit for length.
// The result rises, and alternates between the first start of an opening and the first that
// is not in it. If its length is odd, the last opening never ends. That is also how it
// ends after most openings, whatever comes later.
func (p *Pass) Openings(needs []Need, notBefore, notAfter, length int64, most int) (edges []int64) {
	var buffer [fewClasses]int32
	d, free := newDemand(p.lots.Needs(needs), p.classes), p.counts(buffer[:])
	for from := notBefore; ; most-- {
		start, ok := p.Find(needs, from, notAfter, length)
		switch last := len(edges) - 1; {
		case !ok:
			return edges
		case last >= 0 && edges[last] == start:
			edges = edges[:last]
		default:
			edges = append(edges, start)
		}
		clash := p.firstClash(&d, p.locate(start), free)
		if clash == Never || most <= 1 {
			return edges
		}
		from = clash - length + 1
		edges = append(edges, from)
	}
}

// firstClash returns the time of the first step such that d does not fit throughout the
// steps from first to it, or Never.
func (t *Timeline) firstClash(d *demand, first cursor, free []int32) int64 {
	var buffer [fewClasses]int32
	trial := t.counts(buffer[:])
	for _, c := range d.classes {
		free[c] = math.MaxInt32 / int32(len(d.classes))
	}
	for b, lo := first.block, first.step; b < len(t.blocks); b, lo = b+1, 0 {
		bounds := t.bounds[b*t.classes:]
		for _, c := range d.classes {
			trial[c] = min(free[c], bounds[c].low)
		}
		if lo == 0 && d.fits(trial) {
			copy(free, trial)
			continue
		}
		for blk, i := t.blocks[b], lo; i < blk.steps; i++ {
			if d.lower(free, blk, i, bounds) && !d.fits(free) {
				return blk.times[i]
			}
		}
	}
	return Never
}

// lower brings free down to the counts of a block's step, and reports whether any fell.
func (d *demand) lower(free []int32, blk *block, step int, bounds []bound) (fell bool) {
	for _, c := range d.classes {
		if n := blk.free[c][step] + bounds[c].offset; n < free[c] {
			free[c], fell = n, true
		}
	}
	return fell
}
