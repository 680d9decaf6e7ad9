package e2e

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

// changedSite has lost ash1 and ash2, with their agent, and gives ash4 more CPUs.
var changedSite = strings.Replace(smallSite, `names = "ash[1-4]"`, `names = "ash4"
cpus = 64
memory = "8G"
[[cluster.nodes]]
names = "ash3"`, 1)

func TestRemovingAndChangingNodesKeepsTheQueue(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	whole := s.running(simulated(4, time.Hour, "ash"))
	tooWide := s.promise(simulated(3, time.Minute, "ash", "birch"), time.Minute)
	fits := s.promise(simulated(1, time.Minute, "ash", "birch"), time.Minute)
	queued := s.submit(simulated(2, 30*time.Second, "ash"))
	stranded := s.submit(simulated(4, 30*time.Second, "ash"))

	sh.run(0, "restart", "--site", writeFile(t, "new.toml", changedSite))
	s.stillRunning(whole)
	s.await(tooWide.Id, "the loss of its start", inState(tuttiv1.State_STATE_WAITING))
	if job := must(s.client.Peek(s.ctx, fits.Id))(t); job.Summary.Start != fits.Start || job.Attempt != 1 {
		t.Errorf("the promise was %v\nand is now %v", fits, job)
	}
	sh.shows(sh.run(2, "submit", "-M", "ash", "-N", "3", "-t", "1m"), "ash has 2")
	sh.run(0, "cancel", fmt.Sprint(whole.Summary.Id), fmt.Sprint(fits.Id))
	sh.shows(sh.run(2, "resume", "ash[1-4]"), `no node "ash1"`)
	if job := s.await(queued.Id, "a start", inState(tuttiv1.State_STATE_RUNNING)); job.Runs[0].Nodes != "ash[3-4]" {
		t.Errorf("the queued job is on %s", job.Runs[0].Nodes)
	}
	s.terminate("ash-agent-1")
	sh.run(0, "cancel", fmt.Sprint(queued.Id), fmt.Sprint(tooWide.Id))
	large := simulated(1, 0, "ash")
	large.Pieces[0].Cpus = 64
	if job := s.finish(s.submit(large).Id, tuttiv1.State_STATE_COMPLETED); job.Runs[0].Nodes != "ash4" {
		t.Errorf("the large job ran on %s", job.Runs[0].Nodes)
	}
	if shown := sh.run(0, "nodes") + sh.run(0, "clusters"); strings.Contains(shown, "ash[1") || !strings.Contains(shown, "64 CPUs") {
		t.Errorf("the nodes are shown as\n%s", shown)
	}

	// The nodes come back as they were, and the job that needs them all is still there.
	sh.run(0, "down")
	sh.run(0, "up", "--site", writeFile(t, "old.toml", smallSite))
	s.await(stranded.Id, "a start", inState(tuttiv1.State_STATE_RUNNING))
}

func TestNodesAreRemovedUnderLoad(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	var ids []uint64
	for i := range 120 {
		clusters := []string{"ash", "birch"}[:1+i%4/3]
		spec := simulated(1+int32(i%2), time.Minute, clusters...)
		spec.Runtime = new(0.1)
		ids = append(ids, s.submit(spec).Id)
	}
	sh.run(0, "restart", "--site", writeFile(t, "new.toml", changedSite))
	removed := time.Now()
	if pid := s.pids()[s.leader("ash")]; pid == 0 || syscall.Kill(pid, syscall.SIGKILL) != nil {
		t.Fatal("the leader could not be killed")
	}
	for range 10 {
		ids = append(ids, s.submit(simulated(1, 0, "ash")).Id)
	}
	for _, id := range ids {
		run := s.finish(id, tuttiv1.State_STATE_COMPLETED).Runs[0]
		if timeOf(run.Started).After(removed) && strings.ContainsAny(run.Nodes, "12") {
			t.Errorf("job %d ran on %s", id, run.Nodes)
		}
	}
}

