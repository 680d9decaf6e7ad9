package timers

import (
	"testing"

	"tutti/internal/contract/core"
)

func TestFiresByTimeThenBySetting(t *testing.T) {
	var q Queue
	var a, b, c, stopped, late Timer
	fired := ""
	note := func(s string) func() { return func() { fired += s } }
	q.Set(&a, 9, note("never"))
	q.Set(&b, 2, note("b"))
	q.Set(&stopped, 1, note("stopped"))
	q.Set(&c, 1, note("c"))
	q.Set(&a, 2, note("a"))
	q.Set(&late, 3, note("late"))
	q.Stop(&stopped)

	q.Run(2)
	if fired != "cba" || q.Next() != 3 || a.Pending() {
		t.Fatalf("fired %q, next %d", fired, q.Next())
	}
	q.Stop(&late)
	if q.Next() != core.Never {
		t.Fatalf("an empty queue is next due at %d", q.Next())
	}
}
