package e2e

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/server/launch"
)

// movedSite has ash4 in birch.
var movedSite = strings.NewReplacer("ash[1-4]", "ash[1-3]", "birch[1-4]", "birch[1-4],ash4").Replace(smallSite)

func TestADrainFollowsAMoveOfTwoRestartsAndAMoveBack(t *testing.T) {
	sh, _ := newOperatedSite(t, smallSite)
	sh.run(0, "drain", "ash4", "--reason", "bad fans")
	sh.run(0, "restart", "--site", writeFile(t, "without.toml", strings.Replace(smallSite, "ash[1-4]", "ash[1-3]", 1)))
	sh.run(0, "restart", "--site", writeFile(t, "moved.toml", movedSite))
	sh.shows(sh.run(0, "nodes"), `birch +drained .* bad fans.* ash4`)

	// Its old agent is still running.
	sh.run(0, "drain", "ash4", "--reason", "bad memory")
	sh.run(0, "restart", "--site", writeFile(t, "back.toml", smallSite))
	sh.shows(sh.run(0, "nodes"), `ash +drained .* bad memory.* ash4`)
}

func TestADrainFollowsAMoveThatWasCutShort(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	sh.run(0, "drain", "ash4", "--reason", "bad fans")
	ctx, interrupt := context.WithCancel(s.ctx)
	defer interrupt()
	options := launch.Options{Dir: string(s.Folder), SiteFile: writeFile(t, "moved.toml", movedSite), Restart: func(string) { interrupt() }}
	if _, err := launch.Up(ctx, options); err == nil {
		t.Fatal("the restart ran to its end")
	}
	sh.shows(sh.run(1, "up"), "ash still has ash4")
	sh.run(0, "restart")
	sh.shows(sh.run(0, "nodes"), `birch +drained .* bad fans.* ash4`)
}

func TestAStoppedSiteMovesNoNodeOutOfItsDrainOrWindow(t *testing.T) {
	sh, _ := newOperatedSite(t, smallSite)
	moved := writeFile(t, "moved.toml", strings.NewReplacer("ash[1-4]", "ash[1-2]", "birch[1-4]", "birch[1-4],ash[3-4]").Replace(smallSite))
	restart := func(args ...string) string {
		sh.run(0, "down")
		sh.run(0, append([]string{"up"}, args...)...)
		return sh.run(0, "nodes")
	}
	sh.run(0, "drain", "ash3", "--reason", "bad fans")
	sh.run(0, "maintenance", "add", "power", "--nodes", "ash4", "--from", "now", "--for", "1h")
	sh.shows(restart("--site", moved), `birch +drained .* bad fans.* ash3`, `birch +drained .* window behind in ash.* ash4`)

	// The move is over, so nothing of it comes back.
	sh.run(0, "resume", "ash[3-4]")
	if nodes := restart(); strings.Contains(nodes, "drained") {
		t.Errorf("after a restart:\n%s", nodes)
	}
	sh.run(0, "maintenance", "remove", "power")
	sh.run(0, "drain", "ash4", "--reason", "bad memory")
	sh.shows(restart("--site", writeFile(t, "back.toml", smallSite)), `ash +drained .* bad memory.* ash4`, `ash +idle .* ash\[1-3\]`)
}

func TestUpSavesNoMoveOfANodeWhoseScriptOutlivedTheSite(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	job := s.running(s.spec(4, time.Hour, stubborn))
	s.read("pid")
	for name := range s.pids() {
		s.terminate(name)
	}
	sh.shows(sh.run(1, "up", "--site", writeFile(t, "moved.toml", movedSite)), "ash4 cannot move")
	if saved := string(must(os.ReadFile(s.Folder.SiteFile()))(t)); saved != smallSite {
		t.Fatalf("the refused file was saved:\n%s", saved)
	}
	sh.run(0, "up")
	s.stillRunning(job)
}

func TestANodeIsNotPutBackWhileItsClusterIsStopped(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	sh.run(0, "restart", "--site", writeFile(t, "moved.toml", movedSite))
	s.running(simulated(5, time.Hour, "birch"))
	for _, name := range []string{"birch-replica-1", "birch-replica-2", "birch-replica-3"} {
		s.terminate(name)
	}
	sh.shows(sh.run(1, "restart", "--site", writeFile(t, "back.toml", smallSite)), "ash4 cannot move .* birch does not answer")
}