func TestEveryNodeOfAKindCanChange(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	running := s.running(simulated(2, time.Hour, "ash"))
	promised := s.promise(simulated(4, time.Minute, "ash", "birch"), time.Minute)
	choosy := []*tuttiv1.Summary{s.submit(withCPUs(simulated(4, 0, "ash"))), s.submit(withCPUs(simulated(4, 0, "ash", "birch")))}

	sh.run(0, "restart", "--site", writeFile(t, "new.toml", strings.Replace(smallSite, "cpus = 4", "cpus = 2", 1)))
	s.stillRunning(running)
	if job := must(s.client.Peek(s.ctx, promised.Id))(t); job.Summary.Start != promised.Start || job.Attempt != 1 {
		t.Errorf("the promise was %v\nand is now %v", promised, job)
	}
	sh.run(0, "cancel", fmt.Sprint(running.Summary.Id), fmt.Sprint(promised.Id))
	s.finish(s.submit(simulated(4, 0, "ash")).Id, tuttiv1.State_STATE_COMPLETED)
	sh.shows(sh.run(0, "queue"), "pending", "waiting")

	sh.run(0, "restart", "--site", writeFile(t, "old.toml", smallSite))
	for _, job := range choosy {
		s.finish(job.Id, tuttiv1.State_STATE_COMPLETED)
	}
}

func TestARelayCanBeRemoved(t *testing.T) {
	relayed := strings.Replace(smallSite, "[[cluster.nodes]]", "nodes_per_agent = 1\nagents_per_relay = 4\n[[cluster.nodes]]", 1)
	sh, s := newOperatedSite(t, relayed)
	sh.run(0, "restart", "--site", writeFile(t, "new.toml", strings.Replace(relayed, "ash[1-4]", "ash[3-4]", 1)))
	s.terminate("ash-agent-1")
	s.terminate("ash-agent-2")
	if job := s.finish(s.submit(simulated(2, 0, "ash", "birch")).Id, tuttiv1.State_STATE_COMPLETED); job.Runs[0].Nodes != "ash[3-4]" {
		t.Errorf("it ran on %s", job.Runs[0].Nodes)
	}
}

func TestUpLeavesARemovedNodesAgentStopped(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	sh.run(0, "down")
	sh.run(0, "up", "--site", writeFile(t, "new.toml", changedSite))
	sh.shows(sh.run(1, "up"), "its site is running")
	sh.shows(sh.run(0, "restart"), "started 0 more")
	if pids := s.pids(); pids["ash-agent-1"] != 0 || pids["ash-agent-2"] == 0 {
		t.Errorf("the processes are %v", pids)
	}
	s.finish(s.submit(simulated(2, 0, "ash", "birch")).Id, tuttiv1.State_STATE_COMPLETED)
}

// Without that agent's word, the job would wait for the node timeout and the fence.
func TestUpStartsARemovedNodesAgentForTheJobThatWasOnIt(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	job := s.onFirstTwoNodes(sh)
	sh.run(0, "down")
	sh.run(0, "up", "--site", writeFile(t, "new.toml", changedSite))
	s.await(job.Summary.Id, "a start on the other nodes", runningOn("ash[3-4]"))

	sh.run(0, "down")
	sh.run(0, "up")
	if pid := s.pids()["ash-agent-1"]; pid != 0 {
		t.Errorf("the agent was started again, as process %d", pid)
	}
}

func TestARemovedNodeCanBeDeclaredDead(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	job := s.onFirstTwoNodes(sh)
	sh.run(0, "restart", "--site", writeFile(t, "new.toml", changedSite))
	sh.shows(sh.run(1, "dead", "ash[1-2]"), "is in touch")

	s.terminate("ash-agent-1")
	s.await(job.Summary.Id, "silence", inState(tuttiv1.State_STATE_UNKNOWN))
	sh.shows(sh.run(2, "dead", "ash[1-2,9]"), `no node "ash9"`)
	sh.shows(sh.run(0, "dead", "ash[1-2]"), "Declared dead")
	s.await(job.Summary.Id, "a start on the other nodes", runningOn("ash[3-4]"))
	if shown := sh.run(0, "nodes"); strings.Contains(shown, "ash[1") {
		t.Errorf("the nodes are shown as\n%s", shown)
	}
}

func (s *site) onFirstTwoNodes(sh *shell) *tuttiv1.Job {
	sh.run(0, "drain", "ash[3-4]")
	defer sh.run(0, "resume", "ash[3-4]")
	return s.running(simulated(2, time.Hour, "ash"))
}

func runningOn(nodes string) func(*tuttiv1.Job) bool {
	return func(job *tuttiv1.Job) bool {
		return job.Summary.State == tuttiv1.State_STATE_RUNNING && job.Runs[0].Nodes == nodes
	}
}
