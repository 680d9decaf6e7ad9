package forecast

import (
	"cmp"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/plan"
)

// A rehearsal has at most MaxRunning runs and MaxQueued jobs from the queue. Among more, the
// errors in their runtimes average out, and the work ahead guesses as well.
const (
	MaxRunning = 100
	MaxQueued  = 200
	// maxWork is how many steps its passes may take. What they leave is planned once, by runtimes.
	maxWork = 1000
)

// A Rehearsal plays the front of the queue forward. Its passes plan by limits, as real ones do, and
// its runs end when their owners' habits suggest. It is set up on the scheduler's goroutine, and played on any.
type Rehearsal struct {
	began, now int64
	usual      Habits
	// taken has each run's nodes until its limit, and line also the reserved starts of one pass.
	taken   plan.Timeline
	line    plan.Pass
	running []Running
	queued  []Queued
	// ends are the runs', the next last.
	ends  []end
	waits map[uint64]float64
	// Work counts the jobs that have been looked at.
	Work int
}

// A Running job has Take until Until at the latest. Its Lasted is its time so far.
type Running struct {
	Run
	Habits Habits
	Take   []int32
	Until  int64
}

// A Queued job is one that waits, and is planned for Length. Its Lasted is zero.
type Queued struct {
	Run
	Habits            Habits
	Job               uint64
	Needs             []plan.Need
	NotBefore, Length int64
	// Passing is set for one that is only asked about, and so takes no nodes from the rest.
	Passing bool
	// Keep, unless it is nil, takes the room that it keeps before NotBefore.
	Keep func(line *plan.Timeline, now int64)
	// reserved is its start in the last pass that reached it.
	reserved int64
}

// An end gives back, at a time, nodes that were taken until a later one.
type end struct {
	at, until int64
	take      []int32
}

// NewRehearsal copies taken, in which the running jobs have their nodes. The queued are in order of
// rank. Usual are the whole cluster's habits.
func NewRehearsal(taken *plan.Timeline, now core.Time, usual Habits, running []Running, queued []Queued) *Rehearsal {
	r := &Rehearsal{began: int64(now), now: int64(now), usual: usual, running: running, queued: queued}
	r.taken.CopyFrom(taken)
	return r
}

// Play returns the waits of queued jobs that have room, by id. It may be called once, and may leave
// out all but the wanted. With none, it wants every job.
func (r *Rehearsal) Play(wanted ...uint64) map[uint64]float64 {
	r.waits = make(map[uint64]float64, len(r.queued))
	for _, job := range r.running {
		r.expect(end{r.now + r.rest(job.Run, job.Habits), job.Until, job.Take})
	}
	// The first pass plans all that are wanted, so that each has a time at which to be looked at again.
	for least := r.upToLast(wanted); r.Work < maxWork && r.upToLast(wanted) > 0; least = 1 {
		r.pass(least)
		next := r.nextEvent()
		if next == plan.Never {
			break
		}
		r.now = next
		r.endRuns(next)
	}
	r.planOnce(r.queued[:r.upToLast(wanted)])
	return r.waits
}

// upToLast counts the queued jobs as far as the last that is wanted.
func (r *Rehearsal) upToLast(wanted []uint64) int {
	count := len(r.queued)
	for count > 0 && len(wanted) > 0 && !slices.Contains(wanted, r.queued[count-1].Job) {
		count--
	}
	return count
}

// nextEvent returns the next end or reserved start.
func (r *Rehearsal) nextEvent() int64 {
	next := int64(plan.Never)
	if len(r.ends) > 0 {
		next = r.ends[len(r.ends)-1].at
	}
	for _, job := range r.queued {
		if due := max(job.reserved, job.NotBefore); due > r.now {
			next = min(next, due)
		}
	}
	return next
}

// rest returns how much longer a job is expected to run.
func (r *Rehearsal) rest(job Run, h Habits) int64 {
	r.Work++
	return int64(core.DurationOf(max(1, float64(h.runtime(job, r.usual)-job.Lasted))))
}

func (r *Rehearsal) expect(e end) {
	place, _ := slices.BinarySearchFunc(r.ends, e, func(a, b end) int { return cmp.Compare(b.at, a.at) })
	r.ends = slices.Insert(r.ends, place, e)
}

func (r *Rehearsal) endRuns(by int64) {
	for last := len(r.ends) - 1; last >= 0 && r.ends[last].at <= by; last-- {
		e := r.ends[last]
		r.taken.Release(e.at, e.until, e.take)
		r.ends = r.ends[:last]
	}
}

// pass plans at least so many jobs, and then as far as any could start now.
func (r *Rehearsal) pass(least int) {
	r.taken.Trim(r.now)
	r.line.Reset(&r.taken, r.now)
	waiting, left := r.queued[:0], r.queued
	for reach := r.reach(left); reach > 0 || least > 0; reach, least = r.reach(left[:max(0, reach-1)]), least-1 {
		job := left[0]
		left = left[1:]
		var take []int32
		if job.reserved, take = r.place(job, job.Length); job.reserved == r.now {
			r.start(job, take)
		} else {
			waiting = append(waiting, job)
		}
	}
	r.queued = slices.Delete(r.queued, len(waiting), len(r.queued)-len(left))
}

// reach counts the jobs up to the last that could start now.
func (r *Rehearsal) reach(jobs []Queued) int {
	var idle float32
	for _, nodes := range r.line.Free(r.now, r.now+1, nil) {
		idle += float32(max(0, nodes))
	}
	for i, job := range slices.Backward(jobs) {
		if job.Nodes > idle || job.NotBefore > r.now {
			continue
		}
		if r.Work++; r.line.Fits(job.Needs, r.now, job.Length) {
			return i + 1
		}
	}
	return 0
}

// place gives a job its earliest room in the line, or returns Never.
func (r *Rehearsal) place(job Queued, length int64) (at int64, take []int32) {
	r.Work++
	if job.Keep != nil {
		job.Keep(&r.line.Timeline, r.now)
	}
	at, ok := r.line.Find(job.Needs, max(r.now, job.NotBefore), r.began+int64(longestWait*time.Second), length)
	if !ok {
		return plan.Never, nil
	}
	if !job.Passing {
		take, _ = r.line.Take(job.Needs, at, length, nil)
		r.line.Reserve(at, at+length, take)
	}
	return at, take
}

func (r *Rehearsal) start(job Queued, take []int32) {
	r.note(job, r.now)
	if !job.Passing {
		r.taken.Reserve(r.now, r.now+job.Length, take)
		r.expect(end{r.now + r.rest(job.Run, job.Habits), r.now + job.Length, take})
	}
}

func (r *Rehearsal) note(job Queued, start int64) {
	r.waits[job.Job] = time.Duration(start - max(r.began, job.NotBefore)).Seconds()
}

// planOnce plans as if the scheduler knew the runtimes.
func (r *Rehearsal) planOnce(jobs []Queued) {
	r.endRuns(plan.Never)
	r.line.Reset(&r.taken, r.now)
	for _, job := range jobs {
		if at, _ := r.place(job, r.rest(job.Run, job.Habits)); at != plan.Never {
			r.note(job, at)
		}
	}
}
