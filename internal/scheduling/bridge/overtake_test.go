package bridge

import (
	"slices"
	"testing"

	"tutti/internal/contract/wire"
)

// inTest returns a rig at 10 s, whose workflow's first hold for 675 s waits for a pass beside a higher job.
func inTest(t *testing.T) *rig {
	r := newRig(t, running(1, 600, 0, 1, 2), running(2, 900, 3), pending(3, 4, 3600, 900, 0, 1, 2, 3))
	r.commit(partOf(1000, 3), 675)
	r.until(10)
	return r
}

func (r *rig) overtake() {
	r.say(&wire.ToChild{Body: &wire.ToChild_Abort{Abort: &wire.Abort{Job: 1000, Attempt: 1, Revision: 1, Overtaken: true}}})
}

func TestAHoldInItsTestGoesForNodesThatHaveComeFree(t *testing.T) {
	t.Parallel()
	r := inTest(t)
	r.slurm.job(1).End = at(300)
	if r.until(12); r.isOvertaken() {
		t.Fatal("it is overtaken by a start that needs a test too")
	}
	r.slurm.job(1).State = Over
	if r.until(14); !r.isOvertaken() {
		t.Fatalf("the parent has heard %v", r.heard)
	}
	if r.overtake(); r.report().Phase != wire.Phase_PHASE_ENDED {
		t.Fatalf("the report is %v", r.report())
	}
	r.wantQuote(partOf(1000, 3), true, 89)
}

func TestAHoldThatHasBeenConfirmedIsNotOvertaken(t *testing.T) {
	t.Parallel()
	r := inTest(t)
	r.until(45)
	if r.overtake(); r.report().Phase != wire.Phase_PHASE_COMMITTED {
		t.Errorf("the report is %v", r.report())
	}
}

func TestAPilotsFirstCallBeginsTheWaitForItsJobToBeSaved(t *testing.T) {
	t.Parallel()
	f := &flown{rig: newRig(t)}
	f.commit(partOf(1000, 2), 75)
	f.until(2.25)
	f.reachGate()
	if f.pass(1); f.book.standing[1000].pieces[0].seen != at(2.25) {
		t.Errorf("it began at %v", f.book.standing[1000].pieces[0].seen.Sub(zero))
	}
}

func (r *rig) isOvertaken() bool {
	return slices.ContainsFunc(r.heard, func(m *wire.ToParent) bool { return m.GetNudge().GetOvertaken() })
}
