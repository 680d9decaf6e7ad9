package child

import (
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/fleet"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/lobby"
	"tutti/internal/scheduling/planner"
)

// maxHistory bounds the events that a job keeps, however often it is requeued.
const maxHistory = 32

// A job is an ordinary job that is in the lobby or the queue, or that still has nodes.
type job struct {
	planner.Entry
	row *rows.ChildJob
	// spec is row.Spec, which is replaced and never changed, for readers on other goroutines.
	spec *tuttiv1.JobSpec
	// index is the job's place in its user's list.
	index int
	// eventsWeight is what its history counts for in the index.
	eventsWeight int
	// standIn is in the queue in its place, or nil.
	standIn *standIn
	// aside is set while a sweep keeps it out of the queue.
	aside bool
}

func (j *job) queued() bool {
	return j.row.Until == 0 && j.row.Preparation == nil && lobby.Open(j.row.Ticket) && !j.aside
}

func (j *job) runID() fleet.RunID { return fleet.RunID{Job: j.ID, Attempt: j.row.Attempt} }

func (j *job) limit() time.Duration { return core.DurationOf(j.spec.Limit) }

// newJob may be called on any goroutine. The job needs its owner before it is queued.
func newJob(cluster *site.Cluster, row *rows.ChildJob) *job {
	spec := row.Spec
	j := &job{row: row, spec: spec}
	j.ID, j.Priority, j.Submitted = row.Id, int64(spec.Priority), core.Time(row.Submitted)
	j.Describe(cluster, spec.Pieces, max(core.TimeOf(spec.Begin), core.Time(row.Fence)), j.limit(), j.limit()+core.KillGrace)
	j.AllowGrace(jobspec.GraceOf(spec))
	j.Fenced = core.Time(row.Fence) > core.TimeOf(spec.Begin)
	j.Borrows = lobby.Preemptible(spec, row.Ticket) && spec.Pieces[0].PrepareLimit == 0 // No stage-in makes way for a tenant.
	return j
}

// renew replaces a job that is not in the queue, since its entry may never change.
func (c *Child) renew(j *job) *job {
	c.jobs.remove(j)
	renewed := newJob(c.cluster, j.row)
	renewed.aside = j.aside
	c.addJob(renewed)
	return renewed
}

func (c *Child) addJob(j *job) {
	c.planner.Own(&j.Entry, j.spec.Account, j.spec.User)
	c.jobs.add(j)
}

// submitJob saves a checked spec, and queues it if the ticket is open.
func (c *Child) submitJob(id uint64, spec *tuttiv1.JobSpec, ticket *rows.Ticket, submitted core.Time) {
	row := &rows.ChildJob{
		Id: id, Spec: spec, Ticket: ticket,
		Submitted: int64(submitted), State: tuttiv1.State_STATE_PENDING, Attempt: jobspec.FirstAttempt(id, c.state.Restored),
	}
	if script := spec.Pieces[0].Script; script != nil {
		c.env.Put(core.NumberKey(tablePaths, row.Id), jobspec.Paths(script))
		row.Spec, row.HasScript = proto.CloneOf(spec), true
		row.Spec.Pieces[0].Script = nil
	}
	j := newJob(c.cluster, row)
	c.addJob(j)
	c.saveJob(j)
	c.publish(row, &tuttiv1.JobEvent{Event: jobspec.EventSubmitted, Time: submitted.Seconds()})
	if !j.queued() {
		return
	}
	c.planner.Arrive(&j.Entry, func() {
		// A job that cannot start may still push a reserved start away from room that another fits.
		if j.Priority != 0 || c.planner.FitsNow(&j.Entry, int64(c.env.Now())) {
			c.planner.ReplanFor(&j.Entry)
		} else {
			c.planner.ReplanSoon()
		}
	})
}

func (c *Child) saveJob(j *job) {
	c.env.Put(core.NumberKey(tableJobs, j.ID), j.row)
	c.jobs.note(j)
	c.lobby.MindDeadline(j.ID, j.spec)
	c.lobby.Changed(j.row.Ticket)
}

func (c *Child) script(row *rows.ChildJob) *tuttiv1.Script {
	if !row.HasScript {
		return nil
	}
	script := c.lobby.Scripts.Fill(row.Id, row.Spec).Pieces[0].Script
	if old := (&tuttiv1.Script{}); script == nil && c.env.Get(core.NumberKey(tableScripts, row.Id), old) {
		return old // It is of formats 1 to 5.
	}
	return script
}

