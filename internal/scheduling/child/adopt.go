package child

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/fleet"
	"tutti/internal/scheduling/jobspec"
)

// What agents report outranks a backup. A start of one of its jobs that came after it is gathered from their inventories,
// and then becomes the job's run. The invariants:
//  1. From the first word of it, the job's row says that it has started, and the restore's fence stands.
//  2. It is adopted whole or killed. The fence stands until one or the other is done.

// findsPoll is the time between looks at the finds that wait for an agent or a node.
const findsPoll = 250 * time.Millisecond

type finds struct {
	fleet.Finds
	poll timers.Timer
}

// seeks reports whether a start is later than the rows, and is the latest that is known of its job.
func (c *Child) seeks(id, rank uint64) bool {
	if core.GroupOf(id) != c.cluster.Group {
		return false
	}
	j := c.jobs.get(id)
	if j == nil {
		return c.lobby.Unborn(id)
	}
	run := c.runOf(j)
	return cmp.Or(j.row.Unseen, fleet.StartRank(j.row.Attempt, 0)) <= rank && !jobspec.Finished(j.row.State) && (run == nil || run.Rank() < rank)
}

// noteFind saves what any word of a job's find shows.
func (c *Child) noteFind(id uint64) {
	find, j := c.finds.Of(id), c.jobs.get(id)
	if j == nil || !c.seeks(id, find.Rank) {
		return
	}
	if j.row.Unseen == 0 && !c.lobby.HasFence() {
		c.lobby.WentBack() // No restore accounts for it.
	}
	j.row.Unseen = cmp.Or(j.row.Unseen, fleet.StartRank(j.row.Attempt, 0))
	if run := c.runOf(j); run != nil {
		c.supersede(j.row, run, find.ID)
	}
	if j = c.jobs.get(id); j == nil || j.row.Until != 0 {
		return
	}
	c.fleet.Outdate(id, min(j.row.Attempt, find.ID.Attempt-1))
	if j.row.Unseen != find.Rank || j.row.Attempt <= find.ID.Attempt {
		c.change(j, func(j *job) {
			c.unprepare(j)
			j.row.Unseen, j.row.Attempt = find.Rank, max(j.row.Attempt, find.ID.Attempt+1)
		})
	}
	if find.MayHaveRun() {
		c.lobby.FoundStarted(id, find.ID.Attempt)
	}
}

// supersede ends the run that the backup has. No node was lost, so its history says only what is known.
func (c *Child) supersede(row *rows.ChildJob, run *fleet.Run, by fleet.RunID) {
	history := slices.Clone(row.History)
	c.fleet.Supersede(run)
	if j := c.jobs.get(row.Id); j != nil && row.Until == 0 && by != run.ID {
		row.History = history
		c.note(j, "requeued: after the backup that was restored")
		c.saveJob(j)
	}
}

// forgetStart drops a backup's run if that was about to start, which it must not do now. If it did, it is found like any later one.
func (c *Child) forgetStart(j *job) {
	row, run := j.row, c.runOf(j)
	if run != nil && run.Starting() != 0 {
		row.Unseen = run.Starting()
		c.fleet.Supersede(run)
	}
}

// undoRequeue comes before an attempt is adopted, since its run is told of and charged from the attempt's start.
// It returns the node-seconds that it has taken back.
func undoRequeue(row *rows.ChildJob, attempt uint32) float64 {
	was := row.Requeue
	if was == nil || was.Attempt != attempt {
		return 0
	}
	since := slices.DeleteFunc(slices.Clone(row.History), func(event *tuttiv1.Event) bool { return event.At <= core.Time(was.At).Seconds() })
	row.History, row.NodeSeconds = slices.Concat(was.History, since), max(0, row.NodeSeconds-was.NodeSeconds)
	return was.NodeSeconds
}

