package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

const loneNodeSite = "name = 'one'\n[[cluster]]\nname = 'ash'\n[[cluster.nodes]]\nnames = 'ash1'\ncpus = 1\nmemory = '1G'\n"

func (s *site) restartAgentOf(node string) { check(s, must(s.Kill(s.agentOf(node)))(s)()) }

// slowEpilog takes a while the first time that it runs on a cluster.
func slowEpilog(cluster string) map[string]string {
	return map[string]string{"epilog": "[ $SLURM_CLUSTER_NAME = " + cluster + " ] && mkdir once || exit 0\necho begins >> log\n" + awaitFile("tidied") + "echo ends >> log"}
}

func TestAPieceThatStartsAgainKeepsWhatItsPrologMade(t *testing.T) {
	s := newSiteWithPrograms(t, machinesSite, "", map[string]string{"prolog": "mkdir $SLURMD_NODENAME", "epilog": "rm -r $SLURMD_NODENAME && echo tidied >> log"})
	const script = `if mkdir once; then srun sh -c ': > $SLURMD_NODENAME/data'; echo >made; sleep 60; fi
srun sh -c 'cat $SLURMD_NODENAME/data'`
	spec := s.spec(2, time.Minute, script)
	spec.Pieces[0].OnNodeLoss = tuttiv1.NodeLoss_NODE_LOSS_REPLACE
	id := s.running(spec).Summary.Id
	s.read("made")
	s.wantTyped(fmt.Sprintf("tutti restart-piece %d+0", id), "restarting")
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
	s.wantLog("tidied", "tidied")
}

func TestADependentWaitsForAnEpilogAcrossNewLeaders(t *testing.T) {
	forJobAndWorkflow(t, func(t *testing.T, others []string) {
		s := newSiteWithPrograms(t, smallSite, "", slowEpilog("ash"))
		id := s.submit(s.spec(1, time.Minute, append(others, "true")...)).Id
		next := s.submitAfter(id, tuttiv1.Dependency_KIND_AFTER_OK, "echo next >> log")
		s.finish(id, tuttiv1.State_STATE_COMPLETED)
		s.endEpilogUnderNewLeaders()
		s.finish(next, tuttiv1.State_STATE_COMPLETED)
		s.wantLog("begins", "ends", "next")
	})
}

func (s *site) endEpilogUnderNewLeaders() {
	time.Sleep(2 * time.Second)
	s.kill(parent, "leader")
	s.kill(ash, "leader")
	time.Sleep(8 * time.Second)
	s.touch("tidied")
}

func TestTheNextAttemptWaitsForTheLastOnesEpilog(t *testing.T) {
	forJobAndWorkflow(t, func(t *testing.T, others []string) {
		// A workflow's stage-in must wait for an epilog on another cluster.
		s := newSiteWithPrograms(t, smallSite, "", slowEpilog([]string{"ash", "birch"}[len(others)]))
		const script = "[ -e once ] || sleep 60"
		spec := withStageIn(s.spec(1, time.Minute, []string{script, script}[:1+len(others)]...), "echo stages >> log")
		id := s.running(spec).Summary.Id
		must(s.client.Requeue(s.ctx, id, false))(t)
		s.awaitLog(2)
		s.endEpilogUnderNewLeaders()
		s.finish(id, tuttiv1.State_STATE_COMPLETED)
		s.wantLog("stages", "begins", "ends", "stages")
	})
}

func TestAnEpilogIsToldOfAnExitThatItsAgentMissed(t *testing.T) {
	s := newSiteWithPrograms(t, loneNodeSite, "", map[string]string{"epilog": "echo $SLURM_JOB_EXIT_CODE2 >> log"})
	s.submit(s.spec(1, time.Minute, "echo $$ > pid; "+awaitFile("done")+"exit 7"))
	script := s.pidsIn("pid")
	revive := must(s.Kill(s.agentOf("ash1")))(t)
	s.touch("done")
	s.deathOf(script)
	time.Sleep(time.Second)
	check(t, revive())
	s.wantLog("7:0")
}

