package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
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
		s.await(id, "its adoption", func(job *tuttiv1.Job) bool { return strings.Contains(fmt.Sprint(job.History), "found on its nodes") })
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
	if s.wantCharge(job, used-4, used+2); job.Attempt-job.FalseStarts != 1 || used < 6 {
		t.Errorf("it ended as %v", job)
	}
}
