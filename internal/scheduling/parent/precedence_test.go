package parent

import (
	"testing"

	"tutti/api/tuttiv1"
)

// together has two workflows ask at once. They share a, which quotes the first one first, and b has yet to answer.
func together(t *testing.T, priority int32) *rig {
	r := newRig(t)
	r.submit(spec("a", "b"))
	second := spec("a", "c")
	second.Priority = priority
	r.call("admin", &tuttiv1.SubmitRequest{Spec: second})
	r.expect("a ask, b ask, a ask, c ask")
	r.quote(a, first, room(0, 10))
	r.quote(a, 2*first, room(114, 10))
	r.quote(c, 2*first, room(1000, 10))
	return r
}

func TestWorkflowsThatAskTogetherChooseInTheOrderOfTheirQuotes(t *testing.T) {
	r := together(t, 0)
	r.expect("")
	r.quote(b, first, room(1000, 10))
	r.expect("a hold 1.1 at 1000, b hold 1.1 at 1000, a hold 1.1 at 1114, c hold 1.1 at 1114")
}

func TestASlowClusterKeepsOthersWorkflowsWaitingOnlyBriefly(t *testing.T) {
	r := together(t, 0)
	r.until(0.49)
	r.expect("")
	r.until(0.5)
	r.expect("a hold 1.1 at 1000, c hold 1.1 at 1000")
}

func TestARoundThatEndsKeepsNoneWaiting(t *testing.T) {
	r := together(t, 0)
	r.cut(b)
	r.expect("a decline, a hold 1.1 at 1000, c hold 1.1 at 1000")
}

func TestAHigherPriorityWaitsForNoEarlierQuote(t *testing.T) {
	together(t, 5).expect("a hold 1.1 at 1000, c hold 1.1 at 1000")
}

func TestWorkflowsThatAreQuotedInOppositeOrdersDoNotWaitForEachOther(t *testing.T) {
	r := newRig(t)
	r.submit(spec("a", "b"))
	r.submit(spec("a", "b"))
	r.transcript()
	r.quote(a, first, room(0, 10))
	r.quote(b, 2*first, room(0, 10))
	r.quote(a, 2*first, room(0, 10))
	r.quote(b, first, room(0, 10))
	r.expect("a hold 1.1 at 0, b hold 1.1 at 0, a hold 1.1 at 114, b hold 1.1 at 114")
}

func TestAFixedStartThatAsksAgainStaysAheadOfALaterWorkflow(t *testing.T) {
	r := newRig(t)
	fixed := spec("a", "b")
	fixed.FixedStart = true
	r.submit(spec("a", "b"))
	r.submit(fixed)
	r.submit(spec("a", "c"))
	r.transcript()
	for job := uint64(first); job <= 3*first; job += first {
		r.quote(a, job, room(0, 10))
	}
	r.quote(c, 3*first, room(1000, 10))
	r.quote(b, first, room(1000, 10))
	r.transcript()
	r.quote(b, 2*first, room(1000, 10))
	r.expect("a decline, b decline, a ask firm, b ask firm, a decline, c decline, a ask firm, c ask firm")
}

func TestAFixedStartKeepsItsOwnRepeatsAfterThoseThatOthersForce(t *testing.T) {
	r := newRig(t)
	fixed := spec("a", "b")
	fixed.FixedStart = true
	r.submit(spec("a", "b"))
	r.submit(fixed)
	r.transcript()
	for range maxRounds - 1 {
		r.quote(a, 2*first, room(0, 10))
		r.live[2*first].round.again = true
		r.quote(b, 2*first, room(1000, 10))
		r.expect("a decline, b decline, a ask firm, b ask firm")
	}
	r.quote(a, first, room(0, 10))
	r.quote(a, 2*first, room(0, 10))
	r.quote(b, first, room(1000, 10))
	r.transcript()
	r.quote(b, 2*first, room(1000, 10))
	r.expect("a decline, b decline, a ask firm, b ask firm")
}
