package replica_test

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"tutti/internal/contract/core"
	"tutti/internal/contract/knownbug"
	"tutti/internal/replication/replica"
)

func TestKnownALoneFolderOfTheFirstFormatLosesARowThatItsLogLacks(t *testing.T) {
	g := running(t, 1)
	g.restore(restoredAt, false)
	m := g.leader()
	m.crash()
	m.downgrade(1)
	m.rewrite(func(db *pebble.DB) {
		key := []byte("1" + core.NumberKey('j', restoredAt))
		_, found, err := db.Get(key)
		g.check(err)
		g.check(errors.Join(found.Close(), db.Delete(key, pebble.Sync)))
	})
	var wrong error
	if m.tryOpen(func(*replica.Config) {}) == nil {
		wrong = errors.New("it opened without the job")
	}
	knownbug.Expect(t, "E16", wrong)
}

func TestKnownAReplicaOfThreeWaitsForOneThatIsDown(t *testing.T) {
	g := running(t, 3)
	down, restarted := g.followers()[0], g.followers()[1]
	down.crash()
	restarted.crash()
	restarted.start()
	g.run(time.Minute)
	var wrong error
	if g.leader() == nil {
		wrong = errors.New("two sound replicas have no leader")
	}
	knownbug.Expect(t, "E40", wrong)
}
