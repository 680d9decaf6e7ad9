package child

import (
	"slices"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/coretest"
)

func TestALongListingYieldsAndMissesNoJob(t *testing.T) {
	r := newRig(t)
	var ids []uint64
	for range 2*listSlice + 1 {
		coretest.Call(r.Child, "ann", &tuttiv1.SubmitRequest{Spec: spec("ann", 1, 100, 100)})
		ids = append(ids, host{r.Child}.LastID())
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

func TestAJobMayLeaveTheQueueWhileAListingWaits(t *testing.T) {
	r := newRig(t)
	for range smallQueue + 1 {
		late := spec("bo", 16, 100, 100)
		late.Begin = core.Time(at(1e6)).Seconds()
		coretest.Call(r.Child, "bo", &tuttiv1.SubmitRequest{Spec: late})
	}
	call[*tuttiv1.ListResponse](r, &tuttiv1.ListRequest{})
	r.until(0.2)
	r.orderUnheard()
	// This job is in no forecast, so it would get a rough estimate.
	submitted := coretest.Call(r.Child, "u", &tuttiv1.SubmitRequest{Spec: spec("u", 16, 100, 100)})
	r.host.Settle(r.Child)
	listed := coretest.Call(r.Child, "u", &tuttiv1.ListRequest{User: "u"})
	coretest.Call(r.Child, "u", &tuttiv1.CancelRequest{Id: submitted.Response.(*tuttiv1.SubmitResponse).Job.Id})
	r.estimator.period = time.Hour
	r.until(1 + launchPatience.Seconds())
	if got, _ := listed.Response.(*tuttiv1.ListResponse); len(got.GetJobs()) != 2 || got.Jobs[1].Start != 0 {
		t.Errorf("got %v, %v", got, listed.Err)
	}
}