func TestADeadMachineHoldsUpNoMoveAndNoLaterEdit(t *testing.T) {
	sh, s := newOperatedSite(t, strings.Replace(smallSite, `name = "ash"`, "name = \"ash\"\nnodes_per_agent = 4", 1))
	edit := func(ash, birch string) string {
		return writeFile(t, "site.toml", strings.NewReplacer(`name = "ash"`, "name = \"ash\"\nnodes_per_agent = 4", "ash[1-4]", ash, "birch[1-4]", birch).Replace(smallSite))
	}
	sh.run(0, "restart", "--site", edit("ash[1-3]", "birch[1-4],ash4"))
	s.running(simulated(3, time.Hour, "ash"))
	sh.run(0, "restart", "--site", edit("ash[1-2]", "birch[1-4],ash4"))
	s.terminate("ash-agent-1")
	s.eventually("the machine to be declared dead", func() bool { return sh.command("dead", "ash[1-2]").Run() == nil })
	sh.run(0, "grow", "--site", edit("ash[1-2]", "birch[1-5],ash4"))
	sh.run(0, "grow", "--site", edit("ash[1-2]", "birch[1-5],ash[3-4]"))
}

func TestUpWaitsForNoAgentThatItHoldsBack(t *testing.T) {
	paired := strings.ReplaceAll(smallSite, "[[cluster.nodes]]", "nodes_per_agent = 2\n[[cluster.nodes]]")
	sh, s := newOperatedSite(t, paired)
	up := func(ash, birch string, jobs ...*tuttiv1.JobSpec) {
		for _, job := range jobs {
			job.NoRequeue = true
			s.running(job)
		}
		sh.run(0, "down")
		sh.run(0, "up", "--site", writeFile(t, "new.toml", strings.NewReplacer("ash[1-4]", ash, "birch[1-4]", birch).Replace(paired)))
	}
	up("ash[1-2]", "birch[1-4],ash[3-4]")
	up("ash[1-3]", "birch[1-4],ash4", simulated(6, time.Hour, "birch"))
	// Two agents each get a node back from the other.
	up("ash[1-2],ash4", "birch[1-4],ash3", simulated(3, time.Hour, "ash"), simulated(5, time.Hour, "birch"))
}

func TestDeadFindsTheClusterThatHadARemovedNodeLast(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	sh.run(0, "restart", "--site", writeFile(t, "moved.toml", movedSite))
	before := s.running(simulated(5, time.Hour, "birch"))
	sh.run(0, "restart", "--site", writeFile(t, "without.toml", strings.Replace(smallSite, "ash[1-4]", "ash[1-3]", 1)))
	s.terminate("birch-agent-3")
	var said []byte
	s.eventually("the node to be declared dead", func() bool {
		var err error
		said, err = sh.command("dead", "ash4").Output()
		return err == nil
	})
	sh.shows(string(said), "on birch")
	s.await(before.Summary.Id, "a requeue", inState(tuttiv1.State_STATE_PENDING))
}

func TestADrainFollowsANodeThatGrowPutsBack(t *testing.T) {
	sh, _ := newOperatedSite(t, smallSite)
	moved, back := writeFile(t, "moved.toml", movedSite), writeFile(t, "back.toml", smallSite)
	sh.run(0, "restart", "--site", moved)
	for _, step := range []struct {
		file, cluster string
		verbs         []string
	}{{back, "ash", []string{"restart"}}, {moved, "birch", []string{"down", "up"}}} {
		sh.run(0, "drain", "ash4", "--reason", "bound for "+step.cluster)
		sh.run(0, "grow", "--site", step.file)
		for _, verb := range step.verbs {
			sh.run(0, verb)
		}
		sh.shows(sh.run(0, "nodes"), step.cluster+` +drained .* bound for `+step.cluster+`.* ash4`)
	}
}

func TestGrowTrustsNoDrainThatEndsByItself(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	check(t, s.client.Drain(s.ctx, "ash", &tuttiv1.DrainRequest{Nodes: "ash4", Reason: "it cannot launch jobs: its disk is full", Carried: true}))
	sh.shows(sh.run(1, "grow", "--site", writeFile(t, "moved.toml", movedSite)), "ash4 cannot move")
}

func TestARestartChecksAMoveBackThatWasSavedEarlier(t *testing.T) {
	sh, _ := newOperatedSite(t, smallSite)
	sh.run(0, "restart", "--site", writeFile(t, "moved.toml", movedSite))
	sh.run(0, "drain", "ash4")
	sh.run(0, "grow", "--site", writeFile(t, "back.toml", smallSite))
	sh.run(0, "resume", "ash4")
	sh.shows(sh.run(1, "restart"), "ash4 cannot move")
}

func TestARestartCarriesNoDrainOfAMoveThatIsOver(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	sh.run(0, "restart", "--site", writeFile(t, "moved.toml", movedSite))
	sh.run(0, "drain", "ash4")
	growByHand(sh, s, smallSite)
	sh.run(0, "resume", "ash4")
	sh.run(0, "restart")
	if nodes := sh.run(0, "nodes"); strings.Contains(nodes, "drained") {
		t.Errorf("after the restart:\n%s", nodes)
	}
}

