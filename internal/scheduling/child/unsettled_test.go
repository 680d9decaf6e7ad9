package child

import (
	"testing"
	"time"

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

// A question may have waited a second for a launch on the old leader, and then for the election.
func TestANewLeaderKeepsNoAnswerBackForAnAgentThatWasJustHeard(t *testing.T) {
	for _, outage := range []time.Duration{0, time.Minute} {
		r := newRig(t)
		id := r.submit(spec("u", 16, 1000, 1000))
		r.until(1)
		r.host.Time = r.host.Time.Add(outage)
		r.leadAlone(r.site)
		get := coretest.Call(r.Child, "admin", &tuttiv1.GetRequest{Id: id})
		list := coretest.Call(r.Child, "admin", &tuttiv1.ListRequest{})
		r.until(1.5 + outage.Seconds())
		want := tuttiv1.State_STATE_RUNNING
		if outage > 0 {
			if get.Done || list.Done {
				t.Errorf("after an outage the agent had no time to report before %v and %v", get.Response, list.Response)
			}
			r.until(2.6 + outage.Seconds())
			want = tuttiv1.State_STATE_UNKNOWN
		}
		if !get.Done || !list.Done || get.Err != nil || list.Err != nil {
			t.Fatalf("after %v with no leader, the answers are %v and %v", outage, get, list)
		}
		if got := get.Response.(*tuttiv1.GetResponse).Job.Summary; got.State != want {
			t.Errorf("after %v with no leader, the job is %v", outage, got)
		}
	}
}
