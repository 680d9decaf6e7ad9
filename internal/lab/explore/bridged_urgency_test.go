package explore

import (
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/trace"
)

func TestAFaultAfterSlurmHasPreemptedCostsOnlyTime(t *testing.T) {
	t.Parallel()
	outage := func(line trace.Line) func(*bridgedRun, *slurmCluster) {
		return func(r *bridgedRun, _ *slurmCluster) { r.sim.Inject(&line) }
	}
	for name, test := range map[string]struct {
		strike  func(*bridgedRun, *slurmCluster)
		victims int
	}{
		"a failover":          {outage(trace.Line{Fault: trace.Kill, For: 20, Target: "b", Who: trace.Leader}), 1},
		"a cut":               {outage(trace.Line{Fault: trace.Isolate, For: 40, Target: "b", Who: trace.AllReplicas}), 1},
		"the parent's outage": {outage(trace.Line{Fault: trace.Kill, For: 60, Target: "parent", Who: trace.AllReplicas}), 1},
		"Slurm's pause":       {func(r *bridgedRun, c *slurmCluster) { c.Pause(); r.clock.After(40*time.Second, c.Resume) }, 1},
		"a dead node":         {func(_ *bridgedRun, c *slurmCluster) { c.Fail(3, 0, time.Hour) }, 2},
	} {
		r, c := quietWith(t, urgentSeeds)
		c.Grow(40)
		r.fill(c, 3, 3)
		w, victims := &bridgedWorkflow{}, 0
		r.rough, c.OnNotice = true, func(pilot string, _ int) {
			r.judgeNotice(c, pilot)
			if victims++; victims == 1 {
				r.clock.After(time.Second, func() { test.strike(r, c) })
			}
		}
		job, _ := r.runOne(t, c, func(spec *tuttiv1.JobSpec) { urgently(spec); w.spec = spec })
		w.id = job.Summary.Id
		r.sim.RunUntil(r.sim.Now() + 30)
		r.checkNothingIsLeft()
		if r.judge(w, job); r.wrong != nil || victims != test.victims || job.Summary.Start-job.Summary.Submitted > 200 {
			t.Errorf("after %s it stopped %d jobs: %v, %v", name, victims, job.History, r.wrong)
		}
	}
}
