package batchjob

import (
	"fmt"
	"syscall"
	"testing"

	"tutti/internal/contract/knownbug"
	"tutti/internal/scripts/watchdog"
)

// The pilot's order crosses the guard's word that Slurm has signalled its node.
func TestKnownAGuardSignalsTasksThatSlurmHasSignalled(t *testing.T) {
	joinJob(t)
	_, task := startTask(t, "exec env SLURM_STEP_ID=1 sh -c 'echo $$; exec sleep 600'")
	listAsStep(t, task)
	g := &guard{vigil: &vigil{}, tasks: &tasks{node: "ash1"}, late: lateSteps{}, voice: &voice{}}
	g.heed()
	g.obey(stopWord, 2*int64(watchdog.Now()))
	_ = syscall.Kill(task, syscall.SIGKILL) // It may have ended.
	var wrong error
	if len(g.late) > 0 {
		wrong = fmt.Errorf("the steps %v have had a second SIGTERM", g.late)
	}
	knownbug.Expect(t, "T51-5", wrong)
}