func TestAPrologThatFailsAcrossARestartDrainsItsNode(t *testing.T) {
	s := newSiteWithPrograms(t, loneNodeSite, "", map[string]string{"prolog": "mkdir once || exit 0; echo begins >> log\n" + awaitFile("found") + "echo no GPU; exit 1"})
	s.submit(s.spec(1, time.Minute, "true"))
	s.awaitLog(1)
	s.restartAgentOf("ash1")
	s.touch("found")
	s.awaitDrains("ash1: its prolog failed: no GPU (exit code 1)")
}

func TestARestartDoesNotDrainAResumedNodeAgain(t *testing.T) {
	s := newSiteWithPrograms(t, loneNodeSite, "", map[string]string{"epilog": "mkdir once || exit 0; echo stuck; exit 1"})
	s.submit(s.spec(1, time.Minute, "true"))
	s.awaitDrains("ash1: its epilog failed: stuck (exit code 1)")
	s.wantTyped("tutti resume ash1", "ash1")
	time.Sleep(time.Second)
	s.restartAgentOf("ash1")
	s.finish(s.submit(s.spec(1, time.Minute, "true")).Id, tuttiv1.State_STATE_COMPLETED)
	s.awaitDrains()
}

func TestAHealthCheckThatFailsInAnOutageIsTold(t *testing.T) {
	// Only one check fails, and the next never ends.
	s := newSiteWithPrograms(t, loneNodeSite, "health_interval = '1s'\nhealth_limit = '10m'", map[string]string{
		"health": "[ -e sick ] || exit 0; mkdir once && { echo no GPU; exit 1; }; echo next >> log\n" + awaitFile("over"),
	})
	defer s.touch("over")
	revive := s.kill(ash, "all")
	time.Sleep(2 * time.Second)
	s.touch("sick")
	s.awaitLog(1)
	check(t, revive())
	check(t, s.AwaitSchedulers(s.ctx))
	s.awaitDrains("ash1: its health check failed: no GPU (exit code 1)")
}

func TestADaemonThatAPrologStartsLastOutlivesIt(t *testing.T) {
	s := newSiteWithPrograms(t, loneNodeSite, "", map[string]string{"prolog": `(sleep 0.05; exec setsid sh -c 'sleep 2; echo alive >> log') >/dev/null 2>&1 &`})
	s.submit(s.spec(1, time.Minute, "true"))
	s.wantLog("alive")
}

func TestARestoreKeepsTheEpilogsThatAreOwed(t *testing.T) {
	epilog := writeFile(t, "epilog", "#!/bin/sh\necho $SLURM_JOB_ID >> $0.log\n")
	check(t, os.Chmod(epilog, 0o700))
	sh, s := newOperatedSite(t, strings.Replace(loneNodeSite, "[[cluster.nodes]]", fmt.Sprintf("epilog = %q\n[[cluster.nodes]]", epilog), 1))
	s.work = filepath.Dir(epilog)
	id := s.running(s.spec(1, time.Minute, "sleep 60")).Summary.Id
	sh.run(0, "backup", "site.zip")
	sh.run(0, "down")
	sh.run(0, "restore", "site.zip")
	sh.run(0, "up")
	if got := s.read("epilog.log"); got != fmt.Sprint(id) {
		t.Errorf("epilogs ran for %q", got)
	}
}

func TestADependentWaitsForAnEpilogOnAMachineThatStaysSilent(t *testing.T) {
	s := newSiteWithPrograms(t, machinesSite, "", map[string]string{"epilog": "mkdir once || exit 0; echo $SLURMD_NODENAME > node\n" + awaitFile("tidied")})
	first := s.finish(s.submit(s.spec(1, time.Minute, "true")).Id, tuttiv1.State_STATE_COMPLETED)
	next := s.submitAfter(first.Summary.Id, tuttiv1.Dependency_KIND_AFTER_OK, "test -e tidied")
	revive := must(s.Kill(s.agentOf(s.read("node"))))(t)
	time.Sleep(35 * time.Second)
	s.touch("tidied")
	check(t, revive())
	s.finish(next, tuttiv1.State_STATE_COMPLETED)
}

