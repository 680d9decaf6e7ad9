package e2e

import (
	"strings"
	"testing"
	"time"
)

func TestANodeCannotBeResumedWhileItIsBeingSwitchedOff(t *testing.T) {
	t.Parallel()
	for _, drained := range []string{"before", "meanwhile"} {
		t.Run(drained, func(t *testing.T) {
			s := newSiteWithPrograms(t, machines("15s"), "", map[string]string{"power_off": "echo yes > asked\n" + awaitFile("off")})
			s.running(s.spec(1, time.Hour, unheardRun))
			machine := s.machineOf(0)
			if drained == "before" {
				s.typed("tutti drain " + machine.node)
			}
			wake := must(s.Pause(machine.agent))(t)
			s.read("asked")
			check(t, wake())
			s.typed("tutti drain " + machine.node)
			s.wantTyped("tutti resume "+machine.node, "power_off may still be running")
			s.touch("off")
			s.eventually("a resume to be taken", func() bool { return !strings.Contains(s.typed("tutti resume "+machine.node), "power_off") })
			s.awaitDrains()
		})
	}
}
