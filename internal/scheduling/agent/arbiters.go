package agent

import (
	"maps"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
)

// This file has both ends of a vouch: an agent's care of its short fences, and its answers as an arbiter.

const (
	// tendEvery is how often short fences are put off, and unanswered questions are repeated.
	tendEvery = time.Second
	// askAfter is how old the last word for a share is when its arbiters are asked. Heartbeats come more often.
	askAfter = 6 * time.Second
	// An agent with work makes sure of each arbiter once in checkEvery. One that misses mostMissed questions is
	// unreached, and is asked only each recheckEvery.
	checkEvery   = 2 * time.Minute
	mostMissed   = 5
	recheckEvery = 5 * time.Second
	// refusalLasts is how long an arbiter refuses a machine after a poll. It vouches again if the scheduler fails meanwhile.
	refusalLasts = 5 * time.Second
)

// arbitration is idle while neighbours is nil.
type arbitration struct {
	neighbours core.Neighbours
	tendTimer  timers.Timer
	tendAt     core.Time
	arbiters   map[int32]*arbiter
	// chosen lists those of its site file.
	chosen []int32
	// reachChanged is set until the scheduler has been told.
	reachChanged bool

	// began is when this incarnation did. It may have vouched for anyone until then.
	began core.Time
	wards map[int32]ward
}

// An arbiter is another agent, as one that asks it knows it.
type arbiter struct {
	// asked is when it last was. Answered and vouched are the times of the latest questions that it has answered, and granted.
	asked, answered, vouched core.Time
	missed                   int
}

func (r *arbiter) unreached() bool { return r.missed > mostMissed }

// A ward is an agent that this one is an arbiter of.
type ward struct{ vouched, refusedUntil core.Time }

// UseArbiters lets the agent have short fences, and be an arbiter. It comes before any session.
func (a *Agent) UseArbiters(neighbours core.Neighbours, cluster *site.Cluster, number int) {
	a.arbitration = arbitration{neighbours: neighbours, arbiters: map[int32]*arbiter{}, began: a.env.Now(), wards: map[int32]ward{}}
	for _, own := range cluster.DistrictOf(number).ArbitersOf(number) {
		a.arbiters[int32(own)], a.chosen = &arbiter{}, append(a.chosen, int32(own))
	}
	a.tendBy(a.env.Now().Add(tendEvery))
}

func (a *Agent) tendBy(at core.Time) {
	if a.neighbours != nil && (!a.tendTimer.Pending() || at < a.tendAt) {
		a.tendAt = at
		a.timers.Set(&a.tendTimer, at, a.tend)
	}
}

// tend puts off the short fences by the latest heartbeat, and asks the arbiters that it must.
func (a *Agent) tend() {
	now, busy, needed := a.env.Now(), false, map[int32]bool{}
	for _, s := range a.sharesWithArbiters() {
		busy = true
		a.followHeartbeats(s)
		late := IsOn(s.turn()) && s.state.FrozenAt == 0 && now.Sub(s.lastWord) >= askAfter
		for _, number := range s.order.ShortFence.Arbiters {
			if needed[number] = needed[number] || late; a.arbiters[number] == nil {
				a.arbiters[number] = &arbiter{}
			}
		}
	}
	for _, number := range slices.Sorted(maps.Keys(a.arbiters)) {
		r, due := a.arbiters[number], core.Never
		switch {
		case needed[number], r.asked == 0, r.missed > 0 && !r.unreached():
			due = now
		case r.unreached():
			due = r.asked.Add(recheckEvery)
		case busy:
			due = r.answered.Add(checkEvery)
		}
		if due <= now {
			a.ask(number, r)
			due = now.Add(tendEvery)
		}
		if due != core.Never {
			a.tendBy(due)
		}
	}
	if busy {
		a.tendBy(now.Add(tendEvery))
	}
}

func (a *Agent) sharesWithArbiters() (shares []*share) {
	for _, id := range slices.Sorted(maps.Keys(a.shares)) {
		if s := a.shares[id]; s.order.GetShortFence() != nil && s.state.Phase != wire.ShareState_PHASE_ENDED {
			shares = append(shares, s)
		}
	}
	return shares
}

