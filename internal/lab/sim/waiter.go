package sim

import (
	"time"

	"tutti/internal/contract/core"
)

// Wait implements core.Waiter.
func (s observedScheduler) Wait(waited time.Duration) {
	if waiter, ok := s.scheduler.(core.Waiter); ok {
		waiter.Wait(waited)
	}
}
