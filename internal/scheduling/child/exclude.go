package child

import (
	"time"

	"tutti/internal/contract/timers"
	"tutti/internal/scheduling/planner"
)

// The plan counts nodes, and knows nothing of those that a job excludes. Once they have cost it a start, the job is padded: it is planned
// as wider by as many of them as are free, so that any nodes which fit it by count have enough others. None of this is saved.

// paddingLasts is how soon the padding is counted again, since those nodes may be taken, drained or lost.
const paddingLasts = 10 * time.Second

// trim leaves in a start only nodes that the job wants and may have. If that is not what was planned, a new pass must come before any lower start.
func (c *Child) trim(j *job, s *planner.Start) (asPlanned bool) {
	list := j.spec.Pieces[0].Exclude
	if list == "" {
		return true
	}
	take, lacking := c.fleet.FreeBut(list), j.Asked()
	for lot := range take {
		take[lot] = min(take[lot], s.Take[lot], lacking)
		lacking -= take[lot]
	}
	s.Take = take
	if lacking == 0 && j.Nodes == j.Asked() {
		return true
	}
	c.after(&timers.Timer{}, 0, func() { c.pad(j) })
	c.after(&c.dispatcher.timer, dispatchPause, c.planner.Replan)
	return false
}

// pad brings a job's padding up to date, and reports whether that has made it another entry.
func (c *Child) pad(j *job) (replaced bool) {
	if c.jobs.get(j.ID) != j {
		return true
	}
	padding := c.fleet.InTheWay(j.spec.Pieces[0])
	if !j.queued() || j.standIn != nil || padding == j.Nodes-j.Asked() {
		return false
	}
	c.planner.Remove(&j.Entry)
	j = c.redescribe(j)
	j.Pad(padding)
	c.planner.Add(&j.Entry)
	c.planner.Replan()
	if padding > 0 {
		c.keepPadding(j)
	}
	return true
}

func (c *Child) keepPadding(j *job) {
	c.after(&timers.Timer{}, paddingLasts, func() {
		if !c.pad(j) {
			c.keepPadding(j)
		}
	})
}
