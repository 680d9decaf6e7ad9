package child

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/fleet"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/planner"
)

// A launch copies its script to the log and to an agent, and one short command can
// make an array that fills the cluster. So starts wait, in order, while scriptsInFlight
// bytes are on their way, or the batch has named enough nodes. A pass looks again after dispatchPause.
const (
	scriptsInFlight = 8 << 20
	dispatchPause   = 10 * time.Millisecond
)

// A dispatcher counts the scripts whose start has been ordered and not confirmed.
type dispatcher struct {
	sent  []sentScript
	bytes int
	timer timers.Timer
}

type sentScript struct {
	run   *fleet.Run
	bytes int
	// From until on it can no longer start, even if its agent is silent.
	until core.Time
}

// inFlight forgets the scripts that have arrived, and returns the size of the rest.
func (d *dispatcher) inFlight(now core.Time) int {
	d.sent = slices.DeleteFunc(d.sent, func(s sentScript) bool { return launched(s.run) || s.until <= now })
	d.bytes = 0
	for _, s := range d.sent {
		d.bytes += s.bytes
	}
	return d.bytes
}

// dispatch launches as many of the starts as may go now, and returns the rest.
func (c *Child) dispatch(starts []planner.Start) (left []planner.Start) {
	if c.planner.AwaitsTrial() {
		return starts
	}
	c.dispatcher.inFlight(c.env.Now())
	for i, s := range starts {
		if !c.mayDispatch() {
			c.after(&c.dispatcher.timer, dispatchPause, c.planner.Replan)
			return append(left, starts[i:]...)
		}
		j := c.jobs.get(s.Entry.ID)
		c.planner.NoteOvertaken(s.Entry)
		overdue := c.env.Now() > jobspec.LastStart(j.spec) // It fails once the clock is no guess.
		stays := overdue || j.standIn != nil || c.lobby.Stays(j.ID) || c.lingers(j.ID)
		asPlanned := stays || c.trim(j, &s)
		if stays || !c.start(j, s) {
			left = append(left, starts[i])
		}
		if !asPlanned {
			return append(left, starts[i+1:]...)
		}
	}
	return left
}

func (c *Child) mayDispatch() bool {
	d := &c.dispatcher
	return (d.bytes < scriptsInFlight || d.inFlight(c.env.Now()) < scriptsInFlight) && c.fleet.MayName()
}

// launch reports whether the nodes were there.
func (c *Child) launch(j *job, take []int32) bool {
	task, size := c.taskOf(j)
	launch, now := c.fleet.Launch, c.env.Now()
	if j.spec.NoRequeue && !c.env.Faultless() {
		launch = c.fleet.LaunchWarily
	}
	run, err := launch(j.runID(), task, take)
	if err != nil {
		return false
	}
	if d := &c.dispatcher; size > 0 {
		d.sent, d.bytes = append(d.sent, sentScript{run, size, now.Add(core.StartDeadline)}), d.bytes+size
	}
	c.markRunning(j, run, now)
	return true
}

// taskOf returns what a job's agents need, and its size if it has a script.
func (c *Child) taskOf(j *job) (task *wire.Task, size int) {
	task = c.lobby.Task(j.row.Spec, j.row.Ticket, 0)
	task.FalseStarts, task.Script = j.row.FalseStarts, cmp.Or(task.Script, c.script(j.row))
	if task.Script == nil {
		return task, 0
	}
	task.Gid = task.Script.Gid
	return task, proto.Size(task)
}
