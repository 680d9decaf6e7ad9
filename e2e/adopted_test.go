package e2e

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/scripts/watchdog"
)

// countsItsStarts notes each in a file of its job's, and runs a step on all its nodes once it is told to end.
const countsItsStarts = `echo x >> starts$TUTTI_JOB_ID; trap 'echo > signal$TUTTI_JOB_ID' USR1; until [ -e end$TUTTI_JOB_ID ]; do sleep 0.1; done; $TUTTI run true`

func (s *site) awaitStarts(id uint64, want int) {
	s.Helper()
	count := func() int { return strings.Count(s.read(fmt.Sprint("starts", id)), "x") }
	s.eventually(fmt.Sprint(want, " starts of job ", id), func() bool { return count() >= want })
	if got := count(); got != want {
		s.Fatalf("job %d has started %d times, want %d", id, got, want)
	}
}

func (s *site) awaitAdoption(id uint64) {
	s.Helper()
	s.await(id, "its adoption", func(job *tuttiv1.Job) bool { return strings.Contains(fmt.Sprint(job.History), "found on its nodes") })
}

func TestARestoredClusterAdoptsTheJobsThatBeganAfterItsBackup(t *testing.T) {
	sh, s := newOperatedSite(t, machines("1m"))
	spec := s.spec(2, time.Hour, countsItsStarts)
	spec.Held, spec.NoRequeue = true, true
	runs, ends := s.submit(spec).Id, s.submit(spec).Id
	sh.run(0, "backup", "site.zip")
	for _, id := range []uint64{runs, ends} {
		sh.run(0, "release", fmt.Sprint(id))
		s.awaitStarts(id, 1)
	}
	sh.run(0, "limit", "--to", "2h", fmt.Sprint(runs))
	s.loseDisks("ash")
	s.touch(fmt.Sprint("end", ends))
	sh.run(0, "restore", "--group", "ash", "site.zip")
	sh.run(0, "up")
	s.finish(ends, tuttiv1.State_STATE_COMPLETED)
	sh.run(0, "release", "--restored")
	if job := s.await(runs, "its return", inState(tuttiv1.State_STATE_RUNNING)); job.Spec.Limit != 7200 || job.Attempt-job.FalseStarts != 1 {
		t.Errorf("it came back as %v", job)
	}
	sh.run(0, "restart")
	s.touch(fmt.Sprint("end", runs))
	s.finish(runs, tuttiv1.State_STATE_COMPLETED)
	s.awaitStarts(runs, 1)
	s.awaitStarts(ends, 1)
}

func TestARestoredClusterAdoptsTheJobsThatBeganAgainAfterItsBackup(t *testing.T) {
	sh, s := newOperatedSite(t, machines("1m"))
	restarted, requeued := s.running(s.spec(2, time.Hour, countsItsStarts)).Summary.Id, s.running(s.spec(2, time.Hour, countsItsStarts)).Summary.Id
	both := []uint64{restarted, requeued}
	for _, id := range both {
		s.awaitStarts(id, 1)
	}
	time.Sleep(3 * time.Second) // It is to be charged for.
	sh.run(0, "backup", "site.zip")
	sh.run(0, "restart-piece", fmt.Sprint(restarted, "+0"))
	sh.run(0, "requeue", fmt.Sprint(requeued))
	for _, id := range both {
		s.awaitStarts(id, 2)
	}
	s.restoreAlone(sh, "ash")
	for _, id := range both {
		s.awaitAdoption(id)
		sh.run(0, "signal", "USR1", fmt.Sprint(id))
		s.read(fmt.Sprint("signal", id))
	}
	sh.run(0, "restart-piece", fmt.Sprint(restarted, "+0"))
	for id, starts := range map[uint64]int{restarted: 3, requeued: 2} {
		s.awaitStarts(id, starts)
		s.touch(fmt.Sprint("end", id))
		s.finish(id, tuttiv1.State_STATE_COMPLETED)
		s.awaitStarts(id, starts)
	}
	job := s.finish(restarted, tuttiv1.State_STATE_COMPLETED)
	used := 2 * (job.Ended - job.Summary.Start)
	// The time between its two scripts is free.
	stopped := slices.IndexFunc(job.History, func(e *tuttiv1.Event) bool { return strings.HasPrefix(e.Text, "stopped its script") })
	free := 2 * (job.History[stopped+1].At - job.History[stopped].At)
	if s.wantCharge(job, used-free-4, used+2); job.Attempt-job.FalseStarts != 1 || used < 6 {
		t.Errorf("it ended as %v", job)
	}
}

