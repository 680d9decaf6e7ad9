package e2e

import (
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

func TestAHetjobThatRequeuesItselfHasItsGraceOnEveryCluster(t *testing.T) {
	s := newSite(t)
	const task = `-n1 sh -c 'trap "sleep 7; echo saved >> saves; exit" TERM; echo > up-$TUTTI_CLUSTER; while :; do sleep 0.1; done'`
	const script = `[ $TUTTI_ATTEMPT = 1 ] || { echo $SLURM_RESTART_COUNT $(cat saves) > found; exit; }
srun ` + task + " : " + task + ` &
trap wait TERM; until [ -e ask ]; do sleep 0.1; done; scontrol requeue $SLURM_JOB_ID; wait; wait`
	spec := s.stepSpec(time.Minute, script, script)
	spec.Pieces[0].Script.Hetjob, spec.Pieces[1].Script.Hetjob, spec.Grace = true, true, new(20.0)
	id := s.submit(spec).Id
	s.read("up-ash")
	s.read("up-birch")
	s.touch("ask")
	if job := s.finish(id, tuttiv1.State_STATE_COMPLETED); job.Attempt != 2 || s.read("found") != "1 saved saved" {
		t.Errorf("attempt %d found %q", job.Attempt, s.read("found"))
	}
}
