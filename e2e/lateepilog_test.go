package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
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
	check(t, loseInProlog(t, func(s *site, node string) func() error { return must(s.Kill(s.agentOf(node)))(t) }))
}

func TestTheEpilogOfAMachineThatWasCutOffInItsPrologWaitsForTheJob(t *testing.T) {
	check(t, loseInProlog(t, func(s *site, node string) func() error { return must(s.Isolate(s.agentOf(node)))(t) }))
}

// loseInProlog has a machine return once its job runs elsewhere, and reports an epilog that comes before the job's end.
func loseInProlog(t *testing.T, lose func(s *site, node string) (revive func() error)) error {
	s := newSiteWithPrograms(t, machinesSite, "", map[string]string{
		"prolog": "mkdir once || exit 0; echo $SLURMD_NODENAME > node\n" + awaitFile("began"), "epilog": "echo tidies >> log",
	})
	id := s.submit(s.spec(1, time.Hour, "echo yes > began\n"+awaitFile("end")+"\necho ends >> log")).Id
	node := s.read("node")
	revive := lose(s, node)
	s.read("began")
	check(t, revive())
	s.eventually("its return", func() bool { return !strings.Contains(s.typed("sinfo -h -o %T -n "+node), "down") })
	time.Sleep(2 * time.Second)
	s.touch("end")
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
	if log := s.awaitLog(3); log[0] != "ends" {
		return fmt.Errorf("the order was %q", log)
	}
	return nil
}

func TestTheEpilogOfAnAgentThatRestartsInAPrologWaitsForTheJob(t *testing.T) {
	s := newSiteWithPrograms(t, machinesSite, "", map[string]string{
		"prolog": "if mkdir once; then echo $SLURMD_NODENAME > node\n" + awaitFile("moved") + "else echo yes > moved\n" + awaitFile("go") + "fi",
		"epilog": "[ $SLURMD_NODENAME = $(cat node) ] || exit 0; echo tidies >> log; touch go",
	})
	id := s.submit(s.spec(1, time.Hour, "echo runs >> log")).Id
	node := s.read("node")
	revive := must(s.Kill(s.agentOf(node)))(t)
	s.read("moved")
	check(t, revive())
	s.eventually("its return", func() bool { return !strings.Contains(s.typed("sinfo -h -o %T -n "+node), "down") })
	time.Sleep(30 * time.Second)
	check(t, s.AwaitReady(s.ctx)) // As `tutti up` does.
	s.touch("go")
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
	s.wantLog("runs", "tidies")
}

func TestANodeWhoseAgentRestartedInAPrologRejoinsAJobThatHasNoOther(t *testing.T) {
	s := newSiteWithPrograms(t, loneNodeSite, "", map[string]string{"prolog": "echo prepares >> log\n" + awaitFile("back"), "epilog": "echo tidies >> log"})
	id := s.submit(s.spec(1, time.Hour, "echo runs >> log")).Id
	s.awaitLog(1)
	s.restartAgentOf("ash1")
	s.touch("back")
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
	s.wantLog("prepares", "prepares", "runs", "tidies")
}

// sharedFolder has programs that make a job's folder where all nodes see it, and remove it.
var sharedFolder = map[string]string{"prolog": "mkdir -p job$SLURM_JOB_ID", "epilog": "rm -rf job$SLURM_JOB_ID; echo $SLURMD_NODENAME >> log"}

func TestAnAgentThatRestartsInAStageInLeavesWhatTheOthersHaveStaged(t *testing.T) {
	forJobAndWorkflow(t, func(t *testing.T, others []string) {
		s := newSiteWithPrograms(t, machinesSite, "", sharedFolder)
		spec := s.spec(4, time.Minute, "cd job$SLURM_JOB_ID && cat 0 1 2 3")
		spec.ForParent = others != nil
		id := s.submit(withStageIn(spec, "touch job$SLURM_JOB_ID/$SLURM_NODEID; echo yes > staged$SLURM_NODEID\n"+awaitFile("go"))).Id
		for number := range 4 {
			s.read(fmt.Sprint("staged", number))
		}
		s.remove("staged3")
		check(t, must(s.Kill(s.agentOf("ash4")))(t)())
		s.read("staged3")
		s.touch("go")
		s.finish(id, tuttiv1.State_STATE_COMPLETED)
		s.awaitLog(4)
	})
}

