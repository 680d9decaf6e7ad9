package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

// failsOnce exits with 75 in its first run.
const failsOnce = "[ $TUTTI_ATTEMPT != 1 ] || exit 75"

func TestAScriptRunsAgainAfterAnExitCodeThatItsOwnerHasListed(t *testing.T) {
	s := newSite(t)
	s.wantTyped("tutti submit --wait -M ash -t 1m --retry-on 70-79 --command '"+failsOnce+"'", "completed")
	s.wantTyped("tutti submit --wait -M ash -t 1m --retry-on 1 --command '"+failsOnce+"'", "failed")
	s.wantTyped("tutti submit -M ash -t 1m --retry-on 1 --no-requeue --command true", "no_requeue forbids")
	id := s.submitFile("retry_on = [1, 75]\nretries = 1", "command = '"+failsOnce+"'", "command = 'true'")
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
	s.wantTyped(fmt.Sprint("tutti show ", id), "on exit code 1,75, at most 1", "exit code 75, retry 1 of 1")
}

// wantServiceExits has a service fail while its model goes on.
func (s *site) wantServiceExits() {
	for onExit, want := range map[string]tuttiv1.State{"ignore": tuttiv1.State_STATE_COMPLETED, "fail": tuttiv1.State_STATE_FAILED} {
		db := fmt.Sprintf(`name = "db" | service = true | service_exit = %q | command = "until [ -e $TUTTI_JOB_ID ]; do sleep 0.1; done; exit 3"`, onExit)
		id := s.submitFile("", db, `needs = ["db"] | command = "touch $TUTTI_JOB_ID; until [ -e $TUTTI_JOB_ID.done ]; do sleep 0.1; done"`)
		s.await(id, "the service's end", func(job *tuttiv1.Job) bool { return len(job.Runs) > 0 && job.Runs[0].Ended != 0 })
		s.touch(fmt.Sprint(id, ".done"))
		s.finish(id, want)
	}
	unstaged := `name = "db" | service = true | service_exit = "ignore" | prepare = "exit 4" | command = "sleep 999"`
	s.finish(s.submitFile("", unstaged, `needs = ["db"] | command = "true"`), tuttiv1.State_STATE_FAILED)
	unready := `name = "db" | service = true | service_exit = "ignore" | ready = "false" | command = "exit 3"`
	s.finish(s.submitFile("", unready, `needs = ["db"] | command = "true"`), tuttiv1.State_STATE_FAILED)
}

func TestAServicesErrorMeansWhatItsOwnerHasSaid(t *testing.T) { newSite(t).wantServiceExits() }

func TestAGuestsExitMeansWhatItsOwnerHasSaid(t *testing.T) {
	t.Parallel()
	home, coast := newFacility(t, "home", "ash", 0), newFacility(t, "coast", "petrel", 0)
	join(home, coast, 0)
	coast.offer(home)
	spec := home.across(coast, "sleep 1", failsOnce)
	spec.RetryOn = []int32{75}
	if job := home.finish(home.submit(spec).Id, tuttiv1.State_STATE_COMPLETED); job.Attempt-job.FalseStarts != 2 {
		t.Errorf("want two runs: %v", job)
	}
	spec = home.across(coast, awaitFile("done"), "exit 3")
	spec.Pieces[1].Service, spec.Pieces[1].ServiceExit = true, tuttiv1.ServiceExit_SERVICE_EXIT_IGNORE
	id := home.submit(spec).Id
	home.await(id, "the service's end", farPieceHasEnded)
	home.touch("done")
	home.finish(id, tuttiv1.State_STATE_COMPLETED)
}

func TestAnIgnoredExitHidesNoServiceThatCouldNotBegin(t *testing.T) {
	s := newSite(t)
	spec := s.spec(1, time.Minute, "sleep 999", "true")
	model, db := spec.Pieces[0], spec.Pieces[1]
	model.Name, db.Needs, db.Service, db.ServiceExit = "model", []string{"model"}, true, tuttiv1.ServiceExit_SERVICE_EXIT_IGNORE
	shell := filepath.Join(s.work, "shell")
	check(t, os.Symlink("/bin/sh", shell))
	model.Script.Ready, db.Script.Text = "test ! -e shell", "#!"+shell+"\n"
	id := s.running(spec).Summary.Id
	check(t, os.Remove(shell))
	s.finish(id, tuttiv1.State_STATE_FAILED)
}
