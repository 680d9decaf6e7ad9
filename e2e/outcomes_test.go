package e2e

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/trace"
)

func TestAScriptThatOutlastsAnotherNodesAgentHasCompletedOnlyIfTheNodeLives(t *testing.T) {
	t.Parallel()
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
	script.pids[1:].signal(syscall.SIGSTOP)
	s.touch("end")
	s.await(id, "the other group's limit", func(job *tuttiv1.Job) bool { return job.Runs[1].Ended != 0 })
	script.pids[1:].signal(syscall.SIGCONT)
	s.completesOnce(id)
}

func TestWorkThatExitsWithZeroWhileAnotherMachineIsCutOffWaitsForWordOfThat(t *testing.T) {
	t.Parallel()
	// The task names its node, and the process there that stands by.
	const task = ` sh -c 'echo $SLURMD_NODENAME $(cut -d" " -f4 /proc/$PPID/stat)' >named; mv named other; until [ -e end ]; do sleep 0.1; done`
	for kind, submit := range map[string]func(*site) uint64{
		"a job":      func(s *site) uint64 { return s.submit(s.spec(2, time.Hour, signs+"srun -n1 -r1"+task)).Id },
		"a workflow": func(s *site) uint64 { return s.submit(s.spec(2, time.Hour, signs+"srun -n1 -r1"+task, "true")).Id },
		"a hetjob":   func(s *site) uint64 { return s.hetjob(1, time.Hour, signs+"srun --het-group=1"+task) },
		"a job with no_requeue": func(s *site) uint64 {
			spec := s.spec(2, time.Hour, signs+"srun -n1 -r1"+task)
			spec.NoRequeue = true
			return s.submit(spec).Id
		},
	} {
		for then, attempts := range map[string]uint32{"returns": 1, "is declared dead": 2} {
			t.Run(kind+" whose machine "+then, func(t *testing.T) {
				s := newSiteFrom(t, machines("5s"))
				id := submit(s)
				node, standing := strings.Fields(s.read("other"))[0], s.pidsIn("other")
				s.await(id, "the start", inState(tuttiv1.State_STATE_RUNNING))
				heal := must(s.Isolate(s.agentOf(node)))(t)
				standing.signal(syscall.SIGSTOP)
				s.touch("end")
				job := s.await(id, "the attempt's end", func(job *tuttiv1.Job) bool { return job.Ended != 0 || job.Attempt > 1 })
				if job.Summary.Cause != tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES {
					t.Fatalf("it is not held: %v", job)
				}
				if attempts == 1 {
					standing.signal(syscall.SIGCONT)
					check(t, heal())
				} else {
					cluster := s.Config.GroupName(s.agentOf(node).Group)
					check(t, s.client.Drain(s.ctx, cluster, &tuttiv1.DrainRequest{Nodes: node, Dead: true}))
					s.staysHeld(id)
					if job.Spec.NoRequeue {
						if job := s.settleAsFailed(id); job.Attempt != 1 || job.Summary.Start == 0 || job.Runs[0].Output == "" {
							t.Errorf("its run is not on record: %v", job)
						}
						return
					}
					must(s.client.Update(s.ctx, &tuttiv1.UpdateRequest{Id: id, Held: new(false)}))(t)
				}
				if job := s.finish(id, tuttiv1.State_STATE_COMPLETED); job.Attempt != attempts || s.ranAgain() != (attempts == 2) {
					t.Errorf("job = %v", job)
				}
			})
		}
	}
}

// staysHeld leaves time for news to reach the parent.
func (s *site) staysHeld(id uint64) {
	s.Helper()
	time.Sleep(time.Second)
	if job := must(s.client.Peek(s.ctx, id))(s); job.Summary.Cause != tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES {
		s.Fatalf("it is not held: %v", job)
	}
}

func (s *site) settleAsFailed(id uint64) *tuttiv1.Job {
	s.Helper()
	s.await(id, "its hold", func(job *tuttiv1.Job) bool { return job.Summary.Cause == tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES })
	must(s.client.Settle(s.ctx, id, false))(s)
	return s.finish(id, tuttiv1.State_STATE_FAILED)
}
