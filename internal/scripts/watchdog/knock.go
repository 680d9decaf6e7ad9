package watchdog

import (
	"context"
	"time"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/step"
)

// knockPatience is how long a node that is alive, however busy, may take to answer.
const knockPatience = 4 * time.Second

// Knock tries an endpoint in the background, and calls opened if it shows its key. Nothing is asked of it.
func (s *Scripts) Knock(endpoint *wire.Endpoint, opened func()) {
	var open bool
	s.background(func() {
		ctx, cancel := context.WithTimeout(context.Background(), knockPatience)
		defer cancel()
		open = step.IsOpen(ctx, endpoint)
	}, func() {
		if open {
			opened()
		}
	})
}
