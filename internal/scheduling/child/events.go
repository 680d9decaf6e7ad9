package child

import (
	"cmp"
	"slices"
	"strings"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/lobby"
)

// withAttempt returns a history with the events of an attempt that has started, in order among those that were noted as it ran.
func withAttempt(history []*tuttiv1.Event, run *wire.RunStatus) []*tuttiv1.Event {
	events, from := eventsOf(run), len(history)
	start := events[0].At
	for from > 0 && history[from-1].At > start && !strings.HasPrefix(history[from-1].Text, "requeued") {
		from--
	}
	history = slices.Concat(history, events)
	slices.SortStableFunc(history[from:], func(a, b *tuttiv1.Event) int { return cmp.Compare(max(a.At, start), max(b.At, start)) })
	return history
}

func (c *Child) publish(row *rows.ChildJob, event *tuttiv1.JobEvent) {
	c.lobby.Publish(row.Id, row.Spec, row.Ticket, event)
}

// publishStart tells of a run's start, if it has had one. Nothing follows the event of a job's end.
func (c *Child) publishStart(row *rows.ChildJob, run *wire.RunStatus) {
	if run.Started != 0 && (row.Untold || !jobspec.Finished(row.State)) {
		c.publish(row, &tuttiv1.JobEvent{Event: jobspec.EventStarted, Time: core.Time(run.Started).Seconds()})
	}
}

func (c *Child) publishEnd(row *rows.ChildJob) {
	c.publish(row, &tuttiv1.JobEvent{Event: jobspec.Word(row.State), Time: core.Time(row.Ended).Seconds(), ExitCode: row.Run.GetExitCode(), Reason: row.Reason})
}

// awaitStart keeps back the event of a cancel that may have crossed the job's start, until its nodes answer or for a moment.
func (c *Child) awaitStart(j *job) {
	id := j.ID
	j.row.Untold = true
	c.after(new(timers.Timer), jobspec.StartPatience, func() {
		if j := c.jobs.get(id); j != nil {
			c.tellOfCancel(j)
		}
	})
}

// tellOfCancel ends that wait, if it goes on.
func (c *Child) tellOfCancel(j *job) {
	if j.row.Untold {
		j.row.Untold = false
		c.publishEnd(j.row)
		c.saveJob(j)
	}
}

// DeliverWith must be called before Start, if the site has a program for notices.
func (c *Child) DeliverWith(deliver lobby.Deliverer) { c.lobby.DeliverWith(deliver) }
