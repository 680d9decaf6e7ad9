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
)

// machinesSite is the small site with an agent for each of ash's nodes.
var machinesSite = strings.Replace(smallSite, "[[cluster.nodes]]", "nodes_per_agent = 1\n[[cluster.nodes]]", 1)

// withStageIn gives the first piece one.
func withStageIn(spec *tuttiv1.JobSpec, command string) *tuttiv1.JobSpec {
	spec.Pieces[0].Script.Prepare, spec.Pieces[0].PrepareLimit = command, 150
	return spec
}

// forJobAndWorkflow gives a test the scripts that follow the first.
func forJobAndWorkflow(t *testing.T, test func(t *testing.T, others []string)) {
	t.Parallel()
	t.Run("job", func(t *testing.T) { test(t, nil) })
	t.Run("workflow", func(t *testing.T) { test(t, []string{"true"}) })
}

func (s *site) submitAfter(id uint64, kind tuttiv1.Dependency_Kind, script string) uint64 {
	spec := s.spec(1, time.Minute, script)
	spec.After = []*tuttiv1.Dependency{{Kind: kind, Job: id}}
	return s.submit(spec).Id
}

func TestAStageInOnASilentMachineHasStoppedBeforeItsJobGoesOn(t *testing.T) {
	s := newSiteFrom(t, machinesSite)
	const first = "mkdir first || exit 0; echo $SLURMD_NODENAME > node; while :; do echo stale > result; sleep 0.05; done"
	id := s.submit(withStageIn(s.spec(1, time.Minute, "echo good > result; sleep 1"), first)).Id
	resume := must(s.Pause(s.agentOf(s.read("node"))))(t)
	time.Sleep(20 * time.Second) // Most of its fence.
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
	check(t, resume())
	s.finish(s.submit(s.spec(4, time.Minute, "true")).Id, tuttiv1.State_STATE_COMPLETED)
	if got := s.read("result"); got != "good" {
		t.Errorf("the result is %q", got)
	}
}

func TestAStageInOutlastsItsFenceAndItsLeaderAndRunsOnce(t *testing.T) {
	s := newSiteWithPrograms(t, machinesSite, `prolog_limit = "10s"`, map[string]string{"prolog": "true"})
	id := s.submit(withStageIn(s.spec(1, time.Minute, "true", "true"), "echo $SLURMD_NODENAME >> log; "+awaitFile("copied"))).Id
	node := s.read("log")
	// The spares report to the next leader first.
	s.kill(ash, "leader")
	resume := must(s.Pause(s.agentOf(node)))(t)
	time.Sleep(6 * time.Second)
	check(t, resume())
	time.Sleep(30 * time.Second)
	s.touch("copied")
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
	s.wantLog(node)
}

func TestANodeThatLacksAMountFailsNoStageIn(t *testing.T) {
	s := newSiteWithBadNode(t, 1, withoutMount)
	spec := withStageIn(s.spec(1, time.Minute, "true"), "true")
	spec.Pieces[0].Script.Dir = filepath.Join(s.work, "run")
	s.finish(s.submit(spec).Id, tuttiv1.State_STATE_FAILED) // No node has it yet.
	s.awaitDrains()
	check(t, os.Mkdir(spec.Pieces[0].Script.Dir, 0o700))
	spec.Pieces[0].Nodes = 3
	s.finish(s.submit(spec).Id, tuttiv1.State_STATE_COMPLETED)
	s.wantDrained("ash1", "cannot enter the working folder")
}

func TestANodeThatReplacesOneLostInAStageInHasItsNumber(t *testing.T) {
	forJobAndWorkflow(t, func(t *testing.T, others []string) {
		s := newSiteFrom(t, machinesSite)
		const script = `srun sh -c 'echo $SLURM_NODEID $(cat shard.$SLURMD_NODENAME)' | sort > shards`
		const stageIn = "echo $SLURM_NODEID > shard.$SLURMD_NODENAME; echo $SLURM_NODEID $SLURMD_NODENAME >> log; "
		id := s.submit(withStageIn(s.spec(3, time.Minute, append([]string{script}, others...)...), stageIn+awaitFile("copied"))).Id
		must(s.FailNodes(strings.Fields(slices.Min(s.awaitLog(3)))[1]))(t)
		s.awaitLog(4)
		s.touch("copied")
		s.finish(id, tuttiv1.State_STATE_COMPLETED)
		if got := s.read("shards"); got != "0 0\n1 1\n2 2" {
			t.Errorf("the nodes' numbers and shards are %q", got)
		}
	})
}

