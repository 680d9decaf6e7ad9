package fleet

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// The first bad news only stops a run. Its outcome is derived afresh whenever its facts change, until
// it has ended. After that only a loss can be corrected, by word from the shares that were given up on.

// usualLaunch is how long a start may take with no fault. A script that fails sooner was not let down by a late one.
const usualLaunch = time.Second

// judge stops a run if its facts call for that, and brings its outcome and its start up to date.
func (f *Fleet) judge(r *Run) {
	if r.Status.Ended != 0 && !jobspec.Lost(r.Status.Outcome) {
		return
	}
	if r.over() {
		f.callOff(r)
	}
	cause := r.cause(r.presumed)
	if cause == nil {
		return
	}
	stopping := !r.decided()
	if stopping {
		r.row.Stop = cause
	}
	status := proto.CloneOf(r.Status)
	r.conclude(status, cause)
	if !proto.Equal(status, r.Status) {
		r.Status = status
		f.save(r)
		f.notify(r)
	}
	if stopping {
		f.stopShares(r)
	}
}

// cause returns what has ended the run, or nil, given what is presumed of its lost shares.
func (r *Run) cause(presumed *rows.FleetLosses) *wire.End {
	row := r.row
	if row.Stop.GetOutcome() == wire.Outcome_OUTCOME_CANCELLED {
		return row.Stop
	}
	own, losses := row.Own, []*wire.End{r.dateMiss(row.Losses.Missed), r.dateMiss(presumed.Missed)}
	// The other nodes' having lasted says nothing for a script that was itself lost.
	if !row.Whole || own == nil {
		losses = append(losses, row.Losses.Broke, presumed.Broke)
	}
	if !row.Scripted && own.GetOutcome() != wire.Outcome_OUTCOME_FAILED && (r.size() > len(r.kept) || row.KilledAt != 0 || cmp.Or(losses...) != nil) {
		own = nil // It completes, or times out, only if all of its shares do.
	}
	if row.Scripted && own.GetOutcome() == wire.Outcome_OUTCOME_FAILED {
		losses = append(losses, jobspec.Explains(own.At, r.Status), r.cut())
	} else if row.ExitIgnored && own != nil { // Only an error of its own is ignored.
		losses = append(losses, jobspec.Explains(own.At, r.Status))
	}
	var killed *wire.End
	if row.KilledAt != 0 {
		killed = &wire.End{Outcome: row.Stop.GetOutcome(), At: row.KilledAt, Ordered: true}
	}
	ends := slices.Concat(losses, []*wire.End{r.byOneClock(own), killed, r.byOneClock(r.expiry())})
	switch i := jobspec.Cause(ends...); {
	case i < 0:
		return row.Stop
	case ends[i] == killed:
		return dated(row.Stop, row.KilledAt)
	default:
		return ends[i]
	}
}

// cut returns the loss to which a script's failure is put down if it could not reach all of its nodes, or nil.
func (r *Run) cut() *wire.End {
	if !r.row.Unreached {
		return nil
	}
	return &wire.End{Outcome: wire.Outcome_OUTCOME_NODE_FAILURE, At: r.row.Own.At, Detail: jobspec.FailedInACut, CostsTry: true, FailedInDoubt: true}
}

// dateMiss returns a failure to start, which may be nil, as of when the run's work could have felt it.
// That is from the first, unless an ordinary job's script had no need of the node.
func (r *Run) dateMiss(miss *wire.End) *wire.End {
	switch outcome := r.row.Own.GetOutcome(); {
	case miss == nil || r.leased() || !r.row.Scripted:
	case outcome == wire.Outcome_OUTCOME_COMPLETED:
		return miss
	case outcome == wire.Outcome_OUTCOME_FAILED && miss.Late:
		return dated(miss, r.row.Start+int64(usualLaunch+jobspec.Simultaneous))
	}
	return dated(miss, r.row.Start-int64(core.ArmAhead))
}

// expiry returns the limit of a node that stood by, if the script may have exited for the loss of its tasks.
func (r *Run) expiry() *wire.End {
	own, at := r.row.Own, r.row.ExpiredAt
	if own == nil && at != 0 && r.servesHetjob() && r.decided() { // The parent has the script's exit, and weighs this against it.
		return &wire.End{Outcome: wire.Outcome_OUTCOME_TIMEOUT, At: at}
	}
	if own == nil || own.Outcome == wire.Outcome_OUTCOME_TIMEOUT || at == 0 || r.row.Whole || jobspec.ExitedUnseenBefore(own.At, r.row.HeldUp, at) {
		return nil
	}
	return &wire.End{Outcome: wire.Outcome_OUTCOME_TIMEOUT, At: at}
}

