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
)

// A launch copies its script to the log and to an agent, and one short command can
// make an array that fills the cluster. So starts wait, in order, while scriptsInFlight
// bytes are on their way, and a pass looks again after dispatchPause.
const (
	scriptsInFlight = 8 << 20
	dispatchPause   = 10 * time.Millisecond
)

// A dispatcher counts the scripts whose start has been ordered and not confirmed.
type dispatcher struct {
	sent  []sentScript
	timer timers.Timer
}

type sentScript struct {
	run   *fleet.Run
	bytes int
	// From until on it can no longer start, even if its agent is silent.
	until core.Time
}

// inFlight forgets the scripts that have arrived, and returns the size of the rest.
func (d *dispatcher) inFlight(now core.Time) (bytes int) {
	d.sent = slices.DeleteFunc(d.sent, func(s sentScript) bool { return launched(s.run) || s.until <= now })
	for _, s := range d.sent {
		bytes += s.bytes
	}
	return bytes
}

// A launch is a start with its task, and that task's size if it has a script.
type launch struct {
	start
	task  *wire.Task
	bytes int
}

// prepare returns as many of the starts as may be launched now.
func (c *Child) prepare(starts []start, now core.Time) []launch {
	ready, bytes := make([]launch, 0, len(starts)), c.dispatcher.inFlight(now)
	for _, s := range starts {
		if bytes >= scriptsInFlight {
			c.after(&c.dispatcher.timer, dispatchPause, c.replan)
			break
		}
		row := s.job.row
		l := launch{start: s, task: c.lobby.Task(row.Spec, row.Ticket, 0)}
		l.task.FalseStarts = row.FalseStarts
		if l.task.Script = cmp.Or(l.task.Script, c.script(row)); l.task.Script != nil {
			l.bytes = proto.Size(l.task)
		}
		ready, bytes = append(ready, l), bytes+l.bytes
	}
	return ready
}

// launch gives nodes to a job that a pass has started.
func (c *Child) launch(l launch, now core.Time) {
	run, err := c.fleet.Launch(l.job.runID(), l.task, l.take)
	if err != nil {
		c.offer(&l.job.entry)
		return
	}
	if l.bytes > 0 {
		c.dispatcher.sent = append(c.dispatcher.sent, sentScript{run, l.bytes, now.Add(core.StartDeadline)})
	}
	c.markRunning(l.job, run, now)
}
