package parent

import (
	"fmt"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

func TestALongQueueIsReconciledInSlicesAfterWhatIsUnderWay(t *testing.T) {
	const tasks = 2*walkSlice + 1
	r, ensemble := newRig(t), spec("a", "b")
	ensemble.Array, ensemble.Held = &tuttiv1.Array{Indices: fmt.Sprint("1-", tasks)}, true
	r.submit(ensemble)
	last := jobspec.TaskID(first, tasks-1)
	holding := response[*tuttiv1.SubmitResponse](r, r.submit(&tuttiv1.JobSpec{Limit: 1, Held: true, Pieces: ensemble.Pieces})).Job.Id
	wantSent := func(when string, want map[string]int) {
		t.Helper()
		got := map[string]int{}
		for _, sent := range r.drain() {
			if sent.To.Group == b {
				got[line(sent.Message.GetToChild())]++
			}
		}
		if fmt.Sprint(got) != fmt.Sprint(want) {
			t.Fatalf("%s, b was sent %v, want %v", when, got, want)
		}
	}
	r.cut(b)
	r.open(b)
	r.cut(b)
	r.until(1)
	wantSent("in a short session", map[string]int{"withdraw": walkSlice})

	r.open(b, &wire.Report{Job: holding, Attempt: 1, Tentative: 1})
	r.call("ann", &tuttiv1.UpdateRequest{Id: last, Held: new(false)})
	wantSent("at first", map[string]int{"withdraw": walkSlice + 1, "abort 1.1": 1})
	r.until(1 + core.Time(walkPause).Seconds())
	wantSent("after a pause", map[string]int{"withdraw": walkSlice})
	r.until(2)
	wantSent("in the end", map[string]int{"watch": 1, "ask": 1})
	if r.call("ann", &tuttiv1.CancelRequest{Id: first}); len(r.active) > 0 {
		t.Errorf("these are still active: %v", r.active)
	}
}