func TestARestoredClusterLearnsOfALongerLimit(t *testing.T) {
	sh, s := newOperatedSite(t, machines("1m"))
	id := s.running(s.spec(2, time.Hour, countsItsStarts)).Summary.Id
	s.awaitStarts(id, 1)
	sh.run(0, "backup", "site.zip")
	sh.run(0, "limit", "--to", "2h", fmt.Sprint(id))
	s.restoreAlone(sh, "ash")
	s.await(id, "its longer limit", func(job *tuttiv1.Job) bool { return job.Spec.Limit == 7200 })
	s.touch(fmt.Sprint("end", id))
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
}

func TestARestoredClusterAdoptsAJobThatAwaitsAReplacement(t *testing.T) {
	sh, s := newOperatedSite(t, machines("1m"))
	spec := s.spec(4, time.Hour, countsItsStarts)
	spec.Held, spec.Pieces[0].OnNodeLoss = true, tuttiv1.NodeLoss_NODE_LOSS_REPLACE
	id := s.submit(spec).Id
	sh.run(0, "backup", "site.zip")
	sh.run(0, "release", fmt.Sprint(id))
	s.nodesNow(id)
	s.awaitStarts(id, 1)
	s.loseForGood(sh, 4)
	s.restoreAlone(sh, "ash")
	s.awaitAdoption(id)
	sh.run(0, "resume", "ash4")
	s.awaitEvent(id, "replaced a lost node with ash4")
	s.touch(fmt.Sprint("end", id))
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
	s.awaitStarts(id, 1)
}

func TestAJobIsAdoptedOnANodeThatTheBackupKeepsForASilentScript(t *testing.T) {
	sh, s := newOperatedSite(t, machines("1m"))
	first := s.running(s.spec(4, time.Hour, countsItsStarts)).Summary.Id
	later := s.submit(s.spec(1, time.Hour, countsItsStarts)).Id
	s.awaitStarts(first, 1)
	sh.run(0, "backup", "site.zip")
	sh.run(0, "drain", "ash1")
	s.touch(fmt.Sprint("end", first))
	s.awaitStarts(later, 1)
	s.terminate("ash-agent-1")
	s.loseDisks("ash")
	sh.run(0, "restore", "--group", "ash", "site.zip")
	for _, n := range []string{"1", "2", "3"} {
		replica := sh.command("replica", "ash", n)
		check(t, replica.Start())
		t.Cleanup(func() { _, _ = replica.Process.Kill(), replica.Wait() })
	}
	s.awaitAdoption(later)
	s.touch(fmt.Sprint("end", later))
	s.finish(later, tuttiv1.State_STATE_COMPLETED)
}

func TestAnAdoptedJobsReplacementHasTheNumberOfTheLostNode(t *testing.T) {
	sh, s := newOperatedSite(t, strings.Replace(machines("1m"), "ash[1-4]", "ash[1-5]", 1))
	sh.run(0, "drain", "ash5")
	spec := s.spec(4, time.Hour, countsItsStarts+` && $TUTTI run sh -c '[ $SLURM_NODEID = $(cat shard.$SLURMD_NODENAME) ]'`)
	spec.Held, spec.Pieces[0].OnNodeLoss = true, tuttiv1.NodeLoss_NODE_LOSS_REPLACE
	spec.Pieces[0].Script.Prepare = "echo $SLURM_NODEID > shard.$SLURMD_NODENAME"
	id := s.submit(spec).Id
	sh.run(0, "backup", "site.zip")
	sh.run(0, "release", fmt.Sprint(id))
	s.nodesNow(id)
	s.awaitStarts(id, 1)
	s.loseForGood(sh, 3)
	s.restoreAlone(sh, "ash")
	s.awaitAdoption(id)
	s.awaitEvent(id, "replaced ash3 with ash3")
	s.loseForGood(sh, 3)
	sh.run(0, "resume", "ash5")
	s.awaitEvent(id, "replaced ash3 with ash5")
	s.touch(fmt.Sprint("end", id))
	if s.finish(id, tuttiv1.State_STATE_COMPLETED); s.read("shard.ash5") != "2" {
		t.Errorf("it staged in as number %s", s.read("shard.ash5"))
	}
}

// loseForGood ends one of ash's machines, with its records, and declares it dead.
func (s *site) loseForGood(sh *shell, node int) {
	s.Helper()
	agent := fmt.Sprint("ash-agent-", node)
	s.terminate(agent)
	check(s, watchdog.StopAll(s.process(agent).Data()))
	check(s, os.RemoveAll(s.process(agent).Data()))
	s.eventually("the node's death", func() bool { return sh.command("dead", fmt.Sprint("ash", node)).Run() == nil })
}

