package parent

import (
	"slices"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// cuedToFinish reports whether the service's cluster has been sent that cue since the last look.
func (r *rig) cuedToFinish() (cued bool) {
	for _, sent := range r.drain() {
		cued = cued || sent.To.Group == b && slices.Contains(sent.Message.GetToChild().GetCues().GetFinish(), 1)
	}
	return cued
}

func TestAServiceIsCuedOnlyOnceItsModelHasStopped(t *testing.T) {
	inGrace := func(group int, outcome wire.Outcome) *wire.Report {
		report := running(group, core.LeaseStep)
		report.Pieces[0].Outcome, report.Pieces[0].Stopped = outcome, at(105)
		return report
	}
	for outcome, stop := range map[wire.Outcome]func(*rig){
		wire.Outcome_OUTCOME_CANCELLED: func(r *rig) { r.call("ann", &tuttiv1.CancelRequest{Id: first}) },
		wire.Outcome_OUTCOME_TIMEOUT:   func(*rig) {},
		wire.Outcome_OUTCOME_PREEMPTED: func(*rig) {},
	} {
		t.Run(outcome.String(), func(t *testing.T) {
			r := serviceGoing(t)
			r.report(a, running(a, core.LeaseStep))
			r.report(b, running(b, core.LeaseStep))
			r.until(105)
			stop(r)
			r.report(b, inGrace(b, outcome))
			r.report(a, inGrace(a, outcome))
			if r.cuedToFinish() {
				t.Fatal("it is cued while its model may be saving")
			}
			if r.report(a, stopped(a, outcome, 105, 0)); !r.cuedToFinish() {
				t.Fatal("its model has ended, and it is not cued")
			}
			r.failOver()
			r.open(b, inGrace(b, outcome))
			if r.open(a, stopped(a, outcome, 105, 0)); !r.cuedToFinish() {
				t.Error("a new leader does not repeat the cue")
			}
		})
	}
}
