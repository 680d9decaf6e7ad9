package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/knownbug"
	"tutti/internal/scripts/watchdog"
)

func TestANodeWhoseEpilogWaitsForAJobReplacesANodeOfIt(t *testing.T) {
	const threeMachines = "name = 'three'\n[[cluster]]\nname = 'ash'\nnodes_per_agent = 1\n[[cluster.nodes]]\nnames = 'ash[1-3]'\ncpus = 1\nmemory = '1G'\n"
	s := newSiteWithPrograms(t, threeMachines, "", map[string]string{"epilog": "echo > tidied-$SLURMD_NODENAME"})
	spec := s.spec(2, time.Hour, "$TUTTI run true; echo > up$TUTTI_ATTEMPT; sleep 600")
	spec.Pieces[0].OnNodeLoss = tuttiv1.NodeLoss_NODE_LOSS_REPLACE
	id := s.submit(spec).Id
	s.read("up1")
	first := s.nodesNow(id)[1]
	revive := must(s.Kill(s.agentOf(first)))(t)
	check(t, watchdog.StopAll(s.Folder.Process(s.Config, s.agentOf(first)).Data()))
	must(s.client.Requeue(s.ctx, id, false))(t)
	s.eventually("its death to be declared", func() bool { return strings.Contains(s.typed("tutti dead "+first), "Declared dead") })
	s.read("up2")
	check(t, revive())
	s.wantTyped("tutti resume "+first, first)
	s.eventually("its return", func() bool {
		said := s.typed("sinfo -h -o %T -n " + first)
		return said == "allocated" || said == "completing" || said == "idle"
	})
	s.lose(s.nodesNow(id)[1])
	s.await(id, "the replacement", func(job *tuttiv1.Job) bool { return strings.Contains(fmt.Sprint(job.History), "with "+first) })
	if _, err := os.Stat(filepath.Join(s.work, "tidied-"+first)); err == nil {
		t.Error("its epilog has run beside the job")
	}
	s.typed(fmt.Sprint("tutti cancel ", id))
	s.eventually("its epilog", func() bool { return s.typed("ls tidied-"+first) == "tidied-"+first })
}

func TestAnEpilogWithNoPrologIsToldTheSameOnEveryMachine(t *testing.T) {
	s := newSiteWithPrograms(t, machinesSite, "", map[string]string{"epilog": "echo $SLURM_JOB_NAME $SLURM_JOB_COMMENT $SLURM_JOB_NUM_NODES >> log"})
	spec := s.spec(2, time.Minute, "$TUTTI run true")
	spec.Name, spec.Comment = "run7", "keep"
	s.submit(spec)
	s.wantLog("run7 keep 2", "run7 keep 2")
}

func TestTheEpilogOfAMachineThatWasLostInItsPrologWaitsForTheJob(t *testing.T) {
	check(t, loseInProlog(t, func(s *site, node string) func() error { return must(s.Kill(s.agentOf(node)))(t) }, func(*site) { time.Sleep(2 * time.Second) }))
}

func TestKnownAMachineThatWasCutOffInItsPrologRunsItsEpilogBesideTheJob(t *testing.T) {
	knownbug.Expect(t, "F34", loseInProlog(t, func(s *site, node string) func() error { return must(s.Isolate(s.agentOf(node)))(t) }, func(s *site) { s.awaitLog(1) }))
}

// loseInProlog has a machine return once its job runs elsewhere, and reports an epilog that comes before the job's end.
func loseInProlog(t *testing.T, lose func(s *site, node string) (revive func() error), meanwhile func(*site)) error {
	s := newSiteWithPrograms(t, machinesSite, "", map[string]string{
		"prolog": "mkdir once || exit 0; echo $SLURMD_NODENAME > node\n" + awaitFile("began"), "epilog": "echo tidies >> log",
	})
	id := s.submit(s.spec(1, time.Hour, "echo yes > began\n"+awaitFile("end")+"\necho ends >> log")).Id
	node := s.read("node")
	revive := lose(s, node)
	s.read("began")
	check(t, revive())
	s.eventually("its return", func() bool { return !strings.Contains(s.typed("sinfo -h -o %T -n "+node), "down") })
	meanwhile(s)
	s.touch("end")
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
	if log := s.awaitLog(3); log[0] != "ends" {
		return fmt.Errorf("the order was %q", log)
	}
	return nil
}