func TestARestoredJobDoesNotKeepBothANodeAndItsReplacement(t *testing.T) {
	sh, s := newOperatedSite(t, machines("1m"))
	spec := s.spec(2, time.Hour, countsItsStarts)
	spec.Pieces[0].OnNodeLoss = tuttiv1.NodeLoss_NODE_LOSS_REPLACE
	id := s.submit(spec).Id
	s.nodesNow(id)
	s.awaitStarts(id, 1)
	sh.run(0, "backup", "site.zip")
	s.terminate("ash-agent-2") // Its share lives on.
	s.eventually("the node's death", func() bool { return sh.command("dead", "ash2").Run() == nil })
	s.awaitEvent(id, "replaced ash2 with ash3")
	s.restoreAlone(sh, "ash")
	s.await(id, "its two nodes", func(job *tuttiv1.Job) bool { return fmt.Sprint(job.Summary.Nodes) == "[ash[1,3]]" })
	s.touch(fmt.Sprint("end", id))
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
}

func TestAnAdoptedJobsNodesKeepTheirNumbersAfterManyReplacements(t *testing.T) {
	for name, steps := range map[string][][2]int{
		"a repaired node replaces another": {{3, 4}, {2, 3}},
		"replacements are replaced":        {{2, 4}, {3, 5}, {4, 7}, {5, 6}},
	} {
		t.Run(name, func(t *testing.T) {
			sh, s := newOperatedSite(t, strings.Replace(machines("1m"), "ash[1-4]", "ash[1-7]", 1))
			sh.run(0, "drain", "ash[4-7]")
			spec := s.spec(3, time.Hour, countsItsStarts+` && $TUTTI run sh -c '[ $SLURM_NODEID = $(cat shard.$SLURMD_NODENAME) ]'`)
			spec.Held, spec.Pieces[0].OnNodeLoss = true, tuttiv1.NodeLoss_NODE_LOSS_REPLACE
			spec.Pieces[0].Script.Prepare = "echo $SLURM_NODEID > shard.$SLURMD_NODENAME"
			id := s.submit(spec).Id
			sh.run(0, "backup", "site.zip")
			sh.run(0, "release", fmt.Sprint(id))
			s.nodesNow(id)
			s.awaitStarts(id, 1)
			for _, step := range steps {
				s.loseForGood(sh, step[0])
				sh.run(0, "up")
				sh.run(0, "resume", fmt.Sprint("ash", step[1]))
				s.awaitEvent(id, fmt.Sprintf("replaced ash%d with ash%d", step[0], step[1]))
			}
			s.restoreAlone(sh, "ash")
			s.awaitAdoption(id)
			s.touch(fmt.Sprint("end", id))
			s.finish(id, tuttiv1.State_STATE_COMPLETED)
		})
	}
}

func TestAScriptThatWasDueToRestartAtTheBackupGoesOn(t *testing.T) {
	sh, s := newOperatedSite(t, machines("1m"))
	sh.run(0, "drain", "ash4")
	spec := s.spec(3, time.Hour, countsItsStarts)
	spec.Pieces[0].OnNodeLoss = tuttiv1.NodeLoss_NODE_LOSS_REPLACE
	id := s.submit(spec).Id
	s.nodesNow(id)
	s.awaitStarts(id, 1)
	s.loseForGood(sh, 1)
	s.awaitEvent(id, "lost ash1")
	sh.run(0, "backup", "site.zip")
	sh.run(0, "resume", "ash4")
	s.awaitStarts(id, 2)
	s.restoreAlone(sh, "ash")
	s.awaitAdoption(id)
	s.touch(fmt.Sprint("end", id))
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
	s.awaitStarts(id, 2)
}

func TestARunWhoseScriptWasDueToStartAgainAtTheBackupIsChargedAndToldOfOnce(t *testing.T) {
	for _, found := range []bool{false, true} {
		t.Run(fmt.Sprint("found=", found), func(t *testing.T) {
			sh, s := newOperatedSite(t, machines("1m"))
			spec := s.spec(1, time.Hour, `trap 'until [ -e saved ]; do sleep 0.1; done; exit' TERM; `+countsItsStarts)
			spec.Grace = new(60.0)
			id := s.running(spec).Summary.Id
			s.awaitStarts(id, 1)
			time.Sleep(8 * time.Second) // It is to be charged for.
			sh.run(0, "restart-piece", fmt.Sprint(id, "+0"))
			sh.run(0, "backup", "site.zip")
			s.touch("saved")
			s.awaitStarts(id, 2)
			if found {
				s.restoreAlone(sh, "ash")
				s.awaitAdoption(id)
			}
			s.touch(fmt.Sprint("end", id))
			job := s.finish(id, tuttiv1.State_STATE_COMPLETED)
			lasted := job.Ended - job.Summary.Start
			if !found {
				sh.run(0, "down")
				sh.run(0, "restore", "site.zip")
				sh.run(0, "up")
				sh.run(0, "cancel", fmt.Sprint(id))
				job = s.finish(id, tuttiv1.State_STATE_CANCELLED)
			}
			s.wantCharge(job, 4, lasted+2)
			if history := fmt.Sprint(job.History); !strings.Contains(history, "started") || strings.Contains(history, "requeued") == found {
				t.Errorf("its history is %s", history)
			}
		})
	}
}
