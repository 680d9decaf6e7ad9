// Package timers keeps a core's deadlines in order, without reading a clock.
package timers

import (
	"container/heap"

	"tutti/internal/contract/core"
)

// A Timer is one deadline. The zero Timer is stopped. It must not be copied
// while it is set.
type Timer struct {
	slot int // index in the heap plus one, or zero when stopped
	fire func()
}

// Pending reports whether the timer is set.
func (t *Timer) Pending() bool { return t.slot != 0 }

// A Queue fires timers by time, and then in the order in which they were set.
// The zero Queue is empty.
type Queue struct {
	heap byTime
	sets uint64
}

// Set makes t call fire at the given time, in place of what it was to do.
func (q *Queue) Set(t *Timer, at core.Time, fire func()) {
	q.sets++
	t.fire = fire
	if !t.Pending() {
		q.heap = append(q.heap, entry{})
		t.slot = len(q.heap)
	}
	q.heap[t.slot-1] = entry{at, q.sets, t}
	heap.Fix(&q.heap, t.slot-1)
}

// Stop cancels t, if it is set.
func (q *Queue) Stop(t *Timer) {
	if t.Pending() {
		heap.Remove(&q.heap, t.slot-1)
	}
}

// Next returns when the first timer is due, or core.Never.
func (q *Queue) Next() core.Time {
	if len(q.heap) == 0 {
		return core.Never
	}
	return q.heap[0].at
}

// Run fires every timer that is due, including those that are set meanwhile.
func (q *Queue) Run(now core.Time) { q.RunWhile(now, func() bool { return true }) }

// RunWhile is Run, but leaves the rest for later once more reports false.
func (q *Queue) RunWhile(now core.Time, more func() bool) {
	for len(q.heap) > 0 && q.heap[0].at <= now && more() {
		heap.Pop(&q.heap).(*Timer).fire()
	}
}

// RunSome is Run for at most so many timers.
func (q *Queue) RunSome(now core.Time, most int) {
	q.RunWhile(now, func() bool {
		most--
		return most >= 0
	})
}

// An entry holds its own keys, so that comparing two fetches no timer.
type entry struct {
	at    core.Time
	order uint64
	timer *Timer
}

type byTime []entry

func (h byTime) Len() int { return len(h) }

func (h byTime) Less(i, j int) bool {
	if h[i].at != h[j].at {
		return h[i].at < h[j].at
	}
	return h[i].order < h[j].order
}

func (h byTime) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].timer.slot, h[j].timer.slot = i+1, j+1
}

// Push is never called, since an entry would be copied to the garbage collector's heap on the way.
func (h *byTime) Push(any) { panic("timers: Set adds entries") }

func (h *byTime) Pop() any {
	last := len(*h) - 1
	t := (*h)[last].timer
	(*h)[last], t.slot = entry{}, 0
	*h = (*h)[:last]
	return t
}