// markRunning follows a launch. From here on the job may be running, whether or not
// its agents can say so.
func (c *Child) markRunning(j *job, run *fleet.Run, now core.Time) {
	if j.queued() {
		j.Dequeue()
	}
	c.unprepare(j)
	j.row.State, j.row.Until = tuttiv1.State_STATE_RUNNING, int64(now)+c.lengthOfRun(j)
	j.row.Run, j.row.Fence, j.row.Unheard = &wire.RunStatus{Nodes: run.Status.GetNodes(), Portion: run.Status.GetPortion(), Started: int64(now)}, 0, ""
	c.saveJob(j)
	c.followJob(j, run)
}

func (c *Child) followJob(j *job, run *fleet.Run) {
	started := run.Status.GetStarted() != 0
	o := &occupant{run: run, owner: j.Owner, nodes: j.Asked(), changed: func() {
		if !started && run.Status.Started != 0 {
			started = true
			c.publishStart(j.row, run.Status)
		}
		if started || run.Status.Ended != 0 {
			c.tellOfCancel(j)
		}
		c.keepPlace(j, run)
		c.jobChanged(j, run.Status)
	}}
	if j.row.Untold {
		c.awaitStart(j)
	}
	o.piece, o.priority = j.spec.Pieces[0], func() int64 { return j.Priority }
	c.occupancy.jobs++
	c.occupancy.occupy(o, j.limit(), core.Time(j.row.Until))
}

func (c *Child) jobChanged(j *job, status *wire.RunStatus) {
	c.lobby.Heed(j.ID, status.Wish)
	row := j.row
	if status.Ended == 0 {
		c.lobby.Changed(row.Ticket)
		if !jobspec.HasFiles(row.Run, status.Output, status.Files) || status.Changes != nil && !proto.Equal(status.Changes, row.Run.Changes) {
			row.Run = &wire.RunStatus{
				Nodes: status.Nodes, Started: row.Run.Started, Output: status.Output, Error: status.Error, NodeSeconds: row.Run.NodeSeconds, Changes: status.Changes,
				Portion: status.Portion, Files: status.Files,
			}
			c.saveJob(j)
		}
		return
	}
	c.occupancy.jobs--
	row.Restored = row.Restored || c.fleet.IsOld(j.runID())
	c.fleet.Forget(j.runID())
	if status.Fence != 0 {
		row.Fence, row.Unheard = status.Fence, status.Unheard
	}
	c.retry(j, j.ending(status))
	switch v := jobspec.Decide(j.spec.NoRequeue, j.attempt(j.ending(status))); {
	case jobspec.Finished(row.State):
	case v.Fate == jobspec.Stands:
		c.finish(row, jobspec.StateOf(status.Outcome), status.Ended, status.Detail)
	case v.Fate == jobspec.Fails && !row.Restored:
		c.finish(row, tuttiv1.State_STATE_FAILED, status.Ended, v.Why)
	default:
		if row.Restored && (v.Exited != 0 || status.ZeroAtDown && jobspec.MayBeDone(status)) {
			c.lobby.HearOldStart(j.ID, row.Attempt, jobspec.OldStartReport(status), true)
		}
		c.requeue(j, status)
		return
	}
	row.Run = status
	c.archive(j)
}

// finish gives a job its final state. The caller archives it.
func (c *Child) finish(row *rows.ChildJob, state tuttiv1.State, ended int64, reason string) {
	row.State, row.Ended, row.Recorded, row.Reason = state, ended, int64(c.env.Now()), reason
}

func (j *job) mayHaveRun(end *wire.RunStatus) bool { return j.row.Restored || jobspec.MayHaveRun(end) }

// lossOf says how an attempt was ended by the site.
func lossOf(status *wire.RunStatus) string {
	text := "it lost a node"
	if !jobspec.MayHaveRun(status) {
		text = "it could not be started"
	} else if status.Outcome == wire.Outcome_OUTCOME_PREEMPTED {
		text = "it was preempted"
	}
	if status.Detail != "" {
		text += " (" + status.Detail + ")"
	}
	return text
}

// note adds to a job's history. The caller saves the job.
func (c *Child) note(j *job, text string) {
	row := j.row
	row.History = append(row.History, &tuttiv1.Event{At: c.env.Now().Seconds(), Text: text})
	row.History = jobspec.Trim(row.History, 0, maxHistory)
}

