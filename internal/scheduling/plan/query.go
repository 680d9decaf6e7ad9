package plan

import "slices"

// fewClasses is how many classes a query can count without allocating.
const fewClasses = 16

// counts returns one count for each class, in buffer if that is large enough.
func (t *Timeline) counts(buffer []int32) []int32 {
	return slices.Grow(buffer[:0], len(t.columns))[:len(t.columns)]
}

// Lowest returns one class's minimum over [from, until), which may be negative.
func (t *Timeline) Lowest(class int32, from, until int64) int32 {
	return t.columns[class].lowest(max(from, t.start), until)
}

// gives returns how many nodes of one class are free from at for length.
func (t *Timeline) gives(class int32, at, length int64) int32 {
	return t.columns[class].gives(max(at, t.start), End(at, length))
}

// StepEnd returns until when a class's count stays what it is at a time, or Never.
func (t *Timeline) StepEnd(class int32, at int64) int64 {
	_, end := t.columns[class].next(t.columns[class].locate(max(at, t.start)))
	return end
}

// Free returns each class's Lowest. It reuses out's memory.
func (t *Timeline) Free(from, until int64, out []int32) []int32 {
	out = t.counts(out)
	for class := range out {
		out[class] = t.Lowest(int32(class), from, until)
	}
	return out
}

// Fits reports whether the needs can be met from at for length.
func (t *Timeline) Fits(needs []Need, at, length int64) bool {
	if len(needs) > 1 {
		return Enough(t.lots.Needs(needs), t.Free(at, End(at, length), nil))
	}
	need := t.lots.Needs(needs)[0]
	for _, class := range need.Classes {
		need.Nodes -= t.gives(class, at, length)
		if need.Nodes <= 0 {
			return true
		}
	}
	return false
}

// Take returns how many nodes of each class the needs would take from at for
// length, as Assign splits them, or false if they do not fit. It reserves
// nothing, and reuses out's memory.
func (t *Timeline) Take(needs []Need, at, length int64, out []int32) ([]int32, bool) {
	out, ok, _ := t.take(needs, at, length, out)
	return out, ok
}

func (t *Timeline) take(needs []Need, at, length int64, out []int32) (_ []int32, ok bool, looks int) {
	needs, out = t.lots.Needs(needs), t.counts(out)
	clear(out)
	if len(needs) == 1 {
		want := needs[0].Nodes
		for _, class := range needs[0].Classes {
			out[class] = min(want, t.gives(class, at, length))
			want -= out[class]
			if want == 0 {
				break
			}
		}
		return out, want == 0, 0
	}
	s := newSplit(needs, len(out))
	if ok = s.place(t.Free(at, End(at, length), nil)); ok {
		s.settle()
		copy(out, s.used)
	}
	return out, ok, s.work / cellsPerLook
}

// Blockage returns the first instant in [from, until) at which none of the classes has a
// node free, or Never.
func (t *Timeline) Blockage(classes []int32, from, until int64) int64 {
	from = max(from, t.start)
	for i, agreed := 0, 0; from < until; i++ {
		c := t.columns[classes[i%len(classes)]]
		if _, full := c.firstWithout(1, c.locate(from), until); full > from {
			from, agreed = full, 0
		}
		agreed++
		if agreed == len(classes) {
			return from
		}
	}
	return Never
}
