package child

import (
	"slices"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
)

func TestAClusterWhoseDataHasGoneBackSaysSoAndUsesNoIDAgain(t *testing.T) {
	r := newRig(t)
	first := r.submit(spec("u", 1, 60, 60))
	for _, heard := range []uint64{first, first + 5000} {
		r.tell(&wire.ToChild{Body: &wire.ToChild_JobNews{JobNews: &wire.JobNews{Heard: heard}}})
		r.lead(r.site)
		const want = "its data has gone back: it has lost its jobs from 2001 to at least 6001, and earlier ones may run again"
		if got := call[*tuttiv1.StatusResponse](r, &tuttiv1.StatusRequest{}).Warnings; slices.Contains(got, want) != (heard > first) {
			t.Errorf("the parent remembers %d, and the warnings are %q", heard, got)
		}
	}
	if r.until(1); r.submit(spec("u", 1, 60, 60)) <= first+5000 {
		t.Error("an id is used again")
	}
}
