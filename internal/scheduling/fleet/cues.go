package fleet

import (
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// Cue obeys those of a workflow's cues that concern a run. Repeating it changes nothing.
func (f *Fleet) Cue(id RunID, cues *wire.Cues) {
	r := f.runs[id]
	outcome := jobspec.Dismissal(cues, id.Piece)
	switch {
	case r == nil || !r.Going:
		return
	case r.decided():
		if slices.Contains(cues.Leave, id.Piece) {
			f.stopDelivery(r)
		}
		if outcome != wire.Outcome_OUTCOME_UNSPECIFIED && r.defersSigterm() {
			r.unneeded = true
			f.forShares(r, urgent, f.sendStop)
		}
		return
	case outcome != wire.Outcome_OUTCOME_UNSPECIFIED:
		f.revise(r).Dismissed = outcome
		f.Kill(id, outcome)
		return
	}
	if r.awaitsCue() && slices.Contains(cues.Begin, id.Piece) {
		f.revise(r).Waiting = false
		if changes := r.Status.Changes; changes.GetWaitsAgain() {
			changes.WaitsAgain, changes.WaitedUntil = false, int64(f.env.Now())
		}
		f.forShares(r, urgent, f.sendCues)
	}
	if r.script.GetHetjob() && id.Piece == 0 && len(cues.Cancel) > len(r.cancelled) {
		r.cancelled = cues.Cancel
		f.forShares(r, urgent, f.sendCues)
	}
}

// defersSigterm reports whether the run may be needed by pieces that are being stopped with it.
func (r *Run) defersSigterm() bool {
	return r.row.Task.StopOrder > 0 && !r.unneeded && r.Status.Dismissed == wire.Outcome_OUTCOME_UNSPECIFIED
}

// sendStop is for a share of a run that has been decided.
func (f *Fleet) sendStop(s *share) {
	if !s.row.Kept {
		order := &wire.KillShare{Share: s.row.Id, Outcome: s.run.killedAs(), Deferred: s.run.defersSigterm() && !s.hasLeft()}
		if s.run.leaves && s.row.Lead {
			order.Outcome = wire.Outcome_OUTCOME_CANCELLED // It changes no outcome that a script has.
		}
		f.send(s.agent, &wire.ToAgent{Body: &wire.ToAgent_Kill{Kill: order}})
	}
}

// awaitsCue reports whether the run's present script needs other pieces, and has not been told to begin.
func (r *Run) awaitsCue() bool { return r.Status.Waiting || r.Status.Changes.GetWaitsAgain() }

// waitsForCue is true of a share that stands by for a script only if it must keep a warning until that has begun.
func (s *share) waitsForCue() bool {
	r := s.run
	return r.row.Task.Waits && (s.row.Lead || !r.row.Scripted || r.script.GetWarning() != nil)
}

func (f *Fleet) sendCues(s *share) {
	r := s.run
	begin, works := s.waitsForCue() && !r.awaitsCue() && !s.hasLeft(), s.row.Lead || !r.row.Scripted
	if (begin || r.cancelled != nil && works) && s.mayStart() {
		if begin && works {
			f.sendPlaces(r) // Its script begins with those.
		}
		f.send(s.agent, &wire.ToAgent{Body: &wire.ToAgent_Cue{Cue: &wire.CueShare{Share: s.row.Id, Begin: begin, Cancelled: r.cancelled}}})
	}
}

// hearReadiness takes it from the share with the script or, if there is none, from any.
func (f *Fleet) hearReadiness(s *share, state *wire.ShareState) {
	if s.run.row.Scripted && (!s.row.Lead || s.hasLeft()) {
		return
	}
	if state.Ready && !s.run.Status.Ready {
		f.revise(s.run).ReadyAt = int64(f.dateInRun(s, state, state.ReadyAt))
	}
	if state.Begun && state.Ran {
		f.noteBegun(s, f.dateInRun(s, state, state.BegunAt))
	}
	if was := s.run.Status; state.Ready && !was.Ready || state.LastWords != "" && was.LastWords == "" {
		status := f.revise(s.run)
		status.Ready, status.LastWords = was.Ready || state.Ready, state.LastWords
	}
}

// noteBegun keeps the latest cue among the shares with which a run started.
func (f *Fleet) noteBegun(s *share, at core.Time) {
	if was := core.Time(s.run.Status.BegunAt); was == 0 || s.row.Recruit == nil && at.Sub(was) > jobspec.Simultaneous {
		f.revise(s.run).BegunAt = int64(at)
	}
}

// dateInRun converts a time in a share's life by way of its start, so that every report gives the same.
func (f *Fleet) dateInRun(s *share, state *wire.ShareState, at int64) core.Time {
	if s.row.Recruit != nil {
		return f.siteTime(s.agent, core.Time(at))
	}
	return f.startTime(s, state) + core.Time(max(0, at-state.Started))
}
