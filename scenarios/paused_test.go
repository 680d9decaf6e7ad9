package scenarios

import (
	"strings"
	"testing"

	"tutti/api/tuttiv1"
)

func TestAReleaseIsAnsweredWhileAPartnershipIsPaused(t *testing.T) {
	t.Parallel()
	s := stageAnd(t, twoSites)
	s.send(10, job("w", "ann", hour, on("a", 1), on("b", 2)))
	s.restore(parent, 30, 40, 45)
	s.RunUntil(70)
	release := &tuttiv1.ChangeRequest{Ids: []uint64{s.Number("w")}, Held: new(false), Describe: true}
	if answer := ask[*tuttiv1.ChangeResponse](s, parent, release); len(answer.Jobs) != 1 || !strings.Contains(answer.Jobs[0].Reason, "partner resume") {
		t.Errorf("the answer is %v", answer)
	}
}
