package fleet

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scheduling/jobspec"
)

// News comes in any order, more than once, and to any leader. So a report only adds to its run's
// saved facts, each of which is the earliest or the latest of its kind. The verdict is derived from them.

// noteRan takes word that a share started.
func (f *Fleet) noteRan(s *share, state *wire.ShareState) {
	s.started = true
	if s.row.Recruit == nil {
		s.run.lastStart = max(s.run.lastStart, f.startTime(s, state))
	}
}

// noteStop takes a share's outcome, which comes before its end if something of it has a grace.
func (f *Fleet) noteStop(s *share, state *wire.ShareState) {
	f.noteStopAt(s, state, int64(f.stopTime(s, state)))
}

func (f *Fleet) noteStopAt(s *share, state *wire.ShareState, at int64) {
	r, row := s.run, s.run.row
	script := row.Scripted && s.row.Lead
	end := &wire.End{
		Outcome: state.Outcome, At: at, ExitCode: state.ExitCode, Detail: state.Detail,
		CostsTry: state.CostsTry || state.Outcome == wire.Outcome_OUTCOME_NODE_FAILURE,
	}
	if recruit := s.row.Recruit; script && state.Outcome == wire.Outcome_OUTCOME_TIMEOUT && recruit.GetRegained() < recruit.GetFrozen() {
		end.Outcome, end.Detail = wire.Outcome_OUTCOME_NODE_FAILURE, jobspec.CutShort
	}
	row.Ran = row.Ran || s.started || state.Outcome != wire.Outcome_OUTCOME_NOT_STARTED
	row.Losses.Unstarted = row.Losses.Unstarted || !s.started
	if state.OutOfMemory {
		row.OutOfMemory = cmp.Or(row.OutOfMemory, f.hostList(s.row.Nodes[:1]))
	}
	if script {
		row.LeadAgent, row.HeldUp, row.Whole = int32(s.agent.number), state.HeldUp, row.Whole || state.Whole
		row.Unreached, row.ExitIgnored = row.Unreached || state.Unreached, state.ExitIgnored
		row.ZeroInGrace = row.ZeroInGrace || s.runsScript() && jobspec.ZeroInGrace(state)
	}
	if was := r.Status; script && (state.ExitCode != was.ExitCode || state.HeldUp != was.HeldUp || len(state.WholePieces) > len(was.WholePieces)) {
		status := f.revise(r)
		status.ExitCode, status.HeldUp, status.WholePieces = state.ExitCode, state.HeldUp, state.WholePieces
	}
	if script && s.runsScript() && jobspec.ZeroAtDown(state) && !r.Status.ZeroAtDown {
		f.revise(r).ZeroAtDown = true
	}
	if script && len(state.CutFrom) > len(r.Status.CutFrom) {
		f.revise(r).CutFrom = state.CutFrom
	}
	switch {
	case state.Outcome == wire.Outcome_OUTCOME_NOT_STARTED:
		late := s.row.Window != nil && !state.Rebooted && state.Ended >= s.row.Window.Closes
		end.Late = late && !end.CostsTry
		f.noteUnstarted(s, end, state.Detail == "" && !late)
	case state.Killed && r.decided():
		r.noteKilled(end.At)
	case jobspec.Lost(end.Outcome):
		addLoss(row.Losses, end)
		if state.HadTasks {
			row.TasksLostAt = min(cmp.Or(row.TasksLostAt, end.At), end.At)
		}
	case row.Scripted && !script:
		// Only the script's own agent knows whether it finished in time, so this stops nothing.
		if state.Outcome == wire.Outcome_OUTCOME_TIMEOUT && state.HadTasks {
			row.ExpiredAt = min(cmp.Or(row.ExpiredAt, end.At), end.At)
		}
	case row.Own == nil || saysMore(end, row.Own, script):
		row.Own, row.OwnRan = end, s.started
	}
	f.save(r)
}

// saysMore reports whether one share's own end should stand for its run's, in place of another.
// Without a script, a run fails with its first share, and runs out with its last.
func saysMore(end, than *wire.End, script bool) bool {
	failed := end.Outcome == wire.Outcome_OUTCOME_FAILED
	switch {
	case end.Outcome != than.Outcome:
		return failed || than.Outcome == wire.Outcome_OUTCOME_COMPLETED
	case script || failed:
		return end.At < than.At
	}
	return end.At > than.At
}

// noteUnstarted takes a retired share that is certain never to have started. It was spared if that
// is only because its run was stopped. If it had the script, and no other has taken its place, then
// the script never will start.
func (f *Fleet) noteUnstarted(s *share, end *wire.End, spared bool) {
	r := s.run
	r.row.Losses.Unstarted = true
	if spared && r.decided() {
		r.noteKilled(end.At)
	} else if r.Going || !r.decided() || end.CostsTry {
		addLoss(r.row.Losses, end)
	}
	if r.row.Scripted && s.row.Lead && r.lead == nil {
		f.revise(r).ScriptUnstarted = true
	}
	f.save(r)
}

