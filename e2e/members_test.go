package e2e

import (
	"bufio"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/endpoint"
	"tutti/internal/contract/pki"
)

// echoing starts an interactive job on ash, and returns what checks that it still answers.
func (s *site) echoing() (echo func()) {
	cmd := s.atLogin("srun", "-M", "ash", "-t", "10", "cat")
	in, out := must(cmd.StdinPipe())(s), bufio.NewReader(must(cmd.StdoutPipe())(s))
	check(s, cmd.Start())
	s.Cleanup(func() { _, _ = in.Close(), cmd.Wait() })
	echo = func() {
		s.Helper()
		must(io.WriteString(in, "there\n"))(s)
		if got, err := out.ReadString('\n'); got != "there\n" {
			s.Fatalf("the job answered %q: %v", got, err)
		}
	}
	echo()
	return echo
}

func TestAnInteractiveJobOutlivesTheOnlyReplicaThatItBeganWith(t *testing.T) {
	sh, s := newOperatedSite(t, withReplicas(1))
	echo := s.echoing()
	sh.run(0, "restart", "--site", writeFile(t, "three.toml", withReplicas(3)))
	echo()
	s.terminate("ash-replica-1")
	echo()
}

func TestAnInteractiveJobFollowsEveryReplicaAsItMoves(t *testing.T) {
	sh, s := newOperatedSite(t, wideSite)
	echo := s.echoing()
	for number := 1; number <= 3; number++ {
		sh.run(0, "restart", "--site", s.movedTo(number))
		echo()
	}
}

func TestANewReplicaLeadsBeforeOtherSchedulersHaveTheSiteFile(t *testing.T) {
	for _, grown := range []string{"parent", "ash"} {
		t.Run(grown, func(t *testing.T) {
			sh, s := newOperatedSite(t, withReplicas(1))
			sh.run(0, "grow", "--site", writeFile(t, "three.toml", withReplicas(3)))
			s.terminate(grown + "-replica-1")
			for _, number := range []string{"1", "2", "3"} {
				replica := sh.command("replica", grown, number)
				check(t, replica.Start())
				t.Cleanup(func() { _, _ = replica.Process.Kill(), replica.Wait() })
			}
			s.logs(grown+"-replica-1", `voters="[1 2 3]"`)
			must(s.client.Status(s.ctx, grown))(t)
			s.terminate(grown + "-replica-1")
			s.finish(s.submit(simulated(1, 0, "ash", "birch")).Id, tuttiv1.State_STATE_COMPLETED)
		})
	}
}

func TestACredentialWorksOnceARestoreHasUndoneTheMovesThatItsUserHeardOf(t *testing.T) {
	at := func(addresses string) string {
		return smallSite + "[parent]\nreplicas = [" + addresses + "]\n"
	}
	sh, s := newOperatedSite(t, at("'127.69.0.1:7400'"))
	sh.run(0, "credential", "alice")
	sh.run(0, "backup", "site.zip")
	queue := []string{"queue", "--credential", filepath.Join(sh.home, "alice.pem"), "--timeout", "1m"}
	for _, first := range []string{"1", "4"} {
		sh.run(0, "restart", "--site", writeFile(t, "next.toml", at("'127.69.0."+first+":7400', '127.69.0.2:7400', '127.69.0.3:7400'")))
		sh.run(0, queue...)
	}
	sh.run(0, "down")
	authority := must(os.ReadFile(filepath.Join(string(s.Folder), "authority.pem")))(t)
	check(t, os.RemoveAll(string(s.Folder)))
	check(t, os.Mkdir(string(s.Folder), 0o700))
	check(t, os.WriteFile(filepath.Join(string(s.Folder), "authority.pem"), authority, 0o600))
	sh.run(0, "restore", "site.zip")
	sh.run(0, "up")
	sh.run(0, queue...)
}

func TestACardHasReplicasThatAreNewerThanItsWritersCredential(t *testing.T) {
	sh, _ := newOperatedSite(t, withReplicas(1))
	sh.run(0, "credential", "ada", "--admin")
	sh.run(0, "restart", "--site", writeFile(t, "three.toml", withReplicas(3)))
	sh.run(0, "partner", "card", "card", "--credential", "ada.pem")
	sh.shows(string(must(os.ReadFile(filepath.Join(sh.home, "card")))(t)), `addresses.*:\d+.*:\d+.*:\d+`)
}

func TestAReplicaWithAnOldSiteFileTellsClientsOfOneThatHasMoved(t *testing.T) {
	sh, s := newOperatedSite(t, wideSite)
	before := must(pki.Load(s.Folder.Credential()))(t)
	s.terminate("ash-replica-1")
	sh.run(0, "grow", "--site", s.movedTo(1))
	moved := sh.command("replica", "ash", "1")
	check(t, moved.Start())
	t.Cleanup(func() { _, _ = moved.Process.Kill(), moved.Wait() })
	s.logs("ash-replica-2", "replicas have changed")
	caller := &http.Client{Transport: &http.Transport{TLSClientConfig: before.ClientTLS(ash)}}
	defer caller.CloseIdleConnections()
	answer, err := caller.Get("https://" + before.Schedulers[ash].Addresses[1] + endpoint.DirectoryPath)
	check(t, err)
	defer answer.Body.Close()
	sh.shows(string(must(io.ReadAll(answer.Body))(t)), `127\.0\.0\.2:`)
}
