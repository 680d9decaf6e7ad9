package child

import (
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/timers"
)

// launchPatience is how long a question about a job waits for its agents to
// confirm a start that has been ordered.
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
	if j == nil || j.row.State != tuttiv1.State_STATE_RUNNING {
		answer()
		return
	}
	o := c.occupancy.runs[j.runID()]
	if o == nil || o.launched() {
		answer()
		return
	}
	if o.askers.answers = append(o.askers.answers, answer); len(o.askers.answers) == 1 {
		c.after(&o.askers.timer, launchPatience, o.askers.release)
	}
}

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