// noteUnordered takes a retired share of a decided run, which no order to start has reached.
func (f *Fleet) noteUnordered(s *share) {
	f.noteUnstarted(s, f.tooLate(), f.env.Now() < s.run.deadline())
	f.judge(s.run)
}

func (f *Fleet) tooLate() *wire.End {
	return &wire.End{Outcome: wire.Outcome_OUTCOME_NOT_STARTED, At: int64(f.env.Now()), Detail: agent.TooLate, Late: true}
}

// miss ends a run that cannot start on all of its nodes.
func (f *Fleet) miss(r *Run, detail string) {
	addLoss(r.row.Losses, &wire.End{Outcome: wire.Outcome_OUTCOME_NOT_STARTED, At: int64(f.env.Now()), Detail: detail})
	f.judge(r)
}

func (r *Run) noteKilled(at int64) { r.row.KilledAt = min(cmp.Or(r.row.KilledAt, at), at) }

// addLoss keeps the first loss of each kind. Among failures to start, one that may be the job's own doing goes first.
func addLoss(losses *rows.FleetLosses, end *wire.End) {
	first := &losses.Broke
	if end.Outcome == wire.Outcome_OUTCOME_NOT_STARTED {
		first = &losses.Missed
		if was := *first; was != nil && was.CostsTry != end.CostsTry {
			costly := was
			if end.CostsTry {
				costly = end
			}
			*first = dated(costly, min(was.At, end.At))
			return
		}
	}
	if was := *first; was == nil || cmp.Or(cmp.Compare(end.At, was.At), cmp.Compare(end.Detail, was.Detail)) < 0 {
		*first = end
	}
}

// dated returns a copy of an end, which may be nil, with another time.
func dated(end *wire.End, at int64) *wire.End {
	if end != nil {
		end = proto.CloneOf(end)
		end.At = at
	}
	return end
}

// adoptOutcome gives facts to a run whose row has only an outcome, as in formats 1 to 4.
func adoptOutcome(row *rows.FleetRun) {
	status := row.Status
	row.Losses = &rows.FleetLosses{Unstarted: status.Started == 0 && status.Outcome != wire.Outcome_OUTCOME_UNSPECIFIED}
	if status.Outcome == wire.Outcome_OUTCOME_UNSPECIFIED {
		return
	}
	row.Stop = &wire.End{
		Outcome: status.Outcome, At: cmp.Or(status.ScriptEnded, max(row.Start, status.Started)+row.ScriptLasted),
		ExitCode: status.ExitCode, Detail: status.Detail, CostsTry: status.CostsTry,
	}
	row.Ran = row.Ran || status.Outcome != wire.Outcome_OUTCOME_NOT_STARTED
	if jobspec.Lost(status.Outcome) {
		row.KilledAt = row.Broken
	} else if status.Outcome != wire.Outcome_OUTCOME_CANCELLED {
		row.Own, row.OwnRan = row.Stop, status.Started != 0
	}
}

// drift bounds the error of a machine's clock over a span.
func drift(span core.Time) core.Time { return max(0, span/1000) }

// startTime converts the time of a share's start. A piece's goes back through
// its window, so that a late report cannot make a timely start look late.
func (f *Fleet) startTime(s *share, state *wire.ShareState) core.Time {
	start := core.Time(s.run.row.Start)
	switch {
	case state.Rebooted:
		return s.start()
	case s.run.leased():
		return max(start, start+core.Time(state.Started-s.row.Window.GetOpens()))
	}
	return max(start, f.siteTime(s.agent, core.Time(state.Started)))
}

// stopTime converts the time at which a share's outcome was settled. A report that was slow on its
// way makes that look later, so the earliest of what the agent's readings allow is taken.
func (f *Fleet) stopTime(s *share, state *wire.ShareState) core.Time {
	r, p, stopped := s.run, s.agent, core.Time(cmp.Or(state.Stopped, state.Ended))
	if s.untold() && s.looks > 0 && !state.Inferred {
		return f.dateReceipt(s, stopped)
	}
	start, at := core.Time(r.row.Start), min(p.aliveAt+stopped-p.reading(), f.env.Now())
	if state.Rebooted {
		// Its agent knows only how long it ran, and of a run that the reboot ended, only at least how long.
		start, length := s.start(), stopped-core.Time(state.Started)
		if !state.Ran {
			length = 0 // Its record may be from before its start.
		}
		if jobspec.Lost(state.Outcome) {
			return min(at, max(start+length-drift(length), s.lastAlive()))
		}
		return min(at, max(start, r.lastStart, core.Time(r.Status.Started))+length+drift(length))
	}
	if w := s.row.Window; w.GetIncarnation() == p.incarnation && f.env.SteadySince() <= start {
		since := stopped - core.Time(w.GetOpens())
		at = min(at, start+since+drift(since))
	}
	return at
}
