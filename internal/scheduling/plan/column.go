package plan

import (
	"math"
	"slices"
)

// A column is a step function from time to the free nodes of one class.
//
// Invariants:
//  1. Steps are in order of time, no block is empty, and the last step never ends.
//  2. Neighbouring steps differ.
//  3. starts and bounds describe the block at the same position exactly.
type column struct {
	blocks []*block
	starts []int64 // each block's first time
	bounds []bound
	unused []*block // kept for reuse
}

func newColumn(nodes int32) *column {
	first := &block{steps: 1}
	first.times[0] = math.MinInt64
	return &column{blocks: []*block{first}, starts: []int64{math.MinInt64}, bounds: []bound{{nodes, nodes, nodes}}}
}

// copyFrom makes c equal to src, reusing c's memory.
func (c *column) copyFrom(src *column) {
	for len(c.blocks) < len(src.blocks) {
		c.blocks = append(c.blocks, c.newBlock())
	}
	c.unused = append(c.unused, c.blocks[len(src.blocks):]...)
	c.blocks = c.blocks[:len(src.blocks)]
	for b, from := range src.blocks {
		c.blocks[b].steps = from.steps
		c.blocks[b].copySteps(0, from, 0, from.steps)
	}
	c.starts = append(c.starts[:0], src.starts...)
	c.bounds = append(c.bounds[:0], src.bounds...)
}

// trim forgets everything before now.
func (c *column) trim(now int64) {
	if now <= c.starts[0] {
		return
	}
	at := c.locate(now)
	c.dropBlocks(0, at.block)
	if at.step > 0 {
		c.dropSteps(0, 0, at.step)
	}
	c.blocks[0].times[0], c.starts[0] = now, now
}

// add changes the count over [from, until), which is not empty and not before the first step.
func (c *column) add(from, until int64, delta int32) {
	first := c.cut(c.locate(from), from)
	end := cursor{len(c.blocks) - 1, c.blocks[len(c.blocks)-1].steps}
	if until != Never {
		blocks := len(c.blocks)
		end = c.cut(c.seek(first, until), until)
		if len(c.blocks) != blocks { // a block was halved, perhaps first's
			first = c.locate(from)
		}
	}
	c.addToSteps(first, end, delta)
	if until != Never && c.repeats(end) {
		c.remove(end)
		first = c.locate(from)
	}
	if c.repeats(first) {
		c.remove(first)
	}
}

// addToSteps changes the steps in [first, end). Whole blocks change lazily.
func (c *column) addToSteps(first, end cursor, delta int32) {
	inner := c.bounds[min(first.block+1, end.block):end.block]
	for b := range inner {
		inner[b].shift(delta)
	}
	for b := first.block; b <= end.block; b += len(inner) + 1 {
		lo, hi := c.part(b, first, cursor{end.block, end.step - 1})
		if hi-lo == c.blocks[b].steps {
			c.bounds[b].shift(delta)
			continue
		}
		if lo < hi {
			c.addWithin(b, lo, hi, delta)
		}
	}
}

// addWithin changes block b's steps [lo, hi). It looks at the others only if these had the
// bound from which they move away.
func (c *column) addWithin(b, lo, hi int, delta int32) {
	counts, bound := c.blocks[b].free[lo:hi], &c.bounds[b]
	low, high := counts[0], counts[0]
	for i, n := range counts {
		low, high, counts[i] = min(low, n), max(high, n), n+delta
	}
	low, high = low+bound.offset, high+bound.offset
	if delta < 0 && high == bound.high || delta > 0 && low == bound.low {
		c.measure(b)
		return
	}
	bound.low, bound.high = min(bound.low, low+delta), max(bound.high, high+delta)
}

// lowest returns the minimum over [from, until).
func (c *column) lowest(from, until int64) int32 { return c.lowestFrom(c.locate(from), from, until) }