func (c *Child) requeue(j *job, status *wire.RunStatus) {
	c.lobby.Forfeit(j.ID, j.spec, status)
	row := j.row
	if status.Started != 0 {
		row.History = withAttempt(row.History, status)
		c.lobby.Ran(row.Ticket, core.Time(status.Started))
	}
	why := lossOf(status)
	if lobby.Recalled(row.Ticket, row.Attempt) {
		why = lobby.WhyRecalled(row.Ticket)
	} else if row.Restored {
		why = "it began before a restore"
	}
	c.note(j, "requeued: "+why)
	c.publish(row, &tuttiv1.JobEvent{Event: jobspec.EventRequeued, Time: c.env.Now().Seconds(), Reason: why})
	jobspec.DateRequeue(row.History, status)
	row.LastRuns = jobspec.WithLastRuns(row.LastRuns, j.spec.Pieces, status)
	if !row.Restored {
		j.noteLate(j.ending(status))
	}
	if !j.mayHaveRun(status) {
		row.FalseStarts++
	}
	row.State, row.Until, row.Run, row.Restored = tuttiv1.State_STATE_PENDING, 0, nil, false
	row.Attempt = lobby.NextAttempt(row.Ticket, row.Attempt)
	row.FalseStarts, row.Uncounted = jobspec.Recount(row.Attempt, row.FalseStarts, row.Uncounted)
	row.NodeSeconds += jobspec.Used(j.Asked(), status)
	j = c.redescribe(j)
	c.planner.Add(&j.Entry)
	// Its end has asked for no pass if its nodes were all drained.
	c.planner.ReplanFor(&j.Entry)
	c.lobby.Requeued(j.ID)
	if c.decide(j) == jobspec.RunsAgain && jobspec.CostsTry(status) {
		c.lobby.LostTry(j.ID, lossOf(status), jobspec.RanFor(status))
	}
}

// stopJob is final at once, though the nodes may take a moment to come free.
func (c *Child) stopJob(j *job, state tuttiv1.State, reason string) {
	if jobspec.Finished(j.row.State) {
		return
	}
	if run := c.runOf(j); run != nil {
		j.row.Run = proto.CloneOf(j.row.Run)
		if run.Status.GetStarted() != 0 {
			j.row.Run.NodeSeconds = new(jobspec.UsedSoFar(j.Asked(), run.Status, c.env.Now()))
		} else {
			j.row.Run.Started = 0 // The row has only when it was sent out. The run's end will say if it started.
			c.awaitStart(j)
		}
	}
	c.finish(j.row, state, int64(c.env.Now()), reason)
	c.fleet.KillStrays(j.ID)
	if j.row.Until != 0 {
		c.dropStandIn(j)
		// It has left the listing, so the history must have it already.
		c.saveJob(j)
		c.record(j.row)
		c.fleet.Kill(j.runID(), wire.Outcome_OUTCOME_CANCELLED)
		return
	}
	if j.queued() {
		c.planner.Remove(&j.Entry)
	}
	c.archive(j)
}

// archive takes a finished job that has no nodes. It stays live for as long as it is fenced, or lingers.
func (c *Child) archive(j *job) {
	hadNodes := j.row.Until != 0 || j.row.Preparation != nil || len(j.row.History) > 0 || c.fleet.Lingers(j.ID)
	c.unprepare(j)
	j.row.Late = nil
	c.record(j.row)
	if j.row.Fence != 0 {
		j.row.Until = j.row.Fence
		c.occupancy.jobs++
		c.saveJob(j)
		return
	}
	j.row.Lingers = hadNodes && c.lingers(j.ID)
	if j.row.Lingers {
		j.row.Until = int64(c.env.Now())
		c.saveJob(j)
		return
	}
	c.env.Delete(core.NumberKey(tableJobs, j.ID))
	c.jobs.remove(j)
	c.lobby.Ended(j.ID, j.forLobby())
}

// record puts a finished job in the history, or brings it up to date there.
func (c *Child) record(row *rows.ChildJob) {
	charged := row.NodeSeconds + jobspec.Used(row.Spec.Pieces[0].Nodes, row.Run)
	if row.Charged != nil {
		row.Corrections = jobspec.Correct(row.Corrections, c.env.Now(), c.cluster.Name, charged-*row.Charged)
	} else if !row.Untold {
		c.publishEnd(row)
	}
	row.Charged = &charged
	c.lobby.History.Put(row.Id, row)
}

// findJob returns a job's row, whether or not it has finished, or nil.
func (c *Child) findJob(id uint64) *rows.ChildJob {
	if j := c.jobs.get(id); j != nil {
		return j.row
	}
	if row := (&rows.ChildJob{}); c.env.Get(core.NumberKey(tableArchive, id), row) {
		return row
	}
	return nil
}

func (c *Child) cancelJob(j *job, reason string) { c.stopJob(j, tuttiv1.State_STATE_CANCELLED, reason) }
