package child

import (
	"cmp"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/scheduling/fairshare"
	"tutti/internal/scheduling/fleet"
)

// Site time may have been put back since the last leader, so that some of what it saved lies in the future.

// redateJobs moves submissions back with the clock. None ends up after its job's start or a later submission,
// and ids keep in order those that come out equal.
func (c *Child) redateJobs(setback core.Setback) {
	if setback.Back == 0 && c.loaded.lastSubmitted <= c.env.Now().Add(core.LeastJump) || c.env.Guessing() {
		return
	}
	var jobs []*job
	for _, page := range c.jobs.pageNumbers() {
		c.jobs.eachOn(page, func(j *job) { jobs = append(jobs, j) })
	}
	slices.SortFunc(jobs, func(a, b *job) int { return cmp.Or(cmp.Compare(b.Submitted, a.Submitted), cmp.Compare(b.ID, a.ID)) })
	latest := core.Never
	for _, j := range jobs {
		latest = min(latest, setback.Date(j.Submitted))
		if j.row.Until != 0 && j.row.Fence == 0 && !j.row.Lingers {
			latest = min(latest, c.fleet.Run(j.runID()).Start())
		}
		c.redateSubmission(j, latest)
		c.redateHistory(j, setback)
		c.lobby.Redate(j.row.Ticket.GetArray(), latest)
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

func (c *Child) redateHistory(j *job, setback core.Setback) {
	for _, event := range j.row.History {
		for _, seconds := range []*float64{&event.At, &event.Ended} {
			if was := core.TimeOf(*seconds); setback.Date(was) != was {
				*seconds = setback.Date(was).Seconds()
				c.env.Put(core.NumberKey(tableJobs, j.ID), j.row)
			}
		}
	}
}

// restoreUsage dates now what was used under a fast clock. What came before decays only by the time that has really passed.
// A new half-life counts from now, so each row that was saved under another is brought up to date.
func (c *Child) restoreUsage(row *rows.ChildUsage, now core.Time) {
	tree, at := c.planner.Tree, core.Time(row.At)
	member := tree.Member(row.Account, row.User)
	halfLife := cmp.Or(time.Duration(row.HalfLife), c.site.FirstHalfLife, tree.HalfLife())
	if c.env.Guessing() {
		c.occupancy.sure[member] = cmp.Or(row.Sure, row)
	}
	if at <= now.Add(core.LeastJump) {
		tree.Restore(member, row.NodeSeconds, min(now, at), halfLife)
		if row.HalfLife != int64(tree.HalfLife()) {
			c.occupancy.saveUsage(member)
		}
		return
	}
	sure, sureAt := row.Sure.GetNodeSeconds(), core.Time(row.Sure.GetAt())
	halfLife = cmp.Or(time.Duration(row.Sure.GetHalfLife()), c.site.FirstHalfLife, halfLife)
	tree.Restore(member, sure, min(now, sureAt), halfLife)
	tree.Restore(member, max(0, row.NodeSeconds-sure*fairshare.Left(at.Sub(sureAt), halfLife)), now, halfLife)
	c.occupancy.saveUsage(member)
}

// redateLaunch follows the fleet, which has done the same for the job's run.
func (c *Child) redateLaunch(j *job, run *fleet.Run) {
	if until := int64(run.Start()) + c.lengthOfRun(j); until < j.row.Until-int64(core.LeastJump) {
		j.row.Until, j.row.Run.Started = until, min(j.row.Run.Started, int64(run.Start()))
		c.env.Put(core.NumberKey(tableJobs, j.ID), j.row)
	}
}
