package child

import (
	"slices"
	"testing"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/coretest"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/lobby"
)

// queueOf submits jobs that each need the cluster.
func (r *rig) queueOf(count int, held bool) (ids []uint64) {
	for range count {
		s := spec("ann", 16, 600, 600)
		s.Held = held
		ids = append(ids, r.submit(s))
	}
	return ids
}

func TestANewLeaderFinishesACancelAndStartsNoneOfItsJobs(t *testing.T) {
	r := newRig(t)
	ids := r.queueOf(3000, true)
	ids = append(ids, r.queueOf(1, false)...)
	call[*tuttiv1.ChangeResponse](r, &tuttiv1.ChangeRequest{Ids: ids, Held: new(false)})
	r.until(2)
	request := &tuttiv1.ChangeRequest{Ids: append(ids, 9_999_001), Cancel: true, Key: "k", Describe: true}
	r.host.DiskStalled = true
	coretest.Call(r.Child, "admin", request)
	r.until(5)
	if left := r.jobs.count; left < 1000 || left > 2900 {
		t.Fatalf("%d jobs are left behind a stalled disk", left)
	}
	r.host.DiskStalled = false
	r.lead(r.site)
	r.until(6)
	if r.jobs.count != 0 {
		t.Errorf("%d jobs are left", r.jobs.count)
	}
	again := call[*tuttiv1.ChangeResponse](r, request)
	if len(again.Jobs) != 3001 || len(again.Refusals) != 1 || again.Refusals[0].Code != "not_found" {
		t.Fatalf("a retry got %d jobs, and %v", len(again.Jobs), again.Refusals)
	}
	if i := slices.IndexFunc(again.Jobs[:3000], func(job *tuttiv1.Summary) bool { return job.Start != 0 }); i >= 0 {
		t.Errorf("it started %v", again.Jobs[i])
	}
}

func TestAReleaseOfThousandsStartsTheHighest(t *testing.T) {
	r := newRig(t)
	high := spec("ann", 16, 600, 600)
	high.Held, high.Priority, high.Array = true, 5, &tuttiv1.Array{Indices: "1-1000"}
	ids := append(r.queueOf(2000, true), r.submit(high))
	call[*tuttiv1.ChangeResponse](r, &tuttiv1.ChangeRequest{Ids: ids, Held: new(false)})
	r.want(ids[2000]+core.MaxGroups, "running", 0)
}

func TestARetriedChangeIsMadeOnceAndKeepsItsRefusals(t *testing.T) {
	r := newRig(t)
	ids := r.queueOf(2, false)
	hold := &tuttiv1.ChangeRequest{Ids: ids, Held: new(true), Key: "k"}
	call[*tuttiv1.ChangeResponse](r, hold)
	call[*tuttiv1.UpdateResponse](r, &tuttiv1.UpdateRequest{Id: ids[1], Held: new(false)})
	r.lead(r.site)
	if again := call[*tuttiv1.ChangeResponse](r, hold); len(again.Refusals) != 1 || again.Refusals[0].Id != ids[0] || !r.jobs.get(ids[1]).queued() {
		t.Errorf("the retry got %v, and left the job %v", again, r.summary(ids[1]))
	}
}

func TestNobodyCanKeepAnothersJobFromStarting(t *testing.T) {
	r := newRig(t)
	r.submit(spec("ann", 16, 3, 2))
	id := r.queueOf(1, false)[0]
	request := &tuttiv1.ChangeRequest{Ids: []uint64{id}, Cancel: true, Key: "k", Step: tuttiv1.ChangeRequest_STEP_PREPARE}
	r.Serve(&core.Call{User: "bob", Request: request, Done: func(func() proto.Message, error) {}})
	r.until(4)
	r.want(id, "running", 2)
}

func TestAStreamOfLargeChangesLetsOtherJobsStart(t *testing.T) {
	r := newRig(t)
	ids := r.queueOf(600, true)
	for priority := range int32(100) {
		coretest.Call(r.Child, "admin", &tuttiv1.ChangeRequest{Ids: ids, Priority: &priority})
	}
	r.want(r.submit(spec("bob", 1, 60, 60)), "running", 0)
	if r.summary(ids[0]).Priority == 99 {
		t.Error("it waited for them all")
	}
}

func TestAParentThatFallsSilentMidwayStopsStartsOnlyBriefly(t *testing.T) {
	r := newRig(t)
	r.tell(&wire.ToChild{Body: &wire.ToChild_JobNews{JobNews: &wire.JobNews{Midway: new(true)}}})
	coretest.Call(r.Child, "ann", &tuttiv1.SubmitRequest{Spec: spec("ann", 1, 60, 60)})
	r.until(3)
	r.want(1001, "running", lobby.MidwayLife.Seconds())
}

func TestASenselessChangeIsRefusedWhole(t *testing.T) {
	r := newRig(t)
	for _, request := range []*tuttiv1.ChangeRequest{
		{}, {Cancel: true, Held: new(true)}, {Held: new(true), OnlyQueued: true}, {Cancel: true, Step: 1}, {Cancel: true, Step: 9, Key: "k"},
	} {
		if answer := coretest.Call(r.Child, "ann", request); connect.CodeOf(answer.Err) != connect.CodeInvalidArgument {
			t.Errorf("%v got %v", request, answer.Err)
		}
	}
}
