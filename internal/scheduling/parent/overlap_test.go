package parent

import (
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
)

// wantAdvice checks whether the messages that expect last checked went without the disk.
func (r *rig) wantAdvice(want bool) {
	r.Helper()
	for _, sent := range r.sent {
		if sent.Advice != want {
			r.Errorf("%s went as advice: %v", line(sent.Message.GetToChild()), sent.Advice)
		}
	}
}

func TestPromisedOnlyOnceTheDecisionIsSaved(t *testing.T) {
	r := newRig(t)
	answer := r.holding(spec("a", "b"))
	r.env.DiskStalled = true
	r.answerHold(a, 1, true)
	r.answerHold(b, 1, true)
	r.expect("a commit 1.1, b commit 1.1")
	r.wantAdvice(true)
	r.report(a, reportIn(wire.Phase_PHASE_COMMITTED))
	r.report(b, reportIn(wire.Phase_PHASE_COMMITTED))
	if answer.Done {
		t.Fatal("answered before the decision was saved")
	}
	r.env.DiskStalled = false
	r.env.Settle(r.Parent)
	r.wantSummary(response[*tuttiv1.SubmitResponse](t, answer).Job, tuttiv1.State_STATE_PROMISED, "")
}

func TestOnlyALastingHoldIsPromisedBeforeItsCommit(t *testing.T) {
	for _, lasting := range []bool{false, true} {
		r := newRig(t)
		answer := r.decided(spec("a", "b"))
		r.report(a, &wire.Report{Job: first, Attempt: 1, Tentative: 1, Lasting: true})
		if r.report(b, &wire.Report{Job: first, Attempt: 1, Tentative: 1, Lasting: lasting}); answer.Done != lasting {
			t.Errorf("lasting %v, answered %v", lasting, answer.Done)
		}
	}
}

func TestNothingRestsOnEarlyQuotesUntilTheSubmissionIsSaved(t *testing.T) {
	for want, quote := range map[string]*wire.Quote{"a hold 1.1 at 0, b hold 1.1 at 0": room(0, 10), "a decline": {}} {
		r := newRig(t)
		r.env.DiskStalled = true
		answer := r.submit(spec("a", "b"))
		r.expect("a ask, b ask")
		r.wantAdvice(true)
		r.quote(a, first, room(0, 10))
		r.quote(b, first, quote)
		if r.expect(""); answer.Done {
			t.Fatal("answered before the submission was saved")
		}
		r.env.DiskStalled = false
		r.env.Settle(r.Parent)
		r.expect(want)
	}
}

func TestAnEarlyQuoteLacksAMoveThatItOvertook(t *testing.T) {
	r := askedToMove(t)
	r.quote(b, first, room(50, 10))
	r.submit(spec("a", "c"))
	r.transcript()
	r.quote(a, 2*first, room(50, 10))
	r.quote(c, 2*first, room(0, 10))
	r.expect("a hold 1.1 at 164, c hold 1.1 at 164")
}

func TestAReportOfAnAbortedHoldDoesNotUndoTheNext(t *testing.T) {
	r := newRig(t)
	r.holding(spec("a", "b"))
	r.answerHold(a, 1, true)
	r.answerHold(b, 1, false)
	r.transcript()
	r.quote(a, first, room(200, 10))
	r.quote(b, first, room(0, 10))
	r.answerHold(a, 2, true)
	r.answerHold(b, 2, true)
	r.report(a, &wire.Report{Job: first, Attempt: 1, Tentative: 1, Lasting: true})
	r.expect("a hold 1.2 at 200, b hold 1.2 at 200, a commit 1.2, b commit 1.2")
}

func TestHoldWaitsForTheDiskOnlyToReserveItsRevision(t *testing.T) {
	r := newRig(t)
	r.holding(spec("a", "b"))
	r.wantAdvice(true)
	r.answerHold(a, 1, false)
	r.expect("a abort 1.1, b abort 1.1, a ask firm, b ask firm")
	r.quote(a, first, room(200, 10))
	r.quote(b, first, room(0, 10))
	r.expect("a hold 1.2 at 200, b hold 1.2 at 200")
	r.wantAdvice(false)
}

func TestLeaderThatLacksTheDecisionAgreesAgain(t *testing.T) {
	r := newRig(t)
	r.holding(spec("a", "b"))
	r.failOver()
	r.open(a, reportIn(wire.Phase_PHASE_COMMITTED))
	r.expect("a watch, a release 1 killed_alone")
	r.open(b, &wire.Report{Job: first, Attempt: 1, Tentative: 1})
	r.expect("b release 1 killed_alone, b watch, a ask, b ask")
}

func TestHoldThatWasLostBeforeThePromiseIsNoStartGivenUp(t *testing.T) {
	r := newRig(t)
	r.decided(spec("a", "b"))
	r.report(a, reportIn(wire.Phase_PHASE_COMMITTED))
	r.cut(b)
	r.open(b)
	r.expect("a doubt, a release 1 killed_alone, b forget 1, a ask, b ask")
	if history := r.job().History; len(history) != 1 {
		t.Errorf("history = %v", history)
	}
}

func TestHoldThatOvertookAnAskIsCountedOnce(t *testing.T) {
	r := newRig(t)
	r.submit(spec("a", "b"))
	r.submit(spec("a", "c"))
	r.transcript()
	before, after := room(50, 20), room(50, 10)
	before.Serial, after.Serial = 1, 2
	r.quote(a, first, before)
	r.quote(b, first, room(0, 10))
	r.answerHold(a, 1, true)
	r.quote(a, 2*first, after)
	r.quote(c, 2*first, room(0, 10))
	if got := r.transcript(); !strings.HasSuffix(got, "c hold 1.1 at 50") {
		t.Errorf("the parent sent %s", got)
	}
}

func TestAnEarlyAskCannotOvertakeTheWithdrawalOfAPartThatWasNeverSaved(t *testing.T) {
	r := newRig(t)
	r.hear(a, &wire.ToParent{Body: &wire.ToParent_Survey{Survey: &wire.Survey{Parts: []*wire.Openings{{Job: first}}}}})
	r.submit(spec("a", "b"))
	r.expect("a withdraw, a ask, b ask")
	r.wantAdvice(true)
}
