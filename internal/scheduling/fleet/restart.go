package fleet

import (
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// restartByOwner stops all that a run with a script is running, and starts the script again on the same nodes. One
// that has yet to start, or is being started again already, is left to that.
func (f *Fleet) restartByOwner(r *Run) {
	if r.script != nil && !r.row.Task.NoRequeue && r.Status.Started != 0 && !r.over() && r.row.RestartBy == 0 {
		f.tellOf(r, f.env.Now(), "stopped its script, to start it again")
		r.row.RestartAsked = int64(f.env.Now())
		f.restart(r, f.dueAfter(r, r.row.RestartAsked))
	}
}

func (f *Fleet) restart(r *Run, due int64) {
	if r.row.RestartBy == 0 {
		r.row.RestartBy, r.row.LeadNode, r.row.ScriptWaited = due, r.lead.row.Nodes[0], r.awaitsCue()
		r.row.Farewell, r.row.ExitedUnasked = nil, 0
	}
	for _, s := range r.shares {
		if !s.hasLeft() && !s.row.Kept && s.mayStart() {
			f.leave(s, restarted)
		}
	}
	f.forShares(r, urgent, f.stopIfLeft)
}

// stopIfLeft allows a share all of its grace, unless its run has a loss to make good.
func (f *Fleet) stopIfLeft(s *share) {
	switch {
	case !s.hasLeft():
	case s.run.makesGoodALoss():
		f.sendKill(s.agent, s.row.Id, wire.Outcome_OUTCOME_NODE_FAILURE)
	default:
		f.sendKill(s.agent, s.row.Id, wire.Outcome_OUTCOME_CANCELLED)
	}
}

// awaitsRestart reports whether the share has the script that is to start again, and is not known to have ended.
func (s *share) awaitsRestart() bool {
	return s.row.Leave == restarted && s == s.run.lead && s.mayStart()
}

// hearOwnExit takes word that such a script has exited before any order to stop reached it. As ever, the first event
// decides: an exit that came before the request stands. A later one gives way to the restart, or to another attempt if that does not begin by the limit.
func (f *Fleet) hearOwnExit(s *share, state *wire.ShareState) {
	r := s.run
	exited := state.Outcome == wire.Outcome_OUTCOME_COMPLETED || state.Outcome == wire.Outcome_OUTCOME_FAILED
	if !s.awaitsRestart() || !exited || !state.Ran || state.Killed || r.row.Own != nil {
		return
	}
	if at := f.stopTime(s, state); at.Add(jobspec.Simultaneous) >= core.Time(r.row.RestartAsked) {
		r.row.ExitedUnasked = int64(at)
		f.save(r)
		return
	}
	s.row.Leave, r.row.Nodes, r.row.Lags = staying, r.row.Nodes+int32(len(s.row.Nodes)), r.row.Lags+s.lagSeconds()
	f.saveShare(s)
	f.tellOf(r, f.env.Now(), "did not start its script again, which had already exited")
}

// missedRestart reports whether a share that its agent lacks was to start again on one of the run's own nodes, and that
// node has not been lost. Its order may have gone to an agent that has since restarted.
func (f *Fleet) missedRestart(s *share) bool {
	own := s.joining() && s.run.row.Scripted && s.row.Recruit.Replaces == nil
	return own && !s.hasLeft() && !s.run.over() && !s.neverOrdered() && f.stayedUp(s)
}

// restartAfresh repeats the restart that such a share has missed.
func (f *Fleet) restartAfresh(s *share) {
	r := s.run
	if !f.missedRestart(s) || r.lead == nil {
		f.lose(s)
		return
	}
	f.restart(r, f.dueAfter(r, int64(f.env.Now())))
	f.retire(s)
	f.succeed(s)
}