func TestTheEpilogOfALostMachineDoesNotRunBesideTheNextAttempt(t *testing.T) {
	s := newSiteWithPrograms(t, machinesSite+"[policy]\nnode_timeout = '5s'\n", "", map[string]string{"epilog": "echo tidies >> log"})
	const script = "mkdir once && echo $SLURMD_NODENAME > node && sleep 60; echo begins >> log; until grep tidies log; do sleep 0.1; done; echo ends >> log"
	id := s.running(withStageIn(s.spec(1, 20*time.Second, script), "true")).Summary.Id
	revive := must(s.Kill(s.agentOf(s.read("node"))))(t)
	time.Sleep(30 * time.Second)
	s.wantLog("begins")
	check(t, revive())
	s.finish(id, tuttiv1.State_STATE_TIMEOUT)
	s.wantLog("begins", "tidies", "tidies")
}

func TestEveryNodesEpilogIsToldTheScriptsExitCode(t *testing.T) {
	s := newSiteWithPrograms(t, machinesSite, "", map[string]string{"epilog": "echo $SLURM_JOB_EXIT_CODE2 >> log"})
	s.finish(s.submit(s.spec(2, time.Minute, "$TUTTI run true; exit 3")).Id, tuttiv1.State_STATE_FAILED)
	s.wantLog("3:0", "3:0")
}

func TestEveryGroupOfARequeuedHetjobTellsItsEpilogTheScriptsExitCode(t *testing.T) {
	s := newSiteWithPrograms(t, smallSite, "", map[string]string{"epilog": "echo $SLURM_JOB_EXIT_CODE2 >> log"})
	const script = "#!/bin/sh\n#SBATCH -p ash -t 9\n#SBATCH hetjob\n#SBATCH -p birch -t 9\ntrap 'exit 3' TERM; echo $SLURM_JOB_ID > began; sleep 600 & wait\n"
	check(t, os.WriteFile(filepath.Join(s.work, "het.sh"), []byte(script), 0o600))
	s.typed("sbatch het.sh")
	s.typed("scontrol requeuehold " + s.read("began"))
	s.wantLog("3:0", "3:0")
}

func TestAStoppedJobsOtherNodeIsToldItsExitCode(t *testing.T) {
	s := newSiteWithPrograms(t, machinesSite, "", map[string]string{"epilog": "echo $SLURM_JOB_EXIT_CODE2 >> log"})
	spec := s.spec(2, time.Hour, "trap 'sleep 3; exit 3' TERM; $TUTTI run true; echo > up; sleep 600 & wait")
	spec.Grace = new(60.0)
	id := s.submit(spec).Id
	s.read("up")
	s.typed(fmt.Sprint("tutti cancel ", id))
	s.wantLog("3:0", "3:0")
}

func TestAnAgentsRestartRepeatsNoStageInOfAPieceThatIsStartingAgain(t *testing.T) {
	s := newSiteWithPrograms(t, machinesSite, "", map[string]string{"prolog": "echo prolog >> log"})
	spec := withStageIn(s.spec(2, time.Hour, `[ $TUTTI_RESTARTS ] && exit
		trap 'until [ -e go ]; do sleep 0.1; done; exit' TERM; $TUTTI run true; echo > up; sleep 600 & wait`), "echo prepare >> log")
	spec.Grace = new(120.0)
	id := s.submit(spec).Id
	s.read("up")
	other := s.nodesNow(id)[1]
	s.typed(fmt.Sprint("tutti restart-piece ", id, "+0"))
	time.Sleep(3 * time.Second) // Nothing tells when the other node's share has ended.
	s.restartAgentOf(other)
	s.touch("go")
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
	s.wantLog("prolog", "prolog", "prepare", "prepare")
}

func TestEveryGroupOfAHetjobTellsItsEpilogTheScriptsExitCode(t *testing.T) {
	s := newSiteWithPrograms(t, smallSite, "", map[string]string{"epilog": "echo $SLURM_JOB_EXIT_CODE2 >> log"})
	check(t, os.WriteFile(filepath.Join(s.work, "het.sh"), []byte("#!/bin/sh\n#SBATCH -p ash -t 1\n#SBATCH hetjob\n#SBATCH -p birch -t 1\nexit 3\n"), 0o600))
	s.typed("sbatch het.sh")
	s.wantLog("3:0", "3:0")
}
