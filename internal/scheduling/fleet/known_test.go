package fleet

import (
	"errors"
	"testing"
	"time"

	"tutti/internal/contract/knownbug"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

func TestKnownAScriptThatCompletesUnheardAndLeavesNoReceiptRunsAgain(t *testing.T) {
	w := newWorld(t, newCluster(2, 1, 1))
	plot{limit: time.Minute, exit: 10 * time.Second}.begin(w, withActors(w))
	w.pass(time.Second)
	w.cut(w.hosts[0])
	w.pass(5 * time.Minute)
	end := []*wire.RunStatus{w.status(job1)}
	var wrong error
	if end[0].Ended != 0 && end[0].Fence == 0 && jobspec.Decide(false, jobspec.Attempt{Outcome: end[0].Outcome, Runs: end, Work: end}).Fate == jobspec.RunsAgain {
		wrong = errors.New("it has completed, and is to run again")
	}
	knownbug.Expect(t, "E1: a completion on a silent machine", wrong)
}

func TestKnownALimitDoesNotEndTheWaitWhenMostMachinesFallSilentAtOnce(t *testing.T) {
	w := newWorld(t, newCluster(5, 1, 1))
	plot{limit: 10 * time.Second}.begin(w, withActors(w)[:1])
	w.pass(time.Second)
	for _, h := range w.hosts[:3] {
		w.cut(h)
	}
	var wrong error
	if w.pass(5 * time.Minute); w.status(job1).Ended == 0 {
		wrong = errors.New("it is still waited for, five minutes past its limit")
	}
	knownbug.Expect(t, "T77-3", wrong)
}
