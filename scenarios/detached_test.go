package scenarios

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/jobspec"
)

// A gatedArray waits for the held job "gate". Another, "other", is held too.
type gatedArray struct {
	*stage
	group string
	id    uint64
	tasks int
}

func newGatedArray(s *stage, group string, tasks int, runtime float64) gatedArray {
	line := job("array", "ann", runtime, on("a", 1))
	if group == parent {
		line = job("array", "ann", runtime, on("a", 1), on("b", 1))
	}
	s.send(0, held(job("gate", "ann", 1, on("a", 1))))
	s.send(0, held(job("other", "ann", 1, on("b", 1))))
	s.RunUntil(3)
	spec := line.Spec(s.Zero())
	spec.After, spec.Array = waitFor(0, s.Number("gate")).After.After, &tuttiv1.Array{Indices: fmt.Sprint("1-", tasks), Throttle: 1}
	return gatedArray{s, group, ask[*tuttiv1.SubmitResponse](s, group, &tuttiv1.SubmitRequest{Spec: spec}).Job.Id, tasks}
}

// fromLast returns the id of the task that is some places before the last.
func (a gatedArray) fromLast(places int) uint64 { return jobspec.TaskID(a.id, a.tasks-1-places) }

func (a gatedArray) setAfter(id uint64, name string) {
	ask[*tuttiv1.UpdateResponse](a.stage, a.group, waitFor(id, a.Number(name)))
}

func (a gatedArray) letGo(group, name string) {
	ask[*tuttiv1.UpdateResponse](a.stage, group, &tuttiv1.UpdateRequest{Id: a.Number(name), Held: new(false)})
}

// stateFromLast is pending for a workflow that waits, too.
func (a gatedArray) stateFromLast(places int) tuttiv1.State {
	state := ask[*tuttiv1.GetResponse](a.stage, a.group, &tuttiv1.GetRequest{Id: a.fromLast(places)}).Job.Summary.State
	if state == waiting {
		return pending
	}
	return state
}

// wantLast lets a minute pass, and wants those states of the last tasks, from the end.
func (a gatedArray) wantLast(states ...tuttiv1.State) {
	a.t.Helper()
	a.RunUntil(a.Now() + minute)
	for places, want := range states {
		if got := a.stateFromLast(places); got != want {
			a.t.Errorf("task %d is %v, want %v", a.tasks-places, got, want)
		}
	}
}

func eachGatedArray(t *testing.T, test func(gatedArray)) {
	for _, group := range []string{"a", parent} {
		for _, tasks := range []int{3, 1500} {
			t.Run(fmt.Sprint(tasks, " at ", group), func(t *testing.T) { test(newGatedArray(replicated(t), group, tasks, 10)) })
		}
	}
}

func TestTasksWithTheirOwnDependenciesOutliveTheirArrays(t *testing.T) {
	eachGatedArray(t, func(a gatedArray) {
		a.setAfter(a.fromLast(0), "other")
		a.setAfter(a.fromLast(1), "other")
		ask[*tuttiv1.CancelResponse](a.stage, "a", &tuttiv1.CancelRequest{Id: a.Number("gate")})
		a.wantLast(pending, pending, tuttiv1.State_STATE_CANCELLED)
		a.letGo("b", "other")
		a.RunUntil(a.Now() + 5)
		if first, second := a.stateFromLast(1), a.stateFromLast(0); first == second {
			a.t.Errorf("both are %v, under a throttle of one", first)
		}
		a.Inject(fault(trace.Kill, a.group, trace.AllReplicas, 2))
		a.wantLast(tuttiv1.State_STATE_COMPLETED, tuttiv1.State_STATE_COMPLETED, tuttiv1.State_STATE_CANCELLED)
	})
}

