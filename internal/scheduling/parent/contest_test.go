package parent

import (
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/coretest"
	"tutti/internal/contract/wire"
)

func (r *rig) submitBooking(start float64, clusters ...string) *coretest.Answer {
	s := spec(clusters...)
	s.Book, s.Begin, s.Limit = true, core.Time(at(start)).Seconds(), 10
	return r.call("bea", &tuttiv1.SubmitRequest{Spec: s})
}

// contest has a booking stand back for an earlier one, for which b has yet to answer.
func contest(t *testing.T) (*rig, *coretest.Answer) {
	r := newRig(t)
	r.submitBooking(1000, "a", "b")
	r.until(1)
	answer := r.submitBooking(1000, "a", "c")
	r.expect("a ask, b ask, a ask, c ask")
	r.quote(a, first, room(1000, 10))
	r.quote(a, 2*first, &wire.Quote{})
	r.quote(c, 2*first, room(1000, 10))
	r.expect("c decline, a withdraw, c withdraw")
	return r, answer
}

func (r *rig) wantRefusal(answer *coretest.Answer, words string) {
	r.Helper()
	if answer.Err == nil || !strings.Contains(answer.Err.Error(), words) {
		r.Fatalf("answered: %v, error: %v", answer.Done, answer.Err)
	}
}

func TestABookingAsksAgainOnceTheOneInItsWayIsRefused(t *testing.T) {
	r, answer := contest(t)
	r.quote(b, first, &wire.Quote{})
	r.expect("a decline, a withdraw, b withdraw, a ask, b ask")
	r.quote(a, first, room(1000, 10))
	r.quote(b, first, &wire.Quote{})
	r.expect("a decline, a withdraw, b withdraw, a ask, c ask")
	r.quote(a, 2*first, &wire.Quote{})
	r.quote(c, 2*first, room(1000, 10))
	r.wantRefusal(answer, "a has too few nodes")
}

func TestABookingAsksAgainOnceTheOneInItsWayIsAccepted(t *testing.T) {
	r, _ := contest(t)
	r.quote(b, first, room(1000, 10))
	r.answerHold(a, 1, true)
	r.answerHold(b, 1, true)
	r.report(a, reportIn(wire.Phase_PHASE_COMMITTED))
	r.transcript()
	r.report(b, reportIn(wire.Phase_PHASE_COMMITTED))
	r.expect("a ask, c ask")
}

func TestABookingBehindOneWithASilentClusterStillHasItsAnswerInTime(t *testing.T) {
	r, answer := contest(t)
	r.until(5)
	r.expect("a decline, b decline, a withdraw, b withdraw, a ask, c ask")
	r.until(6)
	r.wantRefusal(answer, "did not agree to it in time")
}

func TestANewLeaderKnowsWhichBookingsAreApplying(t *testing.T) {
	r, _ := contest(t)
	r.failOver()
	r.open(a)
	r.open(c)
	r.transcript()
	r.quote(a, 2*first, &wire.Quote{})
	r.quote(c, 2*first, room(1000, 10))
	r.expect("c decline, a withdraw, c withdraw")
	r.call("bea", &tuttiv1.CancelRequest{Id: first})
	if sent := r.transcript(); !strings.HasSuffix(sent, "a ask, c ask") {
		t.Fatal(sent)
	}
}

func TestABookingIsRefusedAtOnceBesideOthersThatCannotBeInItsWay(t *testing.T) {
	r, _ := contest(t)
	answer := r.submitBooking(500, "a")
	r.transcript()
	r.quote(a, 3*first, &wire.Quote{})
	r.wantRefusal(answer, "a has too few nodes")
}
