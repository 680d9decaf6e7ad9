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
	"tutti/internal/contract/pki"
)

// wideSite keeps up with a flood of jobs.
var wideSite = strings.Replace(smallSite, "ash[1-4]", "ash[1-200]", 1)

// withReplicas returns that site with some number of replicas in each scheduler. Birch's agents are behind relays.
func withReplicas(count int) string {
	text := strings.ReplaceAll(wideSite, "[[cluster.nodes]]", fmt.Sprintf("replicas = %d\n[[cluster.nodes]]", count))
	text = strings.Replace(text, `name = "birch"`, "name = \"birch\"\nnodes_per_agent = 1\nagents_per_relay = 4", 1)
	return fmt.Sprintf("%s[parent]\nreplicas = %d\n", text, count)
}

func TestSchedulersGainReplicasUnderLoad(t *testing.T) {
	sh, s := newOperatedSite(t, withReplicas(1))
	sh.run(0, "credential", "alice")
	job, before := s.running(s.spec(1, time.Hour, "sleep 600")), s.pids()
	moved := strings.Replace(withReplicas(1), "[parent]\nreplicas = 1", "[parent]\nreplicas = ['127.0.0.2:7400']", 1)
	sh.shows(sh.run(1, "restart", "--site", writeFile(t, "moved.toml", moved)), "give it three first")
	stop := s.flood([]string{"ash"})
	sh.shows(sh.run(0, "restart", "--site", writeFile(t, "three.toml", withReplicas(3))), "restarted 3 processes, and started 6 more")
	ids := stop()

	// Neither the agents nor the credentials were made with the replicas that are then left.
	queue := []string{"queue", "--credential", filepath.Join(sh.home, "alice.pem"), "--timeout", "1m"}
	sh.run(0, append(queue, "-M", "ash")...)
	for _, name := range []string{"parent-replica-1", "ash-replica-1", "birch-replica-1"} {
		s.terminate(name)
	}
	ids = append(ids, s.finish(s.submit(simulated(4, 0, "ash", "birch")).Id, tuttiv1.State_STATE_COMPLETED).Summary.Id)
	sh.shows(sh.run(0, queue...), fmt.Sprint(job.Summary.Id))

	stop = s.flood([]string{"ash"})
	sh.run(0, "restart", "--site", writeFile(t, "five.toml", withReplicas(5)))
	for _, name := range []string{"ash-replica-2", "ash-replica-3", "parent-replica-1", "parent-replica-2", "birch-replica-2", "birch-replica-3"} {
		s.terminate(name)
	}
	ids = append(ids, stop()...)
	ids = append(ids, s.finish(s.submit(simulated(4, 0, "ash", "birch")).Id, tuttiv1.State_STATE_COMPLETED).Summary.Id)
	s.stillRunning(job)
	sh.run(0, "cancel", fmt.Sprint(job.Summary.Id))
	s.allComplete(ids)
	for name, pid := range s.pids() {
		if strings.Contains(name, "agent") && pid != before[name] {
			t.Errorf("%s was restarted", name)
		}
	}
}

// movedTo returns a site file in which some of ash's replicas are on another host.
func (s *site) movedTo(numbers ...int) string {
	addresses := slices.Clone(must(pki.Load(s.Folder.Credential()))(s).Schedulers[ash].Addresses)
	for _, number := range numbers {
		addresses[number-1] = strings.Replace(addresses[number-1], "127.0.0.1", "127.0.0.2", 1)
	}
	return writeFile(s.T, "moved.toml", strings.Replace(wideSite, `name = "ash"`, `name = "ash"`+"\nreplicas = [\""+strings.Join(addresses, `", "`)+`"]`, 1))
}

func TestEveryReplicaMovesInTurnAndNoAgentOrUserIsTold(t *testing.T) {
	sh, s := newOperatedSite(t, wideSite)
	sh.run(0, "credential", "alice")
	job := s.running(s.spec(1, time.Hour, "sleep 600"))
	sh.shows(sh.run(1, "restart", "--site", s.movedTo(1, 3)), "ash would lose its majority")
	s.terminate("ash-replica-2")
	sh.shows(sh.run(1, "grow", "--site", s.movedTo(1)), "ash would lose its majority", "ash-replica-2 at")

	stop := s.flood([]string{"ash"})
	for _, number := range []int{2, 1, 3} {
		sh.run(0, "restart", "--site", s.movedTo(number))
	}
	ids := append(stop(), s.finish(s.submit(simulated(4, 0, "ash", "birch")).Id, tuttiv1.State_STATE_COMPLETED).Summary.Id)
	sh.shows(sh.run(0, "queue", "--credential", filepath.Join(sh.home, "alice.pem"), "--timeout", "1m"), fmt.Sprint(job.Summary.Id))
	s.stillRunning(job)
	sh.run(0, "cancel", fmt.Sprint(job.Summary.Id))
	s.allComplete(ids)
}

// The others dial replica 1, and the old one is left running.
func TestAReplicaOnANewMachineJoinsBeforeAnyOtherIsRestarted(t *testing.T) {
	sh, s := newOperatedSite(t, wideSite)
	job := s.running(s.spec(1, time.Hour, "sleep 600"))
	sh.shows(sh.run(0, "grow", "--site", s.movedTo(1)), "processes/ash-replica-1/credential.pem")
	m := machine{s, t.TempDir(), nil}
	home := filepath.Join("processes", "ash-replica-1")
	check(t, os.MkdirAll(filepath.Join(m.dir, home), 0o700))
	m.copyFiles("site.toml", "roster.toml", filepath.Join(home, "credential.pem"))
	moved := sh.command("replica", "ash", "1", "--dir", m.dir)
	check(t, moved.Start())
	t.Cleanup(func() { _, _ = moved.Process.Kill(), moved.Wait() })

	s.eventually("the old replica to stop", func() bool { return must(s.process("ash-replica-1").Holder())(t) == 0 })
	s.eventually("the new one to catch up", func() bool {
		log, _ := os.ReadFile(filepath.Join(m.dir, home, "log")) // It has none at first.
		return strings.Contains(string(log), "recovered") && len(must(s.client.Status(s.ctx, "ash"))(t).Warnings) == 0
	})
	s.terminate("ash-replica-2")
	s.finish(s.submit(simulated(4, 0, "ash", "birch")).Id, tuttiv1.State_STATE_COMPLETED)
	s.stillRunning(job)
}

func TestALoneReplicasMachineThatGoesBackToBeforeAGrowthStops(t *testing.T) {
	sh, s := newOperatedSite(t, withReplicas(1))
	snapshot := machine{s, t.TempDir(), nil}
	snapshot.copyFiles("site.toml", "roster.toml")
	s.terminate("ash-replica-1")
	check(t, os.CopyFS(filepath.Join(snapshot.dir, "processes", "ash-replica-1"), os.DirFS(string(s.process("ash-replica-1")))))
	check(t, os.Chmod(filepath.Join(snapshot.dir, "processes", "ash-replica-1", "credential.pem"), 0o600))
	sh.run(0, "restart", "--site", writeFile(t, "three.toml", withReplicas(3)))
	s.terminate("ash-replica-1")
	sh.shows(sh.run(1, "replica", "ash", "1", "--dir", snapshot.dir), "has gained replicas")
}
