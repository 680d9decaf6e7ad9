package forecast

import (
	"maps"
	"slices"
	"testing"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/plan"
)

func TestHabitsGiveTheRuntimeOfLikeRunsThatLastedLonger(t *testing.T) {
	var h, usual Habits
	for _, run := range []Run{{8, 1000, 700}, {1, 50, 49}, {8, 1000, 100}, {8, 1000, 100}} {
		h, usual = h.With(run), usual.With(Run{2, 60, 60})
	}
	h = Unpack(h.Pack())
	for _, c := range []struct {
		habits, usual Habits
		job           Run
		want          float32
	}{
		{h, usual, Run{8, 1000, 0}, 100}, {h, usual, Run{8, 1000, 200}, 700}, {h, usual, Run{1, 50, 0}, 49},
		{nil, usual, Run{8, 1000, 200}, 1000}, {nil, nil, Run{8, 1000, 200}, 600},
	} {
		if got := c.habits.runtime(c.job, c.usual); got != c.want {
			t.Errorf("%v with %d and %d habits runs %v s, want %v", c.job, len(c.habits), len(c.usual), got, c.want)
		}
	}
}

// A cast is a cluster of 8 nodes, whose owners' habits give each job's runtime.
type cast struct {
	taken   *plan.Timeline
	running []Running
	queued  []Queued
}

func newCast() *cast { return &cast{taken: plan.NewTimeline([]int32{8})} }

func at(seconds float32) int64 { return int64(core.TimeOf(float64(seconds))) }

func (c *cast) run(nodes, runtime float32) {
	const limit = 1024
	take := []int32{int32(nodes)}
	c.taken.Reserve(0, at(limit), take)
	c.running = append(c.running, Running{Run{nodes, limit, 0}, Habits{{nodes, limit, runtime}}, take, at(limit)})
}

func (c *cast) queue(nodes, limit, runtime float32) *Queued {
	c.queued = append(c.queued, Queued{
		Run: Run{nodes, limit, 0}, Habits: Habits{{nodes, limit, runtime}}, Job: uint64(len(c.queued) + 1),
		Needs: []plan.Need{{Nodes: int32(nodes), Classes: []int32{0}}}, Length: at(limit),
	})
	return &c.queued[len(c.queued)-1]
}

func (c *cast) rehearsal() *Rehearsal {
	return NewRehearsal(c.taken, 0, nil, c.running, append([]Queued{}, c.queued...))
}

func TestARehearsalPlansByLimitsAndEndsByHabits(t *testing.T) {
	for name, c := range map[string]struct {
		set  func(*cast)
		want map[uint64]float64
	}{
		"a long limit keeps a short job from a gap": {func(c *cast) {
			c.run(4, 512)
			c.queue(8, 128, 128)
			c.queue(4, 2048, 256)
		}, map[uint64]float64{1: 512, 2: 640}},
		"backfill outlasts the run that it started beside": {func(c *cast) {
			c.run(4, 256)
			c.queue(8, 128, 128)
			c.queue(4, 512, 512)
		}, map[uint64]float64{1: 512, 2: 0}},
		"a hold ends while a higher job waits for its begin time": {func(c *cast) {
			c.taken.Reserve(0, at(256), []int32{8})
			c.queue(1, 128, 128).NotBefore = at(8192)
			c.queue(8, 128, 128)
		}, map[uint64]float64{1: 0, 2: 256}},
		"one that is only asked about takes nothing": {func(c *cast) {
			c.run(8, 256)
			c.queue(8, 128, 128).Passing = true
			c.queue(8, 128, 128)
			c.queue(9, 128, 128)
		}, map[uint64]float64{1: 256, 2: 256}},
	} {
		cast := newCast()
		c.set(cast)
		if got := cast.rehearsal().Play(); !maps.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

// fullCast has jobs that seem to fit its idle node and do not, so that every pass looks at them all.
func fullCast() *cast {
	c := newCast()
	c.run(7, 256)
	for range MaxQueued {
		job := c.queue(1, 1024, 256)
		job.Needs[0].Nodes, job.Habits = 7, slices.Repeat(job.Habits, habitRuns)
	}
	return c
}

func TestALongRehearsalIsCutShortAndStillAnswers(t *testing.T) {
	r := fullCast().rehearsal()
	if waits := r.Play(MaxQueued); waits[MaxQueued] != 256*MaxQueued || r.Work < maxWork || r.Work > maxWork+3*MaxQueued {
		t.Errorf("the last job waits %v s, after %d steps", waits[MaxQueued], r.Work)
	}
}

func BenchmarkAFullRehearsal(b *testing.B) {
	c := fullCast()
	for b.Loop() {
		c.rehearsal().Play()
	}
}
