package e2e

import (
	"fmt"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

// unheardRun ends any attempt but the first at once. That one goes on once its machine has been given up.
const unheardRun = signs + "[ $TUTTI_ATTEMPT = 1 ] || exit 0\necho run >> runs; trap '' TERM; until [ -e go ]; do sleep 0.1; done\n"

// whileGivenUp pauses the agent of a job's first script until the job has lost it, and the script has then ended.
func (s *site) whileGivenUp(id uint64) {
	script := s.machineOf(0)
	s.await(id, "the start", inState(tuttiv1.State_STATE_RUNNING))
	resume := must(s.Pause(script.agent))(s)
	s.await(id, "the loss", func(job *tuttiv1.Job) bool {
		return job.Attempt > 1 || strings.Contains(job.String(), "lost "+script.node)
	})
	s.touch("go")
	s.deathOf(script.pids[:1])
	check(s, resume())
}

func (s *site) awaitHold(id uint64, want tuttiv1.Cause) {
	s.Helper()
	if job := s.await(id, "a hold", func(job *tuttiv1.Job) bool { return job.Ended != 0 || job.Summary.Cause == want }); job.Ended != 0 {
		s.Fatalf("it was not held: %v", job)
	}
}

func TestAJobThatOutlivesNodesRunsAgainForARequestThatIsHeardLate(t *testing.T) {
	s := newSiteFrom(t, machines("5s"))
	spec := s.spec(1, time.Hour, unheardRun+"$TUTTI requeue")
	spec.Pieces[0].OnNodeLoss = tuttiv1.NodeLoss_NODE_LOSS_REPLACE
	id := s.submit(spec).Id
	s.whileGivenUp(id)
	if job := s.finish(id, tuttiv1.State_STATE_COMPLETED); job.Attempt != 2 || s.read("runs") != "run" {
		t.Errorf("its first attempt ran as %q: %v", s.read("runs"), job)
	}
}

func TestARequestForAHoldThatIsHeardLateHoldsTheJob(t *testing.T) {
	s := newSiteFrom(t, machines("5s"))
	id := s.submit(s.spec(1, time.Hour, unheardRun+"$TUTTI requeue --hold")).Id
	s.whileGivenUp(id)
	s.awaitHold(id, tuttiv1.Cause_CAUSE_HELD)
	s.releaseAndComplete(id)
}

func TestARequestForAHoldCountsAfterAPlainRequeue(t *testing.T) {
	s := newSite(t)
	const first = "[ $TUTTI_ATTEMPT = 1 ] || exit 0\n"
	id := s.submit(s.spec(1, time.Hour,
		first+"until [ -e up ]; do sleep 0.1; done; $TUTTI requeue",
		first+`trap 'trap "" TERM; $TUTTI requeue --hold; exit' TERM; echo > up; sleep 600 & wait`)).Id
	s.awaitHold(id, tuttiv1.Cause_CAUSE_HELD)
	s.releaseAndComplete(id)
}

func TestTheRollCallBringsTheRequestOfATaskWhoseAgentIsAway(t *testing.T) {
	s := newSiteFrom(t, machines("5s"))
	id := s.submit(s.spec(2, time.Hour, `[ $TUTTI_ATTEMPT = 1 ] || exit 0
		$TUTTI run sh -c '[ $SLURM_PROCID = 0 ] && exit; echo $SLURMD_NODENAME > other; until [ -e go ]; do sleep 0.1; done; $TUTTI requeue'`)).Id
	resume := must(s.Pause(s.agentOf(s.read("other"))))(t)
	s.touch("go")
	job := s.await(id, "the attempt's end", func(job *tuttiv1.Job) bool { return job.Ended != 0 || job.Attempt > 1 })
	check(t, resume())
	if job.Attempt != 2 {
		t.Fatalf("it was not requeued: %v", job)
	}
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
}

func TestATasksRequestCountsThoughTheJobGoesOnWithoutItsNode(t *testing.T) {
	t.Parallel()
	for name, then := range map[string]string{"it exits": "exit", "it runs on": "sleep 600"} {
		t.Run(name, func(t *testing.T) {
			s := newSiteFrom(t, machines("10s"))
			spec := s.spec(2, time.Hour, `[ $TUTTI_ATTEMPT = 1 ] || exit 0
				$TUTTI run sh -c '[ $SLURM_PROCID = 0 ] && exit; echo $SLURMD_NODENAME > other; until [ -e go ]; do sleep 0.1; done; $TUTTI requeue --hold; `+then+`'
				$TUTTI pieces --after 0`)
			spec.Pieces[0].OnNodeLoss = tuttiv1.NodeLoss_NODE_LOSS_CONTINUE
			id := s.submit(spec).Id
			must(s.Pause(s.agentOf(s.read("other"))))(t)
			s.touch("go")
			s.awaitHold(id, tuttiv1.Cause_CAUSE_HELD)
		})
	}
}

func TestATasksRequestIsConfirmedOnlyOnceItHasLeftANodeThatTheJobCouldOutlive(t *testing.T) {
	s := newSiteFrom(t, machines("2m"))
	spec := s.spec(2, time.Hour, `$TUTTI run sh -c '[ $SLURM_PROCID = 0 ] && exit; echo $SLURMD_NODENAME > other
		for try in first second; do until [ -e $try ]; do sleep 0.1; done; HOME=/none TUTTI_DIR=/none $TUTTI requeue; echo $? > $try.code; done' &
		echo $! > caller; wait`)
	spec.Pieces[0].OnNodeLoss = tuttiv1.NodeLoss_NODE_LOSS_CONTINUE
	s.submit(spec)
	resume := must(s.Pause(s.agentOf(s.read("other"))))(t)
	caller := must(strconv.Atoi(s.read("caller")))(t)
	check(t, syscall.Kill(caller, syscall.SIGSTOP))
	s.touch("first")
	first := s.read("first.code")
	check(t, syscall.Kill(caller, syscall.SIGCONT))
	s.touch("second")
	if second := s.read("second.code"); first == "0" || second != "0" {
		t.Errorf("it gave %s with no way out of the node, and then %s", first, second)
	}
	check(t, resume())
}

func TestAStageInsRequestIsRefused(t *testing.T) {
	s := newSite(t)
	s.finish(s.submit(withStageIn(s.spec(1, time.Minute, "true"), "$TUTTI requeue > said 2>&1; true")).Id, tuttiv1.State_STATE_COMPLETED)
	if said := s.read("said"); !strings.Contains(said, "cannot requeue") {
		t.Errorf("it was told %q", said)
	}
}

func TestATrapThatAsksForARequeueDoesNotRepeatAWorkflowThatHasEnded(t *testing.T) {
	s := newSite(t)
	for code, want := range []tuttiv1.State{tuttiv1.State_STATE_COMPLETED, tuttiv1.State_STATE_FAILED} {
		up := fmt.Sprint("up", code)
		spec := s.spec(1, time.Hour, fmt.Sprint(awaitFile(up), "\nexit ", code), "trap '$TUTTI requeue; exit' TERM; echo > "+up+"; sleep 600 & wait")
		spec.Pieces[1].Service = code == 0
		job := s.await(s.submit(spec).Id, "the attempt's end", func(job *tuttiv1.Job) bool { return job.Ended != 0 || strings.Contains(job.String(), "asked for that") })
		if job.Summary.State != want {
			t.Errorf("job = %v", job)
		}
	}
}

func TestAHelpersTrapDoesNotRepeatAJobThatHasCompleted(t *testing.T) {
	s := newSite(t)
	id := s.submit(s.spec(1, time.Hour, "[ -e up ] && exit 1\n(trap '$TUTTI requeue; exit' TERM; echo > up; sleep 600 & wait) &\n"+awaitFile("up"))).Id
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
}
