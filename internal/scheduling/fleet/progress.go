package fleet

import (
	"cmp"
	"math"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// hear takes in an agent's account of a share. Progress must follow.
func (f *Fleet) hear(s *share, state *wire.ShareState) {
	r := s.run
	f.hearWish(r, state)
	f.hearShed(s, state)
	f.hearFailedProlog(s, state)
	f.hearRecruit(s, state)
	if state.Ran && !s.started {
		f.noteRan(s, state)
		r.unstarted--
	}
	if state.Ran && s.began == 0 {
		s.began = f.startTime(s, state)
	}
	s.launching = state.Phase == wire.ShareState_PHASE_WAITING
	f.hearFrozen(s, state)
	f.hearTurn(s, state)
	f.hearStall(s, state)
	f.hearExit(s, state)
	if state.Lease > s.lease {
		if s.lease == r.Status.Lease {
			r.atLeastLease--
		}
		s.lease = state.Lease
	}
	f.hearEndpoint(s, state)
	f.hearLaunch(s, state)
	f.hearUndelivered(s, state)
	f.hearReadiness(s, state)
	f.hearLimit(s, state)
	switch {
	case state.Phase == wire.ShareState_PHASE_UNSPECIFIED && s.row.Recruit != nil:
	case state.Phase == wire.ShareState_PHASE_UNSPECIFIED:
		f.heardArmed(s, state.Port)
	case s.mayOutlive(state):
		f.giveUpLeftBehind(s)
	case f.hearLeaving(s, state):
	case state.Phase == wire.ShareState_PHASE_ENDED:
		f.hearUnfit(s, state)
		f.retire(s)
		f.chargeEnd(s, state, s.lasted(state))
		if state.Outcome == wire.Outcome_OUTCOME_NOT_STARTED && !r.decided() && f.swapEnded(s, state) {
			return
		}
		f.noteEnd(s, state)
		f.judge(r)
		f.keep(s)
	case state.Stopped != 0 && state.Ran && !s.row.Stopped:
		s.row.Stopped, s.row.Unharmed = true, !jobspec.Lost(state.Outcome)
		f.saveShare(s)
		if r.Status.Started == 0 {
			f.saveUnrepeatable(s) // The run may never have a start, and its grace is charged.
		}
		f.noteStop(s, state)
		f.judge(r)
		if r.Status.Silence != nil {
			f.reviewSoon(r)
		}
	}
}

// hearWish comes before anything else is made of an account, whatever has become of its share.
func (f *Fleet) hearWish(r *Run, state *wire.ShareState) {
	if state.Wish > r.Status.Wish {
		f.revise(r).Wish = state.Wish
	}
}

// hearLaunch takes what a script's agent says of how it was started.
func (f *Fleet) hearLaunch(s *share, state *wire.ShareState) {
	r := s.run
	if state.Output != "" && !jobspec.HasFiles(r.Status, state.Output, state.Files) {
		status := f.revise(r)
		status.Output, status.Error, status.Files = state.Output, state.Error, state.Files
	}
	if state.Folder != nil && !proto.Equal(state.Folder, r.row.Folder) {
		r.row.Folder = state.Folder
		f.save(r)
	}
	if s.runsScript() && state.Ran && !state.Inferred {
		f.noteReceiptUnknown(r, false) // Its own watchdog knows better.
	}
	if state.SlowProfile && !r.Status.SlowProfile {
		f.revise(r).SlowProfile = true
	}
	if state.Told != 0 && state.Told != r.Status.Told && !r.changed() {
		f.revise(r).Told = state.Told
	}
}

// noteEnd takes the end of a retired share that no other has replaced.
func (f *Fleet) noteEnd(s *share, end *wire.ShareState) {
	r, ended := s.run, f.siteTime(s.agent, core.Time(end.Ended))
	if end.Rebooted && end.Ran && !jobspec.Lost(end.Outcome) {
		ended = min(ended, f.stopTime(s, end)+core.Time(end.Ended-cmp.Or(end.Stopped, end.Ended)))
	}
	if jobspec.Lost(end.Outcome) {
		f.takeExit(s)
	}
	// An outcome is final, so an agent that goes back on one has an old disk.
	forgot := s.row.Unharmed && jobspec.Lost(end.Outcome)
	if forgot {
		ended = max(ended, s.lastHeard())
	}
	r.lastEnd = max(r.lastEnd, ended)
	if r.row.Scripted && s.row.Lead && end.Ran {
		f.revise(r).ScriptEnded = int64(ended)
		f.tellOtherPieces(r, ended)
		for _, kept := range r.kept { // Their epilogs have waited for its exit code.
			f.loose = append(f.loose, kept.row.Nodes...)
		}
	}
	if forgot {
		f.save(r)
	} else {
		f.noteStop(s, end)
	}
}

// progress brings a run's public state up to date with its shares.
func (f *Fleet) progress(r *Run) {
	f.releaseKept(r)
	switch {
	case r.decided():
		if r.unstarted == 0 && r.Status.Started == 0 && r.lastStart != 0 {
			f.judge(r)
		}
	case !r.Going:
		f.passGate(r)
	default:
		if r.unstarted == 0 && r.Status.Started == 0 {
			f.noteStart(r)
		}
		f.noteLease(r)
		f.noteLimit(r)
		if r.scriptFrozen() {
			f.thawSoon(r) // The share that it waits for may have been thawed, or have left.
		}
	}
	if r.Status.Ended == 0 && !r.mending() && (r.size() == 0 || r.outlasted(f.env.Now())) {
		f.presume(r)
		status := f.revise(r)
		status.Ended = max(int64(cmp.Or(r.lastEnd, f.env.Now())), status.Started)
		for _, s := range r.lost {
			status.Ended = max(status.Ended, s.row.GivenUp)
		}
		status.NodeSeconds, status.Silence = new(r.used()*jobspec.Machines(1, status)), nil
		if len(r.lost)+len(r.kept) == 0 && status.Unheard == "" {
			f.timers.Stop(&r.timer)
		}
		f.dropScript(r)
	}
}

// noteLease raises the run's lease once no share is left at the old one. That
// is not saved, because a new leader hears it from the agents.
func (f *Fleet) noteLease(r *Run) {
	if r.atLeastLease > 0 || !r.leased() {
		return
	}
	least := int64(math.MaxInt64)
	for _, s := range r.shares {
		if s.lease < least {
			least, r.atLeastLease = s.lease, 0
		}
		if s.lease == least {
			r.atLeastLease++
		}
	}
	if least == math.MaxInt64 {
		least, r.atLeastLease = r.leaseToGive(), 0 // Nothing of it runs, and its recruits will have that.
	}
	r.Status = proto.CloneOf(r.Status)
	r.Status.Lease = least
	f.notify(r)
}
