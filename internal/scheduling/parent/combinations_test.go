package parent

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/knownbug"
	"tutti/internal/contract/wire"
)

// choices returns a held array whose tasks have 64 combinations each.
func choices(indices string) *tuttiv1.JobSpec {
	s := spec("a", "a", "a", "a", "a", "a")
	s.Held, s.Array = true, &tuttiv1.Array{Indices: indices}
	for _, piece := range s.Pieces {
		piece.Or = spec("b").Pieces
	}
	return s
}

func TestKnownATaskWithManyCombinationsTakesMuchMemory(t *testing.T) {
	const tasks = 500
	inUse := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	r, before := newRig(t), inUse()
	response[*tuttiv1.SubmitResponse](r, r.submit(choices(fmt.Sprint("1-", tasks))))
	var wrong error
	if each := (inUse() - before) / tasks; each > 16<<10 {
		wrong = fmt.Errorf("each task takes %d bytes", each)
	}
	runtime.KeepAlive(r)
	knownbug.Expect(t, "the memory of alternatives", wrong)
}

// The stalled disk keeps most of the largest array's tasks from being made.
func TestAUsersCombinationsAreLimited(t *testing.T) {
	r := newRig(t)
	small := response[*tuttiv1.SubmitResponse](r, r.submit(choices("1"))).Job.Id
	r.env.DiskStalled = true
	if err := r.submit(choices("1-20000")).Err; err == nil || !strings.Contains(err.Error(), "64 combinations, and 1280000 more") {
		t.Fatalf("the largest array, after another job: %v", err)
	}
	r.call("ann", &tuttiv1.CancelRequest{Id: small})
	if err := r.submit(choices("1-20000")).Err; err != nil {
		t.Fatalf("the largest array by itself: %v", err)
	}
	if err := r.submit(choices("1")).Err; err == nil {
		t.Error("another job was taken while that was being made")
	}
	if err := r.submit(spec("a", "b")).Err; err != nil {
		t.Errorf("a workflow with no alternatives: %v", err)
	}
}

// Each task has 126 ways, of which each is a question, and then a part in a queue.
func TestTasksWithManyCombinationsAreAskedAboutAndRequeuedAFewAtATime(t *testing.T) {
	const tasks, ways = 300, 126
	r, s := newRig(t), choices(fmt.Sprint("1-", tasks))
	s.Held = false
	r.submit(s)
	if asks := len(r.drain()); asks == 0 || asks > maxAsking*waysInAStep+2*ways {
		t.Errorf("%d questions are out at once", asks)
	}
	for now := 1.0; r.pacer.asking > 0; now++ {
		r.until(now)
		for id := range r.polls {
			for _, group := range []int{a, b} {
				r.hear(group, &wire.ToParent{Body: &wire.ToParent_Quote{Quote: &wire.Quote{Id: id}}})
			}
		}
		r.drain()
	}
	r.failOver()
	r.drain()
	r.receive(a, &wire.ToParent{Body: &wire.ToParent_Inventory{Inventory: &wire.Inventory{}}})
	if watches := len(r.drain()); watches == 0 || watches > walkSlice*waysInAStep {
		t.Errorf("a new leader's first batch sent %d messages", watches)
	}
}
