package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/knownbug"
	"tutti/internal/scheduling/jobspec"
)

func TestKnownAHungTryOfReadyKeepsItsNodesAfterItsScriptsExit(t *testing.T) {
	s := newSite(t)
	db := "name = 'db' | command = 'until [ -e once ]; do sleep 0.05; done' | ready = 'mkdir once && sleep 600; false' | ready_limit = '15s'"
	job := s.finish(s.submitFile("", db, "name = 'model' | needs = ['db'] | command = 'true'"), tuttiv1.State_STATE_FAILED)
	if !strings.Contains(job.Summary.Reason, jobspec.NotReadyAtExit) {
		t.Fatalf("its reason hides the exit: %q", job.Summary.Reason)
	}
	var wrong error
	if strings.Contains(job.Summary.Reason, "ready_limit") {
		wrong = fmt.Errorf("it kept its nodes until it failed with %q", job.Summary.Reason)
	}
	knownbug.Expect(t, "T26-7", wrong)
}

// epilogBefore reports an epilog that comes soon, while its job cannot have ended.
func (s *site) epilogBefore(what string) error {
	for until := time.Now().Add(time.Minute); time.Now().Before(until); time.Sleep(100 * time.Millisecond) {
		if s.typed("ls tidied") == "tidied" {
			return fmt.Errorf("an epilog ran before %s had ended", what)
		}
	}
	return nil
}

func TestKnownASpareRunsItsEpilogBesideTheJob(t *testing.T) {
	s := newSiteWithPrograms(t, machinesSite, "", map[string]string{"prolog": "true", "epilog": "touch tidied"})
	spec := s.spec(1, time.Hour, "sleep 600")
	spec.Pieces = append(spec.Pieces, spec.Pieces[0])
	s.running(spec)
	knownbug.Expect(t, "T28-5", s.epilogBefore("the script"))
}

func TestKnownATimedNodeRunsItsEpilogBesideTheJob(t *testing.T) {
	twoKinds := strings.Replace(machinesSite, `"ash[1-4]"`, "'ash1'\ncpus = 4\nmemory = '4G'\n[[ cluster.nodes ]]\nnames = 'ash2'", 1)
	s := newSiteWithPrograms(t, twoKinds, "", map[string]string{"prolog": "true", "epilog": "touch tidied"})
	s.running(s.spec(1, time.Hour, "sleep 600"))
	knownbug.Expect(t, "T28-5", s.epilogBefore("the script"))
}

func TestKnownANodeWhoseSecondPrologFailsUndoesWhatTheOthersHaveStaged(t *testing.T) {
	s := newSiteWithPrograms(t, machinesSite, "", map[string]string{"prolog": "! rm sick-$SLURMD_NODENAME", "epilog": "touch tidied"})
	spec := s.spec(4, time.Minute, "true")
	spec.ForParent = true
	s.submit(withStageIn(spec, "echo yes > staged$SLURM_NODEID\n"+awaitFile("go")))
	for number := range 4 {
		s.read(fmt.Sprint("staged", number))
	}
	s.touch("sick-ash4")
	check(t, must(s.Kill(s.agentOf("ash4")))(t)())
	wrong := s.epilogBefore("the stage-in")
	if wrong == nil {
		t.Skip(`the known issue "T41-2" did not show`)
	}
	knownbug.Expect(t, "T41-2", wrong)
}
