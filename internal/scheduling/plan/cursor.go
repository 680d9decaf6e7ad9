package plan

// A cursor is the position of a step. It is good until the timeline changes.
type cursor struct{ block, step int }

func (t *Timeline) time(at cursor) int64 { return t.blocks[at.block].times[at.step] }

func (t *Timeline) count(at cursor, class int) int32 {
	return t.blocks[at.block].free[class][at.step] + t.bound(at.block, class).offset
}

// next returns the following step and its time, which is Never if there is none.
func (t *Timeline) next(at cursor) (cursor, int64) {
	if blk := t.blocks[at.block]; at.step+1 < blk.steps {
		return cursor{at.block, at.step + 1}, blk.times[at.step+1]
	}
	if at.block+1 < len(t.blocks) {
		return cursor{at.block + 1, 0}, t.starts[at.block+1]
	}
	return at, Never
}

// locate returns the step that holds when, or the first if when was trimmed.
func (t *Timeline) locate(when int64) cursor {
	return t.within(lastAtMost(t.starts, when), when)
}

// seek is locate for a time in the step from or, most often, soon after it.
func (t *Timeline) seek(from cursor, when int64) cursor {
	b := from.block
	for b+1 < len(t.starts) && t.starts[b+1] <= when {
		if b++; b == from.block+8 {
			return t.within(b+lastAtMost(t.starts[b:], when), when)
		}
	}
	return t.within(b, when)
}

func (t *Timeline) within(b int, when int64) cursor {
	blk := t.blocks[b]
	return cursor{b, lastAtMost(blk.times[:blk.steps], when)}
}

// span returns the first and last steps of [from, until).
func (t *Timeline) span(from, until int64) (first, last cursor) {
	first = t.locate(from)
	if until <= from {
		return first, first
	}
	return first, t.seek(first, until-1)
}

// lastAtMost returns the index of the last of sorted that is at most limit, or 0.
func lastAtMost(sorted []int64, limit int64) int {
	at := 0
	for n := len(sorted); n > 1; {
		half := n / 2
		if sorted[at+half] <= limit {
			at += half
		}
		n -= half
	}
	return at
}
