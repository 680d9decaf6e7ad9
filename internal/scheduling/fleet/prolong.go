package fleet

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// extraGrace returns how much longer than usual the run may take to stop.
func (r *Run) extraGrace() time.Duration { return jobspec.ExtraGrace(r.row.Task.GetGrace()) }

// LimitAt returns when a run that has started reaches its limit, at the earliest.
func (r *Run) LimitAt() core.Time { return core.Time(r.Status.Started + r.row.Task.Limit) }

// Enforces reports whether all of the run's nodes are known to allow it a limit.
func (r *Run) Enforces(limit time.Duration) bool {
	return r.Status.Limit >= int64(limit) || !r.row.Prolonged && r.row.Task.Limit >= int64(limit)
}

// HasFixedLimit reports whether a watchdog of the run's is known to be of format 5, which would ignore a longer one.
func (r *Run) HasFixedLimit() bool {
	return slices.ContainsFunc(r.shares, func(s *share) bool { return s.fixed })
}

// Prolong lengthens the limit of a run that has started. That is saved before any agent is told, so no
// leader counts on an earlier end. Status.Limit follows once every agent has acknowledged it.
func (f *Fleet) Prolong(id RunID, limit time.Duration) {
	r := f.runs[id]
	if r == nil || r.decided() || int64(limit) <= r.row.Task.Limit {
		return
	}
	task := proto.CloneOf(r.row.Task)
	if task.Runtime == task.Limit {
		task.Runtime = int64(limit)
	}
	task.Limit, task.Limits = int64(limit), slices.Repeat([]int64{int64(limit)}, len(task.Limits))
	r.row.Task, r.row.Prolonged = task, true
	f.save(r)
	f.renewAll(r) // It may have had no need of that so far.
	f.forShares(r, urgent, f.sendLimit)
}

// limitDue returns the limit that a share is to have. A recruit's counts from its own start.
func (s *share) limitDue() int64 {
	return s.run.row.Task.Limit - max(0, s.row.Recruit.GetStart()-s.run.Status.Started) + s.row.Recruit.GetRegained()
}

func (s *share) lacksLimit() bool {
	return s.run.row.Prolonged && s.limit < s.limitDue() && s.mayStart() && !s.row.Kept && !s.hasLeft()
}

func (f *Fleet) sendLimit(s *share) {
	if s.lacksLimit() && !s.run.decided() {
		f.send(s.agent, &wire.ToAgent{Body: &wire.ToAgent_Prolong{Prolong: &wire.ProlongShare{Share: s.row.Id, Limit: s.limitDue()}}})
	}
}

// hearLimit repeats the order to an agent that shows no sign of it, as in its inventory.
func (f *Fleet) hearLimit(s *share, state *wire.ShareState) {
	s.fixed = state.FixedLimit
	if s.limit = max(s.limit, state.Limit); state.Phase != wire.ShareState_PHASE_ENDED {
		f.sendLimit(s)
	}
}

// noteLimit confirms nothing once a share has ended, since that may have been at the old limit.
func (f *Fleet) noteLimit(r *Run) {
	if r.row.Prolonged && r.lastEnd == 0 && r.Status.Limit < r.row.Task.Limit && !slices.ContainsFunc(r.shares, (*share).lacksLimit) {
		f.revise(r).Limit = r.row.Task.Limit
	}
}
