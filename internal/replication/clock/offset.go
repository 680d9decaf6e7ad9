package clock

import (
	"time"

	"tutti/internal/contract/core"
)

// A rate is a speed of slewing, as one part in so many.
type rate time.Duration

const (
	// gently is faster than any sound clock drifts.
	gently rate = 1000
	// briskly closes what a long partition has let build up.
	briskly rate = 100
)

// An offset is site time minus monotonic time. From the moment since, it moves
// from base by up to change, at a steady rate.
type offset struct {
	since        core.Time
	base, change time.Duration
	rate         rate
}

func (o *offset) at(now core.Time) time.Duration {
	most := max(now.Sub(o.since), 0) / time.Duration(o.rate)
	return o.base + min(max(o.change, -most), most)
}

func (o *offset) set(to time.Duration) { *o = offset{base: to, rate: gently} }

// slew heads for a value. It gives up after a while, in case no one steers again.
func (o *offset) slew(to time.Duration, r rate, now core.Time) {
	base := o.at(now)
	most := readingLife / time.Duration(r)
	*o = offset{since: now, base: base, change: min(max(to-base, -most), most), rate: r}
}

// reach returns a monotonic time at which site time is at least t.
func (o *offset) reach(t, now core.Time) core.Time {
	current := o.at(now)
	wait := t.Sub(now.Add(current))
	if wait <= 0 {
		return now
	}
	if losing := current - (o.base + o.change); losing > 0 {
		wait += min(losing, wait/time.Duration(o.rate-1)+2)
	}
	return now.Add(wait)
}