// Each way, one node leaves while the others have their files in the shared folder, and the script needs those.
func TestANodeThatLeavesAStageInKeepsItsEpilogUntilTheJobHasEnded(t *testing.T) {
	t.Parallel()
	restart := func(s *site, node string) { check(s.T, must(s.Kill(s.agentOf(node)))(s.T)()) }
	drain := func(s *site, node string) {
		check(s.T, s.client.Drain(s.ctx, "ash", &tuttiv1.DrainRequest{Nodes: node, Reason: "a new agent"}))
	}
	killWatchdog := func(s *site, _ string) { s.typed("kill -9 $(cat watchdog1)") }
	for name, c := range map[string]struct {
		pieces   []int32
		workflow bool
		leave    func(s *site, node string)
	}{
		"restart":                    {[]int32{2, 1}, true, restart},
		"drain":                      {[]int32{2}, false, drain},
		"killed watchdog":            {[]int32{2}, false, killWatchdog},
		"killed watchdog, none free": {[]int32{4}, true, killWatchdog},
		"maintenance": {[]int32{2}, false, func(s *site, node string) {
			s.wantTyped("tutti maintenance add now --nodes "+node+" --from now --for 1h", "now")
		}},
		"returns drained": {[]int32{4}, true, func(s *site, node string) {
			drain(s, node)
			restart(s, node)
			time.Sleep(3 * time.Second)
			check(s.T, s.client.Drain(s.ctx, "ash", &tuttiv1.DrainRequest{Nodes: node, Resume: true}))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSiteWithPrograms(t, machinesSite, "", map[string]string{
				"prolog": "mkdir -p shared", "epilog": "rm -rf shared; touch tidied-$SLURMD_NODENAME",
			})
			spec := s.spec(c.pieces[0], time.Minute, "cat shared/0 shared/1")
			spec.ForParent = c.workflow
			spec = withStageIn(spec, "touch shared/$SLURM_NODEID; echo $PPID > watchdog$SLURM_NODEID\n"+
				"echo $SLURMD_NODENAME > staged$SLURM_NODEID\n"+awaitFile("go"))
			for _, nodes := range c.pieces[1:] {
				spec.Pieces = append(spec.Pieces, s.spec(nodes, time.Minute, "true").Pieces[0])
			}
			id := s.submit(spec).Id
			s.read("staged0")
			node := s.read("staged1")
			s.remove("staged1")
			c.leave(s, node)
			s.read("staged1")
			s.touch("go")
			s.finish(id, tuttiv1.State_STATE_COMPLETED)
			s.eventually("its epilog", func() bool { return s.typed("ls tidied-"+node) == "tidied-"+node })
		})
	}
}

// The cluster is full, so no other node can take its place.
func TestANodeOfAPieceWithNoStageInReturnsToItWhileAnotherStagesIn(t *testing.T) {
	s := newSiteWithPrograms(t, machinesSite, "", map[string]string{"prolog": "echo yes > prolog-$SLURMD_NODENAME", "epilog": "true"})
	spec := withStageIn(s.spec(3, time.Minute, "true"), "echo $SLURMD_NODENAME > staged$SLURM_NODEID\n"+awaitFile("go"))
	spec.Pieces = append(spec.Pieces, s.spec(1, time.Minute, "true").Pieces[0])
	id := s.submit(spec).Id
	staging := []string{s.read("staged0"), s.read("staged1"), s.read("staged2")}
	node := slices.DeleteFunc([]string{"ash1", "ash2", "ash3", "ash4"}, func(n string) bool { return slices.Contains(staging, n) })[0]
	s.read("prolog-" + node)
	s.remove("prolog-" + node)
	s.remove("staged0")
	check(t, must(s.Kill(s.agentOf(node)))(t)())
	s.read("prolog-" + node)
	s.touch("go")
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
	if s.typed("ls staged0") == "staged0" {
		t.Error("the other piece was staged in again")
	}
}

func TestANodeWhoseSecondPrologFailsLeavesWhatTheOthersHaveStaged(t *testing.T) {
	s := newSiteWithPrograms(t, machinesSite, "", map[string]string{"prolog": "mkdir -p shared; ! rm sick-$SLURMD_NODENAME", "epilog": "rm -rf shared"})
	spec := s.spec(4, time.Minute, "cd shared && cat 0 1 2 3")
	spec.ForParent = true
	id := s.submit(withStageIn(spec, "touch shared/$SLURM_NODEID; echo yes > staged$SLURM_NODEID\n"+awaitFile("go"))).Id
	for number := range 4 {
		s.read(fmt.Sprint("staged", number))
	}
	s.touch("sick-ash4")
	s.restartAgentOf("ash4")
	s.awaitDrains("ash4: its prolog failed: exit code 1")
	s.wantTyped("tutti resume ash4", "ash4")
	s.touch("go")
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
}

func TestANodeEpilogIsToldNoJobAndWaitsForNone(t *testing.T) {
	s := newSiteWithPrograms(t, machinesSite, "", map[string]string{"prolog": "true", "node_epilog": "echo $SLURM_JOB_ID $SLURM_JOBID $TUTTI_JOB_ID >> log"})
	spec := s.spec(1, time.Hour, "sleep 600")
	spec.ForParent = true
	s.running(spec)
	s.wantLog("0 0 0", "0 0 0") // These are its spares'.
}
