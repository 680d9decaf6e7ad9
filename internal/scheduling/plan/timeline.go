// Package plan counts the free nodes of each class over time, and finds when a
// job fits.
//
// Times are nanoseconds and intervals are half open. An interval that is asked
// about holds at least its first instant. Counts go negative when nodes fail
// under what was reserved, and such a class then offers nothing. What a need can
// have over an interval is the sum, over its classes, of each class's minimum.
package plan

import (
	"math"
	"slices"
)

// Never is later than any real time.
const Never = math.MaxInt64

// A Timeline is a step function from time to the free nodes of each class.
// Queries do not change it. The zero Timeline is only a destination for CopyFrom.
//
// Invariants:
//  1. Steps are in order of time, no block is empty, and the last step never ends.
//  2. Neighbouring steps differ in some class.
//  3. starts and bounds describe the block at the same position exactly.
type Timeline struct {
	classes int // how many counts a step has
	lots    Lots
	blocks  []*block
	starts  []int64  // each block's first time
	bounds  []bound  // by block, then class
	unused  []*block // kept for reuse
}

// NewTimeline returns a timeline on which every node is always free.
func NewTimeline(capacity []int32) *Timeline {
	t := &Timeline{classes: len(capacity), starts: []int64{math.MinInt64}}
	first := t.newBlock()
	first.steps, first.times[0] = 1, math.MinInt64
	t.blocks = []*block{first}
	for _, n := range capacity {
		t.bounds = append(t.bounds, bound{offset: n, low: n, high: n})
	}
	return t
}

// CopyFrom makes t equal to src, reusing t's memory.
func (t *Timeline) CopyFrom(src *Timeline) {
	if t.classes != src.classes {
		*t = Timeline{classes: src.classes}
	}
	t.lots = src.lots
	for len(t.blocks) < len(src.blocks) {
		t.blocks = append(t.blocks, t.newBlock())
	}
	t.unused = append(t.unused, t.blocks[len(src.blocks):]...)
	t.blocks = t.blocks[:len(src.blocks)]
	for b, from := range src.blocks {
		t.blocks[b].steps = from.steps
		t.blocks[b].copySteps(0, from, 0, from.steps)
	}
	t.starts = append(t.starts[:0], src.starts...)
	t.bounds = append(t.bounds[:0], src.bounds...)
}

// Steps returns how many steps the timeline has.
func (t *Timeline) Steps() int {
	n := 0
	for _, blk := range t.blocks {
		n += blk.steps
	}
	return n
}

// Resize changes a class's capacity at all times.
func (t *Timeline) Resize(class int, delta int32) {
	for b := range t.blocks {
		t.bound(b, class).shift(delta)
	}
}

// Reserve takes nodes of each class over [from, until), whether or not they are
// free. Any part before the trimmed start is ignored.
func (t *Timeline) Reserve(from, until int64, take []int32) { t.add(from, until, take, -1) }

// Release gives back what Reserve took, over all of its interval or a part.
func (t *Timeline) Release(from, until int64, take []int32) { t.add(from, until, take, +1) }

// Trim forgets everything before now. No search returns an earlier start.
func (t *Timeline) Trim(now int64) {
	if now <= t.starts[0] {
		return
	}
	at := t.locate(now)
	t.dropBlocks(0, at.block)
	if at.step > 0 {
		t.dropSteps(0, 0, at.step)
	}
	t.blocks[0].times[0], t.starts[0] = now, now
}

func (t *Timeline) add(from, until int64, take []int32, sign int32) {
	from = max(from, t.starts[0])
	if from >= until || !slices.ContainsFunc(take, func(n int32) bool { return n != 0 }) {
		return
	}
	first := t.cut(t.locate(from), from)
	end := cursor{len(t.blocks) - 1, t.blocks[len(t.blocks)-1].steps}
	if until != Never {
		blocks := len(t.blocks)
		end = t.cut(t.seek(first, until), until)
		if len(t.blocks) != blocks { // a block was halved, perhaps first's
			first = t.locate(from)
		}
	}
	for class, n := range take {
		if n != 0 {
			t.addToClass(first, end, class, sign*n)
		}
	}
	if until != Never && t.repeats(end) {
		t.remove(end)
		first = t.locate(from)
	}
	if t.repeats(first) {
		t.remove(first)
	}
}

// addToClass changes the steps in [first, end). Whole blocks change lazily.
func (t *Timeline) addToClass(first, end cursor, class int, delta int32) {
	for b := first.block; b <= end.block; b++ {
		blk := t.blocks[b]
		lo, hi := 0, blk.steps
		if b == first.block {
			lo = first.step
		}
		if b == end.block {
			hi = end.step
		}
		if hi-lo == blk.steps {
			t.bound(b, class).shift(delta)
			continue
		}
		part := blk.free[class][lo:hi]
		for i := range part {
			part[i] += delta
		}
		t.measure(b, class)
	}
}

// End returns the end of an interval of at least one instant, or Never if the
// sum overflows, as it can behind a few hundred year-long jobs.
func End(start, length int64) int64 {
	if end := start + max(length, 1); end > start {
		return end
	}
	return Never
}
