package e2e

import (
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
)

func TestTheLastTryOfReadyDecidesThoughAnEarlierOneHangs(t *testing.T) {
	s := newSite(t)
	db := "name = 'db' | command = 'until [ -e once ]; do sleep 0.05; done' | ready = 'mkdir once && sleep 600; false' | ready_limit = '30s'"
	job := s.finish(s.submitFile("", db, "name = 'model' | needs = ['db'] | command = 'true'"), tuttiv1.State_STATE_FAILED)
	if reason := job.Summary.Reason; !strings.Contains(reason, jobspec.NotReadyAtExit) || strings.Contains(reason, "ready_limit") {
		t.Errorf("it failed with %q", reason)
	}
}
