package child

import (
	"slices"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/scheduling/fleet"
)

// A script that its link might not carry by a start's deadline goes ahead of the start. Its job
// takes its nodes as one with a prolog does, and is launched once the script is there, however long that takes.

// trusted returns how many bytes the links are given at once, in orders or ahead of them.
func (d *dispatcher) trusted() int {
	const least = 48 << 10
	return max(least, 2*d.carried)
}

// goesAhead reports whether a job's script is of that kind.
func (c *Child) goesAhead(j *job, size int) bool {
	d := &c.dispatcher
	return size > fleet.LargeScript && (d.bytes+size > d.trusted() || j.row.FalseStarts > 0)
}

// A crossing is such a script, on its way.
type crossing struct {
	run   fleet.RunID
	bytes int
	since core.Time
}

// sendAhead reports whether the job has its nodes.
func (c *Child) sendAhead(j *job, take []int32, script *tuttiv1.Script, size int) bool {
	if j.row.Preparation == nil && !c.prepareJob(j, take) {
		return false
	}
	c.fleet.SendToBerth(j.runID(), script)
	c.dispatcher.crossings = append(c.dispatcher.crossings, crossing{j.runID(), size, c.env.Now()})
	return true
}

// maySendAhead forgets the scripts that have arrived, or are no longer wanted.
func (c *Child) maySendAhead() bool {
	d, bytes := &c.dispatcher, 0
	d.crossings = slices.DeleteFunc(d.crossings, func(x crossing) bool {
		sent, arrived := c.fleet.SentAhead(x.run)
		if !arrived && c.fleet.Addressed(x.run) {
			bytes += x.bytes
		} else if arrived && c.env.Now().Sub(x.since) < promptStart {
			d.carried = max(d.carried, x.bytes)
		}
		return !sent || arrived
	})
	return bytes < d.trusted()
}
