package child

import (
	"fmt"
	"testing"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/coretest"
	"tutti/internal/scheduling/jobspec"
)

func (r *rig) summary(id uint64) *tuttiv1.Summary {
	r.Helper()
	return call[*tuttiv1.GetResponse](r, &tuttiv1.GetRequest{Id: id}).Job.Summary
}

func (r *rig) wantCause(id uint64, cause tuttiv1.Cause) {
	r.Helper()
	if got := r.summary(id); got.Cause != cause || got.Start != 0 {
		r.Fatalf("want %v and no start, got %v", cause, got)
	}
}

// wantCode makes a call as a user. Code 0 stands for success.
func (r *rig) wantCode(code connect.Code, user string, request proto.Message) {
	r.Helper()
	answer := coretest.Call(r.Child, user, request)
	if r.settle(); !answer.Done || (answer.Err == nil) != (code == 0) || code != 0 && connect.CodeOf(answer.Err) != code {
		r.Fatalf("%s: %v gave %v, want %v", user, request, answer.Err, code)
	}
}

func held(id uint64, held bool) *tuttiv1.UpdateRequest {
	return &tuttiv1.UpdateRequest{Id: id, Held: &held}
}

func after(s *tuttiv1.JobSpec, id uint64) *tuttiv1.JobSpec {
	s.After = append(s.After, &tuttiv1.Dependency{Kind: tuttiv1.Dependency_KIND_AFTER_OK, Job: id})
	return s
}

func TestOnlyAnAdminUndoesAnAdminsHold(t *testing.T) {
	r := newRig(t)
	running, id := r.submit(spec("ann", 16, 100, 100)), r.submit(spec("ann", 16, 100, 100))
	r.wantCode(connect.CodeFailedPrecondition, "ann", held(running, true))
	r.wantCode(connect.CodeNotFound, "ann", held(id+1000, true))
	r.wantCode(connect.CodePermissionDenied, "bob", held(id, true))
	r.wantCode(connect.CodePermissionDenied, "ann", &tuttiv1.UpdateRequest{Id: id, Priority: new(int32(1))})
	r.wantCode(0, "ann", held(id, true))
	r.wantCause(id, tuttiv1.Cause_CAUSE_HELD)
	r.wantCode(0, "admin", held(id, true))
	r.wantCode(0, "ann", held(id, true))
	r.lead(r.site)
	r.wantCode(connect.CodePermissionDenied, "ann", held(id, false))
	r.wantCause(id, tuttiv1.Cause_CAUSE_HELD_BY_ADMIN)
	r.wantCode(0, "admin", held(id, false))
	r.want(id, "pending", 105)
}

func TestHeldJobLeavesThePlanAndReturnsToItsPlace(t *testing.T) {
	r := newRig(t)
	r.submit(spec("busy", 16, 95, 95))
	first, second := r.submit(spec("ann", 16, 95, 95)), r.submit(spec("ann", 16, 95, 95))
	r.wantCode(0, "ann", held(first, true))
	r.want(second, "pending", 100)
	r.wantCode(0, "ann", held(first, false))
	r.want(second, "pending", 200)
	r.wantCode(0, "admin", &tuttiv1.UpdateRequest{Id: second, Priority: new(int32(1))})
	r.lead(r.site)
	r.want(second, "pending", 100)
	r.want(first, "pending", 200)
}

func TestArrayIsMadeOnceAndThrottled(t *testing.T) {
	r := newRig(t)
	s := spec("ann", 1, 100, 10)
	s.Key, s.Array = "k", &tuttiv1.Array{Indices: "2-10:2", Throttle: 2}
	id := r.submit(proto.CloneOf(s))
	task := func(place int) uint64 { return jobspec.TaskID(id, place) }
	r.wantCode(0, "ann", held(task(2), true))
	r.lead(r.site)
	if again := r.submit(proto.CloneOf(s)); again != id || r.jobs.count != 5 {
		t.Fatalf("a repeat gave array %d, and there are %d jobs", again, r.jobs.count)
	}
	s.Array.Indices = "1-5"
	r.wantCode(connect.CodeInvalidArgument, "ann", &tuttiv1.SubmitRequest{Spec: s})
	r.wantCause(task(3), tuttiv1.Cause_CAUSE_THROTTLE)
	r.until(15)
	r.want(task(3), "running", 10)
	r.wantCode(0, "ann", held(id, false))
	r.wantCause(task(2), tuttiv1.Cause_CAUSE_THROTTLE)
	r.wantCode(connect.CodePermissionDenied, "bob", &tuttiv1.CancelRequest{Id: id})
	r.until(25)
	r.want(task(2), "running", 20)
	r.want(id, "running", 0)
	r.until(35)
	r.want(id, "completed", 0)
	jobs := call[*tuttiv1.ListResponse](r, &tuttiv1.ListRequest{Ids: []uint64{id, task(1)}}).Jobs
	if len(jobs) != 5 || jobs[4].ArrayId != id || jobs[4].ArrayIndex != 10 {
		t.Errorf("the array is listed as %v", jobs)
	}
}

