package child

import (
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/coretest"
)

func TestAScriptOfFormat5IsRefusedALongerLimit(t *testing.T) {
	r := newRig(t)
	id := r.submit(spec("u", 1, 60, 60))
	r.until(5)
	r.agent.Connected(core.Peer{Group: 1})
	for _, sent := range r.agentHost.Drain() {
		sent.Message.GetFromAgent().Shares[0].FixedLimit = true
		r.Receive(agentPeer, sent.Message)
	}
	answer := coretest.Call(r.Child, "admin", &tuttiv1.UpdateRequest{Id: id, Limit: new(600.0)})
	r.settle()
	if limit := r.stored(id).Spec.Limit; answer.Err == nil || !strings.Contains(answer.Err.Error(), "upgraded") || limit != 60 {
		t.Errorf("its limit is %g, and the answer was %v", limit, answer.Err)
	}
}
