package child

import (
	"slices"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/lobby"
	"tutti/internal/scheduling/planner"
)

// An ordinary job whose nodes need preparing leaves the queue when it takes them, and is pending until it is launched. It has
// no spares. A node that fails or hangs is replaced by the next to come free, and failing that the job is queued again.
// None of this is an attempt, so it uses no try.

const preparingReason = jobspec.BeingPrepared

// prepareJob reports whether the nodes were free.
func (c *Child) prepareJob(j *job, take []int32) bool {
	if !slices.EqualFunc(take, c.fleet.Free(), func(n, free int32) bool { return n <= free }) {
		return false
	}
	j.Dequeue()
	j.row.Preparation = &rows.Preparation{Berth: c.env.Random(), Until: int64(c.env.Now()) + j.Length}
	if j.spec.Pieces[0].PrepareLimit > 0 {
		j.row.StagedIn = j.row.Attempt
	}
	c.saveJob(j)
	c.followPreparation(j, take)
	return true
}

func (c *Child) followPreparation(j *job, take []int32) {
	// A clock that has been put back must not keep the nodes for longer.
	until := min(core.Time(j.row.Preparation.Until), c.env.Now()+core.Time(j.Length))
	p := &preparation{
		id: j.row.Preparation.Berth, run: j.runID(), piece: j.spec.Pieces[0], want: j.Asked(), owner: j.Owner,
		start: until - core.Time(c.lengthOfRun(j)), until: until, borrows: j.Borrows,
		chargedBefore: core.Time(j.row.Preparation.Charged), stageSpent: time.Duration(j.row.Preparation.Spent),
		preemptible: lobby.Preemptible(j.spec, j.row.Ticket) && j.spec.Pieces[0].PrepareLimit > 0,
	}
	p.reviewed = func() { c.reviewJob(c.jobs.get(p.run.Job), p) }
	p.charged = func(more float64) {
		if j.row.NodeSeconds += more; j.row.Preparation != nil {
			j.row.Preparation.Charged, j.row.Preparation.Spent = int64(c.env.Now()), int64(p.stageSpent)
			c.saveJob(j)
		}
	}
	task, _ := c.taskOf(j)
	c.preparer.begin(p, task, take)
}

// lengthOfRun is how long a job keeps its nodes from its launch.
func (c *Child) lengthOfRun(j *job) int64 {
	return int64(j.limit() + core.KillGrace + c.planner.MarginsFor(&j.Entry).Tail)
}

func (c *Child) reviewJob(j *job, p *preparation) {
	if why := c.fleet.Culprit(p.berth, p.piece, p.want); why != "" {
		c.queueAgain(j, why)
		c.lobby.LostAllTries(j.ID, why)
		return
	}
	now, census := c.env.Now(), p.census
	lacking := census.Passed+census.Pending+census.Overdue < p.want
	switch end := int64(now) + c.lengthOfRun(j); {
	case p.berth.Trouble != "":
		c.finish(j.row, tuttiv1.State_STATE_FAILED, int64(now), agent.StageFailed+" "+p.berth.Trouble)
		j.row.Run = p.berth.Failure
		c.archive(j)
	case !c.fleet.Settled() || c.lobby.Stays(j.ID) || p.isStirred:
		c.after(&p.telling, dispatchPause, p.reviewed)
	case lacking && (now >= p.start || !j.Possible(c.lots.ByClass(c.planner.Capacity()))):
		c.queueAgain(j, "no node could be had in place of one that failed")
	case !p.ready():
	case now > jobspec.LastStart(j.spec): // It fails once the clock is no guess.
		c.queueAgain(j, "its nodes were ready too late for its deadline")
	case end > int64(p.until) && c.planner.MayStay(census.Own, int64(max(now, p.until)), end) < end:
		c.queueAgain(j, "its nodes were ready too late for it to end before they are needed")
	case !c.mayDispatch() || !c.launch(j, census.Own):
		c.after(&p.telling, dispatchPause, p.reviewed)
	}
}

func (c *Child) queueAgain(j *job, why string) {
	c.unprepare(j)
	c.note(j, "queued again: "+why)
	j = c.redescribe(j)
	c.planner.Add(&j.Entry)
	c.planner.Replan()
}

// unprepare ends a job's preparation, if it has one. The caller saves the job, and queues it if it may be.
func (c *Child) unprepare(j *job) {
	if saved := j.row.Preparation; saved != nil {
		j.row.Preparation = nil
		if p := c.preparer.open[saved.Berth]; p != nil {
			c.preparer.end(p)
		}
	}
}

// start launches a job that the plan has given nodes, or has them prepared first.
func (c *Child) start(j *job, s planner.Start) bool {
	if planner.Total(s.Take) < j.Asked() {
		return false
	}
	if c.planner.MarginsFor(s.Entry).Lead > 0 {
		return c.prepareJob(j, s.Take)
	}
	return c.launch(j, s.Take)
}
