// Package leads learns how long something takes, such as a prolog, and says how much time to allow for it.
package leads

import (
	"time"

	"tutti/internal/contract/rows"
)

// generation is how many times it takes to forget the earlier ones. A time is remembered for up to twice as many.
const generation = 256

// Add takes a time, which counts unless it is one more of a kind that has just been counted, as another
// node's prolog for the same job is. It reports whether the row has changed enough to be worth saving.
func Add(t *rows.Times, took time.Duration, counts bool) bool {
	grew := int64(took) > t.Longest
	if t.Longest = max(t.Longest, int64(took)); !counts {
		return grew
	}
	if t.Count++; t.Count%generation == 0 {
		t.Earlier, t.Longest = t.Longest, 0
	}
	return grew || t.Count < 16 || t.Count%16 == 0
}

// Longest returns the longest time that is remembered.
func Longest(t *rows.Times) time.Duration { return time.Duration(max(t.GetLongest(), t.GetEarlier())) }

// Allowance returns some multiple of the longest time. While few have been seen it is far more, since they may
// all have been short ones, up to the limit past which the thing is stopped.
func Allowance(t *rows.Times, multiple float64, limit time.Duration) time.Duration {
	const doubt = 24
	if t.GetCount() == 0 {
		return limit
	}
	longest, count := float64(Longest(t)), float64(t.Count)
	return time.Duration(max(multiple*longest, min(float64(limit), (multiple+doubt/(count*count))*longest)))
}
