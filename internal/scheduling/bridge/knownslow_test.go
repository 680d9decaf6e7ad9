package bridge

import (
	"fmt"
	"testing"

	"tutti/internal/contract/knownbug"
)

func TestKnownASlowVisitLetsThePulseLapseWhileAWorkflowHasNoHold(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.quote(partOf(1000, 2))
	if r.until(5); r.slurm.aliveUntil <= r.env.Time {
		t.Fatal("a workflow waits, and there is no pulse")
	}
	r.clerk.away = true // Slurm's commands are so slow that this visit takes half a minute.
	var wrong error
	if r.until(35); r.slurm.aliveUntil < r.env.Time {
		wrong = fmt.Errorf("from %v on, the reaper removes the job that shows its priority", r.slurm.aliveUntil.Sub(zero))
	}
	knownbug.Expect(t, "T78-6", wrong)
}
