package fleet

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// A share that has ended may stay in the ledger, as kept, for three reasons:
//  1. A script may be using any of its job's nodes, by ssh if not by steps. When a run is
//     stopped, the other shares are empty at once while the script has its grace. One on a silent machine
//     may live until its fence, and so past the run's end.
//  2. An ordinary job is requeued only once all of its shares have ended. Lower jobs
//     must not take its nodes one by one before that.
//  3. The plan counts the other shares as busy until the limit. The first nodes of an early end would look
//     like a gap that only a narrow job can use, a moment before a wide one of higher rank could start.

const (
	// stopPatience is how long they wait for shares that are in touch, and have been told to stop.
	stopPatience = 2 * core.KillGrace
	// restPatience is how long after the run has stopped they wait for the rest.
	restPatience = core.KillGrace + time.Second
)

// keep takes back the nodes of a share that has been retired and judged, if its run may still
// need them. One that never started is in the script's node list all the same, unless it
// has been swapped.
func (f *Fleet) keep(s *share) {
	r := s.run
	swapped := !s.started && !r.decided() || slices.ContainsFunc(s.row.Nodes, func(n int32) bool { return f.pool.nodes[n].share != nil })
	until := r.keptUntil()
	if swapped || s.row.Leave == leftLost || r.Status.Ended != 0 {
		return
	}
	if f.env.Now() >= until {
		f.noteWait(s)
		return
	}
	s.row.Kept = true
	f.saveShare(f.enrolKept(r, s.row))
	if until != core.Never {
		f.reviewSoon(r)
	}
}

// enrolKept enters a share that has nothing left to do, and so holds back no start or lease.
func (f *Fleet) enrolKept(r *Run, row *rows.FleetShare) *share {
	s := f.enrol(r, row)
	f.setArmed(s, true)
	r.atLeastLease--
	s.lease, r.kept = math.MaxInt64, append(r.kept, s)
	return s
}

// keptUntil returns when the run's ended shares give up their nodes, as things stand.
func (r *Run) keptUntil() core.Time {
	return max(r.keptForScript(), r.keptForHetjob(), r.keptForRequeue(), r.keptForRest())
}

// countedUntil is the run's limit and a script's grace, up to which the plan has counted on it.
func (r *Run) countedUntil() core.Time {
	limit := core.Time(r.row.Start + r.row.Task.Limit)
	if r.row.Scripted || r.row.Task.Grace != nil {
		return limit.Add(core.KillGrace + r.extraGrace())
	}
	return limit
}

// keptForRest has the nodes of a run come free together, if all are in touch.
func (r *Run) keptForRest() core.Time {
	status, patience := r.Status, restPatience+r.extraGrace()
	switch {
	case status.Started == 0 || r.size() == len(r.kept):
		return 0
	case status.Silence != nil && status.Silence.Nodes == "":
		patience += reconnect // No machine is known to be silent: the leader is new.
	case status.Silence != nil && r.unknownUntil == 0:
		return 0
	}
	return min(r.countedUntil(), cmp.Or(core.Time(status.Stopped), r.lastEnd).Add(patience))
}

func (r *Run) keptForRequeue() core.Time {
	// A failure, or any end of a script, may yet turn out to have been for a lost node.
	outcome := r.Status.Outcome
	ranOut := outcome == wire.Outcome_OUTCOME_COMPLETED || outcome == wire.Outcome_OUTCOME_TIMEOUT
	mayRequeue := jobspec.Lost(outcome) || outcome == wire.Outcome_OUTCOME_FAILED || ranOut && r.row.Scripted
	switch {
	case r.leased() || !mayRequeue || r.size() == len(r.kept):
		return 0
	case r.Status.Silence != nil:
		return r.countedUntil()
	}
	return min(r.countedUntil(), r.decidedAt.Add(stopPatience+r.extraGrace()))
}

// YieldsInDoubt reports whether a run gives up nodes while silent ones may yet have its job requeued.
func (r *Run) YieldsInDoubt() bool {
	return r.Status.Ended == 0 && r.Status.Silence != nil && r.Yields()
}

// Yields reports whether a run has given up nodes on which it has ended.
func (r *Run) Yields() bool {
	return r.Status.Ended != 0 || r.lastEnd != 0 && (r.releasing || len(r.kept) == 0)
}

// keptForScript returns when the run's own script has surely stopped.
func (r *Run) keptForScript() core.Time {
	switch lead := cmp.Or(r.lead, r.lostLead); {
	case !r.row.Scripted || lead == nil || !lead.mayStart():
		return 0
	case lead == r.lead && lead.agent.state != silent:
		return core.Never
	case !lead.runsScript():
		return 0
	case lead.row.Stopped && lead.agent.state != present:
		return min(r.decidedAt.Add(stopPatience+r.extraGrace()), r.lastsUntil()) // Its watchdog needs no more orders.
	case lead == r.lostLead:
		return min(core.Time(lead.row.Fence), r.lastsUntil())
	}
	return r.lastsUntil()
}

// lastsUntil returns when the run's watchdogs have ended it by themselves, at its limit or its lease.
// No node is kept past the limit, since the plan may have promised it from then.
func (r *Run) lastsUntil() core.Time { return r.lastsWith(time.Duration(r.lease)) }

func (r *Run) lastsWith(lease time.Duration) core.Time {
	row := r.row
	end := core.Time(max(row.Start, r.Status.Started, row.ScriptStarted) + row.Task.Limit + row.Overtime).Add(r.extraGrace())
	if start := core.Time(row.Start); r.leased() && lease < end.Sub(start) {
		end = min(end, start.Add(lease+slackFor(lease)))
	}
	return end.Add(core.KillGrace + jobspec.Simultaneous)
}

// outlasted reports whether all that is left of the run is nodes that wait for a script of which there is no word.
func (r *Run) outlasted(now core.Time) bool {
	return r.size() == len(r.kept) && !r.releasing && now >= r.patienceEnds()
}

// KeptUntil returns when an ended run will give up the last of its nodes, or zero if it has.
func (r *Run) KeptUntil() core.Time {
	if len(r.kept) == 0 {
		return 0
	}
	return max(r.keptUntil(), core.Time(r.Status.Ended))
}

// Remains returns, in a fixed order, the runs that have ended and still keep nodes.
func (f *Fleet) Remains() []*Run {
	runs := slices.DeleteFunc(slices.Collect(maps.Values(f.runs)), func(r *Run) bool { return r.Status.Ended == 0 || len(r.kept) == 0 })
	slices.SortFunc(runs, func(a, b *Run) int { return cmp.Compare(a.kept[0].row.Id, b.kept[0].row.Id) })
	return runs
}

// releaseKept retires the kept shares, once their time has come.
func (f *Fleet) releaseKept(r *Run) {
	if len(r.kept) == 0 || r.releasing || f.env.Now() < r.keptUntil() {
		return
	}
	r.releasing = true
	f.releasing++
	f.fanOut(urgent, &fanout{count: len(r.kept), step: func(int) {
		f.noteWait(r.kept[0])
		f.retire(r.kept[0])
		r.kept = r.kept[1:]
	}, done: func() {
		r.releasing = false
		f.releasing--
		f.notify(r)
		f.progress(r)
	}})
}
