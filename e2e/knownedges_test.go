package e2e

import (
	"fmt"
	"strings"
	"testing"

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
