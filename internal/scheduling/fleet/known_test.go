package fleet

import (
	"errors"
	"testing"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/knownbug"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

func TestKnownASilentScriptsOtherNodeIsFreedAtItsLimit(t *testing.T) {
	w := newWorld(t, newCluster(2, 1, 1))
	plot{limit: time.Minute}.begin(w, withActors(w))
	w.pass(time.Second)
	w.cut(w.hosts[0])
	w.pass(time.Minute + 2*core.KillGrace)
	var wrong error
	if w.fleet.Free()[0] > 0 {
		wrong = errors.New("it is free, with no word that the script has stopped")
	}
	knownbug.Expect(t, "E4: a silent script's other nodes", wrong)
}

func TestKnownAQuickScriptCompletesWithoutOneOfItsNodes(t *testing.T) {
	w := newWorld(t, newCluster(2, 1, 1))
	actors := withActors(w)
	w.hosts[1].hangUp()
	plot{limit: time.Hour, exit: moment}.begin(w, actors)
	w.pass(time.Second)
	w.restart(w.hosts[1])
	w.connectAll()
	w.pass(time.Second)
	var wrong error
	if w.status(job1).Outcome == completed {
		wrong = errors.New("it has completed, and its second node never started")
	}
	knownbug.Expect(t, "E110: a quick script", wrong)
}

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
