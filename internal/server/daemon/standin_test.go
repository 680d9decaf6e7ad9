package daemon

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestPulsesAreSentOnlyDuringALongBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pulses atomic.Int32
		s := newStandIn(func() { pulses.Add(1) })
		for batch, want := range map[time.Duration]int32{10 * time.Millisecond: 0, 510 * time.Millisecond: 20} {
			s.begin()
			time.Sleep(batch)
			s.end()
			time.Sleep(time.Second)
			if got := pulses.Swap(0); got != want {
				t.Errorf("a batch of %v had %d pulses, want %d", batch, got, want)
			}
		}
	})
}
