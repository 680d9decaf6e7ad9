package e2e

import (
	"bufio"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/pki"
)

func TestASchedulersMachineIsReplacedByOneWithAnotherAddress(t *testing.T) {
	t.Parallel()
	for _, number := range []int{1, 3} {
		t.Run(fmt.Sprint("replica ", number), func(t *testing.T) {
			sh, s := newOperatedSite(t, smallSite)
			job := s.running(s.spec(1, time.Hour, "sleep 600"))
			name := fmt.Sprint("ash-replica-", number)
			s.terminate(name)
			check(t, os.RemoveAll(string(s.process(name))))

			addresses := slices.Clone(must(pki.Load(s.Folder.Credential()))(t).Schedulers[ash].Addresses)
			addresses[number-1] = strings.Replace(addresses[number-1], "127.0.0.1", "127.0.0.2", 1)
			edited := strings.Replace(smallSite, `name = "ash"`, `name = "ash"`+"\nreplicas = [\""+strings.Join(addresses, `", "`)+`"]`, 1)
			check(t, os.WriteFile(s.Folder.SiteFile(), []byte(edited), 0o600))
			check(t, os.Mkdir(string(s.process(name)), 0o700))
			sh.run(0, "credential", "--process", name, "--out", s.process(name).Credential())
			start := func(args ...string) {
				process := sh.command(args...)
				check(t, process.Start())
				go process.Wait() //nolint:errcheck // It ends with the site.
			}
			start("replica", "ash", fmt.Sprint(number))
			for _, other := range slices.Delete([]string{"1", "2", "3"}, number-1, number) {
				s.moveOut("ash", other).start()
				s.finish(s.submit(simulated(1, 0, "ash")).Id, tuttiv1.State_STATE_COMPLETED)
			}
			s.logs(name, "recovered")
			s.stillRunning(job)
		})
	}
}

func TestABusyNodeCannotBeRenamed(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	job := s.running(s.spec(4, time.Hour, "echo >started; sleep 600"))
	s.read("started")
	renamed := writeFile(t, "renamed.toml", strings.Replace(smallSite, "ash[1-4]", "oak[1-4]", 1))
	sh.shows(sh.run(1, "restart", "--site", renamed), `may rename ash\[1-4\]`)
	sh.run(0, "cancel", fmt.Sprint(job.Summary.Id))
	s.eventually("idle nodes", func() bool { return must(s.client.Status(s.ctx, "ash"))(t).Classes[0].Busy == 0 })
	// By hand, a job could still start before the replicas had the file.
	sh.shows(sh.run(1, "grow", "--site", renamed), `may rename ash\[1-4\]`)
	sh.run(0, "drain", "ash[1-4]")
	sh.run(0, "grow", "--site", renamed)
}

func TestAJobThatStartsDuringARenameHasItsMachineToItself(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	spec := s.spec(4, time.Hour, "sleep 600")
	spec.Held = true
	first := s.submit(spec).Id
	restart := sh.command("restart", "--site", writeFile(t, "renamed.toml", strings.Replace(smallSite, "ash[1-4]", "oak[1-4]", 1)))
	said := must(restart.StdoutPipe())(t)
	check(t, restart.Start())
	// The parent's replicas go first.
	for lines, released := bufio.NewScanner(said), false; lines.Scan(); {
		if !released && strings.Contains(lines.Text(), "parent-replica") {
			sh.run(0, "release", fmt.Sprint(first))
			released = true
		}
	}
	check(t, restart.Wait())
	s.wantNoJobBeside(sh, first)
}

func TestANodeThatIsRenamedInTwoEditsGetsNoSecondJob(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	first := s.running(s.spec(4, time.Hour, "sleep 600")).Summary.Id
	for _, nodes := range []string{"ash[1-3]", "ash[1-3],oak4"} {
		sh.run(0, "restart", "--site", writeFile(t, "edited.toml", strings.Replace(smallSite, "ash[1-4]", nodes, 1)))
	}
	s.wantNoJobBeside(sh, first)
}

// wantNoJobBeside is for a job that runs on removed nodes, whose machine is back under a new name.
func (s *site) wantNoJobBeside(sh *shell, first uint64) {
	s.await(first, "its start", inState(tuttiv1.State_STATE_RUNNING))
	s.submit(s.spec(1, time.Hour, "echo >second"))
	s.eventually("the new node's drain", func() bool {
		if _, err := os.Stat(s.work + "/second"); err == nil {
			s.Fatal("a second job ran beside it")
		}
		return strings.Contains(sh.run(0, "nodes"), fmt.Sprint("still running job ", first))
	})
}

func TestADrainFollowsANodeThatIsMovedByHandIntoANewCluster(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	sh.run(0, "drain", "ash4", "--reason", "a bad fan")
	moved := strings.NewReplacer("ash[1-4]", "ash[1-3]", "birch[1-4]", "birch[1-4],ash4").Replace(smallSite)
	sh.shows(sh.run(0, "grow", "--site", writeFile(t, "moved.toml", moved)), "ash4 is drained in birch")
	restart := func(cluster string) {
		for _, number := range []string{"1", "2", "3"} {
			s.moveOut(cluster, number).start()
		}
	}
	restart("ash")
	restart("birch")
	sh.shows(sh.run(0, "nodes", "-M", "birch"), "a bad fan +ash4")
	sh.run(0, "resume", "ash4")
	restart("birch")
	if said := sh.run(0, "nodes", "-M", "birch"); strings.Contains(said, "fan") {
		t.Errorf("the drain is back:\n%s", said)
	}
}

func TestRevokingAMisspeltNameFails(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	sh.run(0, "credential", "bob")
	check(t, os.Remove(filepath.Join(string(s.Folder), "holders")))
	sh.run(0, "credential", "alice")
	sh.shows(sh.run(1, "revoke", "alcie"), `did you mean "alice"`)
	sh.run(0, "revoke", "alice")
	sh.run(1, "revoke", "bob")
	s.refusedEverywhere(filepath.Join(sh.home, "bob.pem"))
	sh.run(0, "revoke", "bob", "--unlisted")
}
