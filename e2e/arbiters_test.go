package e2e

import (
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

// withArbiters is a line for a site file, whose machines then keep their short fences.
const withArbiters = "# with arbiters\n"

// The site does not live as long as the long fence takes.
func TestAJobOnAMachineThatIsCutOffRunsAgainOnceItsArbitersShowThatItHasStopped(t *testing.T) {
	t.Parallel()
	for name, relays := range map[string]string{"direct": "", "relayed": "agents_per_relay = 2\n"} {
		t.Run(name, func(t *testing.T) {
			const key = "nodes_per_agent = 1\n"
			s := newSiteFor(t, withArbiters+strings.ReplaceAll(machines("15s"), key, key+relays), 8*time.Minute)
			id := s.running(s.spec(1, time.Hour, ticks)).Summary.Id
			lost := s.machineOf(0)
			heal := must(s.Isolate(lost.agent))(t)
			second := s.ticksOf(2)[0]
			check(t, heal())
			s.deathOf(lost.pids)
			if first := s.ticksOf(1); first[len(first)-1].After(second) {
				t.Errorf("the first attempt ran until %v, and the second from %v", first[len(first)-1], second)
			}
			s.touch("end")
			s.finish(id, tuttiv1.State_STATE_COMPLETED)
		})
	}
}
