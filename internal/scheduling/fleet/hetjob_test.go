package fleet

import (
	"testing"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// startPieces starts some pieces of a hetjob with these limits, each on one node.
func (w *world) startPieces(limits []time.Duration, pieces ...int32) (ids []RunID) {
	for _, piece := range pieces {
		id, task := RunID{job1.Job, job1.Attempt, piece}, scriptFor(limits[piece])
		task.Piece, task.Script.Hetjob, task.Limits = piece, true, []int64{int64(limits[0]), int64(limits[1])}
		w.do(func(f *Fleet) {
			if _, err := f.Arm(id, task, []int32{1}, w.now.Add(core.ArmAhead)); err != nil {
				w.Fatal(err)
			}
			f.Go(id, nil)
		})
		ids = append(ids, id)
	}
	w.pass(core.ArmAhead + time.Second)
	return ids
}

func TestAHetjobsOtherPieceHasTimedOutIfOneNodeEndedItsTasksForTheLimit(t *testing.T) {
	for _, scriptsEnd := range []wire.Outcome{completed, wire.Outcome_OUTCOME_FAILED} {
		w := newWorld(t, newCluster(2, 1, 1))
		actors := withActors(w)
		id, task := RunID{job1.Job, job1.Attempt, 1}, scriptFor(time.Hour)
		task.Piece, task.Script.Hetjob, task.Limits = 1, true, []int64{task.Limit, task.Limit}
		w.do(func(f *Fleet) {
			if _, err := f.Arm(id, task, []int32{2}, w.now.Add(core.ArmAhead)); err != nil {
				w.Fatal(err)
			}
			f.Go(id, nil)
		})
		w.pass(core.ArmAhead + time.Second)
		actors[1].tell(func(s *wire.ShareState) { s.HadTasks = true })
		actors[1].stop(wire.Outcome_OUTCOME_TIMEOUT, "", false)
		w.pass(10 * time.Millisecond)
		w.do(func(f *Fleet) { f.Kill(id, scriptsEnd) })
		w.pass(time.Minute)
		if got := w.status(id); got.Outcome != wire.Outcome_OUTCOME_TIMEOUT || got.Released {
			t.Errorf("after its script has ended as %v, it is %v", scriptsEnd, got)
		}
	}
}

var anHourEach = []time.Duration{time.Hour, time.Hour}

func (w *world) wantFreeAfter(d time.Duration, nodes int32) {
	w.Helper()
	w.pass(d)
	if free := w.fleet.Free()[0]; free != nodes {
		w.Errorf("%d nodes are free, want %d", free, nodes)
	}
}

func TestAHetjobsOtherPieceIsKeptForItsScriptOnAnotherCluster(t *testing.T) {
	for _, told := range []bool{true, false} {
		w := newWorld(t, newCluster(1, 1, 1))
		withActors(w)
		id := w.startPieces(anHourEach, 1)[0]
		w.do(func(f *Fleet) { f.Kill(id, wire.Outcome_OUTCOME_CANCELLED) })
		w.pass(time.Second)
		w.failOver()
		w.connectAll()
		w.wantFreeAfter(core.KillGrace-time.Second, 0)
		if told {
			w.do(func(f *Fleet) { f.ScriptEnded(id, w.now) })
			w.wantFreeAfter(moment, 1)
		} else {
			w.wantFreeAfter(core.LeaseStep-2*time.Second, 0)
			w.wantFreeAfter(core.KillGrace, 1) // That is within 30 s of its start.
		}
		w.pass(time.Second)
		if got := w.status(id); got.Ended == 0 || got.GetNodeSeconds() > 1.1 {
			t.Errorf("it stood by for a second, and is %v", got)
		}
	}
}

func TestAHetjobsOtherPieceIsKeptForItsScriptOnTheSameCluster(t *testing.T) {
	w := newWorld(t, newCluster(2, 1, 1))
	actors := withActors(w)
	ids := w.startPieces(anHourEach, 0, 1)
	for _, a := range actors {
		a.grace = time.Duration(1-a.order.Task.Piece) * 3 * time.Second
	}
	for _, id := range ids {
		w.do(func(f *Fleet) { f.Kill(id, wire.Outcome_OUTCOME_CANCELLED) })
	}
	w.wantFreeAfter(2*time.Second, 0)
	w.wantFreeAfter(time.Second+moment, 2)
}

func TestAPieceThatAHetjobGoesOnWithoutIsFreeAtItsLimit(t *testing.T) {
	w := newWorld(t, newCluster(1, 1, 1))
	withActors(w)
	w.startPieces([]time.Duration{time.Hour, 10 * time.Second}, 1)
	w.wantFreeAfter(9*time.Second+moment, 1)
}

func TestAHetjobsOtherPieceIsNotChargedForALateRelease(t *testing.T) {
	w := newWorld(t, newCluster(1, 1, 1))
	withActors(w)
	id, ended := w.startPieces(anHourEach, 1)[0], w.now
	w.pass(15 * time.Second)
	w.do(func(f *Fleet) {
		f.ScriptEnded(id, ended)
		f.Kill(id, completed)
	})
	w.pass(time.Second)
	if got := w.status(id); got.Ended == 0 || got.GetNodeSeconds() < 1 || got.GetNodeSeconds() > 1+core.KillGrace.Seconds() {
		t.Errorf("its script ran for a second, and it is %v", got)
	}
}
