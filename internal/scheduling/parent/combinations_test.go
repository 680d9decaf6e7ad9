package parent

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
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

func TestAWorkflowTakesNoMoreMemoryThanItCountsFor(t *testing.T) {
	inUse := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	plain := spec("a", "b")
	plain.Held, plain.Array = true, &tuttiv1.Array{Indices: "1-5000"}
	for _, s := range []*tuttiv1.JobSpec{choices("1-500"), plain} {
		r, before := newRig(t), inUse()
		response[*tuttiv1.SubmitResponse](r, r.submit(s))
		if takes := inUse() - before; takes > r.weights["ann"] {
			t.Errorf("%s tasks take %d bytes, and count for %d", s.Array.Indices, takes, r.weights["ann"])
		}
	}
}

// The stalled disk keeps most of the tasks from being made.
func TestOneUsersAlternativesCannotFillTheMemory(t *testing.T) {
	r := newRig(t)
	r.env.DiskStalled = true
	if err := r.submit(choices("1-20000")).Err; err == nil || !strings.Contains(err.Error(), "limit of 2000 MB") {
		t.Fatalf("an array of 5 GB: %v", err)
	}
	if err := r.submit(choices("1-5000")).Err; err != nil {
		t.Fatalf("a quarter of that: %v", err)
	}
	if err := r.submit(choices("1-5000")).Err; err == nil {
		t.Error("a second quarter was taken while the first was being made")
	}
}

func TestAWaitingWorkflowsScriptsStayOnDisk(t *testing.T) {
	r, s, text := newRig(t), spec("a", "b"), strings.Repeat("#", 1_000_000)
	s.Held, s.Pieces[0].Script, s.Pieces[1].Script = true, &tuttiv1.Script{Text: text, Dir: "/"}, &tuttiv1.Script{Text: text[1:], Dir: "/"}
	if err := r.submit(s).Err; err != nil || proto.Size(r.live[first].asked) > 1000 {
		t.Fatalf("they are in memory, or: %v", err)
	}
	if pieces := r.job().Spec.Pieces; pieces[0].Script.Text != text || pieces[1].Script.Text != text[1:] {
		t.Error("its scripts have changed")
	}
	if r.failOver(); r.weights["ann"] < 2*len(text) {
		t.Errorf("it counts for %d bytes, though its clusters will have its scripts whole", r.weights["ann"])
	}
}

// An array keeps its scripts in memory.
func TestOneUsersScriptsCannotFillTheMemory(t *testing.T) {
	r, text, taken := newRig(t), strings.Repeat("#", 1_000_000), 0
	submit := func() error {
		s := spec("a", "b")
		s.Held, s.Pieces[0].Script, s.Pieces[1].Script = true, &tuttiv1.Script{Text: text, Dir: "/"}, &tuttiv1.Script{Text: text, Dir: "/"}
		s.Array = &tuttiv1.Array{Indices: "0"}
		return r.submit(s).Err
	}
	// All but 20 MB is taken as used, which spares the test that memory.
	r.weights["ann"] = r.site.Policy.MaxMemory("ann") - 20_000_000
	for taken < 20 && submit() == nil {
		taken++
	}
	if r.call("ann", &tuttiv1.CancelRequest{Id: first}); taken != 9 || submit() != nil || submit() == nil {
		t.Errorf("%d were taken, or a cancel did not make room for just one", taken)
	}
}

// Each task has 126 ways, of which each is a question, and then a part in a queue.
func TestTasksWithManyCombinationsAreAskedAboutAndRequeuedAFewAtATime(t *testing.T) {
	const tasks, ways = 300, 126
	r, s := newRig(t), choices(fmt.Sprint("1-", tasks))
	s.Held = false
	r.submit(s)
	if asks := len(r.drain()); asks == 0 || asks > maxAsking*waysInAStep+2*ways+2*tasks {
		t.Errorf("%d questions are out at once", asks)
	}
	for now := 1.0; r.agreeing.pacer.asking > 0; now++ {
		r.until(now)
		for id := range r.agreeing.polls {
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
