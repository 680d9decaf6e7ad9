package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/knownbug"
)

func (s *site) releaseAndComplete(id uint64) {
	s.Helper()
	s.typed(fmt.Sprint("tutti release ", id))
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
}

func TestAScriptThatCompletesAfterItsMachineWasGivenUpIsNotReplaced(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int32{1, 2} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			s := newSiteFrom(t, machines("5s"))
			spec := s.spec(nodes, time.Hour, unheardRun+"sleep 2")
			spec.Pieces[0].OnNodeLoss = tuttiv1.NodeLoss_NODE_LOSS_REPLACE
			id := s.submit(spec).Id
			s.whileGivenUp(id)
			job := s.await(id, "a verdict", func(job *tuttiv1.Job) bool {
				return job.Ended != 0 || job.Summary.Cause == tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES
			})
			// The wider one had lost its other node by then.
			if completed := job.Summary.State == tuttiv1.State_STATE_COMPLETED; completed != (nodes == 1) || s.read("runs") != "run" {
				t.Errorf("it ran as %q: %v", s.read("runs"), job)
			}
		})
	}
}

func TestARestartWhoseGraceReachesTheLimitTimesOut(t *testing.T) {
	s := newSite(t)
	spec := s.spec(1, 8*time.Second, "trap '' TERM; echo > up; sleep 10")
	spec.Grace = new(20.0)
	id := s.submit(spec).Id
	s.read("up")
	s.nodesNow(id)
	s.typed(fmt.Sprint("tutti restart-piece ", id, "+0"))
	job := s.await(id, "the attempt's end", func(job *tuttiv1.Job) bool { return job.Ended != 0 || job.Attempt > 1 })
	if job.Summary.State != tuttiv1.State_STATE_TIMEOUT || !strings.Contains(job.String(), "to start it again") {
		t.Errorf("job = %v", job)
	}
}

func TestStepsThatWaitForTheirTurnAvoidALostNode(t *testing.T) {
	s := newSiteFrom(t, machines("5s"))
	spec := s.stepSpec(time.Hour, `for i in 1 2 3 4 5 6; do
			srun -n1 -c$SLURM_CPUS_ON_NODE sh -c 'echo > on.$SLURMD_NODENAME; until [ -e go ]; do sleep 0.1; done; echo item >> done' || echo > failed &
		done; wait`)
	spec.Pieces[0].Nodes, spec.Pieces[0].OnNodeLoss = 2, tuttiv1.NodeLoss_NODE_LOSS_CONTINUE
	id := s.submit(spec).Id
	other := s.nodesNow(id)[1]
	s.read("on." + other)
	s.lose(other)
	s.read("failed")
	s.touch("go")
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
	if done := strings.Count(s.read("done"), "item"); done != 5 {
		t.Errorf("%d of its 6 steps were done, and one was on the lost node", done)
	}
}

func TestTheFlagForALostNodeAppliesToAScriptWithDirectives(t *testing.T) {
	s := newSite(t)
	script := writeFile(t, "job.sh", "#!/bin/sh\n#SBATCH -N 2 -t 1\ntrue\n")
	job := s.finish(s.submitter()("tutti submit --quiet -M ash --on-node-loss continue "+script), tuttiv1.State_STATE_COMPLETED)
	if got := job.Spec.Pieces[0].OnNodeLoss; got != tuttiv1.NodeLoss_NODE_LOSS_CONTINUE {
		t.Errorf("on_node_loss is %v", got)
	}
}

const gatedService = "name = 'db' | service = true | command = 'echo began >> db; exec sleep 600' | ready = 'test -e open'"

func TestALossUnderAPieceThatStillWaitsIsNoRunOfItsScript(t *testing.T) {
	s := newSiteFrom(t, machines("5s"))
	spec := s.spec(2, time.Hour, "echo run${TUTTI_RESTARTS:-} >> runs", "exec sleep 600")
	model, db := spec.Pieces[0], spec.Pieces[1]
	spec.NoRequeue, model.Needs, model.OnNodeLoss = true, []string{"db"}, tuttiv1.NodeLoss_NODE_LOSS_REPLACE
	db.Name, db.Service, db.Script.Ready = "db", true, "test -e open"
	id := s.submit(spec).Id
	s.await(id, "the start", inState(tuttiv1.State_STATE_RUNNING))
	s.lose(s.typed(fmt.Sprint("tutti exec ", id, "+0 -- printenv SLURMD_NODENAME")))
	s.awaitEvent(id, "replaced ")
	s.touch("open")
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
	if runs := s.read("runs"); runs != "run" {
		t.Errorf("it ran as %q", runs)
	}
}

