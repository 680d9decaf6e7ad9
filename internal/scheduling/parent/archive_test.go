package parent

import (
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
)

func TestAWorkflowIsChargedForWhatItsPiecesLasted(t *testing.T) {
	for outcome, cancelled := range map[wire.Outcome]bool{wire.Outcome_OUTCOME_COMPLETED: false, wire.Outcome_OUTCOME_CANCELLED: true} {
		r := started(t)
		r.until(102)
		if cancelled {
			// It is archived before its pieces end.
			r.call("ann", &tuttiv1.CancelRequest{Id: first})
		}
		longer := over(a, outcome, 102)
		longer.Pieces[0].Lasted = int64(5 * time.Second)
		r.report(a, longer)
		r.report(b, over(b, outcome, 102))
		r.report(a, longer)

		job := r.job()
		if want := float64(5*job.Spec.Pieces[0].Nodes + 2*job.Spec.Pieces[1].Nodes); job.Summary.NodeSeconds != want {
			t.Errorf("%v has %v node-seconds, want %v", job.Summary.State, job.Summary.NodeSeconds, want)
		}
	}
}
