package fleet

import (
	"errors"
	"testing"
	"time"

	"tutti/internal/contract/knownbug"
	"tutti/internal/scheduling/jobspec"
)

func TestNoNodeIsReusedWhileItsScriptMayLiveOnASilentMachine(t *testing.T) {
	w := newWorld(t, newCluster(2, 1, 1))
	actors := withActors(w)
	plot{limit: time.Hour}.begin(w, actors)
	w.pass(time.Second)
	w.cut(w.hosts[0])
	w.kill(job1)
	w.pass(time.Minute)
	var wrong error
	if actors[0].state.Stopped == 0 && w.fleet.Free()[0] > 0 {
		wrong = errors.New("its other node is free")
	}
	knownbug.Expect(t, "a stopped job's script outlives its other nodes on a silent machine", wrong)
}

// An agent tells of a watchdog's stall only once that has lasted 3 s.
func TestKnownAnAgentsLastWordVouchesForAWatchdogThatHasJustStalled(t *testing.T) {
	w := newWorld(t, newCluster(1, 1, 1))
	actors := withActors(w)
	plot{limit: time.Hour}.begin(w, actors)
	w.pass(3 * time.Second)
	actors[0].stalled = true // Its script may end from now on.
	w.pass(2500 * time.Millisecond)
	w.do(func(f *Fleet) { f.readClock(&f.agents[0]) })
	w.pass(moment)
	w.cut(w.hosts[0])
	w.pass(2500 * time.Millisecond)
	var wrong error
	if jobspec.Unknown(w.status(job1), w.now) == nil {
		wrong = errors.New("it is running 5 s after its watchdog's last sign of life")
	}
	knownbug.Expect(t, "a machine that hangs by steps", wrong)
}
