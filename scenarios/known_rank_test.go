package scenarios

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/knownbug"
	"tutti/internal/lab/trace"
)

func TestKnownAJobThatSlipsBehindASilentMachineWaitsForALaterWorkflow(t *testing.T) {
	s := machines(t)
	s.send(0, job("first", "zed", 20, on("a", 4)))
	s.send(1, job("next", "ann", 200, on("a", 4)))
	s.send(2, job("w", "bob", 10*hour, on("a", 4), on("b", 4)))
	s.wantAt(10, "w", tuttiv1.State_STATE_PROMISED)
	s.At(19, func() { s.silence(trace.Isolate, "a1", 25) })
	s.wantAt(300, "w", running)
	knownbug.Expect(t, "a start that slips", errorIf(s.get("next").Summary.State == pending, "it waits ten hours for a later workflow"))
}

// Physics has used less than Bob on a, and one of its users has a workflow for which too few nodes are left on b.
func TestKnownAWorkflowWhoseNodesAreGoneElsewhereCountsAgainstItsAccount(t *testing.T) {
	s := physicsStage(t)
	for i, user := range []string{"ann", "dee", "bob"} {
		s.send(float64(2*i), job("used-"+user, user, float64(1+i*i), on("a", 1)))
	}
	s.send(12, draining("b2"))
	s.send(15, job("wide", "ann", 10*hour, on("a", 1), on("b", 2)))
	s.send(hour, job("blocker", "zed", 10, on("a", 2)))
	s.send(hour+1, job("dee", "dee", 20, on("a", 2)))
	s.send(hour+2, job("bob", "bob", 20, on("a", 2)))
	s.RunUntil(hour + 15)
	knownbug.Expect(t, "a job that cannot start", errorIf(s.get("bob").Summary.State == running, "the later job of the account that has used more went first"))
}

func TestKnownAFarBeginTimeBreaksATieBetweenAccounts(t *testing.T) {
	s := physicsStage(t)
	s.send(0, job("blocker", "zed", 10, on("a", 2)))
	s.send(1, from(30*day, job("far", "ann", hour, on("a", 1))))
	s.send(2, job("dee", "dee", 20, on("a", 2)))
	s.send(3, job("bob", "bob", 20, on("a", 2)))
	s.RunUntil(15)
	knownbug.Expect(t, "a job that cannot start", errorIf(s.get("bob").Summary.State == running, "neither account has used anything, and the later job went first"))
}

// The workflow's two pieces on a end one after the other.
func TestKnownANarrowJobTakesTheNodesOfTheFirstPieceThatEnds(t *testing.T) {
	s := machines(t)
	s.send(0, job("first", "ann", 2*hour, on("a", 2), on("a", 2)))
	s.send(2, ranked(5, job("wide", "bob", hour, on("a", 4))))
	s.send(3, job("low", "cy", hour, on("a", 2)))
	s.send(20, &trace.Line{Cancel: "first"})
	s.RunUntil(40)
	knownbug.Expect(t, "pieces that end one after another", errorIf(s.get("low").Summary.State == running, "it waits an hour for the lower job"))
}

// The workflow does not fit before the job's begin time, and is first promised a start behind it.
func TestKnownAPromisedWorkflowMovesAheadOfItsOwnersEarlierJob(t *testing.T) {
	s := machines(t)
	s.send(0, from(2000, job("earlier", "ann", 600, on("a", 4))))
	s.send(2, job("w", "ann", 2*hour, on("a", 4), on("b", 4)))
	s.RunUntil(10)
	knownbug.Expect(t, "a promised workflow passes its owner's earlier jobs", errorIf(s.get("w").Summary.State == running, "the job begins 90 minutes late"))
}

// passesOneThatIsPutOff submits two workflows at once. The first one's turn has not come on b, so its joint start is known only
// after the next survey. It is short enough for the later one to have its turn on a. That one is another user's, so it cannot pass by a move.
func passesOneThatIsPutOff(t *testing.T, nodesOnC int32, gates trace.Gates) bool {
	s := replicated(t)
	s.send(0, job("busy", "zed", 10*hour, on("b", 8)))
	s.send(0, job("gate", "zed", 20, on("a", 1)))
	s.send(0.5, job("other", "zed", 9*hour, on("c", 4)))
	s.send(1, ranked(5, job("ahead", "zed", 2*hour, on("b", 8))))
	s.send(2, gated(job("first", "ann", minute, on("a", 8), on("b", 8)), gates))
	s.send(2.001, gated(job("later", "bob", day, on("a", 8), on("c", nodesOnC)), gates))
	s.RunUntil(40)
	return s.get("later").Summary.Start < s.get("first").Summary.Start
}

func TestAWorkflowDoesNotPassOneThatWasSubmittedWithIt(t *testing.T) {
	if passesOneThatIsPutOff(t, 8, trace.Gates{}) {
		t.Error("the later one has taken its start")
	}
}
