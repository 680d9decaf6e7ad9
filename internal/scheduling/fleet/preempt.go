package fleet

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// Preemptible reports whether the run's attempt has agreed to be stopped for another job.
func (r *Run) Preemptible() bool { return r.row.GetTask().GetPreemptible() }

// AllNodes counts those of all the pieces of a preemptible run's attempt.
func (r *Run) AllNodes() int32 { return r.row.Task.AllNodes }

// FarNodes counts those for which no other cluster can charge whoever preempts it.
func (r *Run) FarNodes() int32 { return r.row.Task.FarNodes }

// Grace is the longest that the run may take to stop.
func (r *Run) Grace() time.Duration {
	return jobspec.Grace(r.row.Task, wire.Outcome_OUTCOME_PREEMPTED, true)
}

// Preempted reports whether the run has been ordered to stop for another.
func (r *Run) Preempted() bool { return r.row.Stop.GetOutcome() == wire.Outcome_OUTCOME_PREEMPTED }

// ToldAt returns when the run was ordered to stop, or zero.
func (r *Run) ToldAt() core.Time {
	if !r.row.Stop.GetOrdered() {
		return 0
	}
	return core.Time(r.row.Stop.At)
}

// PreemptibleUntil returns until when a preemptible run, as it now is, would hear an order and have all of its grace. That is
// zero if it would not. The lease of a workflow that is stopping grows no more, and its partners' may be a step behind.
func (r *Run) PreemptibleUntil() core.Time {
	switch lease := time.Duration(r.Status.Lease); {
	case r.Status.Started == 0 || r.decided() || r.Status.Silence.GetNodes() != "" || r.leased() && lease <= core.LeaseStep:
		return 0
	case !r.leased() || lease >= time.Duration(r.row.Task.Limit)+r.Grace():
		return core.Never
	default:
		return core.Time(r.row.Start).Add(lease - core.LeaseStep - r.Grace())
	}
}

// Preempt stops a run with all of its grace, and says why.
func (f *Fleet) Preempt(r *Run, why string) {
	if !r.decided() {
		r.row.Stop = &wire.End{Outcome: wire.Outcome_OUTCOME_PREEMPTED, At: int64(f.env.Now()), Ordered: true, Detail: why}
		f.judge(r)
		f.stopShares(r)
	}
}
