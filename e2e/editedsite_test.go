package e2e

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

func TestAReservationsJobsStillRunOnceLesserNodesAreAdded(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite+beamAccount)
	sh.run(0, "reserve", "add", "night", "-A", "beam", "--begin", "now", "--for", "8h", "--piece", "ash:2")
	var ids []uint64
	for range 4 {
		spec := s.spec(2, time.Hour, "until [ -e done ]; do sleep 0.1; done")
		spec.Account, spec.Reservation, spec.Pieces[0].Cpus = "beam", "night", 4
		ids = append(ids, s.submit(spec).Id)
	}
	s.await(ids[0], "its start", inState(tuttiv1.State_STATE_RUNNING))
	larger := strings.Replace(smallSite, "[[cluster.nodes]]", "[[cluster.nodes]]\nnames = 'small[1-2]'\ncpus = 2\nmemory = '8G'\n[[cluster.nodes]]", 1)
	sh.run(0, "restart", "--site", writeFile(t, "new.toml", larger+beamAccount))
	s.touch("done")
	s.allComplete(ids)
}

func TestAKindOfNodeThatAnEditHasEmptiedCountsForNothing(t *testing.T) {
	text := strings.Replace(smallSite, "[[cluster.nodes]]", "prolog = '/bin/true'\n[[cluster.nodes]]", 1) + beamAccount
	sh, s := newOperatedSite(t, text)
	sh.run(0, "restart", "--site", writeFile(t, "new.toml", strings.ReplaceAll(text, "8G", "16G")))
	sh.run(0, "reserve", "add", "night", "-A", "beam", "--begin", "+1h", "--for", "8h", "--piece", "birch:2")
	sh.run(0, "submit", "-M", "birch", "-A", "beam", "--reservation", "night", "--memory", "12G", "-t", "1h")
	for range 8 {
		s.finish(s.submit(simulated(1, 0, "ash")).Id, tuttiv1.State_STATE_COMPLETED)
	}
	s.eventually("a booking with less notice than the prolog's limit", func() bool {
		return sh.command("submit", "-M", "ash", "-A", "beam", "--book", "--begin", "+5m", "-t", "1m").Run() == nil
	})
}

// besideAsh1 has one cluster, with ash1 and some more nodes.
func besideAsh1(more string) string {
	return "name = 's'\n[[cluster]]\nname = 'ash'\nnodes_per_agent = 1\nnodes = [{ names = 'ash1', cpus = 4, memory = '8G' }, " + more + "]\n"
}

const wholeAsh2, slicedAsh2 = "{ names = 'ash2', cpus = 4, memory = '8G', gpus = 2 }", "{ names = 'ash2', cpus = 4, memory = '8G', gpus = 2, slices = 2 }"

func TestAMachineThatIsPutBackSlicedComesUpDrained(t *testing.T) {
	sh, _ := newOperatedSite(t, besideAsh1(wholeAsh2))
	sh.run(0, "drain", "ash2", "--reason", "bad memory")
	sh.run(0, "restart", "--site", writeFile(t, "less.toml", besideAsh1("")))
	sh.run(0, "restart", "--site", writeFile(t, "sliced.toml", besideAsh1(slicedAsh2)))
	if nodes := sh.run(0, "nodes"); !strings.Contains(nodes, "bad memory") || strings.Contains(nodes, "down") {
		t.Errorf("its nodes are\n%s", nodes)
	}
}

func TestARestartFinishesAChangeOfSlicesThatWasCutShort(t *testing.T) {
	sh, _ := newOperatedSite(t, besideAsh1(wholeAsh2))
	sh.run(0, "drain", "ash2")
	sliced := writeFile(t, "sliced.toml", besideAsh1(slicedAsh2))
	first := sh.command("restart", "--site", sliced)
	out := must(first.StdoutPipe())(t)
	check(t, first.Start())
	must(out.Read(make([]byte, 1)))(t)
	check(t, first.Process.Signal(os.Interrupt))
	if first.Wait() == nil {
		t.Fatal("the first restart was not cut short")
	}
	sh.run(0, "restart", "--site", sliced)
	sh.run(0, "resume", "ash2")
	sh.run(0, "submit", "--gpus", "1", "-t", "1m", "--deadline", "+90s", "--runtime", "0.1s", "--wait")
}

func TestARestoresFenceWaitsForARemovedNodeThatHadWork(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	s.onFirstTwoNodes(sh)
	spec := s.spec(1, time.Hour, "true")
	spec.Held = true
	id := s.submit(spec).Id
	sh.run(0, "restart", "--site", writeFile(t, "new.toml", changedSite))
	sh.run(0, "backup", "site.zip")
	removed := s.pids()["ash-agent-1"]
	if removed == 0 {
		t.Fatal("the removed nodes' agent is not running")
	}
	check(t, syscall.Kill(removed, syscall.SIGSTOP))
	t.Cleanup(func() { _ = syscall.Kill(removed, syscall.SIGCONT) })
	s.restoreAlone(sh, "ash")
	sh.run(0, "release", fmt.Sprint(id))
	time.Sleep(2 * time.Second)
	sh.shows(sh.run(0, "show", fmt.Sprint(id)), "since the restore")
	check(t, syscall.Kill(removed, syscall.SIGCONT))
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
}

func TestARestoreKeepsTheDrainOfANodeThatHasMovedSince(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	sh.run(0, "drain", "ash4", "--reason", "bad memory")
	sh.run(0, "backup", "site.zip")
	moved := strings.NewReplacer("ash[1-4]", "ash[1-3]", "birch[1-4]", "birch[1-4],ash4").Replace(smallSite)
	sh.run(0, "restart", "--site", writeFile(t, "new.toml", moved))
	sh.shows(sh.run(0, "nodes", "-M", "birch"), "bad memory")
	s.restoreAlone(sh, "birch")
	sh.shows(sh.run(0, "nodes", "-M", "birch"), "bad memory")
}
