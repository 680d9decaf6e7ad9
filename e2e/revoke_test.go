package e2e

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/contract/pki"
	"tutti/internal/upkeep/admin"
)

// refusedEverywhere checks that each replica by itself turns a credential away.
func (s *site) refusedEverywhere(path string) {
	s.Helper()
	caller := admin.Caller{Credential: must(pki.Load(path))(s)}
	caller.Directory = must(pki.Load(s.Folder.Credential()))(s).Directory
	for i, err := range caller.Probe(s.ctx, caller.Replicas()) {
		if err == nil || !strings.Contains(err.Error(), "has been revoked") {
			s.Errorf("%+v answered %v", caller.Replicas()[i], err)
		}
	}
}

func TestARevocationHoldsOnOpenConnectionsAndThroughEveryChange(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	sh.run(0, "credential", "ann")
	sh.run(0, "credential", "ops", "--admin")
	annFile, opsFile := filepath.Join(sh.home, "ann.pem"), filepath.Join(sh.home, "ops.pem")
	ann := s.open(annFile)
	job := s.await(must(ann.Submit(s.ctx, simulated(1, time.Hour, "ash")))(t).Id, "a start", inState(tuttiv1.State_STATE_RUNNING))
	must(ann.List(s.ctx, client.Filter{}))(t)

	s.terminate("birch-replica-2")
	said := sh.run(1, "revoke", "ann", "ops.pem")
	sh.shows(said, "of the user ann", "of the user ops", "not confirmed", "birch-replica-2")
	if strings.Count(said, "-replica-") != 1 {
		t.Errorf("more than one replica is in doubt:\n%s", said)
	}
	for _, report := range ann.Clusters(s.ctx) {
		if refusal, ok := errors.AsType[*client.Error](report.Err); !ok || refusal.Code != connect.CodeUnauthenticated {
			t.Errorf("on an open connection, %s answered %v", report.Name, report.Err)
		}
	}

	// From here on, only the replicas know: as on machines that lack the authority.
	check(t, os.Remove(filepath.Join(string(s.Folder), "revoked.json")))
	s.terminate("ash-replica-1")
	check(t, os.RemoveAll(s.process("ash-replica-1").Data()))
	check(t, os.Remove(filepath.Join(string(s.process("ash-replica-1")), "revoked.json")))
	sh.run(0, "restart", "--site", writeFile(t, "new.toml", smallSite+elm))
	s.refusedEverywhere(annFile)
	s.stillRunning(job)
	sh.run(0, "down")
	sh.run(0, "up")
	s.refusedEverywhere(annFile)
	s.refusedEverywhere(opsFile)

	sh.shows(sh.run(0, "revoke"), "Every replica has confirmed")
	sh.run(0, "credential", "ann", "--out", "again.pem")
	sh.shows(sh.run(0, "cancel", "1000001001", "--credential", "again.pem"), "1000001001")
	sh.run(0, "revoke", "ann", s.client.User())
	s.refusedEverywhere(filepath.Join(sh.home, "again.pem"))
	sh.run(0, "queue")
	sh.shows(sh.run(2, "revoke", "--process", "ash-agnet-1"), `did you mean "ash-agent-1"`)
	sh.shows(sh.run(2, "revoke", "nobody.pem"), "cannot read")
	sh.shows(sh.run(2, "revoke", ""), "empty")
	sh.run(0, "queue")
}

func TestARevokedProcessIsCutOffUntilItHasANewCredential(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	job := s.running(simulated(1, time.Hour, "birch"))
	leader := s.leader("ash")
	stolen := must(os.ReadFile(s.process(leader).Credential()))(t)
	sh.run(0, "revoke", "--process", leader, "ash-agent-2")
	s.eventually("the revoked replica to stop", func() bool { return s.pids()[leader] == 0 })
	s.eventually("the revoked agent's nodes to be down", func() bool { return must(s.client.Status(s.ctx, "ash"))(t).Classes[0].Down == 2 })
	s.logs("ash-agent-2", "did not accept this process")
	s.finish(s.submit(simulated(2, 0, "ash")).Id, tuttiv1.State_STATE_COMPLETED)
	sh.shows(sh.run(1, "replica", "ash", leader[len(leader)-1:]), "has been revoked")

	sh.shows(sh.run(0, "up"), "started 2 processes")
	s.finish(s.submit(simulated(4, 0, "ash")).Id, tuttiv1.State_STATE_COMPLETED)
	s.refusedEverywhere(writeFile(t, "stolen.pem", string(stolen)))
	s.stillRunning(job)
}

func TestARestoreKeepsARevocationThatOnlyTheReplicasHaveHeard(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	sh.run(0, "credential", "ann")
	sh.run(0, "backup", "site.zip")
	sh.run(0, "revoke", "ann")
	check(t, os.Remove(filepath.Join(string(s.Folder), "revoked.json")))
	sh.run(0, "down")
	sh.run(0, "restore", "site.zip")
	sh.run(0, "up")
	s.refusedEverywhere(filepath.Join(sh.home, "ann.pem"))
}

