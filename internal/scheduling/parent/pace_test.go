package parent

import (
	"fmt"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
)

func TestEnsembleAsksInTurnsAndDelaysNoOtherWorkflow(t *testing.T) {
	r := newRig(t)
	wantAsked := func(when string, want int) {
		t.Helper()
		asked := 0
		for _, sent := range r.env.Drain() {
			if sent.To.Group == a && sent.Message.GetToChild().GetAsk() != nil {
				asked++
			}
		}
		if asked != want {
			t.Fatalf("%s, %d workflows were asked about, want %d", when, asked, want)
		}
	}
	ensemble := spec("a", "b")
	ensemble.Array = &tuttiv1.Array{Indices: fmt.Sprint("1-", 2*maxAsking)}
	r.call("admin", &tuttiv1.SubmitRequest{Spec: ensemble})
	wantAsked("at first", maxAsking)
	r.submit(spec("a", "b"))
	wantAsked("after another submission", 1)
	r.call("admin", &tuttiv1.UpdateRequest{Id: jobspec.TaskID(first, 0), Held: new(true)})
	r.call("admin", &tuttiv1.CancelRequest{Id: jobspec.TaskID(first, 1)})
	wantAsked("after a hold and a cancel", 2)
	r.failOver()
	r.open(a)
	r.open(b)
	wantAsked("under a new leader", maxAsking+1)
}
