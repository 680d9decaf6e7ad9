package plan

// A cursor is the position of a step. It is good until the column changes.
type cursor struct{ block, step int }

func (c *column) time(at cursor) int64 { return c.blocks[at.block].times[at.step] }

func (c *column) count(at cursor) int32 {
	return c.blocks[at.block].free[at.step] + c.bounds[at.block].offset
}

// next returns the following step and its time, which is Never if there is none.
func (c *column) next(at cursor) (cursor, int64) {
	if blk := c.blocks[at.block]; at.step+1 < blk.steps {
		return cursor{at.block, at.step + 1}, blk.times[at.step+1]
	}
	if at.block+1 < len(c.blocks) {
		return cursor{at.block + 1, 0}, c.starts[at.block+1]
	}
	return at, Never
}

// locate returns the step that holds when, or the first if when was trimmed.
func (c *column) locate(when int64) cursor {
	return c.within(lastAtMost(c.starts, when), when)
}

// seek is locate for a time in the step from or, most often, soon after it.
func (c *column) seek(from cursor, when int64) cursor {
	b := from.block
	for b+1 < len(c.starts) && c.starts[b+1] <= when {
		b++
		if b == from.block+8 {
			return c.within(b+lastAtMost(c.starts[b:], when), when)
		}
	}
	return c.within(b, when)
}

func (c *column) within(b int, when int64) cursor {
	blk := c.blocks[b]
	return cursor{b, lastAtMost(blk.times[:blk.steps], when)}
}

// part returns which of block b's steps, [lo, hi), lie from first to last.
func (c *column) part(b int, first, last cursor) (lo, hi int) {
	if b == first.block {
		lo = first.step
	}
	if b == last.block {
		return lo, last.step + 1
	}
	return lo, c.blocks[b].steps
}

// lastAtMost returns the index of the last of sorted that is at most limit, or 0.
func lastAtMost(sorted []int64, limit int64) int {
	at := 0
	for n := len(sorted); n > 1; {
		half := n / 2
		at += half & maskOf(sorted[at+half] <= limit)
		n -= half
	}
	return at
}

// maskOf returns all ones or none. It takes the place of a branch that would go wrong half the time.
func maskOf(set bool) int {
	var bit int
	if set {
		bit = 1
	}
	return -bit
}