func TestAReplacedMachineIsRefusedWhenItReturns(t *testing.T) {
	relayed := strings.Replace(smallSite, "[[cluster.nodes]]", "nodes_per_agent = 1\nagents_per_relay = 4\n[[cluster.nodes]]", 1)
	sh, s := newOperatedSite(t, relayed)
	start := func(dir string, args ...string) {
		process := sh.command(append(args, "--dir", dir)...)
		check(t, process.Start())
		t.Cleanup(func() { _, _ = process.Process.Kill(), process.Wait() })
	}
	for _, args := range [][]string{{"agent", "ash", "1"}, {"agent", "ash", "4"}, {"replica", "ash", "2"}} {
		m, name := machine{s, t.TempDir(), args}, args[1]+"-"+args[0]+"-"+args[2]
		s.terminate(name)
		check(t, os.MkdirAll(filepath.Join(m.dir, "processes", name), 0o700))
		m.copyFiles("site.toml", "roster.toml")
		sh.run(0, "credential", "--process", name, "--out", filepath.Join(m.dir, "processes", name, "credential.pem"))
		start(m.dir, args...)
	}
	spec := simulated(4, time.Hour, "ash")
	spec.NoRequeue = true // It then waits for the new agents, and is not sent to the old ones.
	job := s.running(spec)
	for _, number := range []string{"1", "4"} {
		old := sh.command("agent", "ash", number)
		old.Stderr = must(s.process("ash-agent-" + number).OpenLog())(t)
		check(t, old.Start())
		t.Cleanup(func() { _, _ = old.Process.Kill(), old.Wait() })
		s.logs("ash-agent-"+number, "did not accept this process")
	}
	s.stillRunning(job)
}

func TestAJobDoesNotRunAgainBesideItsAttemptOnAMachineThatIsReplaced(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	job := s.running(simulated(4, time.Hour, "ash"))
	m := machine{s, t.TempDir(), nil}
	s.terminate("ash-agent-1")
	check(t, os.MkdirAll(filepath.Join(m.dir, "processes", "ash-agent-1"), 0o700))
	m.copyFiles("site.toml", "roster.toml")
	sh.run(0, "credential", "--process", "ash-agent-1", "--out", filepath.Join(m.dir, "processes", "ash-agent-1", "credential.pem"))
	process := sh.command("agent", "ash", "1", "--dir", m.dir)
	check(t, process.Start())
	t.Cleanup(func() { _, _ = process.Process.Kill(), process.Wait() })
	if got := s.await(job.Summary.Id, "the requeue", func(job *tuttiv1.Job) bool { return job.Attempt > 1 }); !strings.Contains(got.Summary.Reason, "may be running") {
		t.Errorf("job = %v", got)
	}
}

func TestAScriptDoesNotRunAgainBesideItsAttemptUnderACopyOfItsAgent(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	job := s.running(s.spec(4, time.Hour, "echo $TUTTI_ATTEMPT >>attempts; sleep 600"))
	s.read("attempts")
	sh.run(0, "backup", "site.zip")
	m := machine{s, t.TempDir(), nil}
	s.terminate("ash-agent-1")
	check(t, os.MkdirAll(filepath.Join(m.dir, "processes", "ash-agent-1"), 0o700))
	m.copyFiles("site.toml", "roster.toml", "processes/ash-agent-1/credential.pem")
	process := sh.command("agent", "ash", "1", "--dir", m.dir)
	check(t, process.Start())
	t.Cleanup(func() { _, _ = process.Process.Kill(), process.Wait() })
	if got := s.await(job.Summary.Id, "the requeue", func(job *tuttiv1.Job) bool { return job.Attempt > 1 }); !strings.Contains(got.Summary.Reason, "may be running") {
		t.Fatalf("job = %v", got)
	}
	// The site is restored onto other machines, and the script is missed.
	sh.run(0, "down", "--dir", m.dir)
	sh.run(0, "restore", "site.zip", "--dir", "moved")
	t.Cleanup(func() { sh.run(0, "down", "--dir", "moved") })
	sh.run(0, "up", "--dir", "moved")
	sh.run(0, "release", "--restored", "--dir", "moved")
	s.eventually("a fence", func() bool {
		return strings.Contains(sh.run(0, "show", "1000001001", "--dir", "moved"), "may be running")
	})
	sh.shows(s.read("attempts"), "^1$")

	sh.run(0, "down")
	sh.run(0, "down", "--dir", "moved")
	sh.run(0, "restore", "site.zip", "--dir", "again", "--machines-are-off")
	t.Cleanup(func() { sh.run(0, "down", "--dir", "again") })
	sh.run(0, "up", "--dir", "again")
	sh.run(0, "release", "--restored", "--dir", "again")
	s.eventually("the second attempt", func() bool { return s.read("attempts") == "1\n2" })
}

func TestALossIsFencedIfItIsInferredFromACopyOfAnAgentsRecords(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	job := s.running(s.spec(4, time.Hour, "echo $TUTTI_ATTEMPT >>attempts; sleep 600"))
	s.read("attempts")
	m := machine{s, t.TempDir(), nil}
	s.terminate("ash-agent-1")
	check(t, os.MkdirAll(filepath.Join(m.dir, "processes"), 0o700))
	m.copyFiles("site.toml", "roster.toml")
	check(t, exec.Command("cp", "-a", filepath.Join(string(s.Folder), "processes", "ash-agent-1"), filepath.Join(m.dir, "processes")).Run())
	process := sh.command("agent", "ash", "1", "--dir", m.dir)
	check(t, process.Start())
	t.Cleanup(func() { _, _ = process.Process.Kill(), process.Wait() })
	if got := s.await(job.Summary.Id, "the requeue", func(job *tuttiv1.Job) bool { return job.Attempt > 1 }); !strings.Contains(got.Summary.Reason, "may be running") {
		t.Fatalf("job = %v", got)
	}
}
