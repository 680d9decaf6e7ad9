package forecast

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/coretest"
	"tutti/internal/contract/rows"
)

const key = core.Key("f")

// A world has a job arrive each minute, and start when a rule says.
type world struct {
	*Learner
	env    *coretest.Env
	random *rand.Rand
	starts map[uint64]core.Time
	last   uint64
}

func newWorld() *world {
	w := &world{env: coretest.NewEnv(core.TimeOf(1.8e9)), random: rand.New(rand.NewPCG(1, 2)), starts: map[uint64]core.Time{}}
	w.Learner = New(atOnce{w.env}, key, func(job uint64) bool { return w.starts[job] != 0 })
	return w
}

// atOnce does background work without delay.
type atOnce struct{ *coretest.Env }

func (atOnce) Background(work, done func()) {
	work()
	done()
}

func guessed(nodes, wait float64) *Situation {
	return &Situation{Cluster: Cluster{Nodes: 100, Left: 1e6, Use: 0.5}, Nodes: nodes, Eligible: 100, Limit: 3600, Rehearsed: wait}
}

// run has jobs of 1 and 64 nodes arrive with a guess of 1,000 s.
func (w *world) run(jobs int, wait func(nodes float64) float64) {
	for range jobs {
		now := w.env.Time.Add(time.Minute)
		for {
			next, first := uint64(0), now
			for job, at := range w.starts {
				if at < first {
					next, first = job, at
				}
			}
			if w.env.Time = first; next == 0 {
				break
			}
			delete(w.starts, next)
			w.Started(next)
		}
		w.last++
		nodes := []float64{1, 64}[w.last%2]
		w.starts[w.last] = now.Add(core.DurationOf(wait(nodes)))
		if w.Wants() {
			w.Follow(w.last, guessed(nodes, 1000))
		}
		w.Advance()
	}
}

// around draws a wait whose 90th percentile is 1.9 times its median.
func (w *world) around(median float64) float64 { return median * math.Exp(w.random.NormFloat64()/2) }

func wantNear(t *testing.T, what string, got, want float64) {
	t.Helper()
	if got < want/1.35 || got > want*1.35 {
		t.Errorf("%s is %.0f s, want about %.0f", what, got, want)
	}
}

func TestANewSiteGoesByTheGuess(t *testing.T) {
	likely, latest := untrained().Waits(guessed(1, 3600))
	if math.Abs(likely-3600) > 10 || latest < 2*3600 || latest > 5*3600 {
		t.Errorf("a guess of an hour gave %.0f s and %.0f s", likely, latest)
	}
	s := guessed(1, 0)
	s.LeadTime = 7200
	if likely, _ = untrained().Waits(s); math.Abs(likely-7200) > 0.1 {
		t.Errorf("a job with room at its begin time waits %.1f s", likely)
	}
}

func TestItLearnsHowEachShapeOfJobMissesItsGuess(t *testing.T) {
	w := newWorld()
	medians := map[float64]float64{1: 300, 64: 4000}
	w.run(1500, func(nodes float64) float64 { return w.around(medians[nodes]) })
	for nodes, median := range medians {
		likely, latest := w.Model().Waits(guessed(nodes, 1000))
		wantNear(t, "the likely wait", likely, median)
		wantNear(t, "the bound", latest, 1.9*median)
	}
}

func TestARehearsalThatIsAboutRightStands(t *testing.T) {
	w := newWorld()
	w.run(1000, func(float64) float64 { return w.around(1100) })
	if likely, _ := w.Model().Waits(guessed(1, 1000)); likely != 1000 {
		t.Errorf("the likely wait is %.0f s", likely)
	}
}

func TestOneEnsembleDoesNotMakeTheNextOnesBoundNarrow(t *testing.T) {
	w := newWorld()
	member := guessed(1, 1000)
	member.Part, member.Ahead, member.Own, member.Alike = true, 1e7, 1e7, 1e7
	for job := range uint64(1000) {
		w.Follow(job, member)
		w.env.Time += core.TimeOf(1000)
		w.Started(job)
		w.Advance()
	}
	if likely, latest := w.Model().Waits(member); latest < 3*likely {
		t.Errorf("it is told %.0f s and %.0f s", likely, latest)
	}
}

func TestItFollowsAChange(t *testing.T) {
	w := newWorld()
	w.run(1000, func(float64) float64 { return w.around(4000) })
	w.run(1000, func(float64) float64 { return w.around(500) })
	likely, _ := w.Model().Waits(guessed(1, 1000))
	wantNear(t, "the likely wait", likely, 500)
}

