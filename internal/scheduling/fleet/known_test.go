package fleet

import (
	"errors"
	"testing"
	"time"

	"tutti/internal/contract/knownbug"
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
