package e2e

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

func TestAWorkflowCompletesBeforeItsLostServiceIsReplaced(t *testing.T) {
	s := newSiteFrom(t, machines("5s"))
	spec := s.spec(1, time.Hour, signs+"exec sleep 600", "until [ -e end ]; do sleep 0.1; done")
	spec.Pieces[0].Service, spec.Pieces[0].OnNodeLoss = true, tuttiv1.NodeLoss_NODE_LOSS_REPLACE
	id := s.submit(spec).Id
	service := s.machineOf(0)
	s.nodesNow(id)
	s.die(service)
	time.Sleep(time.Second) // The loss is then clearly the earlier.
	s.touch("end")
	if job := s.await(id, "the attempt's end", func(job *tuttiv1.Job) bool { return job.Ended != 0 || job.Attempt > 1 }); job.Summary.State != tuttiv1.State_STATE_COMPLETED {
		t.Errorf("job = %v", job)
	}
}

func TestAStepWaitsForAReplacementOnlyIfItNeedsOne(t *testing.T) {
	s := newSiteFrom(t, machines("5s"))
	s.typed("tutti drain ash4 --reason later")
	spec := s.stepSpec(time.Hour, `"$TUTTI" pieces --after 0
		srun -w ash2 true && srun -r1 -N1 true || exit
		for shape in "-r1 -N2" "-N3 -w ash2" "-N2 -x ash1"; do
			(srun $shape true; echo $? >> codes) 2>> said &
		done; wait`)
	spec.Pieces[0].Nodes, spec.Pieces[0].OnNodeLoss = 3, tuttiv1.NodeLoss_NODE_LOSS_REPLACE
	id := s.submit(spec).Id
	s.nodesNow(id)
	s.lose("ash3")
	s.eventually("word from each step", func() bool { return strings.Count(s.read("said"), "\n") >= 2 })
	s.typed("tutti resume ash4")
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
	if codes := s.read("codes"); codes != "0\n0\n0" {
		t.Errorf("the steps gave %q, and said %s", codes, s.read("said"))
	}
}

func TestAScriptThatStartsAgainKeepsItsPortUnlessItMovesWhereThatIsTaken(t *testing.T) {
	s := newSiteFrom(t, machines("5s"))
	spec := s.spec(1, time.Hour, "echo $TUTTI_PORT > port$TUTTI_RESTARTS; exec sleep 600", "exec sleep 600")
	spec.Pieces[0].OnNodeLoss = tuttiv1.NodeLoss_NODE_LOSS_REPLACE
	id := s.submit(spec).Id
	first, node := s.read("port"), s.nodesNow(id)[0]
	// On its own node this stands for what is left of its connections, and on the next for another program.
	defer must(net.Listen("tcp", "127.0.0.1:"+first))(t).Close()
	s.typed(fmt.Sprint("tutti restart-piece ", id, "+0"))
	if port := s.read("port1"); port != first {
		t.Fatalf("it had port %s, and now has %s", first, port)
	}
	s.awaitEvent(id, "started its script again")
	s.lose(node)
	if s.read("port2") == first {
		t.Error("it was given a port that another program has")
	}
}

func TestARestartedTaskOfAnEnsembleIsToldItsFirstTimes(t *testing.T) {
	s := newSite(t)
	id := s.submitFile("array = '1'", "command = 'echo $TUTTI_START $SLURM_JOB_START_TIME $SLURM_JOB_END_TIME > told$TUTTI_RESTARTS; exec sleep 600'", "command = 'exec sleep 600'")
	first := s.read("told")
	s.await(id, "the start", inState(tuttiv1.State_STATE_RUNNING))
	if said := s.typed(fmt.Sprint("tutti restart-piece ", id, "_1+0")); !strings.Contains(said, "restarting") {
		t.Fatal(said)
	}
	if again := s.read("told1"); again != first {
		t.Errorf("it was told %s, and then %s", first, again)
	}
}

func TestAllNodesAreChargedForTheGraceOfARestart(t *testing.T) {
	s := newSiteFrom(t, machines("2m"))
	spec := s.spec(4, time.Hour, "[ $TUTTI_RESTARTS ] && exit; trap '' TERM; echo > up; exec sleep 600")
	spec.Grace = new(8.0)
	id := s.submit(spec).Id
	s.read("up")
	s.nodesNow(id)
	s.typed(fmt.Sprint("tutti restart-piece ", id, "+0"))
	job := s.finish(id, tuttiv1.State_STATE_COMPLETED)
	s.wantCharge(job, 4*8, 4*(job.Ended-job.Summary.Submitted+1))
}

func TestNoSignalIsSaidToHaveReachedAPieceThatWaits(t *testing.T) {
	s := newSite(t)
	id := s.submitFile("", `name = "db" | service = true | command = "trap 'echo > got' INT; echo > up; while :; do sleep 0.1; done" | ready = "test -e open"`,
		"name = 'model' | needs = ['db'] | command = 'true'")
	s.read("up")
	s.await(id, "the start", inState(tuttiv1.State_STATE_RUNNING))
	s.wantTyped(fmt.Sprintf("tutti signal INT %d+model || echo refused", id), "still waits", "refused")
	// One for the whole job must not end it either, since its script might have trapped that.
	s.wantTyped(fmt.Sprintf("tutti signal INT %d && tutti show %[1]d", id), "but model had not begun")
	s.read("got")
	s.touch("open")
	if job := s.finish(id, tuttiv1.State_STATE_COMPLETED); job.Attempt != 1 {
		t.Errorf("job = %v", job)
	}
}
