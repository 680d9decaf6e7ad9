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
// make an array that fills the cluster. So starts wait, in order, while too many
// bytes are on their way, or the batch has named enough nodes. A pass looks again after dispatchPause.
//
// A script must arrive by its start's deadline, however narrow the link. So the limit grows
// while it is reached and starts are prompt, and shrinks while they are tardy.
const (
	leastInFlight, firstInFlight, mostInFlight = 256 << 10, 512 << 10, 8 << 20

	promptStart, tardyStart = core.StartDeadline / 10, core.StartDeadline / 2
	dispatchPause           = 10 * time.Millisecond
)

// A dispatcher counts the scripts whose start has been ordered and not confirmed.
type dispatcher struct {
	sent  []sentScript
	bytes int
	// leeway is what the limit has over firstInFlight.
	leeway int
	// lookedAt is when all that are listed were last known to be on their way.
	lookedAt core.Time
	timer    timers.Timer
	// crossings are the scripts that are going ahead of their starts.
	crossings []crossing
	// carried is the most bytes that have arrived promptly, since any were tardy.
	carried int
}

type sentScript struct {
	run   *fleet.Run
	bytes int
	at    core.Time
	// behind is how many bytes were on their way already.
	behind int
}

func (d *dispatcher) limit() int { return firstInFlight + d.leeway }

// inFlight forgets the scripts that have arrived or can no longer start, and returns the size of the rest.
func (d *dispatcher) inFlight(now core.Time) int {
	limit := d.limit()
	d.sent = slices.DeleteFunc(d.sent, func(s sentScript) bool {
		switch took := now.Sub(s.at); {
		case !launched(s.run) && took < core.StartDeadline:
			return false
		case d.lookedAt.Sub(s.at) > tardyStart:
			limit, d.carried = limit-s.bytes/2, 0
		case took < promptStart:
			if d.carried = max(d.carried, s.behind+s.bytes); d.bytes >= d.limit() {
				limit += s.bytes / 2
			}
		}
		return true
	})
	d.leeway, d.lookedAt, d.bytes = min(max(limit, leastInFlight), mostInFlight)-firstInFlight, now, 0
	for _, s := range d.sent {
		d.bytes += s.bytes
	}
	return d.bytes
}

// dispatch launches as many of the starts as may go now, and returns the rest.
func (c *Child) dispatch(starts []planner.Start) (left []planner.Start) {
	if c.times.spreading || c.planner.AwaitsTrial() {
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
		stays := overdue || j.standIn != nil || c.lobby.Stays(j.ID) || c.lingers(j.ID) || c.awaitsReceipt(j)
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
	return (d.bytes < d.limit() || d.inFlight(c.env.Now()) < d.limit()) && c.fleet.MayName() && c.maySendAhead()
}

// launch orders a start, or sends its script ahead. It reports false if the nodes are not there, or such a script is not.
func (c *Child) launch(j *job, take []int32) bool {
	sent, arrived := c.fleet.SentAhead(j.runID())
	if sent && !arrived {
		return false
	}
	task, size := c.taskOf(j)
	if !sent && c.goesAhead(j, size) {
		return c.sendAhead(j, take, task.Script, size)
	}
	launch, now := c.fleet.Launch, c.env.Now()
	if j.spec.NoRequeue && !c.env.Faultless() {
		launch = c.fleet.LaunchWarily
	}
	run, err := launch(j.runID(), task, take)
	if err != nil {
		return false
	}
	if d := &c.dispatcher; size > 0 && !sent {
		d.sent, d.bytes = append(d.sent, sentScript{run, size, now, d.bytes}), d.bytes+size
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
	if task.Gid = task.Script.Gid; j.Asked() == 1 && j.spec.GetDeadline() == 0 {
		task.Exclude = c.fleet.Avoided(task, j.spec.Pieces[0])
	}
	return task, proto.Size(task)
}
