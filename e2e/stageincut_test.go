package e2e

import (
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

func TestAStageInThatFailsWhileItsNodeIsOutOfTouchIsTriedAgain(t *testing.T) {
	forJobAndWorkflow(t, func(t *testing.T, others []string) {
		s := newSiteFrom(t, machinesSite)
		first := "mkdir first || exit 0; echo $SLURMD_NODENAME > node; " + awaitFile("cut") + "echo yes > failing; exit 1"
		id := s.submit(withStageIn(s.spec(1, time.Minute, append([]string{"true"}, others...)...), first)).Id
		node := s.read("node")
		resume := must(s.Pause(s.agentOf(node)))(t)
		s.eventually("the silence", func() bool { return s.typed("sinfo -h -o %T -n " + node)[:4] == "down" })
		s.touch("cut")
		s.read("failing")
		check(t, resume())
		s.finish(id, tuttiv1.State_STATE_COMPLETED)
	})
}
