package e2e

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/scheduling/jobspec"
)

func TestAJobWhoseEndNobodyKnowsIsSettledFromTheCommandLine(t *testing.T) {
	sh, s := newOperatedSite(t, machines("5s"))
	spec := s.spec(1, 10*time.Second, "sleep 600") // It is waited for until its limit.
	spec.NoRequeue = true
	job := s.running(spec)
	id := fmt.Sprint(job.Summary.Id)
	sh.shows(sh.run(1, "settle", "--as", "completed", id), "nothing to settle")
	sh.shows(sh.run(2, "settle", "--as", "done", id), "--as completed or --as failed")
	s.pauseAgentOf(job)
	s.await(job.Summary.Id, "its hold", func(job *tuttiv1.Job) bool { return jobspec.Held(job.Summary.Cause) })
	sh.shows(sh.run(0, "show", id), "tutti settle")
	sh.shows(sh.run(1, "release", id), "--rerun")
	sh.run(0, "credential", "bob")
	sh.shows(sh.run(3, "settle", "--as", "failed", id, "--credential", "bob.pem"), "admin")
	sh.shows(sh.run(0, "settle", "--as", "completed", id), "completed; settled by")
}

func TestAScriptThatMayNotBeRequeuedRunsOnPastTheNodeTimeout(t *testing.T) {
	s := newSiteFrom(t, machines("5s"))
	const script = "until [ -e done ]; do sleep 0.1; done"
	spec := s.spec(1, time.Hour, script, script)
	spec.NoRequeue = true
	job := s.running(spec)
	time.Sleep(3 * time.Second) // Its lease grows.
	resume := s.pauseAgentOf(job)
	time.Sleep(15 * time.Second)
	resume()
	s.await(job.Summary.Id, "word of it", inState(tuttiv1.State_STATE_RUNNING))
	s.touch("done")
	s.finish(job.Summary.Id, tuttiv1.State_STATE_COMPLETED)
}

// A task that was cancelled behind its fence, and outside its throttle, once crashed every leader of the parent.
func TestATaskThatHasFreedItsTurnCanBeCancelledBehindItsFence(t *testing.T) {
	sh, s := newOperatedSite(t, machines("5s"))
	spec := s.spec(1, time.Hour, "sleep 600", "sleep 600")
	spec.Array = &tuttiv1.Array{Indices: "1-3", Throttle: 1}
	array := s.submit(spec).Id
	first, second, third := jobspec.TaskID(array, 0), jobspec.TaskID(array, 1), jobspec.TaskID(array, 2)
	job := s.await(first, "its start", inState(tuttiv1.State_STATE_RUNNING))
	time.Sleep(2 * time.Second) // Its lease grows.
	s.pauseAgentOf(job)
	s.await(first, "its requeue", inState(tuttiv1.State_STATE_WAITING))
	sh.run(0, "hold", "--free-turn", fmt.Sprint(first))
	s.await(second, "its start", inState(tuttiv1.State_STATE_RUNNING))
	sh.shows(sh.run(0, "release", fmt.Sprint(first)), "throttle")
	sh.run(0, "cancel", fmt.Sprint(first))
	sh.run(0, "cancel", fmt.Sprint(second))
	s.await(third, "its start", inState(tuttiv1.State_STATE_RUNNING))
}

// pauseAgentOf pauses the agent of a job's first node until the test ends.
func (s *site) pauseAgentOf(job *tuttiv1.Job) (resume func()) {
	s.Helper()
	agent := s.agentOf(job.Runs[0].Nodes)
	pid := must(s.process(fmt.Sprint(s.Config.GroupName(agent.Group), "-agent-", agent.Agent)).Holder())(s)
	if pid == 0 {
		s.Fatal("the agent is not running")
	}
	check(s, syscall.Kill(pid, syscall.SIGSTOP))
	resume = func() { check(s, syscall.Kill(pid, syscall.SIGCONT)) }
	s.Cleanup(resume)
	return resume
}

func TestAHetjobKeepsItsOtherNodesUnchargedUntilItsScriptsMachineIsDeclaredDead(t *testing.T) {
	s := newSiteFrom(t, machines("5s"))
	spec := s.spec(1, time.Hour, signs+"exec sleep 600", signs+"exec sleep 600")
	nodes := int32(len(s.Config.Cluster("birch").Nodes))
	spec.Pieces[1].Nodes = nodes
	for _, piece := range spec.Pieces {
		piece.Script.Hetjob = true
	}
	id := s.submit(spec).Id
	lost := s.machineOf(0)
	started := timeOf(s.await(id, "the start", inState(tuttiv1.State_STATE_RUNNING)).Summary.Start)
	time.Sleep(3 * time.Second) // Its lease grows.
	ran := s.die(lost).Sub(started)
	next := s.submit(simulated(nodes, time.Second, "birch")).Id
	s.await(id, "its requeue", inState(tuttiv1.State_STATE_WAITING))
	must(s.client.Update(s.ctx, &tuttiv1.UpdateRequest{Id: id, Held: new(true)}))(t)
	time.Sleep(3 * time.Second)
	if job := must(s.client.Peek(s.ctx, next))(t); job.Summary.State != tuttiv1.State_STATE_PENDING {
		t.Errorf("another job has had its nodes: %v", job)
	}
	check(t, s.client.Drain(s.ctx, "ash", &tuttiv1.DrainRequest{Nodes: lost.node, Dead: true}))
	s.finish(next, tuttiv1.State_STATE_COMPLETED)
	most := float64(1+nodes) * (ran + core.KillGrace + time.Second).Seconds()
	must(s.client.Cancel(s.ctx, id))(t)
	if job := s.finish(id, tuttiv1.State_STATE_CANCELLED); job.Summary.NodeSeconds > most {
		t.Errorf("it ran for %v, and is %v", ran, job)
	}
}

func TestAHetjobIsSettledWhileItsScriptsMachineIsSilent(t *testing.T) {
	s := newSiteFrom(t, machines("5s"))
	spec := s.spec(1, time.Hour, "sleep 600", "sleep 600")
	spec.NoRequeue = true
	for _, piece := range spec.Pieces {
		piece.Script.Hetjob = true
	}
	job := s.running(spec)
	id, next := job.Summary.Id, simulated(int32(len(s.Config.Cluster("birch").Nodes)), 0, "birch")
	next.After = []*tuttiv1.Dependency{{Kind: tuttiv1.Dependency_KIND_AFTER_OK, Job: id}}
	dependent := s.submit(next).Id
	time.Sleep(3 * time.Second) // Its lease grows.
	resume := s.pauseAgentOf(job)
	s.eventually("a settlement", func() bool {
		_, err := s.client.Settle(s.ctx, id, true)
		return err == nil
	})
	time.Sleep(time.Second)
	if got := must(s.client.Peek(s.ctx, dependent))(t); got.Summary.State != tuttiv1.State_STATE_PENDING {
		t.Errorf("its dependent has not waited for its script: %v", got)
	}
	resume()
	s.finish(dependent, tuttiv1.State_STATE_COMPLETED)
	if job := s.finish(id, tuttiv1.State_STATE_COMPLETED); job.Attempt != 1 {
		t.Errorf("it is %v", job)
	}
}