func (s *share) turn() uint32 { return max(s.order.GetShortFence().GetTurn(), s.state.Turn) }

// followHeartbeats puts off a short fence, if the scheduler has said in this session that its share should go on.
func (a *Agent) followHeartbeats(s *share) {
	if a.neighbours == nil || !s.following || !IsOn(s.turn()) {
		return
	}
	if beat := a.neighbours.LastHeartbeat(); beat > s.lastBeat {
		s.lastBeat, s.lastWord = beat, max(s.lastWord, beat)
		a.grant(s, &wire.Renewal{Share: s.state.Share, Renewed: int64(beat) + s.order.ShortFence.Span})
	}
}

func (a *Agent) ask(number int32, r *arbiter) {
	r.asked, r.missed = a.env.Now(), r.missed+1
	a.reachChanged = a.reachChanged || r.missed == mostMissed+1
	a.neighbours.Tell(int(number), &wire.Vouch{Kind: wire.Vouch_KIND_ASKED, Incarnation: a.greeting.Incarnation, Asked: int64(r.asked)})
}

// HearNeighbour implements core.Neighbour.
func (a *Agent) HearNeighbour(from int, vouch *wire.Vouch) {
	switch r := a.arbiters[int32(from)]; {
	case a.neighbours == nil:
	case vouch.Kind == wire.Vouch_KIND_ASKED:
		a.answer(int32(from), vouch)
	case r != nil && vouch.Incarnation == a.greeting.Incarnation:
		asked := min(core.Time(vouch.Asked), r.asked)
		a.reachChanged = a.reachChanged || r.unreached()
		r.answered, r.missed = max(r.answered, asked), 0
		if vouch.Kind == wire.Vouch_KIND_GIVEN && asked > r.vouched {
			r.vouched = asked
			a.catchUp()
			a.takeVouches()
		}
	}
}

// takeVouches puts off each short fence as far as a quorum of its arbiters allows.
func (a *Agent) takeVouches() {
	for _, s := range a.sharesWithArbiters() {
		terms := s.order.ShortFence
		times := make([]core.Time, len(terms.Arbiters))
		for i, number := range terms.Arbiters {
			if r := a.arbiters[number]; r != nil {
				times[i] = r.vouched
			}
		}
		slices.Sort(times)
		if vouched := times[len(times)-Quorum(len(times))]; vouched > s.lastWord {
			s.lastWord = vouched
			a.grant(s, &wire.Renewal{Share: s.state.Share, Vouched: int64(vouched) + terms.Span})
		}
	}
}

// reach returns nil for an agent that has no way to others.
func (a *Agent) reach() *wire.Reach {
	if a.neighbours == nil {
		return nil
	}
	reach := &wire.Reach{Arbiters: a.chosen}
	for _, number := range slices.Sorted(maps.Keys(a.arbiters)) {
		if a.arbiters[number].unreached() {
			reach.Unreached = append(reach.Unreached, number)
		}
	}
	return reach
}

func (a *Agent) answer(number int32, question *wire.Vouch) {
	w, kind := a.wards[number], wire.Vouch_KIND_REFUSED
	if now := a.env.Now(); now >= w.refusedUntil {
		w.vouched, kind = now, wire.Vouch_KIND_GIVEN
		a.wards[number] = w
	}
	a.neighbours.Tell(int(number), &wire.Vouch{Kind: kind, Incarnation: question.Incarnation, Asked: question.Asked})
}

func (a *Agent) answerPoll(poll *wire.Poll) {
	if a.neighbours == nil {
		return
	}
	now, answer := a.env.Now(), &wire.Poll{Asked: poll.Asked, Agents: poll.Agents}
	for _, number := range poll.Agents {
		w := a.wards[number]
		w.refusedUntil = now.Add(refusalLasts)
		a.wards[number] = w
		answer.Ago = append(answer.Ago, int64(now-max(w.vouched, a.began)))
	}
	a.send(&wire.FromAgent{Polled: answer})
}
