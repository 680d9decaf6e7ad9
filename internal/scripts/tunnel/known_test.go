package tunnel

import (
	"testing"
	"testing/synctest"
	"time"

	"tutti/internal/contract/knownbug"
	"tutti/internal/contract/wire"
)

func TestACompletedScriptsBytesOutlastAnyOutage(t *testing.T) {
	var givenUp error
	synctest.Test(t, func(*testing.T) {
		e := NewEnd(&wire.StartShare{Task: &wire.Task{Limit: int64(2 * time.Hour)}, Setting: &wire.Setting{Meeting: &wire.Meeting{}}}, nil)
		defer e.finish()
		e.completed.Store(true)
		e.places.TryAcquire(1) // A connection has yet to cross.
		go e.Close()
		if time.Sleep(119 * time.Minute); e.life.Err() != nil {
			t.Error("it gave up within the script's limit")
		}
		time.Sleep(time.Hour)
		givenUp = e.life.Err()
	})
	knownbug.Expect(t, "F112", givenUp)
}
