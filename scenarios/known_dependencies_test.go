package scenarios

import (
	"fmt"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/contract/core"
	"tutti/internal/contract/knownbug"
	"tutti/internal/lab/apitest"
	"tutti/internal/lab/sim"
)

// handOver returns a Go client, through which alone the stage may be used from then on. before sees each request on its way.
func (s *stage) handOver(before func(proto.Message)) *client.Client {
	var mu sync.Mutex
	c, err := client.Open(apitest.StartVerbatim(s.t, func(call apitest.Call) (proto.Message, error) {
		before(call.Request)
		mu.Lock()
		defer mu.Unlock()
		return sim.Ask[proto.Message](s.Sim, call.Group, call.Request)
	}).Credential)
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(c.Close)
	return c
}

func TestKnownAJobStartsThoughItIsNamedInTheCancelThatFreesItsNodes(t *testing.T) {
	s := entangled(t)
	s.changeAll(&tuttiv1.ChangeRequest{Cancel: true}, func(group int, request *tuttiv1.ChangeRequest) error {
		if group == core.ParentGroup && request.Step == 0 {
			return errSilent
		}
		return nil
	}, "first", "flow")
	s.RunUntil(15 * minute)
	if first := s.get("first").Summary; first.State != tuttiv1.State_STATE_CANCELLED {
		t.Fatalf("the first job is %v", first)
	}
	var wrong error
	if flow := s.get("flow").Summary; flow.State == completed {
		wrong = fmt.Errorf("the cancel ended one job, and job %d ran", flow.Id)
	}
	knownbug.Expect(t, "E43", wrong)
}
