package lobby

import (
	"testing"

	"tutti/api/tuttiv1"
)

func TestANewLeaderWarnsOfNoticesThatHaveFailed(t *testing.T) {
	t.Parallel()
	r := newMailRig()
	r.lobby.Notify(&tuttiv1.JobSpec{User: "ann", NotifyTo: "nobody"}, &tuttiv1.JobEvent{Id: 1})
	r.pass(0)
	if r.failOver(); r.lobby.outbox.warnings() == nil {
		t.Error("it has no warning")
	}
}
