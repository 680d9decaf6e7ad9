// Package forecast says when a queued job will really start. A reserved start cannot, because
// it assumes that every job runs to its limit and that none arrives.
//
// A forecast takes two steps. A first guess comes from a rehearsal of the queue with the
// runtimes that its owners' habits suggest, or on a large cluster from the work ahead. A
// small model then says how the waits of such jobs have lately spread around their guesses.
// Untrained, it gives a fixed spread, so a new site has forecasts from its first job. Package
// calibration has the last word on the bound.
//
// Nothing here is an input to the plan.
package forecast

import (
	"math"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/scheduling/calibration"
)

const (
	// Each sample that is taken, and each that starts, pays for lessonsEach lessons. They
	// are given in the background, once eventsPerCourse have come.
	lessonsEach     = 16
	eventsPerCourse = 16
	// What has been learned is saved after a rest of saveRest for each sample.
	saveRest = 50 * time.Millisecond
	// useRate is the weight of the last run in the mean fraction of their limits that runs use.
	useRate = 1.0 / 64
)

// A Learner keeps a cluster's model up to date. It is called from one goroutine. It sets no
// timer and draws nothing from its host, so it cannot even shift when a pass runs.
type Learner struct {
	env core.SchedulerEnv
	key core.Key
	// queued reports whether a job still waits.
	queued func(job uint64) bool

	// Bounds calibrates ordinary jobs' bounds. The parent does that for workflows.
	Bounds *calibration.Calibrator

	model  *Model
	use    float64
	usual  Habits
	memory memory
	// trainer is nil while it is at work in the background.
	trainer *trainer
	// events counts the samples and starts that no course has paid for.
	events   int
	nextSave core.Time
}

// New returns a learner that knows nothing, and keeps its row under key.
func New(env core.SchedulerEnv, key core.Key, queued func(job uint64) bool) *Learner {
	model := untrained()
	return &Learner{
		env: env, key: key, queued: queued, Bounds: calibration.New(queued),
		model: model, use: 0.5, memory: newMemory(), trainer: newTrainer(model),
	}
}

// Restore takes up what an earlier leader saved. It ignores a row of another shape, as
// from a version with another model, and the learner then begins afresh.
func (l *Learner) Restore(row *rows.ChildForecast) {
	if len(row.Weights) != weightCount || !l.memory.restore(row) {
		return
	}
	l.model, l.use, l.usual = &Model{}, row.Use, Unpack(row.Runs)
	copy(l.model.weights[:], row.Weights)
	l.trainer, l.Bounds.Stretch = newTrainer(l.model), calibration.Stretch(row.Stretch)
}

// Model returns the present model, which never changes.
func (l *Learner) Model() *Model { return l.model }

// Use returns the fraction of its limit that a run has lately used.
func (l *Learner) Use() float64 { return l.use }

// Usual returns the cluster's last runs.
func (l *Learner) Usual() Habits { return l.usual }

// Ran notes a run's end. Runs of one shape that end at once, one after another, are one mistake, and count once.
func (l *Learner) Ran(run Run) {
	if len(l.usual) > 0 && run.repeatsMistake(l.usual[0]) {
		return
	}
	l.usual = l.usual.With(run)
	l.use += useRate * (math.Min(1, float64(run.Lasted/run.Limit)) - l.use)
}

// Wants counts a job that has begun to wait, and reports whether to Follow it.
func (l *Learner) Wants() bool { return l.memory.wants(l.env.Now()) }

// Follow takes a job's wait as a sample.
func (l *Learner) Follow(job uint64, s *Situation) {
	now := l.env.Now()
	l.memory.add(sample{job: job, inputs: s.inputs(), guess: s.guess(), taken: now, from: now.Add(core.DurationOf(s.LeadTime)), seen: now})
	l.events++
}

// Started ends a job's wait.
func (l *Learner) Started(job uint64) {
	l.Bounds.Started(job, l.env.Now())
	if l.memory.started(job, l.env.Now()) {
		l.events++
	}
}

// Advance begins a course of lessons, if one is due. A young memory has them more often.
func (l *Learner) Advance() {
	if l.trainer == nil || l.events < min(eventsPerCourse, 1+len(l.memory.samples)/16) {
		return
	}
	now, t := l.env.Now(), l.trainer
	lessons := l.memory.draw(min(l.events, 4*eventsPerCourse)*lessonsEach, now, l.queued)
	samples := len(l.memory.samples)
	l.trainer, l.events = nil, 0
	var model *Model
	l.env.Background(func() { model = t.teach(lessons, samples) }, func() {
		l.trainer, l.model = t, model
		l.saveIfDue()
	})
}

func (l *Learner) saveIfDue() {
	now := l.env.Now()
	if now < l.nextSave {
		return
	}
	l.nextSave = now.Add(time.Duration(len(l.memory.samples)) * saveRest)
	row := &rows.ChildForecast{Weights: l.model.weights[:], Use: l.use, Runs: l.usual.Pack(), Stretch: float64(l.Bounds.Stretch)}
	l.memory.save(row, now, l.queued)
	l.env.Put(l.key, row)
}
