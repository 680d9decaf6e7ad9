package child

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/scheduling/fleet"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/planner"
)

// A run may wait for a silent machine until after its limit, from which its other nodes may be promised
// or reserved. Its job may still be requeued, so an entry that never starts keeps those from lower jobs.

// standInLead is how far ahead such an entry's earliest start is kept, at the least.
const standInLead = 5 * time.Second

type standIn struct {
	planner.Entry
	renewal timers.Timer
}

// keepPlace gives a launched job a stand-in for as long as its run calls for one.
func (c *Child) keepPlace(j *job, run *fleet.Run) {
	switch wanted := run != nil && run.YieldsInDoubt() && !j.spec.NoRequeue && !jobspec.Finished(j.row.State); {
	case !wanted:
		c.dropStandIn(j)
	case j.standIn == nil:
		givenUp := max(core.Time(run.Status.Silence.Since).Add(c.site.Policy.NodeTimeout), c.env.Now().Add(standInLead))
		s := &standIn{}
		s.ID, s.Priority, s.Submitted = j.ID, j.Priority, j.Submitted
		s.Describe(c.cluster, j.spec.Pieces, givenUp.Add(standInLead), j.limit(), j.limit()+core.KillGrace)
		s.Fenced = true
		s.AllowGrace(jobspec.GraceOf(j.spec))
		c.planner.Own(&s.Entry, j.spec.Account, j.spec.User)
		c.planner.Add(&s.Entry)
		c.planner.Replan()
		c.timers.Set(&s.renewal, givenUp, func() { c.renewStandIn(j) })
		j.standIn = s
	}
}

func (c *Child) renewStandIn(j *job) {
	if j.standIn != nil {
		c.dropStandIn(j)
		c.keepPlace(j, c.runOf(j))
	}
}

func (c *Child) dropStandIn(j *job) {
	if s := j.standIn; s != nil {
		j.standIn = nil
		c.timers.Stop(&s.renewal)
		c.planner.Remove(&s.Entry)
		c.planner.Replan()
	}
}