// settleFind adopts a job's find, kills it, or leaves it for another look.
func (c *Child) settleFind(id uint64, allHeard bool) {
	find, j := c.finds.Of(id), c.jobs.get(id)
	if find == nil || !c.seeks(id, find.Rank) {
		c.finds.Drop(id)
		return
	}
	if !c.finds.poll.Pending() {
		c.after(&c.finds.poll, findsPoll, c.settleFinds)
	}
	if j == nil || j.row.Until != 0 {
		return
	}
	if !find.Frozen() { // One that is may be the earlier.
		c.fleet.GiveWay(find)
	}
	overdue := c.env.Now().Sub(find.Since) >= c.site.Policy.NodeTimeout
	goesOnShort := jobspec.Outlives(j.spec.Pieces[0].OnNodeLoss) && (allHeard || overdue)
	whole := find.Nodes() == j.Asked() || find.Nodes() < j.Asked() && goesOnShort
	switch {
	case whole && !find.Spoilt() && (allHeard || !find.Frozen()) && c.fleet.MayAdopt(find, c.lobby.Scripted(j.forLobby())):
		c.finds.Drop(id)
		c.adoptFind(j, find)
	case overdue || allHeard && (!whole || find.Spoilt()):
		c.finds.Drop(id)
		j.row.Unseen = find.Rank + 1
		c.saveJob(j)
		c.fleet.KillUnadopted(id)
		c.lobby.RestartFence() // Its shares were renewed until now.
	}
}

func (c *Child) settleFinds() {
	allHeard := c.heardAllThatLive()
	for _, id := range c.finds.Jobs() {
		c.noteFind(id)
		c.settleFind(id, allHeard)
	}
}

func (c *Child) adoptFind(j *job, find *fleet.Find) {
	if j.queued() {
		c.planner.Remove(&j.Entry)
	}
	c.unprepare(j)
	row, ticket := j.row, c.lobby.Overtaken(j.ID, find.ID.Attempt)
	start, limit := c.fleet.Span(find)
	if (limit - j.limit()).Abs() > core.StartDeadline {
		row.Spec = proto.CloneOf(j.spec)
		row.Spec.Limit = limit.Seconds()
	}
	row.Ticket, row.Until, row.Restored, row.Unseen = ticket, int64(start), true, find.Rank+1
	row.Attempt, row.FalseStarts = find.ID.Attempt, min(find.FalseStarts, find.ID.Attempt-1)
	row.Fence, row.Unheard = 0, "" // It would not have been started before that had passed.
	refund := undoRequeue(row, find.ID.Attempt)
	c.note(j, "found on its nodes after a restore")
	j = c.redescribe(j)
	task, _ := c.taskOf(j)
	c.fleet.Adopt(find, task, j.Asked(), func(run *fleet.Run) {
		c.occupancy.correct(j.Owner, -refund*c.occupancy.rateOf(run))
		c.markRunning(j, run, start)
	})
	c.planner.Replan()
}

// adoptLimits learns from an inventory of the time that running jobs were given after the backup.
func (c *Child) adoptLimits(agent int, shares []*wire.ShareState) {
	for _, state := range shares {
		run, limit := c.fleet.Outgrown(agent, state)
		if run == nil || core.GroupOf(run.ID.Job) != c.cluster.Group {
			continue
		}
		if j := c.jobs.get(run.ID.Job); j != nil && c.runOf(j) == run {
			c.setLongerLimit(j, run, limit.Seconds(), "found with a longer limit after a restore")
		}
	}
}

// mayHaveUnheardShares reports whether a run that has come through a restore may also be on a machine that has not been heard since.
func (c *Child) mayHaveUnheardShares(run *fleet.Run) bool {
	if !c.lobby.HasFence() || core.GroupOf(run.ID.Job) != c.cluster.Group {
		return false
	}
	j := c.jobs.get(run.ID.Job)
	return j != nil && j.row.Restored && (!c.heardAllThatLive() || c.fleet.HasForgottenStageIn())
}

func (c *Child) heardAllThatLive() bool {
	return c.fleet.AllPresent(c.state.Lingering, c.lobby.DeadSinceRestore()...)
}
