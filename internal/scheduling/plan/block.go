package plan

import "slices"

// blockSteps is the most steps that a block holds.
const blockSteps = 64

// A block holds consecutive steps. Inserting one moves only its block's others.
type block struct {
	steps int
	free  [blockSteps]int32 // less the bound's offset
	times [blockSteps]int64
}

// A bound sums up one block, so that searches and long
// reservations can pass over the block without touching it.
type bound struct {
	offset    int32 // still to be added to each of the block's counts
	low, high int32 // of the true counts
}

func (b *bound) shift(delta int32) {
	b.offset += delta
	b.low += delta
	b.high += delta
}

// copySteps copies src's steps [lo, hi) to the position at. They may overlap.
func (b *block) copySteps(at int, src *block, lo, hi int) {
	copy(b.times[at:], src.times[lo:hi])
	copy(b.free[at:], src.free[lo:hi])
}

func (c *column) newBlock() *block {
	if n := len(c.unused) - 1; n >= 0 {
		blk := c.unused[n]
		c.unused = c.unused[:n]
		return blk
	}
	return &block{}
}

// measure brings a bound's low and high up to date.
func (c *column) measure(b int) {
	blk, bound := c.blocks[b], &c.bounds[b]
	counts := blk.free[:blk.steps]
	low, high := counts[0], counts[0]
	for _, n := range counts {
		low, high = min(low, n), max(high, n)
	}
	bound.low, bound.high = low+bound.offset, high+bound.offset
}

// describe brings a block's start and bounds up to date.
func (c *column) describe(b int) {
	c.starts[b] = c.blocks[b].times[0]
	c.measure(b)
}

// cut makes a step begin at when, which lies in the step at, and returns it.
func (c *column) cut(at cursor, when int64) cursor {
	if c.time(at) == when {
		return at
	}
	if c.blocks[at.block].steps == blockSteps {
		c.halve(at.block)
		if at.step >= blockSteps/2 {
			at = cursor{at.block + 1, at.step - blockSteps/2}
		}
	}
	blk := c.blocks[at.block]
	blk.copySteps(at.step+1, blk, at.step, blk.steps)
	blk.times[at.step+1] = when
	blk.steps++
	return cursor{at.block, at.step + 1}
}

// halve moves the later half of a full block into a new one.
func (c *column) halve(b int) {
	early, late := c.blocks[b], c.newBlock()
	late.copySteps(0, early, blockSteps/2, blockSteps)
	early.steps, late.steps = blockSteps/2, blockSteps/2
	c.blocks = slices.Insert(c.blocks, b+1, late)
	c.starts = slices.Insert(c.starts, b+1, 0)
	c.bounds = slices.Insert(c.bounds, b+1, c.bounds[b])
	c.describe(b)
	c.describe(b + 1)
}

// repeats reports whether a step has the same count as the one before it.
func (c *column) repeats(at cursor) bool {
	before := cursor{at.block, at.step - 1}
	if at.step == 0 {
		if at.block == 0 {
			return false
		}
		before = cursor{at.block - 1, c.blocks[at.block-1].steps - 1}
	}
	return c.count(at) == c.count(before)
}

// remove deletes a step that repeats, and keeps blocks from growing sparse.
func (c *column) remove(at cursor) {
	b := at.block
	switch blk := c.blocks[b]; {
	case blk.steps == 1:
		c.dropBlocks(b, b+1)
	case at.step == 0:
		c.dropSteps(b, 0, 1)
	default: // its twin stays in the block, so the bounds stand
		blk.copySteps(at.step, blk, at.step+1, blk.steps)
		blk.steps--
	}
	c.joinIfSparse(b)
	c.joinIfSparse(b - 1)
}

// joinIfSparse makes block b and the next one into one, if that leaves room to grow.
func (c *column) joinIfSparse(b int) {
	if b < 0 || b+1 >= len(c.blocks) {
		return
	}
	early, late := c.blocks[b], c.blocks[b+1]
	steps := early.steps + late.steps
	if steps > blockSteps*3/4 {
		return
	}
	early.copySteps(early.steps, late, 0, late.steps)
	delta := c.bounds[b+1].offset - c.bounds[b].offset
	for i := early.steps; i < steps; i++ {
		early.free[i] += delta
	}
	early.steps = steps
	c.dropBlocks(b+1, b+2)
	c.describe(b)
}

func (c *column) dropSteps(b, lo, hi int) {
	blk := c.blocks[b]
	blk.copySteps(lo, blk, hi, blk.steps)
	blk.steps -= hi - lo
	c.describe(b)
}

func (c *column) dropBlocks(lo, hi int) {
	if lo == hi {
		return
	}
	c.unused = append(c.unused, c.blocks[lo:hi]...)
	c.blocks = slices.Delete(c.blocks, lo, hi)
	c.starts = slices.Delete(c.starts, lo, hi)
	c.bounds = slices.Delete(c.bounds, lo, hi)
}
