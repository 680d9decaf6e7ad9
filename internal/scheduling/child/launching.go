package child

import (
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/scheduling/fleet"
)

// launchPatience is how long after a start is ordered questions about the job wait
// for its agents to confirm it.
const launchPatience = time.Second

// askers are the questions that wait to hear how a launch went.
type askers struct {
	answers []func()
	timer   timers.Timer
}

// unconfirmed reports whether a job, which may be nil, has been ordered to start and
// its agents have not said whether it did. It may be running already, or may be
// cancelled or requeued before they hear, so neither "pending" nor "running" is safe.
func (c *Child) unconfirmed(j *job) bool {
	return j != nil && j.row.State == tuttiv1.State_STATE_RUNNING && !launched(c.occupancy.runs[j.runID()].run)
}

// launching reports whether an unconfirmed start is still worth waiting for.
func (c *Child) launching(j *job) bool { return c.unconfirmed(j) && c.env.Now() < patienceEnds(j) }

// afterLaunch runs answer once this launch of the job is no longer worth waiting for.
func (c *Child) afterLaunch(j *job, answer func()) {
	o := c.occupancy.runs[j.runID()]
	if o.askers.answers = append(o.askers.answers, answer); len(o.askers.answers) == 1 {
		c.timers.Set(&o.askers.timer, patienceEnds(j), o.askers.release)
	}
}

func patienceEnds(j *job) core.Time { return core.Time(j.row.Run.Started).Add(launchPatience) }

// launched reports whether the run has started on every node, or never will.
func launched(run *fleet.Run) bool { return run.Status.GetStarted() != 0 || run.Status.GetEnded() != 0 }

// noteLaunch has waiting questions answered, once the fleet has finished its step.
func (c *Child) noteLaunch(o *occupant) {
	if len(o.askers.answers) > 0 && launched(o.run) {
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
