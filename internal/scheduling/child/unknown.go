package child

import (
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/scheduling/fleet"
	"tutti/internal/scheduling/jobspec"
)

// A job's state is unknown while it may have ended, or may never have started. Questions
// wait for news that is about to come: of a launch, or of agents that are finding a new leader.

// launchPatience is how long after a start is ordered they wait for its agents to confirm it. They wait
// on for as long as those are known to be at work on it, which is looked at every launchPoll.
const launchPatience, launchPoll = time.Second, 100 * time.Millisecond

// askers are the questions that wait for news of a run.
type askers struct {
	answers []func()
	timer   timers.Timer
}

// runOf returns the run of a job, which may be nil, whose saved state is running.
func (c *Child) runOf(j *job) *fleet.Run {
	if j == nil || j.row.State != tuttiv1.State_STATE_RUNNING {
		return nil
	}
	return c.fleet.Run(j.runID())
}

// silenceOf says why the state of a job, which may be nil, is unknown. If it is known, that is nil.
func (c *Child) silenceOf(j *job) *tuttiv1.Silence {
	run := c.runOf(j)
	if run == nil {
		return nil
	}
	silence := jobspec.Unknown(run.Status, c.env.Now())
	if silence == nil && !launched(run) {
		// It may be running already, or may be cancelled or requeued before its agents hear.
		return c.fleet.Unconfirmed(run)
	}
	return silence
}

// awaitsNews reports whether a question about a job, which may be nil, should wait.
func (c *Child) awaitsNews(j *job) bool {
	run := c.runOf(j)
	return run != nil && (run.Status.Silence.GetAwaited() || !launched(run) && c.isStarting(j, run))
}

func (c *Child) isStarting(j *job, run *fleet.Run) bool {
	return c.env.Now() < patienceEnds(j) || c.fleet.Launching(run)
}

// afterNews runs answer once this attempt of the job is no longer worth waiting for.
func (c *Child) afterNews(j *job, answer func()) {
	o := c.occupancy.runs[j.runID()]
	o.askers.answers = append(o.askers.answers, answer)
	if len(o.askers.answers) == 1 && !o.run.Status.Silence.GetAwaited() {
		c.timers.Set(&o.askers.timer, max(patienceEnds(j), c.env.Now()), func() { c.releaseUnlessLaunching(o) })
	}
}

func (c *Child) releaseUnlessLaunching(o *occupant) {
	if c.fleet.Launching(o.run) {
		c.after(&o.askers.timer, launchPoll, func() { c.releaseUnlessLaunching(o) })
	} else {
		o.askers.release()
	}
}

func patienceEnds(j *job) core.Time { return core.Time(j.row.Run.Started).Add(launchPatience) }

// launched reports whether the run has started on every node, or never will.
func launched(run *fleet.Run) bool { return run.Status.GetStarted() != 0 || run.Status.GetEnded() != 0 }

// noteNews has waiting questions answered, once the fleet has finished its step.
func (c *Child) noteNews(o *occupant) {
	switch {
	case len(o.askers.answers) == 0 || o.run.Status.Silence.GetAwaited():
	case launched(o.run) || !o.askers.timer.Pending():
		c.after(&o.askers.timer, 0, o.askers.release)
	}
}

func (a *askers) release() {
	answers := a.answers
	a.answers = nil
	for _, answer := range answers {
		answer()
	}
}
