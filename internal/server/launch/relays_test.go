package launch_test

import (
	"testing"
	"time"

	"tutti/internal/contract/core"
)

// Agents 1, 2 and 8 relay for the first eight, and 9, 10 and 16 for the rest.
func TestStartsGoOnThroughLostRelays(t *testing.T) {
	for name, relays := range map[string][]int{"kill": {1}, "pause": {1, 2}, "isolate": {1, 2, 8}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := upWithAgents(t, 16, 8, "agents_per_relay = 8\n")
			var victims []core.Addr
			for _, relay := range relays {
				victims = append(victims, agentOfA(relay))
				r.spare(agentOfA(relay))
			}
			w := r.promiseWide(16 - len(relays))
			time.Sleep(time.Until(w.at) - core.ArmAhead - 50*time.Millisecond)
			undo := must(r.Apply(name, 0, victims...))
			w.await()
			check(t, undo())
			check(t, r.AwaitReady(r.ctx))
		})
	}
}
