package e2e

import (
	"syscall"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/trace"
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

// awaitsEnd is the rest of a script that has named one of its other nodes in a file.
const awaitsEnd = " printenv SLURMD_NODENAME >other; until [ -e end ]; do sleep 0.1; done"

// exitOf lets such a script end, and waits until its watchdog has gone too.
func (s *site) exitOf(script spot) {
	s.touch("end")
	s.deathOf(script.pids)
}

func (s *site) completesOnce(id uint64) {
	s.Helper()
	job := s.await(id, "the attempt's end", func(job *tuttiv1.Job) bool { return job.Ended != 0 || job.Attempt > 1 })
	if job.Summary.State != tuttiv1.State_STATE_COMPLETED || job.Attempt != 1 {
		s.Errorf("job = %v", job)
	}
}

func (s *site) hetjob(nodes int32, limit time.Duration, script string) uint64 {
	spec := s.spec(nodes, limit, script, script)
	spec.Pieces[0].Script.Hetjob, spec.Pieces[1].Script.Hetjob = true, true
	return s.submit(spec).Id
}

func TestAScriptThatCompletesWithNoAgentAndNoSchedulerNeedsItsOtherNodeOnlyUntilThen(t *testing.T) {
	s := newSiteFrom(t, machines("20s"))
	id := s.submit(s.spec(2, time.Hour, signs+"srun -n1 -r1"+awaitsEnd)).Id
	other, script := s.agentOf(s.read("other")), s.machineOf(0)
	s.await(id, "the start", inState(tuttiv1.State_STATE_RUNNING))
	restartAsh, restartAgent := s.kill(ash, trace.AllReplicas), must(s.Kill(script.agent))(t)
	s.exitOf(script)
	must(s.Die(other))(t)
	check(t, restartAgent())
	check(t, restartAsh())
	s.completesOnce(id)
}

func TestAHetjobThatCompletesInAnOutageNeedsAnotherGroupsNodeOnlyUntilThen(t *testing.T) {
	s := newSiteFrom(t, machines("20s"))
	id := s.hetjob(2, time.Hour, signs+"srun --het-group=1 -n1 -r1"+awaitsEnd)
	other, script := s.agentOf(s.read("other")), s.machineOf(0)
	s.await(id, "the start", inState(tuttiv1.State_STATE_RUNNING))
	restartBirch := s.kill(birch, trace.AllReplicas)
	s.exitOf(script)
	must(s.Die(other))(t)
	check(t, restartBirch())
	s.completesOnce(id)
}

func TestAHetjobThatEndedInTimeCompletesThoughItsWatchdogIsPausedPastTheLimit(t *testing.T) {
	s := newSiteFrom(t, machines("20s"))
	id := s.hetjob(1, 8*time.Second, signs+"srun --het-group=1"+awaitsEnd)
	script := s.machineOf(0)
	s.await(id, "the start", inState(tuttiv1.State_STATE_RUNNING))
	s.read("other")
	script.pids[1:].signal(s, syscall.SIGSTOP)
	s.touch("end")
	s.await(id, "the other group's limit", func(job *tuttiv1.Job) bool { return job.Runs[1].Ended != 0 })
	script.pids[1:].signal(s, syscall.SIGCONT)
	s.completesOnce(id)
}