// Going by the jobs that started would give a bound of 1,900 s.
func TestJobsThatNeverStartCount(t *testing.T) {
	w := newWorld()
	w.run(1000, func(float64) float64 {
		if w.random.Float64() < 0.3 {
			return 1e8
		}
		return w.around(1000)
	})
	if _, latest := w.Model().Waits(guessed(1, 1000)); latest < 30_000 {
		t.Errorf("the bound is %.0f s, though three in ten never start", latest)
	}
}

func TestACancelledJobDoesNotWaitForEver(t *testing.T) {
	w := newWorld()
	for range 500 {
		w.run(2, func(float64) float64 { return w.around(1000) })
		delete(w.starts, w.last)
	}
	_, latest := w.Model().Waits(guessed(1, 1000))
	wantNear(t, "the bound", latest, 2200)
}

func TestANewLeaderGoesOnFromTheRow(t *testing.T) {
	w := newWorld()
	wait := func(float64) float64 { return w.around(5000) }
	w.run(600, wait)
	w.Ran(Run{1, 100, 30})
	w.nextSave, w.Bounds.Stretch = 0, 0.25
	w.saveIfDue()
	row := proto.CloneOf(w.env.Rows[key].(*rows.ChildForecast))
	old := w.Learner
	w.Learner = New(old.env, key, old.queued)
	w.Restore(row)
	if *w.Model() != *old.Model() || !slices.Equal(w.memory.samples, old.memory.samples) || len(w.memory.open) == 0 {
		t.Error("the new leader does not know what the old one did")
	}
	if w.Bounds.Stretch != 0.25 || !slices.Equal(w.Usual(), old.Usual()) {
		t.Errorf("it has the stretch %v and the runs %v", w.Bounds.Stretch, w.Usual())
	}
	w.run(200, wait)
	likely, _ := w.Model().Waits(guessed(1, 1000))
	wantNear(t, "the likely wait", likely, 5000)

	row.Inputs = row.Inputs[1:]
	fresh := newWorld()
	if fresh.Restore(row); *fresh.Model() != *untrained() {
		t.Error("a row of another shape was used")
	}
}

func TestABurstLeavesFewSamplesFromItsWholeLength(t *testing.T) {
	w := newWorld()
	var taken []int
	for i := range 100_000 {
		if w.Wants() {
			taken = append(taken, i)
		}
	}
	if len(taken) > maxSamples/4 || taken[len(taken)-1] < 90_000 {
		t.Errorf("%d samples, the last from job %d", len(taken), taken[len(taken)-1])
	}
}

func TestExtremeSituationsGiveOrderedFiniteWaits(t *testing.T) {
	w := newWorld()
	pick := func(values ...float64) float64 { return values[w.random.IntN(len(values))] }
	for job := range uint64(5000) {
		s := &Situation{
			Cluster: Cluster{Nodes: pick(1, 250_000), Idle: pick(0, 1), Left: pick(0, 1e15), Use: pick(1e-9, 1)},
			Nodes:   1, Eligible: 1, Limit: pick(0.001, 1.5e9), LeadTime: pick(0, 2e9), Priority: int64(pick(math.MinInt32, 0, math.MaxInt32)),
			Ahead: pick(0, 1e19), Own: pick(0, 1e19), Alike: pick(0, 1e19), Rehearsed: pick(NotRehearsed, 0, longestWait),
		}
		if likely, latest := w.Model().Waits(s); !(s.LeadTime <= likely && likely <= latest && latest <= longestWait) {
			t.Fatalf("%+v gave %v and %v", s, likely, latest)
		}
		w.env.Time += core.TimeOf(pick(0, 3000))
		w.Follow(job, s)
		w.Started(job - 3)
		w.Advance()
	}
}

func BenchmarkWaits(b *testing.B) {
	m, s := untrained(), guessed(8, NotRehearsed)
	for b.Loop() {
		m.Waits(s)
	}
}

func BenchmarkACourse(b *testing.B) {
	w := newWorld()
	w.run(maxSamples, func(float64) float64 { return w.around(1000) })
	b.Run("drawn on the loop", func(b *testing.B) {
		for b.Loop() {
			w.memory.draw(eventsPerCourse*lessonsEach, w.env.Time, w.queued)
		}
	})
	b.Run("taught in the background", func(b *testing.B) {
		lessons := w.memory.draw(eventsPerCourse*lessonsEach, w.env.Time, w.queued)
		for b.Loop() {
			w.trainer.teach(lessons, maxSamples)
		}
	})
	b.Run("saved", func(b *testing.B) {
		for b.Loop() {
			row := &rows.ChildForecast{}
			w.memory.save(row, w.env.Time, w.queued)
			_, _ = proto.Marshal(row)
		}
	})
}
