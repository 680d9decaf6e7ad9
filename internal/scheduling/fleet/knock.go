package fleet

import (
	"cmp"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// A silent agent may mean a dead node, which the script missed, or only a fault of the agent's own.
// The process that stands by on such a node tells them apart: if another agent can still reach
// it after the work has ended, the node had not failed. That serves where the script's own roll call does not.

// knockPause is the time between tries at one endpoint.
const knockPause = 5 * time.Second

// lastAlive returns the last sign of life of a share whose agent has been out of touch.
func (s *share) lastAlive() core.Time { return max(s.lastHeard(), core.Time(s.row.Opened)) }

// workEnded returns when the run's work was over with no loss, as far as is known, or core.Never.
func (r *Run) workEnded() core.Time {
	switch stop := r.row.Stop; {
	case r.row.Own != nil:
		return core.Time(r.row.Own.At)
	case stop == nil || jobspec.Lost(stop.Outcome) || stop.Outcome == wire.Outcome_OUTCOME_CANCELLED:
		return core.Never
	default:
		return core.Time(stop.At)
	}
}

// knock has a silent share's endpoint tried, if that is due and could clear its run. It returns when to look again.
func (f *Fleet) knock(s *share) core.Time {
	r, now, ended := s.run, f.env.Now(), s.run.workEnded()
	if s.row.Endpoint == nil || s.row.Opened != 0 || s.row.Stopped || ended == core.Never {
		return core.Never
	}
	if due := max(ended.Add(2*jobspec.Simultaneous), s.knocked.Add(knockPause)); now < due {
		return due
	}
	// The script's own agent is the likeliest to reach its nodes.
	if by := f.presentFrom(max(0, int(r.row.LeadAgent)-1)); by != nil {
		s.knocked = now
		order := &wire.Knock{Share: s.row.Id, Endpoint: s.row.Endpoint, Agent: int32(s.agent.number), Asked: int64(now)}
		f.send(by, &wire.ToAgent{Body: &wire.ToAgent_Knock{Knock: order}})
	}
	if s.row.GivenUp != 0 {
		return core.Never // A machine that is dead for good is not tried for ever.
	}
	return now.Add(knockPause)
}

// presentFrom returns an agent that is in touch, at or soon after an index, or nil.
func (f *Fleet) presentFrom(first int) *peer {
	for i := range min(len(f.agents), f.slice) {
		if p := &f.agents[(first+i)%len(f.agents)]; p.state == present {
			return p
		}
	}
	return nil
}

// shareNamed returns the share, perhaps lost, of which another agent speaks, or nil.
func (f *Fleet) shareNamed(agent int32, id uint64) *share {
	if agent < 1 || int(agent) > len(f.agents) {
		return nil
	}
	p := &f.agents[agent-1]
	return cmp.Or(p.lost[id], f.shareOn(p, id))
}

// hearOpened takes word that a share was alive, if its endpoint was to be tried.
func (f *Fleet) hearOpened(knock *wire.Knock) {
	s := f.shareNamed(knock.Agent, knock.Share)
	if s == nil || s.row.Kept || s.knocked == 0 {
		return
	}
	s.row.Opened = min(knock.Asked, int64(f.env.Now()))
	if presumed := s.row.Presumed; presumed != nil {
		s.row.Presumed = dated(presumed, max(presumed.At, s.row.Opened))
	}
	f.saveShare(s)
	f.rejudge(s.run)
}
