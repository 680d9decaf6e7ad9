package daemon

import (
	"sync/atomic"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/scripts/watchdog"
)

// leastSleep is far above the error of comparing two clocks, and far below any suspension.
const leastSleep = time.Millisecond

// A quickClock gives the watchdogs' clock without a system call, which a busy scheduler
// would make several times for each job. It is Go's monotonic clock, which runs at the same rate
// but stops while the machine sleeps, plus the difference between the two.
type quickClock struct {
	zero   time.Time
	offset atomic.Int64
}

func newQuickClock() *quickClock {
	c := &quickClock{zero: time.Now()}
	for range 3 {
		c.catchUp(0)
	}
	return c
}

// catchUp adds any sleep longer than least. The clocks are read in the order that understates it.
func (c *quickClock) catchUp(least time.Duration) {
	exact := watchdog.Now()
	if behind := exact.Sub(c.now()); behind > least {
		c.offset.Add(int64(behind))
	}
}

func (c *quickClock) now() core.Time { return core.Time(c.offset.Load()).Add(time.Since(c.zero)) }