// gives is lowest, but never under zero. On a busy cluster the first step mostly shows that.
func (c *column) gives(from, until int64) int32 {
	first := c.locate(from)
	if c.count(first) <= 0 {
		return 0
	}
	return max(0, c.lowestFrom(first, from, until))
}

// lowestFrom is lowest, given the step that holds from.
func (c *column) lowestFrom(first cursor, from, until int64) int32 {
	last := first
	if until > from {
		last = c.seek(first, until-1)
	}
	low := int32(math.MaxInt32)
	for b := first.block + 1; b < last.block; b++ {
		low = min(low, c.bounds[b].low)
	}
	for _, b := range [2]int{first.block, last.block} {
		if bound := &c.bounds[b]; bound.low < low {
			lo, hi := c.part(b, first, last)
			low = min(low, slices.Min(c.blocks[b].free[lo:hi])+bound.offset)
		}
		if first.block == last.block {
			break
		}
	}
	return low
}

// search returns a time such that so many nodes are not free for length from any start
// between notBefore and it. Unless it is Never or after notAfter, they are from itself.
//
// A window is checked from its far end. If one step lacks the nodes, so does every later
// window that begins by that step. So one clash near the end rules out a whole length of starts.
// It adds one to looks, and one more for each windowsPerLook that it checks.
func (c *column) search(nodes int32, notBefore, notAfter, length int64, looks *int) int64 {
	const windowsPerLook = 2
	start, windows := notBefore, 0
	for at := c.locate(start); start <= notAfter && start != Never; windows++ {
		var opens int64
		at, opens = c.firstWith(nodes, at, notAfter)
		start = max(start, opens)
		if start > notAfter || start == Never {
			break
		}
		clash, ok := c.lastWithout(nodes, at, c.seek(at, End(start, length)-1))
		if !ok {
			break
		}
		at, start = c.next(clash)
	}
	*looks += 1 + windows/windowsPerLook
	return start
}

// firstWith returns the first step, from at on, that has so many nodes, and its time.
// It may instead give up with a time after notAfter, having ruled out all before.
func (c *column) firstWith(nodes int32, at cursor, notAfter int64) (cursor, int64) {
	for b, lo := at.block, at.step; b < len(c.starts); b, lo = b+1, 0 {
		if c.starts[b] > notAfter {
			return at, c.starts[b]
		}
		if c.bounds[b].high < nodes {
			continue
		}
		blk, least := c.blocks[b], nodes-c.bounds[b].offset
		for i, n := range blk.free[lo:blk.steps] {
			if n >= least {
				return cursor{b, lo + i}, blk.times[lo+i]
			}
		}
	}
	return at, Never
}

// firstWithout returns the first step, from at on and beginning before until, that lacks
// so many nodes, and its time. That is Never if there is none.
func (c *column) firstWithout(nodes int32, at cursor, until int64) (cursor, int64) {
	for b, lo := at.block, at.step; b < len(c.starts) && c.starts[b] < until; b, lo = b+1, 0 {
		if c.bounds[b].low >= nodes {
			continue
		}
		blk, least := c.blocks[b], nodes-c.bounds[b].offset
		for i := lo; i < blk.steps && blk.times[i] < until; i++ {
			if blk.free[i] < least {
				return cursor{b, i}, blk.times[i]
			}
		}
	}
	return at, Never
}

// lastWithout returns the latest step, from first to last, that lacks so many nodes.
func (c *column) lastWithout(nodes int32, first, last cursor) (cursor, bool) {
	for b := last.block; b >= first.block; b-- {
		if c.bounds[b].low >= nodes {
			continue
		}
		lo, hi := c.part(b, first, last)
		counts, least := c.blocks[b].free[lo:hi], nodes-c.bounds[b].offset
		for i := len(counts) - 1; i >= 0; i-- {
			if counts[i] < least {
				return cursor{b, lo + i}, true
			}
		}
	}
	return first, false
}
