package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

func TestWhatWasRunningOrStoppingAtABackupIsChargedUpToIt(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	const stubborn = "trap '' TERM; sleep 100"
	var jobs []uint64
	for _, scripts := range [][]string{{stubborn}, {stubborn, stubborn}, {stubborn}, {stubborn, stubborn}} {
		jobs = append(jobs, s.running(s.spec(1, time.Hour, scripts...)).Summary.Id)
	}
	began := time.Now()
	time.Sleep(4 * time.Second) // This is what is to be charged.
	sh.run(0, "cancel", fmt.Sprint(jobs[0]), fmt.Sprint(jobs[1]))
	// An agent's last word may be as old as a session can be.
	least := time.Since(began).Seconds() - 2
	sh.run(0, "backup", "site.zip")
	sh.run(0, "down")
	sh.run(0, "restore", "site.zip")
	sh.run(0, "up")
	for _, id := range jobs[2:] {
		s.await(id, "a second attempt", func(job *tuttiv1.Job) bool { return job.Attempt == 2 })
		sh.run(0, "cancel", fmt.Sprint(id))
	}
	for _, id := range jobs {
		s.await(id, "its charge", func(job *tuttiv1.Job) bool {
			// A second attempt that has started is charged for as well, and is left out.
			used := job.Summary.NodeSeconds
			for _, run := range job.Runs {
				if job.Attempt > 1 {
					used -= run.GetNodeSeconds()
				}
			}
			return used >= least*float64(len(job.Spec.Pieces))
		})
	}
}

func TestNoCopyInABackupHasNewsThatIsLaterThanAnother(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	first := s.running(s.spec(1, time.Hour, "until [ -e done ]; do sleep 0.05; done")).Summary.Id
	next := simulated(1, time.Hour, "birch")
	next.After = []*tuttiv1.Dependency{{Kind: tuttiv1.Dependency_KIND_AFTER_OK, Job: first}}
	second := s.submit(next).Id

	// The backup asks this one first, and waits for it while the other cluster's job ends.
	paused := s.pids()["birch-replica-1"]
	check(t, syscall.Kill(paused, syscall.SIGSTOP))
	backup := exec.CommandContext(s.ctx, must(os.Executable())(t), "backup", "site.zip", "--dir", string(s.Folder))
	backup.Dir = sh.home
	check(t, backup.Start())
	time.Sleep(time.Second) // If the first copy is later, the test shows less, and still passes.
	s.touch("done")
	s.await(second, "its start", inState(tuttiv1.State_STATE_RUNNING))
	check(t, backup.Wait())
	check(t, syscall.Kill(paused, syscall.SIGCONT))

	sh.run(0, "down")
	check(t, os.Remove(s.work+"/done"))
	sh.run(0, "restore", "site.zip")
	sh.run(0, "up")
	state := func(id uint64) *tuttiv1.Summary { return must(s.client.Peek(s.ctx, id))(t).Summary }
	if was, is := state(first), state(second); was.State != tuttiv1.State_STATE_COMPLETED && is.Cause != tuttiv1.Cause_CAUSE_DEPENDENCY {
		t.Errorf("%v\nno longer waits for %v", is, was)
	}
}