func TestAnArraysNewDependenciesAndItsCancelTakeEveryTask(t *testing.T) {
	eachGatedArray(t, func(a gatedArray) {
		a.send(a.Now(), job("busy", "bob", 30, on("a", 8)))
		a.letGo("b", "other")
		a.RunUntil(a.Now() + 5)
		a.setAfter(a.fromLast(0), "other")
		a.RunUntil(a.Now() + 5)
		a.setAfter(a.id, "gate")
		a.wantLast(pending)
		a.setAfter(a.fromLast(0), "gate")
		ask[*tuttiv1.CancelResponse](a.stage, a.group, &tuttiv1.CancelRequest{Id: a.id})
		a.wantLast(tuttiv1.State_STATE_CANCELLED, tuttiv1.State_STATE_CANCELLED)
	})
}

func TestACircleGoesThroughATasksOwnDependenciesAndNotItsArrays(t *testing.T) {
	a := newGatedArray(replicated(t), "a", 3, 1)
	c, gate := a.handOver(func(proto.Message) {}), a.Number("gate")
	a.setAfter(a.fromLast(0), "other")
	for _, circle := range []*tuttiv1.UpdateRequest{waitFor(a.Number("other"), a.id), waitFor(gate, a.fromLast(1))} {
		if _, err := c.Update(t.Context(), circle); err == nil || !strings.Contains(err.Error(), "cannot end before") {
			t.Errorf("%v gave %v", circle, err)
		}
	}
	if _, err := c.Update(t.Context(), waitFor(gate, a.fromLast(0))); err != nil {
		t.Error(err)
	}
}

// detachAndRestore reports a task that starts too soon, because its sibling left the array after a backup. The gate is a's.
func detachAndRestore(t *testing.T, group string) error {
	s := replicated(t)
	s.restore(group, 10, 30, 35)
	a := newGatedArray(s, group, 2, 60)
	a.letGo("b", "other")
	a.RunUntil(20)
	a.setAfter(a.fromLast(0), "other")
	a.RunUntil(60)
	ask[*tuttiv1.UpdateResponse](s, group, &tuttiv1.UpdateRequest{Id: a.fromLast(1), Held: new(false)})
	ask[*tuttiv1.UpdateResponse](s, group, &tuttiv1.UpdateRequest{Id: a.fromLast(0), Held: new(false)})
	a.setAfter(a.fromLast(0), "other")
	a.RunUntil(140)
	a.wantLast(tuttiv1.State_STATE_COMPLETED)
	return errorIf(a.stateFromLast(1) != pending, "the other task has run, though the job that it waits for is held")
}

func TestARestoredArrayKeepsWaitingThoughATaskHasLeftItSinceTheBackup(t *testing.T) {
	for _, group := range []string{parent, "a"} {
		t.Run(group, func(t *testing.T) {
			if err := detachAndRestore(t, group); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestARestoreCancelsNoTaskOfARunningArrayWhoseChainWasMended(t *testing.T) {
	s := replicated(t)
	s.restore("a", 10, 30, 35)
	a := newGatedArray(s, "a", 2, 40)
	a.setAfter(a.id, "other")
	a.RunUntil(20)
	none := &tuttiv1.UpdateRequest{Id: a.id, After: &tuttiv1.Dependencies{}}
	ask[*tuttiv1.UpdateResponse](s, "a", none)
	ask[*tuttiv1.CancelResponse](s, "b", &tuttiv1.CancelRequest{Id: s.Number("other")})
	a.RunUntil(45)
	ask[*tuttiv1.UpdateResponse](s, "a", &tuttiv1.UpdateRequest{Id: a.fromLast(1), Held: new(false)})
	a.wantLast(pending, pending)
	a.Inject(fault(trace.Kill, "a", trace.AllReplicas, 2))
	a.RunUntil(a.Now() + 15)
	ask[*tuttiv1.UpdateResponse](s, "a", &tuttiv1.UpdateRequest{Id: a.fromLast(0), Held: new(false)})
	a.wantLast(pending)
	ask[*tuttiv1.UpdateResponse](s, "a", none)
	a.RunUntil(a.Now() + minute)
	a.wantLast(tuttiv1.State_STATE_COMPLETED, tuttiv1.State_STATE_COMPLETED)
}