func TestALargeScriptStartsOnTheNodeThatStagedInAsTheFirst(t *testing.T) {
	s := newSiteFrom(t, machinesSite)
	for range 3 {
		spec := s.spec(4, time.Minute, "exit $(cat shard.$SLURMD_NODENAME)\n#"+strings.Repeat("x", 20<<10), "true")
		withStageIn(spec, "echo $SLURM_NODEID > shard.$SLURMD_NODENAME").Pieces[0].PrepareLimit = 5
		s.submit(s.spec(4, 5*time.Second, "sleep 2"))
		s.finish(s.submit(spec).Id, tuttiv1.State_STATE_COMPLETED)
	}
}

func TestAPieceThatWaitsStagesInWithItsScriptsVariables(t *testing.T) {
	s := newSite(t)
	spec := withStageIn(s.spec(2, time.Minute, "true", "true"), "echo $TUTTI_PIECE_NAME $SLURM_NNODES $SLURM_CPUS_ON_NODE ${TUTTI_PORT-none} >> log")
	spec.Pieces[0].Name, spec.Pieces[0].Needs, spec.Pieces[1].Name = "model", []string{"setup"}, "setup"
	s.finish(s.submit(spec).Id, tuttiv1.State_STATE_COMPLETED)
	s.wantLog("model 2 4 none", "model 2 4 none")
}

func TestADependentWaitsForACancelledStageIn(t *testing.T) {
	forJobAndWorkflow(t, func(t *testing.T, others []string) {
		s := newSite(t)
		const stubborn = "trap '' TERM; echo $$ > pid; while :; do sleep 0.1; done"
		id := s.submit(withStageIn(s.spec(1, time.Minute, append(others, "true")...), stubborn)).Id
		s.read("pid")
		next := s.submitAfter(id, tuttiv1.Dependency_KIND_AFTER_ANY, noneLeftOf("pid"))
		must(s.client.Cancel(s.ctx, id))(t)
		s.finish(next, tuttiv1.State_STATE_COMPLETED)
	})
}

func TestAJobThatIsHeldAndReleasedWaitsForItsLastStageIn(t *testing.T) {
	forJobAndWorkflow(t, func(t *testing.T, others []string) {
		s := newSite(t)
		stubborn := "if [ -e pid ]; then " + noneLeftOf("pid") + "; exit; fi; trap '' TERM; echo $$ > pid; while :; do sleep 0.1; done"
		id := s.submit(withStageIn(s.spec(1, time.Minute, append(others, "true")...), stubborn)).Id
		s.read("pid")
		s.typed(fmt.Sprintf("tutti hold %d && tutti release %[1]d", id))
		s.finish(id, tuttiv1.State_STATE_COMPLETED)
	})
}

func TestLateWordOfACompletionHoldsAJobThatHasStagedInAgain(t *testing.T) {
	forJobAndWorkflow(t, func(t *testing.T, others []string) {
		s := newSiteFrom(t, machinesSite+"[policy]\nnode_timeout = '5s'\n")
		cd := "cd " + s.work + "; "
		script := cd + "echo $SLURMD_NODENAME > node; " + awaitFile("done")
		spec := withStageIn(s.spec(1, 15*time.Second, append([]string{script}, others...)...), cd+"echo stages >> log; [ ! -e node ] || sleep 150")
		spec.Pieces[0].Script.Dir, spec.Pieces[0].Script.Output = "/proc", os.DevNull // No receipt can be left there.
		id := s.running(spec).Summary.Id
		revive := must(s.Kill(s.agentOf(s.read("node"))))(t)
		s.touch("done")
		time.Sleep(15 * time.Second)
		s.awaitLog(2)
		check(t, revive())
		s.await(id, "a hold", func(job *tuttiv1.Job) bool { return strings.Contains(job.Summary.Reason, "undone its work") })
	})
}