func TestADrainFollowsANodeThatBothClustersListMeanwhile(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	sh.run(0, "restart", "--site", writeFile(t, "moved.toml", movedSite))
	sh.run(0, "drain", "ash4", "--reason", "bad disk")
	sh.run(0, "grow", "--site", writeFile(t, "back.toml", smallSite))
	for _, name := range []string{"ash-replica-1", "ash-replica-2", "ash-replica-3"} {
		s.terminate(name)
	}
	sh.run(0, "up")
	sh.shows(sh.run(0, "nodes", "-M", "ash"), "bad disk")
	sh.run(0, "restart")
	sh.shows(sh.run(0, "nodes"), `ash +drained .* bad disk.* ash4`)
}

// Both clusters list the node once its new one has the file, and until its old one has.
func TestADrainReachesEveryClusterThatListsANode(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	sh.run(0, "restart", "--site", writeFile(t, "moved.toml", movedSite))
	sh.run(0, "drain", "ash4")
	sh.run(0, "grow", "--site", writeFile(t, "back.toml", smallSite))
	restartByHand(s, "ash")
	sh.shows(sh.run(0, "drain", "ash4"), `(?s)on ash.*on birch`)
	sh.shows(sh.run(1, "resume", "ash4"), "both ash and birch")
}

func TestNoCommandPassesOverASilentClusterThatMayListItsNode(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	sh.run(0, "restart", "--site", writeFile(t, "moved.toml", movedSite))
	sh.run(0, "drain", "ash4")
	sh.run(0, "grow", "--site", writeFile(t, "back.toml", smallSite))
	restartByHand(s, "ash")
	sh.shows(sh.run(0, "drain", "ash4"), `(?s)on ash.*on birch`)
	for n := 1; n <= 3; n++ {
		s.terminate(fmt.Sprint("ash-replica-", n))
	}
	const unheard = "ash does not answer, and may list ash4"
	sh.shows(sh.run(5, "resume", "ash4"), unheard)
	sh.shows(sh.run(0, "nodes", "-M", "birch"), `birch +drained .* ash4`)

	// What takes a node out of service is done where it can be.
	sh.shows(sh.run(5, "drain", "ash4", "--reason", "bad fans"), unheard)
	sh.shows(sh.run(5, "maintenance", "add", "power", "--nodes", "ash4", "--from", "+1h", "--for", "1h"), unheard)
	sh.shows(sh.run(0, "nodes", "-M", "birch"), `birch +drained .* bad fans.* ash4`)
	sh.shows(sh.run(0, "maintenance", "list", "-M", "birch"), "power")

	// A node that ash never had does not wait for it.
	sh.run(0, "drain", "birch1")
	sh.run(0, "resume", "birch1")
}

func TestAMoveBackKeepsItsDrainThoughItsOldClusterHasStopped(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	sh.run(0, "restart", "--site", writeFile(t, "moved.toml", movedSite))
	sh.run(0, "drain", "ash4", "--reason", "bad disk")
	sh.run(0, "grow", "--site", writeFile(t, "back.toml", smallSite))
	restartByHand(s, "ash")
	sh.shows(sh.run(0, "nodes", "-M", "ash"), `ash +drained .* bad disk.* ash4`)
	for n := 1; n <= 3; n++ {
		s.terminate(fmt.Sprint("birch-replica-", n))
	}
	sh.shows(sh.run(1, "restart"), "birch does not answer")
	for n := 1; n <= 3; n++ {
		s.terminate(fmt.Sprint("ash-replica-", n))
	}
	sh.run(0, "up")
	sh.shows(sh.run(0, "nodes"), `ash +drained .* bad disk.* ash4`)
}

func TestUpCarriesNoDrainOfAMoveThatIsOver(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	sh.run(0, "restart", "--site", writeFile(t, "moved.toml", movedSite))
	sh.run(0, "drain", "ash4")
	growByHand(sh, s, smallSite)
	sh.run(0, "resume", "ash4")
	s.terminate("ash-replica-1")
	s.terminate("birch-replica-1")
	sh.run(0, "up")
	if nodes := sh.run(0, "nodes"); strings.Contains(nodes, "drained") {
		t.Errorf("after up:\n%s", nodes)
	}
}

func TestAnAdminsDrainIsNotTakenForOneThatEndsByItself(t *testing.T) {
	sh, _ := newOperatedSite(t, smallSite)
	sh.run(0, "drain", "ash4", "--reason", "it cannot launch jobs: no /home")
	sh.shows(sh.run(0, "nodes"), `drained by \S+: it cannot launch jobs: no /home`)
	sh.run(0, "grow", "--site", writeFile(t, "moved.toml", movedSite))
}