func TestJobCannotDependOnOneThatIsYetToCome(t *testing.T) {
	r := newRig(t)
	next := r.submit(spec("ann", 1, 10, 10)) + 1000
	for _, id := range []uint64{0, 1, next, 1002} {
		r.wantCode(connect.CodeInvalidArgument, "ann", &tuttiv1.SubmitRequest{Spec: after(spec("ann", 1, 10, 10), id)})
	}
}

func TestLongChainFallsAcrossAChangeOfLeader(t *testing.T) {
	r := newRig(t)
	first := r.submit(spec("ann", 1, 10, 20))
	last := first
	for range 10_000 {
		last = r.submit(after(spec("ann", 1, 10, 10), last))
	}
	r.wantCause(last, tuttiv1.Cause_CAUSE_DEPENDENCY)
	r.until(10.002)
	if left := r.jobs.count; left == 0 || left >= 10_000 {
		t.Fatalf("%d jobs are left, and the chain should be part of the way down", left)
	}
	r.lead(r.site)
	r.until(11)
	if got := r.summary(last); got.State != tuttiv1.State_STATE_CANCELLED || r.jobs.count != 0 {
		t.Errorf("%d jobs are left, and the last is %v", r.jobs.count, got)
	}
}

func TestARetriedChangeUndoesNothingAndIsNotRefused(t *testing.T) {
	r := newRig(t)
	busy, id := r.submit(spec("ann", 16, 100, 100)), r.submit(spec("ann", 1, 100, 100))
	hold, drain, window := held(id, true), &tuttiv1.DrainRequest{Nodes: "a01"}, maintenance("w", "a02", 500, 600)
	hold.Key, drain.Key, window.Key = "k", "k", "k"
	retry := func() {
		t.Helper()
		r.wantCode(0, "ann", hold)
		r.wantCode(0, "admin", drain)
		r.wantCode(0, "admin", window)
	}
	retry()
	r.wantCause(id, tuttiv1.Cause_CAUSE_HELD)
	r.wantNodes("a01 busy drained by admin", "a[02-12] busy", "a[13-16] busy")
	r.wantCode(0, "admin", held(id, false))
	r.drain("a01", "")
	r.wantCode(0, "admin", &tuttiv1.MaintainRequest{Window: window.Window, Remove: true})
	r.lead(r.site)
	retry()
	r.wantCode(0, "ann", &tuttiv1.CancelRequest{Id: busy})
	r.want(id, "running", 0)
	if retry(); r.fleet.AnyDrained() || len(r.windows) > 0 {
		t.Error("a retry drained the node or booked the window again")
	}
	r.wantCode(connect.CodePermissionDenied, "bob", hold)
	hold.Id += 1000
	r.wantCode(connect.CodeNotFound, "ann", hold)
}

func TestAPlanGivesNoStartThatTheLobbyWouldForbid(t *testing.T) {
	r := newRig(t)
	completed, failed, running := r.submit(spec("ann", 1, 10, 1)), r.submit(spec("ann", 1, 1, 10)), r.submit(spec("ann", 1, 100, 100))
	r.until(20)
	job := func() *tuttiv1.JobSpec { return spec("ann", 1, 10, 10) }
	onHold, array := job(), job()
	onHold.Held, array.Array = true, &tuttiv1.Array{Indices: "1-100"}
	for s, want := range map[*tuttiv1.JobSpec]string{
		after(job(), completed):              "there is room now",
		array:                                "there is room now",
		onHold:                               "it is held",
		after(job(), running):                "it waits for afterok:3001",
		after(after(job(), running), failed): "it would be cancelled: it needed afterok:2001, and that job ended as timeout",
	} {
		got := call[*tuttiv1.PlanResponse](r, &tuttiv1.PlanRequest{Spec: s})
		if starts := want == "there is room now"; got.Reason != want || starts != (got.Start != 0) || starts != (got.Cause == 0) {
			t.Errorf("got %v, want %q", got, want)
		}
	}
	r.wantCode(connect.CodeInvalidArgument, "ann", &tuttiv1.PlanRequest{Spec: after(job(), running+1000)})
}

