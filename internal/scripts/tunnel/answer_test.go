package tunnel

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"tutti/internal/contract/tether"
	"tutti/internal/contract/wire"
)

func TestAMachineThatHasForgottenAScriptAnswersAllButItsOldCallers(t *testing.T) {
	for hail, answers := range map[*wire.Hail]bool{{From: 1}: true, {From: nobody, Again: true}: true, {From: 1, Again: true}: false} {
		synctest.Test(t, func(t *testing.T) {
			var came atomic.Bool
			board := func(context.Context) (net.Conn, error) { //nolint:unparam // It is a Dialer.
				came.Store(true)
				return nil, net.ErrClosed
			}
			Answer(nil, &wire.Visit{Hail: hail}, func(*wire.Passage) []tether.Dialer { return []tether.Dialer{board} })
			if came.Load() != answers {
				t.Errorf("for %v, its coming is %v", hail, came.Load())
			}
		})
	}
}
