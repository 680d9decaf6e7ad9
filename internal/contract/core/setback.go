package core

import (
	"cmp"
	"time"
)

// A group that boots alone may guess a time that is far ahead, and be put right later. What it saved meanwhile then lies
// in the future. A record of the time that it last saw says how far back the clock has gone at least, and which times it concerns.
// So those come out at most a few seconds late, which is safe for a fence.

// LeastJump is more than the clocks of a group's leaders differ by without a jump.
const LeastJump = time.Second

// A Setback is what a new leader knows of such a jump.
type Setback struct {
	// Back is zero if there is no record of one. It concerns the times from steady on.
	Back        time.Duration
	steady, now Time
}

// Date returns what a saved time is by the present clock, at the latest.
func (s Setback) Date(t Time) Time {
	if t >= s.steady {
		t = t.Add(-s.Back)
	}
	return min(t, s.now)
}

// Move applies Date to times in a row.
func (s Setback) Move(times ...*int64) {
	for _, t := range times {
		*t = int64(s.Date(Time(*t)))
	}
}

// SetbackOf takes the last time that an earlier leader saved, and since when its clock had been steady.
func SetbackOf(watched, steady, now Time) Setback {
	s := Setback{Back: watched.Sub(now), steady: cmp.Or(steady, now), now: now}
	if s.Back < LeastJump {
		s.Back = 0
	}
	return s
}
