package plan

import "slices"

// blockSteps is the most steps that a block holds.
const blockSteps = 64

// A block holds consecutive steps. Inserting one moves only its block's others.
type block struct {
	steps int
	free  [][blockSteps]int32 // by class, then step; less the bound's offset
	times [blockSteps]int64
}

// A bound sums up one class in one block, so that searches and long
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
	for c := range b.free {
		copy(b.free[c][at:], src.free[c][lo:hi])
	}
}

func (t *Timeline) bound(b, class int) *bound { return &t.bounds[b*t.classes+class] }

func (t *Timeline) newBlock() *block {
	if n := len(t.unused) - 1; n >= 0 {
		blk := t.unused[n]
		t.unused = t.unused[:n]
		return blk
	}
	return &block{free: make([][blockSteps]int32, t.classes)}
}

// measure brings a bound's low and high up to date.
func (t *Timeline) measure(b, class int) {
	blk, bound := t.blocks[b], t.bound(b, class)
	counts := blk.free[class][:blk.steps]
	low, high := counts[0], counts[0]
	for _, n := range counts {
		low, high = min(low, n), max(high, n)
	}
	bound.low, bound.high = low+bound.offset, high+bound.offset
}

// describe brings a block's start and bounds up to date.
func (t *Timeline) describe(b int) {
	t.starts[b] = t.blocks[b].times[0]
	for class := range t.classes {
		t.measure(b, class)
	}
}

// cut makes a step begin at when, which lies in the step at, and returns it.
func (t *Timeline) cut(at cursor, when int64) cursor {
	if t.time(at) == when {
		return at
	}
	if t.blocks[at.block].steps == blockSteps {
		t.halve(at.block)
		if at.step >= blockSteps/2 {
			at = cursor{at.block + 1, at.step - blockSteps/2}
		}
	}
	blk := t.blocks[at.block]
	blk.copySteps(at.step+1, blk, at.step, blk.steps)
	blk.times[at.step+1] = when
	blk.steps++
	return cursor{at.block, at.step + 1}
}

// halve moves the later half of a full block into a new one.
func (t *Timeline) halve(b int) {
	early, late := t.blocks[b], t.newBlock()
	late.copySteps(0, early, blockSteps/2, blockSteps)
	early.steps, late.steps = blockSteps/2, blockSteps/2
	t.blocks = slices.Insert(t.blocks, b+1, late)
	t.starts = slices.Insert(t.starts, b+1, 0)
	t.bounds = slices.Insert(t.bounds, (b+1)*t.classes, t.bounds[b*t.classes:(b+1)*t.classes]...)
	t.describe(b)
	t.describe(b + 1)
}

// repeats reports whether a step has the same counts as the one before it.
func (t *Timeline) repeats(at cursor) bool {
	before := cursor{at.block, at.step - 1}
	if at.step == 0 {
		if at.block == 0 {
			return false
		}
		before = cursor{at.block - 1, t.blocks[at.block-1].steps - 1}
	}
	for class := range t.classes {
		if t.count(at, class) != t.count(before, class) {
			return false
		}
	}
	return true
}

// remove deletes a step that repeats, and keeps blocks from growing sparse.
func (t *Timeline) remove(at cursor) {
	b := at.block
	switch blk := t.blocks[b]; {
	case blk.steps == 1:
		t.dropBlocks(b, b+1)
	case at.step == 0:
		t.dropSteps(b, 0, 1)
	default: // its twin stays in the block, so the bounds stand
		blk.copySteps(at.step, blk, at.step+1, blk.steps)
		blk.steps--
	}
	t.joinIfSparse(b)
	t.joinIfSparse(b - 1)
}

// joinIfSparse makes block b and the next one into one, if that leaves room to grow.
func (t *Timeline) joinIfSparse(b int) {
	if b < 0 || b+1 >= len(t.blocks) {
		return
	}
	early, late := t.blocks[b], t.blocks[b+1]
	steps := early.steps + late.steps
	if steps > blockSteps*3/4 {
		return
	}
	early.copySteps(early.steps, late, 0, late.steps)
	for class := range t.classes {
		delta := t.bound(b+1, class).offset - t.bound(b, class).offset
		for i := early.steps; i < steps; i++ {
			early.free[class][i] += delta
		}
	}
	early.steps = steps
	t.dropBlocks(b+1, b+2)
	t.describe(b)
}

func (t *Timeline) dropSteps(b, lo, hi int) {
	blk := t.blocks[b]
	blk.copySteps(lo, blk, hi, blk.steps)
	blk.steps -= hi - lo
	t.describe(b)
}

func (t *Timeline) dropBlocks(lo, hi int) {
	if lo == hi {
		return
	}
	t.unused = append(t.unused, t.blocks[lo:hi]...)
	t.blocks = slices.Delete(t.blocks, lo, hi)
	t.starts = slices.Delete(t.starts, lo, hi)
	t.bounds = slices.Delete(t.bounds, lo*t.classes, hi*t.classes)
}
