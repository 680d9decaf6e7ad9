package e2e

import (
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

func TestAScriptThatOutlastsAnotherNodesAgentHasCompletedOnlyIfTheNodeLives(t *testing.T) {
	for name, dies := range map[string]bool{"its agent is killed": false, "its machine dies": true} {
		t.Run(name, func(t *testing.T) {
			s := newSiteFrom(t, machines("20s"))
			id := s.submit(s.spec(2, time.Hour, signs+"srun -n1 -r1 printenv SLURMD_NODENAME >other; until [ -e end ]; do sleep 0.1; done")).Id
			other := s.agentOf(s.read("other"))
			if dies {
				must(s.Die(other))(t)
			} else {
				must(s.Kill(other))(t)
			}
			s.touch("end")
			if dies {
				s.await(id, "the loss to tell", inState(tuttiv1.State_STATE_PENDING))
			} else if job := s.finish(id, tuttiv1.State_STATE_COMPLETED); job.Attempt != 1 {
				t.Errorf("it ran again: %v", job)
			}
		})
	}
}
