package fleet

import (
	"maps"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

// While a machine with short fences is silent, its arbiters are polled. Each says when it last vouched for it.
// A share has surely stopped if there was a moment, after its last heartbeat had run out, at which too few of
// their vouches were in force. Polls also make the arbiters refuse, but that only brings such a moment about.

const pollEvery = time.Second

type polling struct {
	// silent has the agents that may need polls, and under way is set while a round is being sent.
	silent   []*peer
	underWay bool
	timer    timers.Timer
}

// A spell is a time in which an arbiter did not vouch for a machine.
type spell struct{ from, until core.Time }

// pollSoon is called when an agent falls silent, or has a share given up.
func (f *Fleet) pollSoon(p *peer) {
	if !slices.ContainsFunc(slices.Concat(f.sharesOn(p), lostOn(p)), f.needsPolls) {
		return
	}
	if p.spells == nil {
		p.spells, f.polling.silent = map[int32]spell{}, append(f.polling.silent, p)
	}
	f.timers.Set(&f.polling.timer, f.env.Now(), f.poll)
}

func (f *Fleet) needsPolls(s *share) bool {
	return s.agent.state == silent && f.hasShortFence(s) && !s.row.Kept && (s.row.GivenUp == 0 || core.Time(s.row.Fence) > f.env.Now())
}

// poll sends each arbiter one question about all its silent wards.
func (f *Fleet) poll() {
	v := &f.polling
	if len(v.silent) > 0 || v.underWay {
		f.timers.Set(&v.timer, f.env.Now().Add(pollEvery), f.poll)
	}
	if v.underWay {
		return
	}
	round, wards := v.silent, map[int32][]int32{}
	v.silent, v.underWay = nil, true
	f.fanOut(urgent, &fanout{count: len(round), step: func(i int) {
		for _, number := range f.arbitersToPoll(round[i]) {
			wards[number] = append(wards[number], int32(round[i].number))
		}
	}, done: func() {
		v.underWay = false
		for _, number := range slices.Sorted(maps.Keys(wards)) {
			if p := f.arbiter(number); p != nil {
				f.send(p, &wire.ToAgent{Body: &wire.ToAgent_Poll{Poll: &wire.Poll{Asked: int64(f.env.Now()), Agents: wards[number]}}})
			}
		}
	}})
}

// arbitersToPoll also keeps the agent for the next round, if it needs one.
func (f *Fleet) arbitersToPoll(p *peer) (arbiters []int32) {
	for _, s := range slices.Concat(f.sharesOn(p), lostOn(p)) {
		if f.needsPolls(s) {
			arbiters = append(arbiters, s.row.Arbiters...)
		}
	}
	if arbiters == nil {
		p.spells = nil
		return nil
	}
	f.polling.silent = append(f.polling.silent, p)
	if f.weigh(p.wave); p.wave != nil && p.wave.suspected == f.env.Now() {
		return nil // The fault is likelier on this side, and refusals would freeze work that nobody is about to give up.
	}
	slices.Sort(arbiters)
	return slices.Compact(arbiters)
}

func (f *Fleet) hearPoll(from *peer, answer *wire.Poll) {
	if len(answer.Ago) != len(answer.Agents) {
		return
	}
	now := f.env.Now()
	for i, number := range answer.Agents {
		p := f.arbiter(number)
		if p == nil || p.spells == nil {
			continue
		}
		p.spells[int32(from.number)] = spell{now - core.Time(answer.Ago[i]), min(core.Time(answer.Asked), now)}
		for _, s := range lostOn(p) {
			if stopped := f.passedShortFence(s); stopped != core.Never {
				s.row.Fence = int64(stopped)
				f.saveShare(s)
				f.reviewSoon(s.run)
			}
		}
	}
}

// passedShortFence returns a past time by which a lost share had surely stopped, or core.Never.
func (f *Fleet) passedShortFence(s *share) core.Time {
	if !f.needsPolls(s) {
		return core.Never
	}
	p, span, arbiters := s.agent, time.Duration(s.run.row.ShortFence), s.row.Arbiters
	runsOut := func(word core.Time) core.Time { return f.surelyAfter(max(word, p.lastBeat, s.start()), span) }
	stopped := core.Never
	for _, first := range arbiters {
		moment, others := runsOut(p.spells[first].from), len(arbiters)
		for _, number := range arbiters {
			if quiet := p.spells[number]; runsOut(quiet.from) <= moment && moment <= quiet.until {
				others--
			}
		}
		if others < agent.Quorum(len(arbiters)) {
			stopped = min(stopped, moment)
		}
	}
	return stopped
}