func TestNoDependencyIsMetByAnIDThatARestoreSkipped(t *testing.T) {
	r := newRig(t)
	r.state.Jobs += 10
	s := after(spec("ann", 1, 10, 10), 5001)
	s.After[0].Kind = tuttiv1.Dependency_KIND_AFTER_NOT_OK
	r.want(r.submit(s), "cancelled", -zero.Seconds())
}

func TestOneEndLetsInItsDependentsOverSeveralBatches(t *testing.T) {
	r := newRig(t)
	first := r.submit(spec("ann", 16, 10, 10))
	const arrays, tasks = 3, 2000
	for range arrays {
		s := after(spec("ann", 16, 100, 100), first)
		s.Array = &tuttiv1.Array{Indices: fmt.Sprint("1-", tasks)}
		r.submit(s)
	}
	r.until(10)
	if got := r.planner.Tree.Len() + r.occupancy.jobs; got != tasks {
		t.Errorf("%d tasks were let in at once, want one array's", got)
	}
	late := r.submit(after(spec("ann", 16, 100, 100), first))
	r.until(11)
	if got := r.planner.Tree.Len() + r.occupancy.jobs; got != arrays*tasks+1 || r.summary(late).Start == 0 {
		t.Errorf("only %d jobs were let in", got)
	}
}

func TestEndsThatComeTogetherAreCrossedOffTogether(t *testing.T) {
	r, s := newRig(t), spec("ann", 1, 10, 10)
	s.Held, s.Array = true, &tuttiv1.Array{Indices: fmt.Sprint("1-", jobspec.MaxAfter)}
	array, barrier := r.submit(s), spec("ann", 1, 10, 10)
	for place := range jobspec.MaxAfter {
		barrier.After = append(barrier.After, &tuttiv1.Dependency{Kind: tuttiv1.Dependency_KIND_AFTER_ANY, Job: jobspec.TaskID(array, place)})
	}
	var last uint64
	for range 10 {
		last = r.submit(proto.CloneOf(barrier))
	}
	r.wantCode(0, "ann", &tuttiv1.CancelRequest{Id: array})
	// The tasks end in four slices. One at a time, they would take over 600 pauses of 1 ms.
	r.until(0.004)
	if got := r.summary(last); got.State != tuttiv1.State_STATE_RUNNING {
		t.Errorf("the last is %v", got)
	}
}

func TestNoLowerJobPassesDependentsWhileTheyAreLetIn(t *testing.T) {
	high := func(prep uint64, indices string, nodes int32, priority int32) *tuttiv1.JobSpec {
		s := after(spec("ann", nodes, 60, 60), prep)
		if s.Priority = priority; indices != "" {
			s.Array = &tuttiv1.Array{Indices: indices}
		}
		return s
	}
	for name, submit := range map[string]func(r *rig, prep uint64) (first uint64){
		"a large array": func(r *rig, prep uint64) uint64 { return jobspec.TaskID(r.submit(high(prep, "1-257", 16, 5)), 0) },
		"a large array after a lower one": func(r *rig, prep uint64) uint64 {
			r.submit(high(prep, "1-2000", 16, 1))
			return jobspec.TaskID(r.submit(high(prep, "1-257", 16, 5)), 0)
		},
		"the last of many jobs": func(r *rig, prep uint64) uint64 {
			for range 1100 {
				r.submit(high(prep, "", 16, 1))
			}
			return r.submit(high(prep, "", 16, 5))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			first := submit(r, r.submit(spec("ann", 16, 10, 3)))
			r.submit(spec("bob", 16, 86400, 86400))
			r.until(3.1)
			if got := r.summary(first); got.State != tuttiv1.State_STATE_RUNNING {
				t.Errorf("the highest is %v", got)
			}
		})
	}
}

// The stalled disk keeps the first array, and so the second, from being let in.
func TestDependentsThatAreSlowToBeLetInAreNotPassed(t *testing.T) {
	r := newRig(t)
	prep := r.submit(spec("ann", 16, 10, 3))
	var tasks []uint64
	for priority := range int32(2) {
		array := after(spec("ann", 16, 60, 60), prep)
		array.Array, array.Priority = &tuttiv1.Array{Indices: "1-2000"}, priority
		tasks = append(tasks, jobspec.TaskID(r.submit(array), 0))
	}
	r.host.DiskStalled = true
	r.until(5)
	r.host.DiskStalled = false
	r.until(6)
	if low, high := r.summary(tasks[0]), r.summary(tasks[1]); high.State != tuttiv1.State_STATE_RUNNING {
		t.Errorf("the higher array is %v, and the lower %v", high.State, low.State)
	}
}
