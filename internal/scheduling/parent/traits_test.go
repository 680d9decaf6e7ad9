package parent

import (
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
)

func (r *rig) describeB(traits *wire.Traits) {
	r.hear(b, &wire.ToParent{Body: &wire.ToParent_Traits{Traits: traits}})
}

func TestSubmitterDoesNotWaitForASlowCommit(t *testing.T) {
	r := newRig(t)
	r.describeB(&wire.Traits{CommitDelay: int64(6 * time.Second)})
	answer := r.decided(spec("a", "b"))
	r.wantSummary(response[*tuttiv1.SubmitResponse](t, answer).Job, tuttiv1.State_STATE_WAITING, "b is making sure of its hold")
	r.report(a, reportIn(wire.Phase_PHASE_COMMITTED))
	r.until(6)
	r.report(b, reportIn(wire.Phase_PHASE_COMMITTED))
	r.wantState(tuttiv1.State_STATE_PROMISED, "")
}

func TestSlowChildIsGivenTimeToHold(t *testing.T) {
	r := newRig(t)
	r.describeB(&wire.Traits{HoldDelay: int64(6 * time.Second)})
	r.holding(spec("a", "b"))
	r.answerHold(a, 1, true)
	r.until(5)
	r.answerHold(b, 1, true)
	r.expect("a commit 1.1, b commit 1.1")
}

func TestHoldsAreKeptApartByTheChildsOverhead(t *testing.T) {
	r := newRig(t)
	r.describeB(&wire.Traits{Overhead: int64(100 * time.Second)})
	r.submit(spec("a", "b"))
	r.submit(spec("a", "b"))
	r.expect("a ask, b ask, a ask, b ask")
	for _, job := range []uint64{first, 2 * first} {
		r.quote(a, job, room(0, 100))
		r.quote(b, job, room(0, 10))
	}
	r.expect("a hold 1.1 at 0, b hold 1.1 at 0, a hold 1.1 at 200, b hold 1.1 at 200")
}

func TestRefusedPartFailsItsWorkflow(t *testing.T) {
	r := newRig(t)
	answer := r.submit(spec("a", "b"))
	r.expect("a ask, b ask")
	r.quote(a, first, room(0, 10))
	r.quote(b, first, &wire.Quote{Refused: true, Reason: "too wide"})
	r.wantSummary(response[*tuttiv1.SubmitResponse](t, answer).Job, tuttiv1.State_STATE_FAILED, "b: too wide")
	r.expect("a decline, a withdraw, b withdraw")
}

func TestAHopeWithAPartOnABridgeMovesUnderANewLeader(t *testing.T) {
	r := promised(t)
	r.failOver()
	r.describeB(&wire.Traits{})
	r.open(a, reportIn(wire.Phase_PHASE_COMMITTED))
	r.open(b, reportIn(wire.Phase_PHASE_COMMITTED))
	r.transcript()
	r.hear(a, &wire.ToParent{Body: &wire.ToParent_Survey{Survey: &wire.Survey{Parts: []*wire.Openings{{Job: first, Held: true, Edges: []int64{at(30)}}}}}})
	if sent := r.drain(); len(sent) != 1 || sent[0].Message.GetToChild().GetCommit().GetHope().GetStart() != at(30) {
		t.Errorf("the parent sent %v", sent)
	}
}