func TestAScriptThatStartsAgainWaitsAgainForWhatItNeeds(t *testing.T) {
	s := newSite(t)
	id := s.submitFile("", gatedService, "name = 'model' | needs = ['db'] | command = 'echo began >> model; [ $TUTTI_RESTARTS ] || sleep 600; test -e open'")
	s.touch("open")
	s.read("model")
	s.typed(fmt.Sprint("rm open; tutti restart-piece ", id, "+db"))
	s.awaitText("db", "began\nbegan")
	s.typed(fmt.Sprint("tutti restart-piece ", id, "+model"))
	s.await(id, "the second wait", func(job *tuttiv1.Job) bool {
		return job.Ended != 0 || strings.Contains(job.Summary.Reason, "waits for db")
	})
	s.touch("open")
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
}

func TestAPreemptedScriptThatExitsWithZeroIsHeldUnlessItAsksToRunAgain(t *testing.T) {
	s := newSiteFrom(t, smallSite+beamline)
	victim := func(name, onTerm string) uint64 {
		spec := s.spec(2, time.Hour, fmt.Sprintf(`[ $TUTTI_ATTEMPT = 1 ] || exit 0
			trap 'trap "" TERM; %s' TERM; echo > %s; sleep 600 & wait`, onTerm, name))
		spec.Preemptible = true
		id := s.submit(spec).Id
		s.read(name)
		return id
	}
	finishes, asks := victim("finishes", "exit 0"), victim("asks", "$TUTTI requeue; exit 0")
	s.submitter()("tutti submit --quiet -M ash -N 4 -t 1m --urgent --account beamline --command true")
	if job := s.finish(asks, tuttiv1.State_STATE_COMPLETED); job.Attempt != 2 {
		t.Errorf("the one that asked ended as %v", job)
	}
	s.awaitHold(finishes, tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES)
	s.releaseAndComplete(finishes)
}

func TestKnownAPieceThatFailsWhileItsPartnerIsCutOffFailsItsWorkflow(t *testing.T) {
	s := newSiteFrom(t, machines("2m"))
	const first = signs + "[ $TUTTI_ATTEMPT = 1 ] || exit 0\n"
	id := s.submit(s.spec(1, time.Hour, first+"until [ -e missed ]; do sleep 0.1; done; exit 1", first+"exec sleep 600")).Id
	script, partner := s.machineOf(0), s.machineOf(1)
	s.await(id, "the start", inState(tuttiv1.State_STATE_RUNNING))
	heal := must(s.Isolate(partner.agent))(t)
	s.await(id, "the silence", inState(tuttiv1.State_STATE_UNKNOWN))
	s.touch("missed")
	s.deathOf(script.pids[:1])
	check(t, heal())
	var wrong error
	if job := s.await(id, "the attempt's end", func(job *tuttiv1.Job) bool { return job.Ended != 0 || job.Attempt > 1 }); job.Attempt == 1 {
		wrong = fmt.Errorf("it ended for good: %s", job.Summary.Reason)
	}
	knownbug.Expect(t, "a cut between pieces", wrong)
}

func TestATryOfReadyThatHangsDoesNotUseUpItsLimit(t *testing.T) {
	s := newSite(t)
	db := "name = 'db' | service = true | command = 'exec sleep 600' | ready = 'if mkdir once; then sleep 600; fi' | ready_limit = '15s'"
	s.finish(s.submitFile("", db, "name = 'model' | needs = ['db'] | command = 'true'"), tuttiv1.State_STATE_COMPLETED)
}

func TestASlowTryOfReadyOutlastsTheFailuresOfOthers(t *testing.T) {
	s := newSite(t)
	db := "name = 'db' | service = true | command = 'exec sleep 600' | ready = 'mkdir lock && sleep 12' | ready_limit = '30s'"
	s.finish(s.submitFile("", db, "name = 'model' | needs = ['db'] | command = 'true'"), tuttiv1.State_STATE_COMPLETED)
}

func TestAJobWhoseFencePassesWithEveryAgentAwayWaitsForALookAtItsReceipt(t *testing.T) {
	s := newSiteFrom(t, "name = 'two'\n[policy]\nnode_timeout = '5s'\n[[cluster]]\nname = 'ash'\nnodes_per_agent = 1\n[[cluster.nodes]]\nnames = 'ash[1-2]'\ncpus = 1\nmemory = '1G'\n")
	other := must(s.Kill(s.agentOf("ash2")))(t)
	id := s.running(s.spec(1, 20*time.Second, "echo run >> runs\n"+awaitFile("end"))).Summary.Id
	must(s.Kill(s.agentOf("ash1")))(t)
	s.touch("end")
	time.Sleep(35 * time.Second) // Its fence passes.
	check(t, other())
	if s.finish(id, tuttiv1.State_STATE_COMPLETED); s.read("runs") != "run" {
		t.Error("it ran again")
	}
}
