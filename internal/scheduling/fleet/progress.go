package fleet

import (
	"cmp"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

// hear takes in an agent's account of a share. Progress must follow.
func (f *Fleet) hear(s *share, state *wire.ShareState) {
	r := s.run
	if state.Ran && !s.started {
		s.started = true
		r.unstarted--
		r.lastStart = max(r.lastStart, f.startTime(s, core.Time(state.Started)))
	}
	f.hearFrozen(s, state)
	if state.Lease > s.lease {
		if s.lease == r.Status.Lease {
			r.atLeastLease--
		}
		s.lease = state.Lease
	}
	if r.script != nil && state.Phase == wire.ShareState_PHASE_RUNNING {
		f.hearEndpoint(s, state.Endpoint)
	}
	if state.Output != "" && state.Output != r.Status.Output {
		status := f.revise(r)
		status.Output, status.Error = state.Output, state.Error
	}
	if state.Told != 0 && state.Told != r.Status.Told {
		f.revise(r).Told = state.Told
	}
	switch state.Phase {
	case wire.ShareState_PHASE_UNSPECIFIED:
		f.heardArmed(s, state.Port)
	case wire.ShareState_PHASE_ENDED:
		r.lastEnd = max(r.lastEnd, f.siteTime(s.agent, core.Time(state.Ended)))
		f.hearTrouble(s, state)
		f.retire(s)
		f.charge(s, s.lasted(state))
		f.judge(s, state)
		if state.Outcome != wire.Outcome_OUTCOME_NOT_STARTED || r.decided() {
			f.noteEnd(s, state.Outcome, f.siteTime(s.agent, core.Time(state.Ended)))
		}
		if !s.started && state.Outcome == wire.Outcome_OUTCOME_NOT_STARTED {
			f.noteUnstarted(s)
		}
		f.keep(s)
	}
}

// startTime converts the time of a share's start. A piece's goes back through
// its window, so that a late report cannot make a timely start look late.
func (f *Fleet) startTime(s *share, started core.Time) core.Time {
	at := f.siteTime(s.agent, started)
	if s.run.leased() {
		at = core.Time(s.run.row.Start) + started - core.Time(s.row.Window.GetOpens())
	}
	return max(at, core.Time(s.run.row.Start))
}

// judge works out what the end of a share, now retired, means for its run.
func (f *Fleet) judge(s *share, end *wire.ShareState) {
	r := s.run
	script := r.row.Scripted && s.row.Lead
	ranOut := end.Outcome == wire.Outcome_OUTCOME_COMPLETED || end.Outcome == wire.Outcome_OUTCOME_TIMEOUT
	if end.Ran && r.Status.Started == 0 && !r.row.Ran {
		r.row.Ran = true
		f.save(r)
	}
	if script && end.Ran && r.leased() {
		f.revise(r).ScriptEnded = int64(f.siteTime(s.agent, core.Time(end.Ended)))
	}
	if end.ExitCode != r.Status.ExitCode && (script || !r.decided()) {
		f.revise(r).ExitCode = end.ExitCode
	}
	switch {
	case f.redeems(s, end):
		f.redeem(s, end)
	case r.decided() && end.Outcome == wire.Outcome_OUTCOME_NODE_FAILURE:
		f.blameNode(r, end.Detail)
	case r.decided():
		if end.Ran || end.Outcome != wire.Outcome_OUTCOME_NOT_STARTED {
			f.admitStart(r)
		}
	case end.Outcome == wire.Outcome_OUTCOME_NOT_STARTED && f.swapEnded(s, end):
	case ranOut && !script && r.size() > 0:
		// A run without a script completes, or times out, only if all of its shares do.
	case end.Outcome == wire.Outcome_OUTCOME_TIMEOUT && r.row.Scripted && !script:
		// Only the script's own agent knows whether it finished in time.
	default:
		// A quick run can exit before all of its agents have reported its start.
		exited := end.Outcome == agent.Verdict(end.ExitCode)
		if end.Ran && r.Status.Started == 0 && (exited || r.unstarted == 0) {
			f.revise(r).Started = int64(r.lastStart)
		}
		f.decide(r, end.Outcome, end.Detail)
	}
}

// decide gives a run its outcome, and ends all of its shares.
func (f *Fleet) decide(r *Run, outcome wire.Outcome, detail string) {
	status := f.revise(r)
	status.Outcome, status.Detail, r.Ready, r.decidedAt = outcome, detail, r.Going, f.env.Now()
	status.CostsTry = status.CostsTry || outcome == wire.Outcome_OUTCOME_NODE_FAILURE
	if r.lastStart != 0 || r.row.Ran || status.Started != 0 {
		f.admitStart(r)
	}
	f.forShares(r, urgent, func(s *share) {
		if !s.row.Kept {
			f.sendKill(s.agent, s.row.Id, r.killedAs())
		}
	})
	if slices.ContainsFunc(r.shares, func(s *share) bool { return s.agent.state != present }) {
		f.reviewSoon(r)
	}
}

// killedAs is the outcome of those of a decided run's shares that have started.
func (r *Run) killedAs() wire.Outcome {
	switch {
	case r.Status.Outcome != wire.Outcome_OUTCOME_NOT_STARTED:
		return r.Status.Outcome
	case r.leased():
		return wire.Outcome_OUTCOME_KILLED_ALONE
	default:
		return wire.Outcome_OUTCOME_NODE_FAILURE
	}
}

// admitStart corrects the outcome of a decided run of which a share may have
// run. A run that has ended as OUTCOME_NOT_STARTED did nothing on any node.
func (f *Fleet) admitStart(r *Run) {
	if outcome := r.killedAs(); outcome != r.Status.Outcome {
		f.revise(r).Outcome = outcome
	}
}

// noteUnstarted takes a retired share that is certain never to have started. If it had
// the script, and no other has taken its place, then the script never will.
func (f *Fleet) noteUnstarted(s *share) {
	if s.run.decided() {
		f.noteEnd(s, wire.Outcome_OUTCOME_NOT_STARTED, 0)
	}
	if r := s.run; r.row.Scripted && s.row.Lead && r.lead == nil {
		f.revise(r).ScriptUnstarted = true
	}
}

// progress brings a run's public state up to date with its shares.
func (f *Fleet) progress(r *Run) {
	f.releaseKept(r)
	switch {
	case r.decided():
	case !r.Going:
		f.passGate(r)
	default:
		if r.unstarted == 0 && r.Status.Started == 0 {
			f.noteStart(r)
		}
		f.noteLease(r)
	}
	if r.size() == 0 && r.Status.Ended == 0 {
		status := f.revise(r)
		status.Ended = max(int64(cmp.Or(r.lastEnd, f.env.Now())), status.Started)
		status.NodeSeconds, status.Silence = new(r.row.NodeSeconds), nil
		if len(r.lost) == 0 && status.Unheard == "" {
			f.timers.Stop(&r.timer)
		}
		if r.script != nil {
			r.script = nil
			f.env.Delete(r.ID.key(scriptTable))
		}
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
	r.Status = proto.CloneOf(r.Status)
	r.Status.Lease = least
	f.notify(r)
}
