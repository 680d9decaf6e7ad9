package gateway_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
)

// A line that is left to grow first loses its oldest listing, which has then waited in vain.
func TestAStalledLineOfLongListingsRefusesTheNewest(t *testing.T) {
	first := true
	g := newGroup(t, func(call *core.Call) {
		if first {
			first = false
			reply(call, &tuttiv1.ListResponse{Jobs: make([]*tuttiv1.Summary, 5000)})
		}
	})
	user := g.client(g.user("ann", false), 1)
	must(user.List(t.Context(), &tuttiv1.ListRequest{}))
	ctx, stop := context.WithCancel(t.Context())
	var wg sync.WaitGroup
	defer wg.Wait()
	defer stop()
	// The first runs, and the second waits longest. This pace fills no burst within a request's patience.
	const most, pace = 100, 100 * time.Millisecond
	refused := make(chan int, most)
	for n := range most {
		wg.Go(func() {
			if _, err := user.List(ctx, &tuttiv1.ListRequest{}); err != nil {
				refused <- n
			}
		})
		select {
		case n := <-refused:
			if n < 2 {
				t.Errorf("listing %d was the first to be refused", n)
			}
			return
		case <-time.After(pace):
		}
	}
	t.Error("no listing was refused")
}
