// Package due orders things by the time at which they are next due.
package due

import (
	"container/heap"

	"tutti/internal/core"
)

// A Timer is one thing's place in at most one Queue.
type Timer[T any] struct {
	Value T
	at    core.Time
	order uint64
	// place counts from 1, and is 0 outside a queue.
	place int
}

// At returns when the timer is due, or Never if it is in no queue.
func (t *Timer[T]) At() core.Time {
	if t.place == 0 {
		return core.Never
	}
	return t.at
}

// A Queue yields timers by time, and then in the order in which they were set.
// The zero value is empty.
type Queue[T any] struct {
	timers timers[T]
	sets   uint64
}

// Set moves a timer to the given time. Never takes it out of the queue.
func (q *Queue[T]) Set(t *Timer[T], at core.Time) {
	if at == t.At() {
		return
	}
	q.sets++
	t.at, t.order = at, q.sets
	switch {
	case at == core.Never:
		heap.Remove(&q.timers, t.place-1)
	case t.place == 0:
		heap.Push(&q.timers, t)
	default:
		heap.Fix(&q.timers, t.place-1)
	}
}

// Next returns when the first timer is due, or Never.
func (q *Queue[T]) Next() core.Time {
	if len(q.timers) == 0 {
		return core.Never
	}
	return q.timers[0].at
}

// Pop takes the first timer out of the queue, which must not be empty.
func (q *Queue[T]) Pop() T { return heap.Pop(&q.timers).(*Timer[T]).Value }

type timers[T any] []*Timer[T]

func (h timers[T]) Len() int { return len(h) }

func (h timers[T]) Less(i, j int) bool {
	return h[i].at < h[j].at || h[i].at == h[j].at && h[i].order < h[j].order
}

func (h timers[T]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].place, h[j].place = i+1, j+1
}

func (h *timers[T]) Push(x any) {
	t := x.(*Timer[T])
	*h = append(*h, t)
	t.place = len(*h)
}

func (h *timers[T]) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	(*h)[last], t.place = nil, 0
	*h = (*h)[:last]
	return t
}
