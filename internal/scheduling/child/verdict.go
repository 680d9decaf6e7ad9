package child

import (
	"cmp"
	"slices"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/fleet"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/lobby"
)

// attempt describes one of a job's attempts for jobspec.Decide.
func (j *job) attempt(late *rows.ChildLateEnd) jobspec.Attempt {
	runs := []*wire.RunStatus{late.Run}
	return jobspec.Attempt{
		Number: late.Attempt, Outcome: late.Run.Outcome, Loss: lossOf(late.Run), Runs: runs, Work: runs,
		Followed: !jobspec.RanLast(late.Attempt, late.FalseStarts, j.row.Attempt, j.row.FalseStarts) || j.row.StagedIn > late.Attempt,
		Waived:   lobby.Waived(j.row.Ticket, late.Attempt), Recalled: lobby.Recalled(j.row.Ticket, late.Attempt),
	}
}

// ending returns the end of the job's present attempt.
func (j *job) ending(status *wire.RunStatus) *rows.ChildLateEnd {
	return &rows.ChildLateEnd{Attempt: j.row.Attempt, FalseStarts: j.row.FalseStarts, Run: status}
}

// noteLate takes the latest word of an attempt that was put down as lost, and keeps those that matter.
func (j *job) noteLate(late *rows.ChildLateEnd) {
	all := slices.DeleteFunc(append(j.row.Late, late), func(other *rows.ChildLateEnd) bool {
		return other != late && other.Attempt == late.Attempt || !jobspec.Matters(j.spec.NoRequeue, j.attempt(other))
	})
	slices.SortFunc(all, func(a, b *rows.ChildLateEnd) int { return cmp.Compare(a.Attempt, b.Attempt) })
	j.row.Late = all
}

// late returns the attempt with a number, or nil if it is not kept.
func (j *job) late(attempt uint32) *rows.ChildLateEnd {
	if i := slices.IndexFunc(j.row.Late, func(late *rows.ChildLateEnd) bool { return late.Attempt == attempt }); i >= 0 {
		return j.row.Late[i]
	}
	return nil
}

// decide carries out the verdict on a pending job's earlier attempts.
func (c *Child) decide(j *job) jobspec.Fate {
	var attempts []jobspec.Attempt
	for _, late := range j.row.Late {
		attempts = append(attempts, j.attempt(late))
	}
	v := jobspec.Decide(j.spec.NoRequeue, attempts...)
	late := j.late(v.Attempt)
	if c.retry(j, late) {
		return c.decide(j)
	}
	switch v.Fate {
	case jobspec.Stands:
		reason := jobspec.HeardLate
		if late.Run.Detail != "" {
			reason = late.Run.Detail + "; " + reason
		}
		c.finishAs(j, late, jobspec.StateOf(late.Run.Outcome), reason)
	case jobspec.Fails:
		c.finishAs(j, late, tuttiv1.State_STATE_FAILED, v.Why)
	default:
		c.lobby.Follow(j.ID, v)
	}
	return v.Fate
}

// retry takes an attempt that has ended, or nil, and reports whether the job's retry_on newly asks for another.
func (c *Child) retry(j *job, end *rows.ChildLateEnd) bool {
	return jobspec.HasFailed(end.GetRun()) && c.lobby.Retry(j.ID, j.spec, end.Attempt, end.Run.ExitCode)
}

// finishAs finishes a waiting job as if an earlier attempt, which may be nil, had never been requeued.
func (c *Child) finishAs(j *job, late *rows.ChildLateEnd, state tuttiv1.State, reason string) {
	if j.queued() {
		c.planner.Remove(&j.Entry)
	}
	row, status := j.row, late.GetRun()
	if late != nil {
		started := core.Time(cmp.Or(status.Started, status.Stopped)).Seconds()
		if !slices.ContainsFunc(row.History, jobspec.IsStart) {
			c.publishStart(row, status)
		}
		row.History = slices.DeleteFunc(row.History, func(event *tuttiv1.Event) bool { return event.At >= started })
		row.Attempt, row.FalseStarts = late.Attempt, late.FalseStarts
		row.NodeSeconds = max(0, row.NodeSeconds-jobspec.Used(j.Asked(), status))
		row.Run = status
	}
	c.finish(row, state, cmp.Or(status.GetEnded(), int64(c.env.Now())), reason)
	c.archive(j)
}

// Settle implements lobby.Host.
func (c host) Settle(id uint64, state tuttiv1.State, reason string) {
	j := c.jobs.get(id)
	if j.row.Until != 0 {
		c.stopJob(j, state, reason)
	} else {
		c.finishAs(j, j.late(j.row.Ticket.GetDoubted()), state, reason)
	}
}

// MayYetComplete implements lobby.Host. The fleet keeps a lost run until its machines are heard.
func (c host) MayYetComplete(id uint64) uint32 {
	j := c.jobs.get(id)
	for attempt := j.row.Attempt - 1; attempt > 0 && j.row.Attempt-attempt <= j.row.FalseStarts+1; attempt-- {
		run := c.fleet.Run(fleet.RunID{Job: id, Attempt: attempt})
		if run != nil && j.attempt(&rows.ChildLateEnd{Attempt: attempt, FalseStarts: run.FalseStarts(), Run: run.Status}).MayYetComplete(j.row.HasScript || c.lobby.Task(j.spec, j.row.Ticket, 0).Script != nil) {
			return attempt
		}
	}
	return 0
}
