package plan

import "math"

// A pair is a demand on one class or two, as most are. Its scans are those of
// search.go, with the counts in registers. One class is paired with itself, and
// then has to give twice the nodes.
type pair struct {
	a, b  int
	nodes int32
}

func (d *demand) pair() (pair, bool) {
	switch {
	case d.split != nil:
	case len(d.classes) == 1 && d.nodes < math.MaxInt32/2:
		return pair{int(d.classes[0]), int(d.classes[0]), 2 * d.nodes}, true
	case len(d.classes) == 2:
		return pair{int(d.classes[0]), int(d.classes[1]), d.nodes}, true
	}
	return pair{}, false
}

func (p pair) fits(a, b int32) bool { return max(a, 0)+max(b, 0) >= p.nodes }

func (p pair) firstOpening(t *Timeline, at cursor, notAfter int64) (cursor, int64) {
	for b, lo := at.block, at.step; b < len(t.starts); b, lo = b+1, 0 {
		if t.starts[b] > notAfter {
			return at, t.starts[b]
		}
		boundA, boundB := t.bound(b, p.a), t.bound(b, p.b)
		if !p.fits(boundA.high, boundB.high) {
			continue
		}
		blk, offsetA, offsetB := t.blocks[b], boundA.offset, boundB.offset
		countsA, countsB := blk.free[p.a][lo:blk.steps], blk.free[p.b][lo:blk.steps]
		for i, n := range countsA {
			if p.fits(n+offsetA, countsB[i]+offsetB) {
				return cursor{b, lo + i}, blk.times[lo+i]
			}
		}
	}
	return at, Never
}

func (p pair) lastClash(t *Timeline, first, last cursor) (cursor, bool) {
	lowA, lowB := int32(math.MaxInt32), int32(math.MaxInt32)
	for b := last.block; b >= first.block; b-- {
		boundA, boundB := t.bound(b, p.a), t.bound(b, p.b)
		if b != last.block || b == first.block {
			if a, b := min(lowA, boundA.low), min(lowB, boundB.low); p.fits(a, b) {
				lowA, lowB = a, b
				continue
			}
		}
		lo, hi := t.part(b, first, last)
		blk, offsetA, offsetB := t.blocks[b], boundA.offset, boundB.offset
		countsA, countsB := blk.free[p.a][lo:hi], blk.free[p.b][lo:hi]
		for i := len(countsA) - 1; i >= 0; i-- {
			lowA, lowB = min(lowA, countsA[i]+offsetA), min(lowB, countsB[i]+offsetB)
			if !p.fits(lowA, lowB) {
				return cursor{b, lo + i}, true
			}
		}
	}
	return first, false
}
