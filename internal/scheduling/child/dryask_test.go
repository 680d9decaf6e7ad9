package child

import (
	"testing"
	"time"

	"tutti/internal/contract/wire"
)

// tellTogether has some messages come in one batch.
func (r *rig) tellTogether(first ...*wire.ToChild) {
	for _, m := range first {
		r.link.Receive(m)
	}
	r.settle()
}

func TestADryAskLeavesInTheQueueAPartWhoseCapHasJustLifted(t *testing.T) {
	r := rigOf(t, rigSite+"[policy.users]\ncy = { max_nodes = 3 }\n")
	front, behind := r.partOf(1000, "cy", 3, time.Minute), r.partOf(2000, "cy", 3, time.Minute)
	for _, part := range []*wire.Part{front, behind} {
		r.tell(&wire.ToChild{Body: &wire.ToChild_Watch{Watch: &wire.Watch{Part: part}}})
	}
	r.tellTogether(
		&wire.ToChild{Body: &wire.ToChild_Withdraw{Withdraw: &wire.Withdraw{Job: front.Job}}},
		&wire.ToChild{Body: &wire.ToChild_Ask{Ask: &wire.Ask{Id: 1, Part: behind, Dry: true}}},
		&wire.ToChild{Body: &wire.ToChild_Hold{Hold: &wire.Hold{Part: behind, Attempt: 1, Revision: 1, Start: at(50), Tasks: []*wire.Task{{}}}}},
	)
	r.tell(&wire.ToChild{Body: &wire.ToChild_Abort{Abort: &wire.Abort{Job: behind.Job, Attempt: 1, Revision: 1}}})
	if !r.planner.Part(behind.Job).Queued() || !r.quote(behind).GetTurn() {
		t.Error("it has lost its place")
	}
}

func TestOnlyOneAttemptAtATimeFallsBack(t *testing.T) {
	r := newRig(t)
	p := r.partOf(1000, "w", 10, time.Minute)
	r.book(p, 1, 1000)
	r.tryToMove(p, 1000, 20)
	r.tell(&wire.ToChild{Body: &wire.ToChild_Release{Release: &wire.Release{Job: 1000, Attempt: 1, Outcome: wire.Outcome_OUTCOME_KILLED_ALONE}}})
	for _, attempt := range []uint32{2, 3} {
		again := &wire.Hold{Part: p, Attempt: attempt, Revision: 1, Start: at(1000), FallsBack: true, Tasks: []*wire.Task{{}}}
		if held := r.tell(&wire.ToChild{Body: &wire.ToChild_Hold{Hold: again}})[0].GetHeld().GetOk(); held != (attempt == 2) {
			t.Errorf("attempt %d is held: %v", attempt, held)
		}
	}
}
