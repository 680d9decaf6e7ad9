package tunnel

import (
	"testing"
	"testing/synctest"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/crossing"
	"tutti/internal/scheduling/jobspec"
)

func TestACompletedScriptsBytesWaitForAsLongAsTheirReaderMayRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		spec := &tuttiv1.JobSpec{Pieces: []*tuttiv1.Piece{{Cluster: "coast/petrel", Limit: 600}, {Cluster: "ash", Limit: 86400}}}
		task := crossing.Copy(&crossing.Rules{}, jobspec.Task(spec, 0), crossing.Conversion{})
		e := NewEnd(&wire.StartShare{Task: task, Setting: &wire.Setting{Meeting: &wire.Meeting{}}}, nil, &record{})
		defer e.finish()
		e.completed.Store(true)
		e.places.TryAcquire(1) // A connection has yet to cross.
		go e.Close()
		if time.Sleep(24 * time.Hour); e.life.Err() != nil {
			t.Error("it gave up within the reader's limit")
		}
		if time.Sleep(2 * time.Hour); e.life.Err() == nil {
			t.Error("it waits for a reader that is long gone")
		}
	})
}

func TestAStoppedScriptsBytesWaitForAsLongAsItsEndDoes(t *testing.T) {
	for outcome, want := range map[wire.Outcome]time.Duration{wire.Outcome_OUTCOME_COMPLETED: time.Hour, wire.Outcome_OUTCOME_CANCELLED: 3 * time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			task := &wire.Task{Feeds: true, Limit: int64(time.Hour), Grace: new(int64(3 * time.Minute))}
			e := NewEnd(&wire.StartShare{Task: task, Setting: &wire.Setting{Meeting: &wire.Meeting{}}}, nil, &record{})
			defer e.finish()
			e.Follow(&wire.ShareState{Phase: wire.ShareState_PHASE_ENDED, Outcome: outcome, Killed: true})
			e.places.TryAcquire(1) // A connection has yet to cross.
			go e.Close()
			if time.Sleep(want); e.life.Err() != nil {
				t.Errorf("stopped as %v, it gave up within %v", outcome, want)
			}
			if time.Sleep(2 * want); e.life.Err() == nil {
				t.Errorf("stopped as %v, it still waits", outcome)
			}
		})
	}
}
