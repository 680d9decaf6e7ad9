package child

import (
	"slices"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/coretest"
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

func withoutMarks(all []coretest.Sent) []coretest.Sent {
	return slices.DeleteFunc(all, func(sent coretest.Sent) bool { return sent.Message.GetToParent().GetJobNews().GetProgress() != 0 })
}

func TestTheParentIsToldOfWhateverAJobMustNotForget(t *testing.T) {
	r, told := newRig(t), uint64(0)
	wantTold := func(what string, by float64) {
		t.Helper()
		before := told
		r.until(by)
		for _, m := range r.heard {
			told = max(told, m.GetJobNews().GetProgress())
		}
		if told == before {
			t.Errorf("it was not told of %s", what)
		}
		r.tell(&wire.ToChild{Body: &wire.ToChild_JobNews{JobNews: &wire.JobNews{Heard: 2001, HeardProgress: told}}})
		if r.lobby.HasFence() {
			t.Fatalf("after %s, it took its data to have gone back", what)
		}
	}
	r.submit(spec("u", 1, 60, 18))
	later := spec("u", 1, 60, 60)
	later.Begin = r.host.Time.Seconds() + 1000
	id := r.submit(later)
	wantTold("a submission", 5)
	call[*tuttiv1.UpdateResponse](r, &tuttiv1.UpdateRequest{Id: id, Held: new(true)})
	wantTold("a hold", 10)
	call[*tuttiv1.CancelResponse](r, &tuttiv1.CancelRequest{Id: id})
	wantTold("a cancel", 15)
	wantTold("an end", 25)
}

func TestTheParentIsToldOfEachCancelWithItsAnswer(t *testing.T) {
	r, told := newRig(t), uint64(0)
	later := spec("u", 1, 60, 60)
	later.Begin = r.host.Time.Seconds() + 1000
	for i, id := range []uint64{r.submit(later), r.submit(later), r.submit(later)} {
		at, before := 10+0.1*float64(i), told
		r.until(at)
		r.heard = nil
		call[*tuttiv1.CancelResponse](r, &tuttiv1.CancelRequest{Id: id})
		r.until(at + 0.001)
		for _, m := range r.heard {
			told = max(told, m.GetJobNews().GetProgress())
		}
		if told == before {
			t.Errorf("cancel %d was answered, and only this cluster knows of it", i+1)
		}
	}
}
