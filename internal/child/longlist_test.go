package child

import (
	"slices"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/coretest"
)

func TestALongListingYieldsAndMissesNoJob(t *testing.T) {
	r := newRig(t)
	var ids []uint64
	for range 2*listSlice + 1 {
		ids = append(ids, r.submitJob(spec("ann", 1, 100, 100)).Id)
	}
	r.until(1)
	answer := coretest.Call(r.Child, "ann", &tuttiv1.ListRequest{User: "ann", SkipEstimates: true})
	if answer.Done {
		t.Fatal("the listing took one batch")
	}
	// Each removal moves one of the user's last jobs, which have not been seen, forward.
	seen, unseen := ids[100], ids[listSlice+100]
	for _, id := range []uint64{seen, unseen} {
		coretest.Call(r.Child, "ann", &tuttiv1.CancelRequest{Id: id})
	}
	r.settle()
	var got []uint64
	for _, job := range answer.Response.(*tuttiv1.ListResponse).Jobs {
		got = append(got, job.Id)
	}
	if want := slices.DeleteFunc(ids, func(id uint64) bool { return id == unseen }); !slices.Equal(got, want) {
		t.Errorf("it listed %d jobs, which are not the %d that were queued", len(got), len(want))
	}
}
