package parent

import (
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
)

// A hold from formats 1 to 5 does not say how many pieces its workflow has.
func TestARestoredParentOutlivesAWorkflowFromBeforeAnUpgrade(t *testing.T) {
	r := newRig(t)
	r.env.Put(CounterKey, &rows.ParentCounter{Last: core.RestoredNumbers, RestoredAlone: true})
	r.env.Put(SearchKey, NewRestorer().Search(core.RestoredNumbers, []int32{a, b, c}, false))
	r.failOver()
	for i, report := range []*wire.Report{running(a, core.LeaseStep), reportIn(wire.Phase_PHASE_COMMITTED)} {
		r.open(i+1, report)
		part := &wire.Part{User: "ann", Pieces: spec("a", "b").Pieces[i : i+1]}
		r.hear(i+1, &wire.ToParent{Body: &wire.ToParent_JobNews{JobNews: &wire.JobNews{Remnant: &wire.Remnant{Job: first, Attempt: 1, Part: part}}}})
	}
	r.open(c)
	r.report(a, over(a, wire.Outcome_OUTCOME_KILLED_ALONE, 110))
	r.report(b, over(b, wire.Outcome_OUTCOME_NOT_STARTED, 110))
	call := r.call("ann", &tuttiv1.GetRequest{Id: first})
	if got, _ := call.Response.(*tuttiv1.GetResponse); got.GetJob().GetSummary().GetState() != tuttiv1.State_STATE_FAILED || strings.Count(r.transcript(), "release") != 2 {
		t.Errorf("want it released and failed, got %v, %v", got, call.Err)
	}
}

// A home's workflows wait for as long as its host seeks guests.
func TestARestoredHostSeeksGuestsUntilALackedOnesStageInHasEnded(t *testing.T) {
	r := newRig(t)
	r.env.Put(CounterKey, &rows.ParentCounter{Last: core.RestoredNumbers, RestoredAlone: true})
	r.env.Put(SearchKey, NewRestorer().Search(core.RestoredNumbers, []int32{a}, false))
	r.failOver()
	r.open(a, reportIn(wire.Phase_PHASE_COMMITTED))
	part := &wire.Part{User: "ann", Order: &wire.SharedOrder{}, Pieces: spec("a", "b").Pieces[:1]}
	r.hear(a, &wire.ToParent{Body: &wire.ToParent_JobNews{JobNews: &wire.JobNews{Remnant: &wire.Remnant{Job: first, Attempt: 1, Part: part}}}})
	for _, lingers := range []bool{true, false} {
		end := reportIn(wire.Phase_PHASE_ENDED)
		end.Lingers = lingers
		r.report(a, end)
		r.followSearch()
		if seeks := (served{r.Parent}).SeeksGuests(a); seeks != lingers {
			t.Errorf("it lingers: %v, but guests are sought: %v", lingers, seeks)
		}
	}
}

func TestAWorkflowIsHeldIfItsClusterHasGoneBackAndForgottenItsPiece(t *testing.T) {
	r := started(t)
	r.hear(a, &wire.ToParent{Body: &wire.ToParent_JobNews{JobNews: &wire.JobNews{Last: 5001, Progress: 9}}})
	r.hear(a, &wire.ToParent{Body: &wire.ToParent_Inventory{Inventory: &wire.Inventory{Marks: &wire.JobNews{Last: 5001, Progress: 7}}}})
	if w := r.live[first]; w.row.Ticket.GetRestored() == 0 || partnersOutcome(w.row.Culprit) != wire.Outcome_OUTCOME_REQUEUED {
		t.Errorf("it would run again unasked, or its partner has no grace: %v", w.row)
	}
}
