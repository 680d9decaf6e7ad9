package siteplan

import (
	"math"
	"slices"
	"testing"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/lab/record"
	"tutti/internal/lab/sim"
)

func TestAnUrgentJobGetsTheStartAndTheVictimsOfThePlan(t *testing.T) {
	eachSeed(t, 40, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, sim.Options{})
		w.urgent = 0
		for i := range 6 * len(w.site.Clusters) {
			limit := hour * (2 + 8*w.Float64())
			l := w.submitAny(float64(110+5*i), limit, limit)
			l.Preemptible, l.Grace = w.IntN(8) > 0, new(float64(int(10)<<w.IntN(3)))
		}
		const arrives = 900
		l := w.submitAny(arrives, 600, 600)
		l.User, l.Account, l.Urgent, l.FixedStart = "cy", "biology", true, false
		w.RunUntil(arrives + 200)
		played := w.finish()

		state := StateAt(w.site, played, arrives-0.001)
		want := state.Evict(jobOf(&played.Submits[len(played.Submits)-1]))
		first := slices.IndexFunc(played.Promises, func(p record.Promise) bool { return p.ID == l.ID })
		if first < 0 || (core.DurationOf(played.Promises[first].Start)-want.Start).Abs() > time.Second {
			t.Errorf("it should start at %v, and had promise %d of %v\n%v", want.Start.Seconds(), first, played.Promises, state.Plan())
		}
		told := slices.DeleteFunc(slices.Clone(state.Jobs), func(j *Job) bool { return !wasPreempted(played, j) })
		if got, least := state.Loss(told), state.Loss(want.Victims); math.Abs(got-least) > least/100 {
			t.Errorf("%d victims lost %v node-seconds, where %d should lose %v\n%v", len(told), got, len(want.Victims), least, state.Plan())
		}
		t.Log(len(told), "victims")
	})
}

func wasPreempted(r *record.Record, j *Job) bool {
	id := r.Submits[slices.IndexFunc(r.Submits, func(s record.Submit) bool { return s.Job == j.ID })].ID
	return slices.ContainsFunc(r.Runs, func(run record.Run) bool { return run.ID == id && run.Outcome == record.Preempted })
}
