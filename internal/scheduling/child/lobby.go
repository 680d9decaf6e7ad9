package child

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/lobby"
)

// host is the child as a lobby.Host.
type host struct{ *Child }

func (c host) NewID() uint64 {
	c.state.Jobs++
	c.env.Put(CounterKey, c.state)
	return c.LastID()
}

func (c host) LastID() uint64 { return core.JobID(c.cluster.Group, c.state.Jobs) }

func (c host) Create(id uint64, spec *tuttiv1.JobSpec, ticket *rows.Ticket, submitted core.Time) {
	c.submitJob(id, spec, ticket, submitted)
	c.forecaster.arrive(c.jobs.get(id))
}

func (c host) Live(id uint64) (lobby.Job, bool) {
	if j := c.jobs.get(id); j != nil {
		job := j.forLobby()
		job.Deaf = job.Begun && c.fleet.Deaf(j.runID())
		if run := c.runOf(j); run != nil {
			job.Due, job.Started = job.Started, core.Time(run.Status.GetStarted()) // Its row has only when it was sent out.
			job.Backlogged = run.Status.Silence != nil && jobspec.Crowded(c.fleet.Signals(run.ID))
		}
		return job, true
	}
	return lobby.Job{}, false
}

func (j *job) forLobby() lobby.Job {
	row := j.row
	return lobby.Job{
		User: j.spec.User, Account: j.spec.Account, Priority: j.spec.Priority, Ticket: row.Ticket, State: row.State, Attempt: row.Attempt, Begun: row.Until != 0,
		Placed: row.Until != 0, Fenced: row.Fence != 0, Limit: j.spec.Limit, NoRequeue: j.spec.NoRequeue, Scripted: row.HasScript,
		Started: core.Time(row.Run.GetStarted()), Ended: core.Time(row.Ended), ExitCode: row.Run.GetExitCode(),
	}
}

func (c host) Unfinished(user string) int { return c.jobs.unfinished(user) }

func (c host) Weight(user string) int { return c.jobs.weights[user] }

func (c host) WholeWeight() int { return c.jobs.wholeWeight + c.book.weights.whole }

func (c host) Archived(id uint64) *tuttiv1.Summary {
	if row := c.findJob(id); row != nil {
		return viewOfRow(row).summary(outlook{})
	}
	return nil
}

func (c host) SetTicket(id uint64, ticket *rows.Ticket) {
	c.change(c.jobs.get(id), func(j *job) { j.row.Ticket = ticket })
}

func (c host) SetAside(id uint64) bool {
	j := c.jobs.get(id)
	if j == nil || j.row.Until != 0 || j.row.Preparation != nil {
		return false
	}
	if j.queued() {
		c.planner.Remove(&j.Entry)
	}
	j.aside = true
	return true
}

func (c host) BringBack(id uint64) {
	if j := c.jobs.get(id); j != nil && j.aside {
		if j.aside = false; j.queued() {
			c.planner.Add(&j.Entry)
			c.planner.Replan()
		}
	}
}

func (c host) SetPriority(id uint64, priority int32) {
	c.change(c.jobs.get(id), func(j *job) {
		j.spec = proto.CloneOf(j.spec)
		j.row.Spec, j.spec.Priority, j.Priority = j.spec, priority, int64(priority)
	})
}

func (c host) SetLimit(id uint64, limit float64) {
	j := c.jobs.get(id)
	if j.queued() {
		c.planner.Remove(&j.Entry)
	}
	c.unprepare(j)
	j.row.Spec = proto.CloneOf(j.spec)
	j.row.Spec.Limit = limit
	j = c.redescribe(j)
	if j.queued() {
		c.planner.Add(&j.Entry)
	}
}

// change edits a job while it is out of the queue.
func (c *Child) change(j *job, edit func(*job)) {
	if j.queued() {
		c.planner.Remove(&j.Entry)
	}
	if edit(j); !lobby.Open(j.row.Ticket) {
		c.unprepare(j)
	}
	c.saveJob(j)
	c.renewStandIn(j)
	if j.queued() {
		c.planner.Add(&j.Entry)
		c.planner.Replan()
		c.forecaster.arrive(j)
	}
}

func (c host) Note(id uint64, text string) {
	j := c.jobs.get(id)
	if c.note(j, text); jobspec.IsHold(text) {
		c.publish(j.row, &tuttiv1.JobEvent{Event: jobspec.EventHeld, Time: c.env.Now().Seconds(), Reason: text})
	}
}

func (c host) Cancel(id uint64, reason string) { c.cancelJob(c.jobs.get(id), reason) }

func (c host) Recall(id uint64) { c.fleet.Kill(c.jobs.get(id).runID(), wire.Outcome_OUTCOME_REQUEUED) }

func (c host) Tell(_ int, news *wire.JobNews) {
	if c.link.Up() {
		c.link.Send(&wire.ToParent{Body: &wire.ToParent_JobNews{JobNews: news}})
	}
}

// Silence is for an array, which does not wait for news of each task's launch.
func (c host) Silence(id uint64) *tuttiv1.Silence {
	j := c.jobs.get(id)
	if run := c.runOf(j); run != nil && c.isStarting(j, run) {
		return nil
	}
	return c.silenceOf(j)
}

func (c host) Summary(id uint64) (*tuttiv1.Summary, error) { return c.summaryOf(id), nil }

func (c host) AwaitsNews(id uint64, then func()) bool {
	j := c.jobs.get(id)
	if !c.awaitsNews(j) {
		return false
	}
	c.afterNews(j, then)
	return true
}

func (c host) Resume() { c.planner.Replan() }

// mayLast is the lobby's MayLast.
func (c *Child) mayLast(id uint64, limit float64) error {
	j := c.jobs.get(id)
	if j == nil || j.spec.Deadline == 0 {
		return nil
	}
	spec := jobspec.WithLimit(j.spec, limit)
	return cmp.Or(jobspec.Overlong(spec, c.env.Now()), jobspec.NoSlack(spec))
}
