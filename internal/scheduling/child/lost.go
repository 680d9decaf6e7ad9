package child

import (
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/fleet"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/planner"
)

// An attempt can end without word from some of its nodes. Its job is then fenced for as long as
// they may be running it: a requeued one may not start, and one that has finished keeps its
// dependents waiting. When they are heard from, the attempt is corrected.

// deathPatience is how long an admin's word that a machine is dead waits for its session to end.
const deathPatience = 3 * time.Second

// RunCorrected implements fleet.Listener.
func (l listener) RunCorrected(run *fleet.Run, was *wire.RunStatus) {
	if h := l.book.find(run.ID.Job, run.ID.Attempt); h != nil {
		part := h.Row.Part
		l.chargeMore(part.Account, part.User, part.Pieces[slices.Index(h.runs, run)].Nodes, was, run)
		l.book.report(h)
	} else if row := l.findJob(run.ID.Job); row != nil {
		l.correctJob(row, run, was)
	}
}

// chargeMore adds to an owner's usage what a correction adds to a run's, and returns that. It may be negative.
func (c *Child) chargeMore(account, user string, nodes int32, was *wire.RunStatus, run *fleet.Run) float64 {
	more := jobspec.Used(nodes, run.Status) - jobspec.Used(nodes, was)
	c.occupancy.correct(c.planner.Tree.Member(account, user), more*c.occupancy.rateOf(run))
	return more
}

func (c *Child) correctJob(row *rows.ChildJob, run *fleet.Run, was *wire.RunStatus) {
	status, nodes := run.Status, row.Spec.Pieces[0].Nodes
	more := c.chargeMore(row.Spec.Account, row.Spec.User, nodes, was, run)
	if row.Attempt == run.ID.Attempt {
		row.Run = status
	} else {
		row.NodeSeconds += more
	}
	if jobspec.Finished(row.State) {
		c.record(row)
	}
	j := c.jobs.get(row.Id)
	if j == nil {
		return
	}
	c.saveJob(j)
	if was.Fence != 0 && row.Fence != 0 {
		j = c.moveFence(j, status)
	}
	if row.Attempt == run.ID.Attempt || jobspec.Finished(row.State) {
		return
	}
	j.noteLate(&rows.ChildLateEnd{Attempt: run.ID.Attempt, FalseStarts: run.FalseStarts(), Run: status})
	if jobspec.MayHaveRun(was) && !jobspec.MayHaveRun(status) {
		row.Uncounted = append(row.Uncounted, jobspec.Restarts(run.ID.Attempt, run.FalseStarts()))
	}
	if row.State == tuttiv1.State_STATE_PENDING {
		row.FalseStarts, row.Uncounted = jobspec.Recount(row.Attempt, row.FalseStarts, row.Uncounted)
	}
	c.saveJob(j)
	if row.State == tuttiv1.State_STATE_PENDING {
		c.decide(j)
	}
	c.lobby.HeedHold(row.Id, run.ID.Attempt, status.Wish)
}

// moveFence takes a job's fence from its lost attempt, and returns the job as it now is.
func (c *Child) moveFence(j *job, lost *wire.RunStatus) *job {
	row := j.row
	if row.Fence == lost.Fence && row.Unheard == lost.Unheard {
		return j
	}
	row.Fence, row.Unheard = lost.Fence, lost.Unheard
	if row.Fence == 0 {
		row.Unheard = ""
	}
	if jobspec.Finished(row.State) {
		c.occupancy.jobs--
		c.archive(j)
		return j
	}
	if j.queued() {
		c.planner.Remove(&j.Entry)
	}
	j = c.redescribe(j)
	if j.queued() {
		c.planner.Add(&j.Entry)
		c.planner.Replan()
	}
	if row.Fence == 0 {
		c.expectRerunFrom(j.ID, c.env.Now()) // This leader may not have seen the loss.
		c.lobby.Unfenced(j.ID)
	}
	return j
}

// redescribe saves and replaces a job that is out of the queue, and whose earliest start has
// changed. Snapshots may still be reading the old one.
func (c *Child) redescribe(j *job) *job {
	j = c.renew(j)
	c.saveJob(j)
	return j
}

// serveDrain gives a machine that is said to be dead a moment, since one that has only
// just died still seems to be in touch, and a job that it had completed may have left a receipt.
func (c *Child) serveDrain(call *core.Call, request *tuttiv1.DrainRequest) error {
	if !request.Dead || !call.Admin {
		return c.answerDrain(call, request)
	}
	if nodes, err := c.fleet.Find(request.Nodes); err != nil || !c.fleet.SeekReceipts(nodes) && c.fleet.InTouch(nodes) == "" {
		return c.answerDrain(call, request)
	}
	c.after(&timers.Timer{}, deathPatience, func() {
		if err := c.answerDrain(call, request); err != nil {
			c.env.Reply(call, nil, err)
		}
	})
	return nil
}

func (c *Child) declareDead(nodes []int32) error {
	if alive := c.fleet.InTouch(nodes); alive != "" {
		return connect.Errorf(connect.CodeFailedPrecondition, "the agent of %s is in touch, so its machine is not dead", alive)
	}
	if err := c.fleet.DeclareDead(nodes); err != nil {
		return err
	}
	agents := make([]int32, len(nodes))
	for i, n := range nodes {
		agents[i] = int32(c.cluster.Nodes[n].Agent)
	}
	c.lobby.NoteDead(agents)
	return nil
}

// expectRerun follows the end of a run.
func (c *Child) expectRerun(run *fleet.Run) {
	if id := run.ID.Job; jobspec.Lost(run.Status.Outcome) && run.Status.Started != 0 && run.Status.Outcome != wire.Outcome_OUTCOME_PREEMPTED {
		c.expectRerunFrom(id, max(c.env.Now(), core.Time(run.Status.Fence)))
	}
}

func (c *Child) expectRerunFrom(id uint64, from core.Time) {
	c.planner.ExpectRerun(id, from, func() *planner.Entry {
		if j := c.jobs.get(id); j != nil && j.queued() {
			return &j.Entry
		}
		return c.planner.Part(id)
	})
}

// awaitsReceipt reports whether a job's fence, whose time has come, still stands until a receipt has been looked for.
func (c *Child) awaitsReceipt(j *job) bool {
	return j.row.Fence != 0 && c.fleet.AwaitsReceipt(fleet.RunID{Job: j.ID, Attempt: j.row.Attempt - 1})
}
