package child

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/coretest"
)

// A queue this long is otherwise given rough estimates, which count only the nodes that have reported.
func TestANewLeaderWithALongQueueCallsNoUnheardNodeDown(t *testing.T) {
	r := newRig(t)
	for range longQueue {
		coretest.Call(r.Child, "admin", &tuttiv1.SubmitRequest{Spec: spec("busy", 16, 100, 100)})
	}
	last := r.submit(spec("busy", 16, 100, 100))
	r.leadAlone(r.site)
	answer := coretest.Call(r.Child, "admin", &tuttiv1.GetRequest{Id: last})
	if r.until(0.5); !answer.Done || answer.Err != nil {
		t.Fatalf("done %v, error %v", answer.Done, answer.Err)
	}
	if got := answer.Response.(*tuttiv1.GetResponse).Job.Summary; got.Reason != "queued" {
		t.Errorf("the answer is %v", got)
	}
}
