package explore

import (
	"fmt"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/knownbug"
	"tutti/internal/lab/slurmsim"
)

func TestALowerJobOfItsOwnersCostsNoWorkflowItsStart(t *testing.T) {
	t.Parallel()
	r, c := quietBridgedRun(t)
	c.MaxJobs = 1
	r.sim.At(r.sim.Now()+60, func() {
		c.Run("ann", 1, 10*time.Minute, r.countedAgainstLimit(c, "ann", slurmsim.Sleep(r.clock, 9*time.Minute, false)))
	})
	job, _ := r.runOne(t, c, func(spec *tuttiv1.JobSpec) { spec.Begin = r.clock.Now().Seconds() + 300 })
	var wrong error
	if job.Attempt > 1 {
		wrong = fmt.Errorf("its history is %v", job.History)
		if !r.filledItsLimit(&bridgedWorkflow{spec: job.Spec}, job, job.History[1], job.History[2]) {
			t.Error("the judge does not know it for this bug")
		}
	}
	knownbug.Expect(t, "E74", wrong)
}
