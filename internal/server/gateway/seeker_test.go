package gateway_test

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
)

func TestAnotherSchedulerLooksAtJobsWithNoRights(t *testing.T) {
	t.Parallel()
	g := newGroup(t, func(call *core.Call) {
		if call.Admin {
			t.Errorf("%q is taken for an admin", call.User)
		}
		reply(call, &tuttiv1.GetResponse{})
	})
	if _, err := g.client(g.process(core.Addr{Peer: core.Peer{Group: 1}, Replica: 1}), 1).Get(t.Context(), &tuttiv1.GetRequest{Id: 1000}); err != nil {
		t.Error(err)
	}
}
