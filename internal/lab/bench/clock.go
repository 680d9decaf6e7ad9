package bench

import (
	"context"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/scripts/watchdog"
	"tutti/internal/server/witness"
)

// A clock stamps the record as witnesses do, by adding the time of the boot to a clock that
// never steps. The audit would take a step of a few milliseconds for a broken promise.
type clock struct{ bootTime core.Time }

// ownClock is for a player that shares no machine with the witnesses.
func ownClock() clock {
	return clock{witness.MeasureBootTime(watchdog.Now, func() core.Time { return core.Time(time.Now().UnixNano()) })}
}

func (c clock) now() core.Time { return c.bootTime + watchdog.Now() }

// sleepUntil reports whether the time came before ctx ended.
func (c clock) sleepUntil(ctx context.Context, t core.Time) bool {
	if wait := t.Sub(c.now()); wait > 0 {
		select {
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}
