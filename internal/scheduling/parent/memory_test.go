package parent

import (
	"fmt"
	"strings"
	"testing"

	"tutti/api/tuttiv1"
)

func TestAnEnsemblesScriptCountsForEachTaskThatMayBeHeld(t *testing.T) {
	for throttle, want := range map[int32]int{0: 3, 8: 11} {
		r, taken := newRig(t), 0
		r.site.Policy.MachineMemory = 8 * 100e6
		for range 20 {
			s := spec("a", "b")
			s.Held, s.Array = true, &tuttiv1.Array{Indices: "1-32", Throttle: throttle}
			s.Pieces[0].Script, s.Pieces[1].Script = &tuttiv1.Script{Text: strings.Repeat("#", 1e6), Dir: "/"}, &tuttiv1.Script{Text: "#", Dir: "/"}
			if r.submit(s).Err == nil {
				taken++
			}
		}
		if taken != want {
			t.Errorf("with a throttle of %d, %d fitted into 100 MB", throttle, taken)
		}
	}
}

func TestManyUsersTogetherCannotFillTheMemory(t *testing.T) {
	const machine = 16_000_000
	r := newRig(t)
	r.site.Policy.MachineMemory = machine
	submit := func(user string, array *tuttiv1.Array) error {
		s := spec("a", "b")
		s.User, s.Held, s.Array = user, true, array
		return r.call(user, &tuttiv1.SubmitRequest{Spec: s}).Err
	}
	hundred, taken := &tuttiv1.Array{Indices: "1-100"}, 0
	for taken < 20 && submit(fmt.Sprint("u", taken), hundred) == nil {
		taken++
	}
	if r.failOver(); taken != 5 || submit("late", hundred) == nil {
		t.Fatalf("%d arrays of 1.2 MB were taken, or a new leader took another", taken)
	}
	if err := submit("modest", nil); err != nil {
		t.Errorf("a single workflow: %v", err)
	}
	if r.call("u0", &tuttiv1.CancelRequest{Id: first}); submit("late", hundred) != nil {
		t.Error("a cancel made no room")
	}
}

func TestArraysCountTowardTheWholeMemory(t *testing.T) {
	r, taken := newRig(t), 0
	r.site.Policy.MachineMemory = 16_000_000
	for i := range 20 {
		s, script := spec("a", "b"), &tuttiv1.Script{Text: strings.Repeat("#", 500_000), Dir: "/"}
		s.User, s.Held, s.Array, s.Pieces[0].Script, s.Pieces[1].Script = fmt.Sprint("u", i), true, &tuttiv1.Array{Indices: "0"}, script, script
		if r.call(s.User, &tuttiv1.SubmitRequest{Spec: s}).Err == nil {
			taken++
		}
	}
	if taken != 6 {
		t.Errorf("%d arrays of 1 MB were taken", taken)
	}
}

func TestAJobsEventsCountTowardItsWeight(t *testing.T) {
	r := newRig(t)
	r.submit(spec("a", "b"))
	before := r.wholeWeight
	for i := range int32(maxHistory) {
		response[*tuttiv1.UpdateResponse](r, r.call("admin", &tuttiv1.UpdateRequest{Id: first, Priority: new(i + 1)}))
	}
	with := r.wholeWeight
	if r.failOver(); with < before+100*maxHistory || r.wholeWeight != with {
		t.Errorf("it weighed %d, then %d, and %d for a new leader", before, with, r.wholeWeight)
	}
	if r.call("admin", &tuttiv1.CancelRequest{Id: first}); r.wholeWeight != 0 {
		t.Errorf("%d is left", r.wholeWeight)
	}
}

func TestHoldsAndReleasesCannotFillTheMemory(t *testing.T) {
	r, s := newRig(t), spec("a", "b")
	r.site.Policy.MachineMemory = 8 * 130_000
	s.User, s.Array = "u", &tuttiv1.Array{Indices: "1-9"}
	id := response[*tuttiv1.SubmitResponse](r, r.call("u", &tuttiv1.SubmitRequest{Spec: s})).Job.Id
	holds := 0
	for holds < maxHistory && r.call("u", &tuttiv1.UpdateRequest{Id: id, Held: new(true)}).Err == nil {
		response[*tuttiv1.UpdateResponse](r, r.call("u", &tuttiv1.UpdateRequest{Id: id, Held: new(false)}))
		holds++
	}
	if holds < 2 || r.wholeWeight > 170_000 {
		t.Errorf("after %d holds the jobs weigh %d", holds, r.wholeWeight)
	}
}
