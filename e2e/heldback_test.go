package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/client"
)

func (s *site) heldAfterRestore(ids ...uint64) {
	s.Helper()
	for _, id := range ids {
		s.await(id, "its hold", func(job *tuttiv1.Job) bool {
			want := tuttiv1.Cause_CAUSE_HELD_AFTER_RESTORE
			if job.Spec.NoRequeue {
				want = tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES
			}
			return job.Summary.Cause == want && job.Summary.State < tuttiv1.State_STATE_PROMISED
		})
	}
}

func TestARestoreRunsNothingAgainUnasked(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	const script = "echo $TUTTI_JOB_ID >>runs; until [ -e done ]; do sleep 0.1; done"
	var ids, ranOnce []uint64
	for _, scripts := range [][]string{{script}, {script, script}} {
		for _, once := range []bool{false, true} {
			spec := s.spec(1, time.Hour, scripts...)
			spec.NoRequeue = once
			if job := s.running(spec); once {
				ranOnce = append(ranOnce, job.Summary.Id)
			}
		}
	}
	array := s.spec(1, time.Minute, script)
	array.Array = &tuttiv1.Array{Indices: "1-3", Throttle: 1}
	s.submit(array)
	s.submit(s.spec(1, time.Minute, script))
	s.await(s.submit(s.spec(4, time.Minute, script, script)).Id, "a promise", inState(tuttiv1.State_STATE_PROMISED))
	others := simulated(4, time.Second, "ash")
	others.User = "ann"
	anns := s.submit(others).Id
	for _, job := range must(s.client.List(s.ctx, client.Filter{}))(t) {
		ids = append(ids, job.Id)
	}
	sh.run(0, "credential", "ann")
	sh.run(0, "backup", "site.zip")
	s.touch("done")
	s.allComplete(ids)

	sh.run(0, "down")
	check(t, os.Remove(s.work+"/runs"))
	sh.run(0, "restore", "site.zip")
	sh.run(0, "up")
	s.heldAfterRestore(ids...)
	sh.shows(sh.run(0, "show", fmt.Sprint(ids[0])), "held after a restore")
	sh.run(0, "release", "--restored", "--credential", "ann.pem")
	s.finish(anns, tuttiv1.State_STATE_COMPLETED)
	s.finish(s.submit(simulated(4, 0, "ash", "birch")).Id, tuttiv1.State_STATE_COMPLETED)
	if runs, err := os.ReadFile(s.work + "/runs"); err == nil {
		t.Fatalf("these ran again:\n%s", runs)
	}
	sh.run(0, "settle", fmt.Sprint(ids[0]), "--as", "completed")
	sh.run(0, "release", "--restored")
	for _, id := range ranOnce {
		sh.shows(sh.run(1, "release", fmt.Sprint(id)), "--rerun")
		sh.run(0, "release", "--rerun", fmt.Sprint(id))
	}
	s.allComplete(ids)
}

func TestNoLowerJobPassesAWorkflowThatWasRunningWhenAllAreReleased(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	spec := s.spec(4, time.Hour, "sleep 600", "sleep 600")
	spec.Priority = 10
	workflow := s.running(spec).Summary.Id
	promised := s.submit(simulated(4, time.Hour, "ash", "birch")).Id
	s.await(promised, "a promise", inState(tuttiv1.State_STATE_PROMISED))
	lower := []uint64{promised, s.submit(simulated(4, 24*time.Hour, "ash")).Id, s.submit(simulated(4, 24*time.Hour, "birch")).Id}
	sh.run(0, "backup", "site.zip")
	for _, settled := range []bool{false, true} {
		sh.run(0, "down")
		sh.run(0, "restore", "site.zip")
		sh.run(0, "up")
		if settled {
			s.heldAfterRestore(workflow)
		}
		sh.run(0, "release", "--restored")
		s.await(workflow, "its second run", func(job *tuttiv1.Job) bool {
			for _, id := range lower {
				if passing := must(s.client.Peek(s.ctx, id))(t); passing.Summary.State > tuttiv1.State_STATE_PROMISED {
					t.Fatalf("%v\nhas passed %v", passing, job)
				}
			}
			return job.Attempt > 1 && job.Summary.State == tuttiv1.State_STATE_RUNNING
		})
	}
}

func TestReleasingAllThatARestoreHoldsFailsNoBookingThatMayHaveCompleted(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite+"\n[[account]]\nname = 'beam'\nbooking_node_hours = 9\n")
	book := func(notice time.Duration) uint64 {
		spec := s.spec(1, time.Hour, "until [ -e done ]; do sleep 0.1; done")
		spec.Account, spec.Book, spec.NoRequeue, spec.Begin = "beam", true, true, float64(time.Now().Add(notice).Unix())
		return s.submit(spec).Id
	}
	running, distant := book(3*time.Second), book(time.Hour)
	s.await(running, "its start", inState(tuttiv1.State_STATE_RUNNING))
	ran := []uint64{running, book(4 * time.Second)}
	next := simulated(1, 0, "ash")
	for _, id := range ran {
		next.After = append(next.After, &tuttiv1.Dependency{Kind: tuttiv1.Dependency_KIND_AFTER_OK, Job: id})
	}
	dependent := s.submit(next).Id
	sh.run(0, "backup", "site.zip")
	s.touch("done")
	s.finish(dependent, tuttiv1.State_STATE_COMPLETED)

	sh.run(0, "down")
	sh.run(0, "restore", "site.zip")
	sh.run(0, "up")
	sh.run(0, "release", "--restored")
	s.await(distant, "its promise", inState(tuttiv1.State_STATE_PROMISED))
	for _, id := range ran {
		job := s.await(id, "the end of its run", func(job *tuttiv1.Job) bool { return job.Attempt > 1 })
		sh.shows(job.Summary.Reason, "may have completed.*cannot run again")
		sh.run(0, "settle", fmt.Sprint(id), "--as", "completed")
	}
	s.finish(dependent, tuttiv1.State_STATE_COMPLETED)
}

func TestAScriptThatBeganAfterTheBackupWaitsForItsFenceOnOtherMachines(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	const script = "flock -n lock$TUTTI_JOB_ID$TUTTI_PIECE sh -c 'echo yes >began$TUTTI_JOB_ID; sleep 600' || echo >twice"
	array := s.spec(1, time.Hour, script)
	array.Array = &tuttiv1.Array{Indices: "1"}
	var ids []string
	for _, spec := range []*tuttiv1.JobSpec{s.spec(1, time.Hour, script), s.spec(1, time.Hour, script, "sleep 600"), array} {
		spec.Held = true
		ids = append(ids, fmt.Sprint(s.submit(spec).Id))
	}
	sh.run(0, "backup", "site.zip")
	sh.run(0, append([]string{"release"}, ids...)...)
	s.read("began" + ids[0])
	s.read("began" + ids[1])
	// The site is restored onto other machines, and the scripts are missed.
	sh.run(0, "restore", "site.zip", "--dir", "moved")
	t.Cleanup(func() { sh.run(0, "down", "--dir", "moved") })
	sh.run(0, "up", "--dir", "moved")
	sh.run(0, append([]string{"release", "--dir", "moved"}, ids...)...)
	time.Sleep(4 * time.Second) // A workflow would have started by then.
	if queue := sh.run(0, "queue", "--json", "--dir", "moved"); strings.Count(queue, "may be running") < len(ids) {
		t.Errorf("they do not all wait for their fences:\n%s", queue)
	}
	if _, err := os.Stat(s.work + "/twice"); err == nil {
		t.Error("one ran beside its first attempt")
	}
}