// byOneClock turns a timeout into a loss if the run has not had all of its time. A script and its tasks wait
// for each other, so the time for which any of its nodes was frozen does not count. The end may be nil.
func (r *Run) byOneClock(end *wire.End) *wire.End {
	row := r.row
	lost := min(row.Frozen, end.GetAt()-row.FrozenFrom)
	if !row.Scripted || end.GetOutcome() != wire.Outcome_OUTCOME_TIMEOUT || lost <= 0 || end.At+int64(jobspec.Simultaneous) >= row.Start+row.Task.Limit+lost {
		return end
	}
	return &wire.End{Outcome: wire.Outcome_OUTCOME_NODE_FAILURE, At: end.At, Detail: jobspec.CutShort, CostsTry: true}
}

// conclude writes the verdict into a copy of the run's status.
func (r *Run) conclude(status *wire.RunStatus, cause *wire.End) {
	row, wasLost := r.row, jobspec.Lost(status.Outcome)
	status.Outcome, status.Stopped, status.Released = cause.Outcome, cause.At, cause.Ordered
	status.Detail, status.CostsTry, status.Basis = cause.Detail, cause.CostsTry, r.basis(cause)
	status.FailedInDoubt = cause.FailedInDoubt
	status.ExitedWithZero = jobspec.Lost(cause.Outcome) && r.exitedWithZero()
	if status.Untold = row.ReceiptUnknown && jobspec.Lost(cause.Outcome) && !status.ScriptUnstarted; status.Untold {
		status.Detail += ", and no machine could read its folder to see whether it had completed"
	}
	status.OutOfMemory = row.OutOfMemory
	status.Detail = cmp.Or(status.Detail, jobspec.OutOfMemory(row.Own.GetExitCode(), status))
	if !row.Scripted {
		status.ExitCode = row.Own.GetExitCode()
	}
	// A run that has ended as OUTCOME_NOT_STARTED did nothing on any node.
	if row.Ran || r.lastStart != 0 || status.Started != 0 || len(r.lost) > 0 {
		status.Outcome = r.ifStarted(cause.Outcome)
	}
	// Quick work may end before some of its nodes have started, which then never do.
	worked := row.OwnRan && (cause == row.Own || cause.Outcome == wire.Outcome_OUTCOME_TIMEOUT)
	if whole := !row.Losses.Unstarted && !r.presumed.Unstarted; status.Started == 0 && r.unstarted == 0 && (whole || worked) {
		status.Started = int64(r.lastStart)
	}
	if status.Started == 0 && row.Stop.Ordered && row.Stop.Outcome == wire.Outcome_OUTCOME_NOT_STARTED && cause.Outcome == wire.Outcome_OUTCOME_NODE_FAILURE {
		// A piece that never had its joint start is not held against its owner.
		status.Outcome, status.CostsTry = r.killedAs(), false
	}
	if worked && row.Scripted {
		status.Started = min(status.Started, max(cause.At, row.Start))
	}
	if status.Ended != 0 && wasLost && !jobspec.Lost(status.Outcome) {
		status.Ended = max(int64(r.lastEnd), cause.At, status.Started)
	}
}

// exitedWithZero reports whether the script's exit may mean that its work is done. It cannot
// if a node has said that it took some of the script's tasks with it before that.
func (r *Run) exitedWithZero() bool {
	row := r.row
	if row.ZeroInGrace {
		return true
	}
	if !row.Scripted || row.ExitIgnored || row.Own.GetOutcome() != wire.Outcome_OUTCOME_COMPLETED || r.expiry() != nil {
		return false
	}
	return row.TasksLostAt == 0 || row.TasksLostAt > row.Own.At-row.HeldUp+int64(jobspec.Simultaneous)
}

// basis says whether a cause is a loss that some machine's word could yet have changed.
func (r *Run) basis(cause *wire.End) wire.Basis {
	unheard := func(s *share) bool { return s.row.Presumed != nil && !s.row.Dead }
	if jobspec.Lost(cause.Outcome) && (r.row.Traceless || slices.ContainsFunc(r.lost, unheard)) {
		return wire.Basis_BASIS_SILENCE
	}
	if cause.FailedInDoubt {
		return wire.Basis_BASIS_TWO_READINGS
	}
	return wire.Basis_BASIS_UNSPECIFIED
}

// ifStarted returns what an outcome becomes once some share may have run.
func (r *Run) ifStarted(outcome wire.Outcome) wire.Outcome {
	switch {
	case outcome != wire.Outcome_OUTCOME_NOT_STARTED:
		return outcome
	case r.leased():
		return wire.Outcome_OUTCOME_KILLED_ALONE
	default:
		return wire.Outcome_OUTCOME_NODE_FAILURE
	}
}

// killedAs is the outcome of those of a decided run's shares that have started.
func (r *Run) killedAs() wire.Outcome { return r.ifStarted(r.row.Stop.Outcome) }

// stopShares ends all the shares of a run that has just been decided.
func (f *Fleet) stopShares(r *Run) {
	r.Ready, r.decidedAt = r.Going, f.env.Now()
	f.callOff(r)
	f.forShares(r, urgent, f.sendStop)
	if r.row.Scripted && r.size() > 0 || slices.ContainsFunc(r.shares, func(s *share) bool { return s.agent.state != present }) {
		f.reviewSoon(r)
	}
}
