package child

import (
	"errors"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/coretest"
	"tutti/internal/contract/knownbug"
)

// slowly lets time pass with a disk that saves ten times a second, and calls each before every save.
func (r *rig) slowly(from, until int, each func()) {
	r.host.DiskStalled = true
	for tenth := 10 * from; tenth < 10*until; tenth++ {
		r.until(float64(tenth) / 10)
		each()
		r.host.SaveOnce()
	}
}

// Each array is let in before the one before it has all joined the queue.
func TestAStreamOfDependentArraysLetsOtherJobsStart(t *testing.T) {
	r := newRig(t)
	later := spec("bob", 1, 60, 60)
	later.Begin, later.Priority = zero.Seconds()+1, 5
	id := r.submit(later)
	gates := r.queueOf(60, true)
	r.slowly(0, 6, func() {
		array := after(spec("ann", 16, 60, 60), gates[0])
		array.After[0].Kind, array.Array, array.Held = tuttiv1.Dependency_KIND_AFTER_ANY, &tuttiv1.Array{Indices: "1-800"}, true
		coretest.Call(r.Child, "ann", &tuttiv1.SubmitRequest{Spec: array})
		coretest.Call(r.Child, "ann", &tuttiv1.CancelRequest{Id: gates[0]})
		gates = gates[1:]
	})
	if r.jobs.get(id).queued() {
		t.Error("the other job has waited for 5 s on an idle cluster")
	}
}

func TestOneUsersLargeChangesDoNotKeepAnothersWaiting(t *testing.T) {
	r := newRig(t)
	ids := r.queueOf(600, true)
	for range 200 {
		coretest.Call(r.Child, "ann", &tuttiv1.ChangeRequest{Ids: ids, Held: new(true)})
	}
	coretest.Call(r.Child, "admin", &tuttiv1.ChangeRequest{Ids: ids, Cancel: true})
	if r.until(1); r.jobs.count != 0 {
		t.Errorf("the admin's cancel has left %d jobs", r.jobs.count)
	}
}

// Each end rewrites every dependent, which takes many batches, and lets none in.
func TestEndsThatLetNobodyInStopNoPass(t *testing.T) {
	r := newRig(t)
	gates := r.queueOf(100, true)
	for range 2000 {
		s := spec("ann", 1, 60, 60)
		for _, gate := range gates {
			s.After = append(s.After, &tuttiv1.Dependency{Kind: tuttiv1.Dependency_KIND_AFTER_ANY, Job: gate})
		}
		r.submit(s)
	}
	coretest.Call(r.Child, "ann", &tuttiv1.CancelRequest{Id: gates[0]})
	r.want(r.submit(spec("bob", 1, 60, 60)), "running", 0)
}

// The slices come slowly, and the tasks are not even in the queue.
func TestKnownALargeChangeOfLimitsDelaysOtherStarts(t *testing.T) {
	r := newRig(t)
	array := spec("ann", 16, 600, 600)
	array.Array, array.Held = &tuttiv1.Array{Indices: "1-20000"}, true
	r.stalledChange("ann", &tuttiv1.ChangeRequest{Ids: []uint64{r.submit(array)}, Limit: new(60.0)})
	coretest.Call(r.Child, "bob", &tuttiv1.SubmitRequest{Spec: spec("bob", 1, 60, 60)})
	r.slowly(1, 2, func() {})
	var err error
	if r.jobs.of("bob")[0].queued() {
		err = errors.New("another user's job has waited for a second on an idle cluster")
	}
	knownbug.Expect(t, "E44", err)
}
