package forecast

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/plan"
)

// A rehearsal has at most MaxRunning runs and MaxQueued jobs from the queue. Among more, the
// errors in their runtimes average out, and the work ahead guesses as well.
const (
	MaxRunning = 100
	MaxQueued  = 200
)

// A Rehearsal plans the front of the queue as a pass would, but with the runtimes that owners'
// habits suggest in place of limits. It is set up on the scheduler's goroutine, and played on any.
type Rehearsal struct {
	now     int64
	use     float64
	line    plan.Pass
	running []Running
	queued  []Queued
}

// A Running job has Take until Until at the latest. Its Lasted is its time so far.
type Running struct {
	Run
	Habits Habits
	Take   []int32
	Until  int64
}

// A Queued job is one that waits. Its Lasted is zero.
type Queued struct {
	Run
	Habits    Habits
	Job       uint64
	Needs     []plan.Need
	NotBefore int64
	// Passing is set for one that is only asked about, and so takes no nodes from the rest.
	Passing bool
}

// NewRehearsal copies taken, in which the running jobs have their nodes. The queued are in order of rank.
func NewRehearsal(taken *plan.Timeline, now core.Time, use float64, running []Running, queued []Queued) *Rehearsal {
	r := &Rehearsal{now: int64(now), use: use, running: running, queued: queued}
	r.line.Reset(taken, r.now)
	return r
}

// Play returns the wait of each queued job that has room, by id. It may be called once.
func (r *Rehearsal) Play() map[uint64]float64 {
	rest := func(job Run, h Habits) int64 {
		return int64(core.DurationOf(max(1, float64(h.runtime(job, r.use)-job.Lasted))))
	}
	for _, job := range r.running {
		r.line.Release(r.now+rest(job.Run, job.Habits), job.Until, job.Take)
	}
	waits := make(map[uint64]float64, len(r.queued))
	var take []int32
	for _, job := range r.queued {
		from, length := max(r.now, job.NotBefore), rest(job.Run, job.Habits)
		at, ok := r.line.Find(job.Needs, from, r.now+int64(longestWait*time.Second), length)
		if !ok {
			continue
		}
		waits[job.Job] = time.Duration(at - from).Seconds()
		if !job.Passing {
			take, _ = r.line.Take(job.Needs, at, length, take)
			r.line.Reserve(at, at+length, take)
		}
	}
	return waits
}
