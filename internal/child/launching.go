package child

import (
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/core"
	"tutti/internal/timers"
)

// launchPatience is how long after a start is ordered questions about the job wait
// for its agents to confirm it.
const launchPatience = time.Second

// askers are the questions that wait to hear how a launch went.
type askers struct {
	answers []func()
	timer   timers.Timer
}

// afterLaunch runs answer once the job's state is worth telling. A job that has
// been ordered to start may be running already, or may be cancelled or requeued
// before its agents hear, so neither "pending" nor "running" is safe until they
// report. The job may be nil.
func (c *Child) afterLaunch(j *job, answer func()) {
	o := c.launching(j)
	if o == nil {
		answer()
		return
	}
	if o.askers.answers = append(o.askers.answers, answer); len(o.askers.answers) == 1 {
		c.timers.Set(&o.askers.timer, patienceEnds(j), o.askers.release)
	}
}

// launching returns the run of a job whose launch is worth waiting for, or nil.
func (c *Child) launching(j *job) *occupant {
	if j == nil || j.row.State != tuttiv1.State_STATE_RUNNING || c.env.Now() >= patienceEnds(j) {
		return nil
	}
	if o := c.occupancy.runs[j.runID()]; !o.launched() {
		return o
	}
	return nil
}

func patienceEnds(j *job) core.Time { return core.Time(j.row.Run.Started).Add(launchPatience) }

// launched reports whether the run has started on every node, or never will.
func (o *occupant) launched() bool {
	return o.run.Status.GetStarted() != 0 || o.run.Status.GetEnded() != 0
}

// noteLaunch has waiting questions answered, once the fleet has finished its step.
func (c *Child) noteLaunch(o *occupant) {
	if len(o.askers.answers) > 0 && o.launched() {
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
