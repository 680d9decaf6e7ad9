package fleet

import (
	"cmp"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// News comes in any order, so a run may be put down as lost before it is heard to have
// completed. It must not run again then.

// noteEnd takes the end of a share that no other has replaced.
func (f *Fleet) noteEnd(s *share, outcome wire.Outcome, at core.Time) {
	switch r := s.run; {
	case outcome == wire.Outcome_OUTCOME_COMPLETED || r.row.Scripted && s.row.Lead:
	case outcome == wire.Outcome_OUTCOME_NOT_STARTED:
		f.noteBroken(r, core.Time(r.row.Start))
	default:
		f.noteBroken(r, at)
	}
}

func (f *Fleet) noteBroken(r *Run, at core.Time) {
	if r.row.Broken == 0 || int64(at) < r.row.Broken {
		r.row.Broken = int64(at)
		f.save(r)
	}
}

// redeems reports whether the end of a retired share shows that a lost run had completed:
// its script did so while it had all of its nodes or, if it has none, every share did.
func (f *Fleet) redeems(s *share, end *wire.ShareState) bool {
	r := s.run
	switch {
	case end.Outcome != wire.Outcome_OUTCOME_COMPLETED || jobspec.StateOf(r.Status.Outcome) != tuttiv1.State_STATE_PENDING || r.unstarted > 0:
		return false
	case !r.row.Scripted:
		return r.row.Broken == 0 && len(r.shares) == len(r.kept) && len(r.lost) == 0
	}
	return s.row.Lead && (r.row.Broken == 0 || f.endTime(s, end) < core.Time(r.row.Broken))
}

func (f *Fleet) redeem(s *share, end *wire.ShareState) {
	r, ended := s.run, int64(f.endTime(s, end))
	status := f.revise(r)
	status.Outcome, status.Detail, status.ExitCode, status.CostsTry = end.Outcome, "", 0, false
	status.Started = cmp.Or(status.Started, min(ended, int64(max(r.lastStart, f.startTime(s, core.Time(end.Started))))))
	if end.Output != "" {
		status.Output, status.Error = end.Output, end.Error
	}
	if r.row.Scripted && r.leased() {
		status.ScriptEnded = ended
	}
	if status.Ended != 0 && r.row.Broken == 0 {
		status.Ended = max(ended, status.Started)
	}
}

// endTime converts the time of a share's end. After a reboot, its agent knows only how long it ran.
func (f *Fleet) endTime(s *share, end *wire.ShareState) core.Time {
	at := f.siteTime(s.agent, core.Time(end.Ended))
	if started := s.run.Status.Started; started != 0 && s.row.Window.GetIncarnation() != s.agent.incarnation {
		return min(at, core.Time(started+end.Ended-end.Started))
	}
	return at
}
