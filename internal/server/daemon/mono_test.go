package daemon

import (
	"testing"
	"time"

	"tutti/internal/scripts/watchdog"
)

func TestTheQuickClockMakesUpForSleepAndNeverLeads(t *testing.T) {
	c := newQuickClock()
	c.offset.Add(-int64(time.Hour))
	before := watchdog.Now()
	c.catchUp(leastSleep)
	if quick := c.now(); quick < before || quick > watchdog.Now() {
		t.Errorf("it is %v from the true clock", quick.Sub(before))
	}
}
