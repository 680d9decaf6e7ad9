// Package plan counts the free nodes of each class over time, and finds when a
// job fits.
//
// Times are nanoseconds and intervals are half open. An interval that is asked
// about holds at least its first instant. Counts go negative when nodes fail
// under what was reserved, and such a class then offers nothing. What a need can
// have over an interval is the sum, over its classes, of each class's minimum.
package plan

import "math"

// Never is later than any real time.
const Never = math.MaxInt64

// A Timeline is a step function from time to the free nodes of each class. Each class has
// steps of its own, so a job costs the same however many other classes there are.
// Queries do not change it. The zero Timeline is only a destination for CopyFrom.
type Timeline struct {
	lots Lots
	// start is the trimmed start. A column may still have earlier steps.
	start int64
	// Each of columns is either the one in own, or borrowed from another timeline.
	columns, own []*column
	// era counts the changes that no edit describes. Once journal is not nil, it has the edits of this era.
	era     uint64
	journal []edit
}

// An edit is a call of Add.
type edit struct {
	class, delta int32
	from, until  int64
}

func (t *Timeline) beginEra() { t.era, t.journal = t.era+1, t.journal[:0] }

// NewTimeline returns a timeline on which every node is always free.
func NewTimeline(capacity []int32) *Timeline {
	t := &Timeline{start: math.MinInt64}
	for _, n := range capacity {
		c := newColumn(n)
		t.columns, t.own = append(t.columns, c), append(t.own, c)
	}
	return t
}

// CopyFrom makes t equal to src, reusing t's memory.
func (t *Timeline) CopyFrom(src *Timeline) {
	t.borrow(src)
	t.Detach()
}

// Clone returns a copy.
func (t *Timeline) Clone() *Timeline {
	clone := &Timeline{}
	clone.CopyFrom(t)
	return clone
}

// borrow makes t equal to src for as long as src does not change. Each class is copied
// only when t first changes it.
func (t *Timeline) borrow(src *Timeline) {
	t.beginEra()
	t.lots, t.start, t.columns = src.lots, src.start, append(t.columns[:0], src.columns...)
	for len(t.own) < len(t.columns) {
		t.own = append(t.own, &column{})
	}
}

// Detach copies what t has borrowed, so that its source may change.
func (t *Timeline) Detach() {
	for class := range t.columns {
		t.writable(class)
	}
}

func (t *Timeline) writable(class int) *column {
	c := t.own[class]
	if t.columns[class] != c {
		c.copyFrom(t.columns[class])
		t.columns[class] = c
	}
	c.trim(t.start)
	return c
}

// Resize changes a class's capacity at all times.
func (t *Timeline) Resize(class int, delta int32) {
	t.beginEra()
	c := t.writable(class)
	for b := range c.bounds {
		c.bounds[b].shift(delta)
	}
}

// Reserve takes nodes of each class over [from, until), whether or not they are
// free. Any part before the trimmed start is ignored.
func (t *Timeline) Reserve(from, until int64, take []int32) { t.add(from, until, take, -1) }

// Release gives back what Reserve took, over all of its interval or a part.
func (t *Timeline) Release(from, until int64, take []int32) { t.add(from, until, take, +1) }

// Add changes one class's count over [from, until).
func (t *Timeline) Add(class int32, from, until int64, delta int32) {
	from = max(from, t.start)
	if from >= until {
		return
	}
	t.writable(int(class)).add(from, until, delta)
	if t.journal != nil {
		t.journal = append(t.journal, edit{class, delta, from, until})
	}
}

// Trim forgets everything before now. No search returns an earlier start.
func (t *Timeline) Trim(now int64) { t.start = max(t.start, now) }

func (t *Timeline) add(from, until int64, take []int32, sign int32) {
	for class, n := range take {
		if n != 0 {
			t.Add(int32(class), from, until, sign*n)
		}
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
