package backup

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// An answer takes ten messages of 100 ms between schedulers, each of which waits out any hush. A copy takes 450 ms to fix.
func TestABackupOfASlowSiteHoldsAnAnswerUpByOneHushAtMost(t *testing.T) {
	const messages, trip = 10, 100 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		var hushedUntil atomic.Int64
		go func() {
			atOnce, err := tryCuts(t.Context(), func(moment *cut) error {
				asked := time.Now()
				hushedUntil.Store(asked.Add(moment.hush).UnixNano())
				time.Sleep(450 * time.Millisecond)
				return moment.note(asked, time.Now())
			})
			if !atOnce || err != nil {
				t.Errorf("it was of one moment: %v: %v", atOnce, err)
			}
		}()
		for range 100 {
			go func() {
				asked := time.Now()
				for range messages {
					time.Sleep(max(0, time.Until(time.Unix(0, hushedUntil.Load()))) + trip)
				}
				if took := time.Since(asked); took > messages*trip+MostHush {
					t.Errorf("an answer took %v", took)
				}
			}()
			time.Sleep(trip)
		}
		time.Sleep(time.Minute)
	})
}
