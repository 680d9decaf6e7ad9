package fleet

import (
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scheduling/jobspec"
)

// A share's short fence lets its job run again as soon as its machine is given up. It is on only while the machine
// could outlast an outage by its arbiters' vouches. The invariants:
//  1. A turn is saved before it is sent, and nothing rests on it until the machine is known to have taken it.
//  2. A share's arbiters never change.
//  3. Heartbeats renew a share only in a session in which it was started or renewed. An agent's silence is
//     therefore saved as over before any of them counts.

// reviewTurnsAfter lets many arbiters come or go before their wards' turns are reviewed.
const reviewTurnsAfter = time.Second

// shortFenceFor returns the span of a task's. It has surely passed when a dead machine is given up.
// A task that would not run again has none, so a silence costs it nothing for as long as can be.
func (f *Fleet) shortFenceFor(task *wire.Task) time.Duration {
	if task.NoRequeue && !jobspec.Outlives(task.OnNodeLoss) {
		return 0
	}
	wait := max(f.nodeTimeout, core.LeastShortTimeout) + reconnect
	return wait - slackFor(wait)
}

// chooseArbiters comes before a share is first told to start. Of its agent's, it passes over those that have long been away.
func (f *Fleet) chooseArbiters(s *share) {
	if s.run.row.ShortFence == 0 || s.agent.reach == nil || s.row.Arbiters != nil {
		return
	}
	all := slices.DeleteFunc(slices.Clone(s.agent.reach.Arbiters), func(number int32) bool { return f.arbiter(number) == nil })
	s.row.Arbiters = slices.DeleteFunc(slices.Clone(all), func(number int32) bool {
		p := &f.agents[number-1]
		return p.state == silent && f.env.Now().Sub(p.foundSilent) >= f.nodeTimeout
	})
	if len(s.row.Arbiters) == 0 {
		s.row.Arbiters = all
	}
	if f.wantsShortFence(s) {
		s.row.Turn, s.row.TurnTaken = 1, true // It comes with the order.
	}
}

// wantsShortFence reports whether the share may outlast one, and enough of its arbiters can be asked.
func (f *Fleet) wantsShortFence(s *share) bool {
	if len(s.row.Arbiters) == 0 || s.agent.reach == nil || s.run.longestLife() < time.Duration(s.run.row.ShortFence) {
		return false
	}
	ready := 0
	for _, number := range s.row.Arbiters {
		if p := f.arbiter(number); p != nil && p.state != silent && !slices.Contains(s.agent.reach.Unreached, number) {
			ready++
		}
	}
	return ready >= agent.Quorum(len(s.row.Arbiters))
}

// arbiter returns nil for an agent that only another leader's site file had.
func (f *Fleet) arbiter(number int32) *peer {
	if number < 1 || int(number) > len(f.agents) {
		return nil
	}
	return &f.agents[number-1]
}

// shortFence returns the terms for the share's order, or nil.
func (s *share) shortFence() *wire.ShortFence {
	if len(s.row.Arbiters) == 0 {
		return nil
	}
	span := s.run.row.ShortFence
	return &wire.ShortFence{Arbiters: s.row.Arbiters, Span: span, Turn: s.row.Turn, At: s.row.Window.GetCloses() - int64(core.StartDeadline) + span}
}

func (f *Fleet) turnIsDue(s *share) bool { return f.wantsShortFence(s) != agent.IsOn(s.row.Turn) }

// nextTurn returns the turn for a renewal that is sent in this batch.
func (f *Fleet) nextTurn(s *share) uint32 {
	if f.turnIsDue(s) {
		s.row.Turn, s.row.TurnTaken = s.row.Turn+1, false
		f.saveShare(s)
	}
	return s.row.Turn
}

func (f *Fleet) hearTurn(s *share, state *wire.ShareState) {
	if agent.IsOn(s.row.Turn) && !s.row.TurnTaken && state.Turn == s.row.Turn {
		s.row.TurnTaken = true
		f.saveShare(s)
	}
}

// reviewTurns renews those of an agent's shares whose short fences are to be switched on or off.
func (f *Fleet) reviewTurns(p *peer) {
	for _, s := range f.sharesOn(p) {
		if !s.frozen && f.turnIsDue(s) {
			f.renewShare(s)
		}
	}
}

// reviewWardsSoon follows the coming or going of an agent, which may be an arbiter.
func (f *Fleet) reviewWardsSoon(p *peer) {
	if len(f.shares) > 0 && !f.turnsTimer.Pending() && f.cluster.DistrictOf(p.number).IsArbiter(p.number) {
		f.timers.Set(&f.turnsTimer, f.env.Now().Add(reviewTurnsAfter), func() { f.forAgents(brisk, f.reviewTurns, nil) })
	}
}

// hasShortFence reports whether the share's machine surely keeps to one. The rows of an earlier epoch may be out of date.
func (f *Fleet) hasShortFence(s *share) bool {
	return agent.IsOn(s.row.Turn) && s.row.TurnTaken && s.run.row.Epoch == f.epoch.number
}

// unturned is the turn that switches off, for good, the short fence of a share that the ledger lacks.
const unturned = 1<<32 - 2

// lastBeatBy returns a time after which no leader's heartbeat has counted for an agent that has no session now.
func (f *Fleet) lastBeatBy() core.Time {
	return max(f.env.Now(), f.ledSince.Add(core.LeaderConfirmedFor))
}
