package child

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/coretest"
)

// stalledChange leaves a change with most of its rows still to be written.
func (r *rig) stalledChange(user string, request *tuttiv1.ChangeRequest) {
	r.host.DiskStalled = true
	r.Serve(&core.Call{User: user, Admin: user == "admin", Request: request, Done: func(func() proto.Message, error) {}})
	r.until(r.Child.env.Now().Sub(zero).Seconds() + 1)
}

// The wide job could start only once the first of the named jobs has stopped, and the short one at once.
func TestACancelStopsItsRunningJobsBeforeAnyPass(t *testing.T) {
	r := newRig(t)
	ids := []uint64{r.submit(spec("ann", 8, 6000, 6000))}
	ids = append(ids, r.queueOf(3000, false)...)
	high := spec("bob", 16, 600, 600)
	high.Priority = 5
	wide := r.submit(high)
	long := r.submit(spec("cat", 8, 9000, 9000))
	r.stalledChange("ann", &tuttiv1.ChangeRequest{Ids: ids, Cancel: true})
	if !r.jobs.get(long).queued() || r.jobs.get(ids[0]) != nil && r.jobs.get(ids[0]).row.State != tuttiv1.State_STATE_CANCELLED {
		t.Fatalf("the lower job is %v, and the first that was named is %v", r.summary(long), r.summary(ids[0]))
	}
	r.host.DiskStalled = false
	r.until(5)
	if got := r.summary(wide); got.State != tuttiv1.State_STATE_RUNNING {
		t.Errorf("the wide job is %v", got)
	}
}

// The first of the named jobs would be the last to have its turn.
func TestACancelLetsInWhatAwaitsItsJobsBeforeAnyPass(t *testing.T) {
	r := newRig(t)
	r.submit(spec("dee", 8, 6000, 6000))
	ids := r.queueOf(3000, false)
	cleaner := after(spec("ann", 8, 9000, 9000), ids[0])
	cleaner.After[0].Kind, cleaner.Priority = tuttiv1.Dependency_KIND_AFTER_ANY, 5
	high := r.submit(cleaner)
	low := r.submit(spec("dee", 8, 9000, 9000))
	r.stalledChange("ann", &tuttiv1.ChangeRequest{Ids: ids, Cancel: true})
	r.slowly(1, 3, func() {})
	if got := r.summary(high); got.State != tuttiv1.State_STATE_RUNNING {
		t.Errorf("the higher job is %v, and the lower is %v", got, r.summary(low))
	}
}

func TestAHoldOfSomeTasksGivesTheirSeatsToTheRestBeforeAnyPass(t *testing.T) {
	r := newRig(t)
	r.submit(spec("dee", 8, 6000, 6000))
	array := spec("ann", 16, 600, 600)
	array.Array, array.Priority = &tuttiv1.Array{Indices: "1-3000", Throttle: 1}, 5
	first, hold := r.submit(array), &tuttiv1.ChangeRequest{Held: new(true)}
	for i := range uint64(2999) {
		hold.Ids = append(hold.Ids, first+(i+1)*core.MaxGroups)
	}
	long := r.submit(spec("cat", 8, 9000, 9000))
	r.host.DiskStalled = true
	coretest.Call(r.Child, "ann", hold)
	r.slowly(0, 5, func() {})
	if !r.jobs.get(long).queued() || !r.jobs.get(first+3000*core.MaxGroups).queued() {
		t.Errorf("the lower job is %v, and the last task is %v", r.summary(long), r.summary(first+3000*core.MaxGroups))
	}
}

func TestAnotherUsersChangeAndArrayDoNotWaitForALongChange(t *testing.T) {
	r := newRig(t)
	arrayOf := func(user, indices string) *tuttiv1.JobSpec {
		s := spec(user, 16, 600, 600)
		s.Array, s.Held = &tuttiv1.Array{Indices: indices}, true
		return s
	}
	anns, bobs := r.submit(arrayOf("ann", "1-20000")), r.submit(arrayOf("bob", "1-300"))
	r.stalledChange("ann", &tuttiv1.ChangeRequest{Ids: []uint64{anns}, Cancel: true})
	r.stalledChange("bob", &tuttiv1.ChangeRequest{Ids: []uint64{bobs}, Cancel: true})
	coretest.Call(r.Child, "cat", &tuttiv1.SubmitRequest{Spec: arrayOf("cat", "1-300")})
	r.slowly(2, 3, func() {})
	if ann, bob, cat := len(r.jobs.of("ann")), len(r.jobs.of("bob")), len(r.jobs.of("cat")); ann == 0 || bob != 0 || cat != 300 {
		t.Errorf("ann has %d tasks, bob %d and cat %d", ann, bob, cat)
	}
}

// The new leader finds the first jobs in its queue, of which only the very first was there before the release.
func TestANewLeaderGoesOnWithAReleaseAside(t *testing.T) {
	r := newRig(t)
	r.submit(spec("dee", 8, 6000, 6000))
	ids := append(r.queueOf(1, false), r.queueOf(20_000, true)...)
	r.stalledChange("admin", &tuttiv1.ChangeRequest{Ids: ids, Held: new(false)})
	r.host.SaveOnce()
	r.lead(r.site)
	r.slowly(1, 2, func() {})
	r.host.DiskStalled = true
	coretest.Call(r.Child, "bob", &tuttiv1.SubmitRequest{Spec: spec("bob", 1, 60, 60)})
	r.until(2.1)
	if queued := r.planner.Tree.Len(); queued != 1 || !r.jobs.get(ids[0]).queued() || r.jobs.of("bob")[0].queued() {
		t.Errorf("%d jobs are in the queue, and the other user's is %v", queued, r.jobs.of("bob")[0].row.State)
	}
	r.host.DiskStalled = false
	r.host.SaveOnce()
	if r.until(5); r.planner.Tree.Len() != len(ids) {
		t.Errorf("%d jobs are in the queue in the end", r.planner.Tree.Len())
	}
}

// The large array's last tasks are cancelled at once, since others wait for them. So it has ended before all have been looked at.
func TestACancelGoesOnPastAnArrayThatEndsBetweenTwoSlices(t *testing.T) {
	r := newRig(t)
	arrayOf := func(indices string) *tuttiv1.JobSpec {
		s := spec("ann", 16, 600, 600)
		s.Array, s.Held = &tuttiv1.Array{Indices: indices}, true
		return s
	}
	small, large := r.submit(arrayOf("1-10")), r.submit(arrayOf("1-3000"))
	r.until(1)
	most := &tuttiv1.ChangeRequest{Cancel: true}
	for i := range uint64(2996) {
		most.Ids = append(most.Ids, large+(i+1)*core.MaxGroups)
	}
	coretest.Call(r.Child, "ann", most)
	r.until(2)
	dependent := after(arrayOf("2997-3000"), large)
	dependent.After[0].Kind, dependent.After[0].Indices = tuttiv1.Dependency_KIND_AFTER_CORR, "1-3000"
	r.submit(dependent)
	r.until(3)
	coretest.Call(r.Child, "ann", &tuttiv1.ChangeRequest{Ids: []uint64{small, large}, Cancel: true})
	if r.until(5); len(r.jobs.of("ann")) != 0 {
		t.Errorf("%d jobs are left", len(r.jobs.of("ann")))
	}
}
