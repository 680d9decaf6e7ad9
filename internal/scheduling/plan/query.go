package plan

import (
	"math"
	"slices"
)

// fewClasses is how many classes a query can count without allocating.
const fewClasses = 16

// counts returns one count for each class, in buffer if that is large enough.
func (t *Timeline) counts(buffer []int32) []int32 {
	return slices.Grow(buffer[:0], t.classes)[:t.classes]
}

// Free returns each class's minimum over [from, until), which may be negative.
// It reuses out's memory.
func (t *Timeline) Free(from, until int64, out []int32) []int32 {
	out = t.counts(out)
	first, last := t.span(from, until)
	for class := range out {
		out[class] = t.lowest(first, last, class)
	}
	return out
}

// lowest returns a class's minimum over the steps from first to last.
func (t *Timeline) lowest(first, last cursor, class int) int32 {
	low := int32(math.MaxInt32)
	for b := first.block; b <= last.block; b++ {
		if first.block < b && b < last.block {
			low = min(low, t.bound(b, class).low)
		}
	}
	for _, b := range [2]int{first.block, last.block} {
		if bound := t.bound(b, class); bound.low < low {
			lo, hi := t.part(b, first, last)
			low = min(low, slices.Min(t.blocks[b].free[class][lo:hi])+bound.offset)
		}
		if first.block == last.block {
			break
		}
	}
	return low
}

// part returns which of block b's steps, [lo, hi), lie from first to last.
func (t *Timeline) part(b int, first, last cursor) (lo, hi int) {
	if b == first.block {
		lo = first.step
	}
	if b == last.block {
		return lo, last.step + 1
	}
	return lo, t.blocks[b].steps
}

// Fits reports whether the needs can be met from at for length.
func (t *Timeline) Fits(needs []Need, at, length int64) bool {
	var buffer [fewClasses]int32
	d, free := newDemand(t.lots.Needs(needs), t.classes), t.counts(buffer[:])
	first := t.locate(at)
	for _, c := range d.classes {
		free[c] = t.count(first, int(c))
	}
	if !d.fits(free) {
		return false
	}
	_, clash := t.lastClash(&d, first, t.seek(first, End(at, length)-1), free)
	return !clash
}

// Take returns how many nodes of each class the needs would take from at for
// length, as Assign splits them, or false if they do not fit. It reserves
// nothing, and reuses out's memory.
func (t *Timeline) Take(needs []Need, at, length int64, out []int32) ([]int32, bool) {
	needs, out = t.lots.Needs(needs), t.counts(out)
	clear(out)
	if len(needs) == 1 {
		first, last := t.span(at, End(at, length))
		want := needs[0].Nodes
		for _, c := range needs[0].Classes {
			if want > 0 {
				out[c] = min(want, max(t.lowest(first, last, int(c)), 0))
				want -= out[c]
			}
		}
		return out, want == 0
	}
	takes, ok := Assign(needs, t.Free(at, End(at, length), nil))
	for _, take := range takes {
		for c, n := range take {
			out[c] += n
		}
	}
	return out, ok
}

// Wall returns the first instant in [from, until) at which all classes together
// have fewer than nodes free, or Never.
func (t *Timeline) Wall(from, until int64, nodes int32) int64 {
	from = max(from, t.starts[0])
	if from >= until {
		return Never
	}
	first, last := t.span(from, until)
	for b := first.block; b <= last.block; b++ {
		var least int32
		for class := range t.classes {
			least += max(t.bound(b, class).low, 0)
		}
		if least >= nodes {
			continue
		}
		lo, hi := t.part(b, first, last)
		for at := (cursor{b, lo}); at.step < hi; at.step++ {
			var free int32
			for class := range t.classes {
				free += max(t.count(at, class), 0)
			}
			if free < nodes {
				return max(from, t.time(at))
			}
		}
	}
	return Never
}
