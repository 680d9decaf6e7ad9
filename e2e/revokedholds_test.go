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

func (s *site) heldByAdmin(ids ...uint64) {
	s.Helper()
	for _, id := range ids {
		s.await(id, "an admin's hold", func(job *tuttiv1.Job) bool {
			return job.Summary.Cause == tuttiv1.Cause_CAUSE_HELD_BY_ADMIN && job.Summary.State < tuttiv1.State_STATE_PROMISED
		})
	}
}

// submitAs uses the credential that the shell has issued to someone.
func (s *site) submitAs(sh *shell, user string, spec *tuttiv1.JobSpec) uint64 {
	s.Helper()
	return must(s.open(sh.home+"/"+user+".pem").Submit(s.ctx, spec))(s).Id
}

// tomorrows is a job on some clusters that does not start during a test.
func tomorrows(clusters ...string) *tuttiv1.JobSpec {
	spec := simulated(1, time.Minute, clusters...)
	spec.Begin = float64(time.Now().Add(24 * time.Hour).Unix())
	return spec
}

func TestARevocationPutsAnAdminsHoldOnJobsAgainAfterARestore(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	sh.run(0, "credential", "ops", "--admin")
	sh.run(0, "credential", "bob")
	sh.run(0, "credential", "cy")
	var ids []uint64
	for _, spec := range []*tuttiv1.JobSpec{tomorrows("ash"), tomorrows("ash", "birch"), tomorrows("birch")} {
		if spec.User = "bob"; len(ids) == 2 {
			spec.Array = &tuttiv1.Array{Indices: "1-3"}
		}
		ids = append(ids, s.submitAs(sh, "ops", spec))
	}
	kept := s.submitAs(sh, "cy", tomorrows("ash"))
	sh.run(0, "backup", "site.zip")
	sh.run(0, "revoke", "ops")
	sh.run(0, "revoke", "--keep-jobs", "ops", "cy")
	sh.restoreWhole()
	s.heldByAdmin(ids...)
	s.heldAfterRestore(kept)
	for _, id := range ids {
		sh.run(3, "release", fmt.Sprint(id), "--credential", "bob.pem")
	}

	// An admin's release stands, under any leader and in any later backup.
	sh.run(0, "release", fmt.Sprint(ids[0]))
	check(t, os.Remove(sh.home+"/site.zip"))
	sh.run(0, "backup", "site.zip")
	sh.restoreWhole()
	s.heldAfterRestore(ids[0])
}

func TestASchedulerThatWasDownHoldsARevokedUsersJobsAsItReturns(t *testing.T) {
	sh, s := newOperatedSite(t, withReplicas(1))
	sh.run(0, "credential", "ann")
	id := s.submitAs(sh, "ann", tomorrows("ash"))
	s.terminate("ash-replica-1")
	sh.run(1, "revoke", "ann")
	sh.run(0, "up")
	s.heldByAdmin(id)
}

func TestARevocationHoldsABookingAndARunningJobThatRequeuesItself(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite+beamAccount+"users = ['root']\n")
	sh.run(0, "credential", "ops", "--admin")
	const script = "echo ran >> log$TUTTI_JOB_ID-$TUTTI_PIECE; until [ -e end ]; do sleep 0.05; done; exit 7"
	booking := s.spec(1, time.Hour, script, script)
	booking.Book, booking.Begin = true, float64(time.Now().Add(time.Hour).Unix())
	var ids []uint64
	for _, spec := range []*tuttiv1.JobSpec{booking, s.spec(1, time.Hour, script), s.spec(1, time.Hour, script, script)} {
		if spec.User, spec.Account = "root", "beam"; !spec.Book {
			spec.RetryOn = []int32{7}
		}
		ids = append(ids, s.submitAs(sh, "ops", spec))
	}
	for _, id := range ids[1:] {
		s.await(id, "its start", inState(tuttiv1.State_STATE_RUNNING))
	}
	sh.run(0, "revoke", "ops")
	s.touch("end")
	s.heldByAdmin(ids...)
	for _, id := range ids[1:] {
		s.wantLogs(id, 1, "ran")
	}
	sh.run(0, "release", fmt.Sprint(ids[0]))
	s.await(ids[0], "its booked start", inState(tuttiv1.State_STATE_PROMISED))
}

func TestOnlyAnAdminReleasesAJobThatAnAdminSubmittedHeld(t *testing.T) {
	sh, _ := newOperatedSite(t, smallSite)
	sh.run(0, "credential", "bob")
	for _, flags := range []string{"-M ash", "-M ash -a 1-2", "--piece ash:1 --piece birch:1"} {
		id := strings.TrimSpace(sh.run(0, strings.Fields("submit -q -t 1m --hold --user bob "+flags)...))
		sh.run(3, "release", id, "--credential", "bob.pem")
		sh.run(0, "release", id)
	}
}

func TestAStreamOfEventsEndsWhenItsCredentialExpires(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	sh.run(0, "credential", "visitor", "--valid", "5s")
	follower := s.visitor("events", "--follow", "--credential", sh.home+"/visitor.pem")
	s.wantFrom(follower, 3, "expired")
}

// The submission waits to hear that the job which it depends on exists.
func TestASubmissionThatWasUnderWayMakesNoJobOnceItsUserIsRevoked(t *testing.T) {
	sh, s := newOperatedSite(t, withReplicas(1))
	sh.run(0, "credential", "ann")
	first := s.submit(tomorrows("birch")).Id
	birch := s.pids()["birch-replica-1"]
	check(t, syscall.Kill(birch, syscall.SIGSTOP))
	spec, answered := tomorrows("ash"), make(chan error, 1)
	spec.After = []*tuttiv1.Dependency{{Kind: tuttiv1.Dependency_KIND_AFTER_OK, Job: first}}
	ann := s.open(sh.home + "/ann.pem")
	go func() {
		_, err := ann.Submit(s.ctx, spec)
		answered <- err
	}()
	time.Sleep(300 * time.Millisecond) // If it comes later it is refused all the same.
	revoke := sh.command("revoke", "ann")
	check(t, revoke.Start())
	s.logs("ash-replica-1", "heard of a revocation")
	check(t, syscall.Kill(birch, syscall.SIGCONT))
	if err, _ := <-answered, revoke.Wait(); err == nil {
		t.Error("it made a job")
	}
}
