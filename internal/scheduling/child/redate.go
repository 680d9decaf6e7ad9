package child

import (
	"tutti/internal/contract/core"
	"tutti/internal/scheduling/fleet"
)

// Site time may have been put back since the last leader, so that some of what it saved lies in the future.

// redateJobs makes those that were submitted meanwhile the latest so far. Their ids keep them in order.
func (c *Child) redateJobs(now core.Time) {
	if c.loaded.lastSubmitted <= now.Add(fleet.LeastJump) || c.env.Guessing() {
		return
	}
	for _, page := range c.jobs.pageNumbers() {
		c.jobs.eachOn(page, func(j *job) { c.redateSubmission(j, now) })
	}
}

func (c *Child) redateSubmission(j *job, latest core.Time) {
	if j.Submitted <= latest {
		return
	}
	if j.queued() {
		j.Dequeue()
		defer j.Enqueue()
	}
	j.Submitted, j.row.Submitted = latest, int64(latest)
	c.env.Put(core.NumberKey(tableJobs, j.ID), j.row)
}

// redateLaunch follows the fleet, which has done the same for the job's run.
func (c *Child) redateLaunch(j *job, run *fleet.Run) {
	if until := int64(run.Start()) + j.Length; until < j.row.Until-int64(fleet.LeastJump) {
		j.row.Until, j.row.Run.Started = until, min(j.row.Run.Started, int64(run.Start()))
		c.redateSubmission(j, run.Start())
		c.env.Put(core.NumberKey(tableJobs, j.ID), j.row)
	}
}
