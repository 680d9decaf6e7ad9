package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/knownbug"
)

// countsItsStarts notes each in a file of its job's.
const countsItsStarts = `echo x >> starts$TUTTI_JOB_ID; until [ -e end$TUTTI_JOB_ID ]; do sleep 0.1; done`

func (s *site) awaitStarts(id uint64, want int) {
	s.Helper()
	count := func() int { return strings.Count(s.read(fmt.Sprint("starts", id)), "x") }
	s.eventually(fmt.Sprint(want, " starts of job ", id), func() bool { return count() >= want })
	if got := count(); got != want {
		s.Fatalf("job %d has started %d times, want %d", id, got, want)
	}
}

func TestGoingOnFromOneOldDiskRunsNothingTwice(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	sh.run(0, "drain", "ash[1-4]")
	once := s.spec(1, time.Hour, countsItsStarts)
	once.NoRequeue = true
	runs, ends := s.submit(once).Id, s.submit(s.spec(1, time.Hour, countsItsStarts)).Id
	sh.run(0, "restart") // Every replica then has them.
	s.terminate("ash-replica-3")
	sh.run(0, "resume", "ash[1-4]")
	s.touch(fmt.Sprint("end", ends))
	s.finish(ends, tuttiv1.State_STATE_COMPLETED)
	s.awaitStarts(runs, 1)
	for _, n := range []string{"1", "2"} {
		s.terminate("ash-replica-" + n)
		check(t, os.RemoveAll(s.process("ash-replica-"+n).Data()))
	}
	for n, trust := range map[string]string{"1": "true", "2": "true", "3": "false"} {
		replica := sh.command("replica", "ash", n, "--trust-disk="+trust)
		check(t, replica.Start())
		t.Cleanup(func() { _, _ = replica.Process.Kill(), replica.Wait() })
	}
	s.heldAfterRestore(ends)
	s.await(runs, "its report", func(job *tuttiv1.Job) bool { return job.Summary.Cause == tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES })
	sh.run(0, "resume", "ash[1-4]")
	sh.run(0, "release", "--restored")
	s.finish(ends, tuttiv1.State_STATE_COMPLETED)
	s.awaitStarts(runs, 1)
}

// cancelAndGoBack cancels a job, does something more, and puts all of some groups' folders back to before that. It returns an error if the job then runs.
func cancelAndGoBack(t *testing.T, more func(*site), groups ...string) error {
	sh, s := newOperatedSite(t, smallSite)
	first := s.running(simulated(4, time.Hour, "ash")).Summary.Id
	spec := s.spec(1, time.Hour, "true")
	spec.After = []*tuttiv1.Dependency{{Kind: tuttiv1.Dependency_KIND_AFTER_ANY, Job: first}}
	id, saved := s.submit(spec).Id, t.TempDir()
	folderOf := func(name string) string { return filepath.Dir(s.process(name).Data()) }
	var replicas []string
	cp, pids := []string{"-a", "-t", saved}, s.pids()
	for i := range 3 * len(groups) {
		name := fmt.Sprint(groups[i/3], "-replica-", i%3+1)
		replicas, cp = append(replicas, name), append(cp, folderOf(name))
	}
	for _, name := range replicas {
		if pids[name] == 0 {
			t.Fatal(name, "is not running")
		}
		check(t, syscall.Kill(pids[name], syscall.SIGSTOP))
	}
	copied := exec.Command("cp", cp...).Run()
	for _, name := range replicas {
		check(t, syscall.Kill(pids[name], syscall.SIGCONT))
	}
	check(t, copied)
	sh.run(0, "cancel", fmt.Sprint(id))
	more(s)
	for _, name := range replicas {
		s.terminate(name)
		check(t, errors.Join(os.RemoveAll(folderOf(name)), os.Rename(filepath.Join(saved, name), folderOf(name))))
	}
	sh.run(0, "down") // Its agents would follow no leader of an earlier term.
	sh.run(0, "up")
	sh.run(0, "cancel", fmt.Sprint(first))
	job := s.await(id, "its hold or its end", func(job *tuttiv1.Job) bool {
		return job.Ended != 0 || job.Summary.Cause == tuttiv1.Cause_CAUSE_HELD_AFTER_RESTORE
	})
	if job.Ended != 0 {
		return fmt.Errorf("job %d had been cancelled, and ran", id)
	}
	return nil
}

// marksTold is ample time for the parent to hear of a change, which a cluster tells it within 2 s.
const marksTold = 15 * time.Second

func TestAClusterWhoseFoldersHaveGoneBackHoldsItsJobs(t *testing.T) {
	check(t, cancelAndGoBack(t, func(s *site) {
		s.submit(simulated(1, 0, "ash"))
		time.Sleep(marksTold)
	}, "ash"))
}

func TestALossWithNoLaterSubmissionIsNoticed(t *testing.T) {
	check(t, cancelAndGoBack(t, func(*site) { time.Sleep(marksTold) }, "ash"))
}

func TestAgentsNoticeThatAClusterAndTheParentHaveGoneBack(t *testing.T) {
	check(t, cancelAndGoBack(t, func(*site) { time.Sleep(marksTold) }, "parent", "ash"))
}

func TestKnownNobodyNoticesIfTheAgentsForgetToo(t *testing.T) {
	forget := func(s *site) {
		for i := range 4 {
			agent := fmt.Sprint("ash-agent-", i+1)
			s.terminate(agent)
			check(t, os.RemoveAll(filepath.Join(filepath.Dir(s.process(agent).Data()), "progress")))
		}
	}
	knownbug.Expect(t, "E9", cancelAndGoBack(t, forget, "parent", "ash"))
}
