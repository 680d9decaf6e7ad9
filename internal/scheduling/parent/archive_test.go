package parent

import (
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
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

func TestWhatACancelledWorkflowGoesOnToUseIsInALaterBill(t *testing.T) {
	r := started(t)
	r.until(102)
	r.call("ann", &tuttiv1.CancelRequest{Id: first})
	billed := jobspec.UsesByCluster(r.job().Summary)
	r.until(107)
	r.report(a, over(a, wire.Outcome_OUTCOME_CANCELLED, 107))
	r.report(b, over(b, wire.Outcome_OUTCOME_CANCELLED, 102))
	r.report(a, over(a, wire.Outcome_OUTCOME_CANCELLED, 107))

	job, cut := r.job(), core.Time(at(105)).Seconds()
	before, _ := jobspec.UsesInPeriod(job.Summary, 0, cut)
	after, _ := jobspec.UsesInPeriod(job.Summary, cut, core.Never.Seconds())
	for cluster, more := range map[string]float64{"a": 5 * float64(job.Spec.Pieces[0].Nodes), "b": 0} {
		if usedOn(before, cluster) != usedOn(billed, cluster) || usedOn(after, cluster) != more {
			t.Errorf("%s was billed %v. That period now has %v, and the next %v", cluster, billed, before, after)
		}
	}
}

func TestAPieceIsChargedOnceAlthoughItsStartWasNeverWhole(t *testing.T) {
	r := started(t)
	r.until(102)
	r.call("ann", &tuttiv1.CancelRequest{Id: first})
	partial := over(a, wire.Outcome_OUTCOME_CANCELLED, 107)
	partial.Pieces[0].Started, partial.Pieces[0].NodeSeconds = 0, new(42.0)
	r.report(a, partial)
	r.report(b, over(b, wire.Outcome_OUTCOME_CANCELLED, 102))
	r.report(a, partial)

	job := r.job()
	if want := float64(42 + 2*job.Spec.Pieces[1].Nodes); job.Summary.NodeSeconds != want || job.Runs[0].GetNodeSeconds() != 42 {
		t.Errorf("want %v node-seconds in %v", want, job)
	}
}

func TestARowWhoseRunsLackTheirFiguresKeepsItsCharge(t *testing.T) {
	row := &tuttiv1.Job{
		Summary: &tuttiv1.Summary{NodeSeconds: 13},
		Spec:    &tuttiv1.JobSpec{Pieces: []*tuttiv1.Piece{{Nodes: 2}, {Nodes: 3}, {Nodes: 5}}},
		Runs:    []*tuttiv1.PieceRun{{Started: 100, Ended: 110}, {Ended: 110}, {Started: 100}},
	}
	if got := finalSummary(row).NodeSeconds; got != 13+2*10 {
		t.Errorf("got %v node-seconds", got)
	}
}
