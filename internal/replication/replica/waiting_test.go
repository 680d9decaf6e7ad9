package replica_test

import (
	"errors"
	"testing"
	"time"

	"tutti/internal/contract/knownbug"
)

func TestAReplicaOfFiveRecoversWhileAnotherIsDown(t *testing.T) {
	g := running(t, 5)
	down, restarted := g.followers()[0], g.followers()[1]
	down.crash()
	restarted.restartOn(restarted.disk)
	var wrong error
	if !g.runUntil(time.Minute, restarted.replica.Recovered) {
		wrong = errors.New("it has waited for a minute")
	}
	knownbug.Expect(t, "a replica that restarts waits for one that is down", wrong)
}
