package parent

import (
	"maps"
	"slices"

	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/lobby"
)

// sweeping is the parent's part in making a change to many workflows reach each child as one.
type sweeping struct {
	// brackets are the links that have been told that the parent is midway. repeat tells them again.
	brackets []*link
	repeat   timers.Timer
	// joined has the workflows that this batch has let into the queue.
	joined []*workflow
	// stayed has those that have been kept from a round, and resuming those of them that are yet to be woken, in order.
	stayed   map[uint64]bool
	resuming []uint64
	resume   timers.Timer
}

// changing returns a live workflow that the lobby is about to change. If that is part of a larger change, its clusters are told first.
func (p *Parent) changing(id uint64) *workflow {
	w, s := p.live[id], &p.sweeping
	for _, pt := range w.ways() {
		if !slices.Contains(s.brackets, pt.link) && p.lobby.Midway() {
			s.brackets = append(s.brackets, pt.link)
			p.tellMidway(true, pt.link)
		}
	}
	return w
}

func (p *Parent) tellMidway(midway bool, links ...*link) {
	for _, l := range links {
		host{p}.Tell(l.cluster.Group, &wire.JobNews{Midway: &midway})
	}
}

// closeBrackets ends a batch. Whatever that has let in has its place in the queues first, by an ask or without.
func (p *Parent) closeBrackets() {
	s := &p.sweeping
	for _, w := range s.joined {
		if p.live[w.id] == w && w.eligible() && !w.phase.inRound() && !w.decided() && w.slot != inLine && w.every((*part).reconciled) {
			for _, pt := range w.parts {
				p.sendWatch(pt)
			}
		}
	}
	s.joined = nil
	switch {
	case len(s.brackets) == 0:
	case !p.lobby.Midway():
		p.tellMidway(false, s.brackets...)
		p.timers.Stop(&s.repeat)
		s.brackets = nil
	case !s.repeat.Pending():
		p.timers.Set(&s.repeat, p.env.Now().Add(lobby.MidwayLife/4), func() { p.tellMidway(true, s.brackets...) })
	}
}

// stays reports whether a sweep keeps w from a new start. Holds that are out rest on quotes from before
// the sweep, and a booking or a fall-back asks only for a start that it has had.
func (n *negotiator) stays(w *workflow) bool {
	lingers := n.lingers(w) && !n.reached(w, n.lingersUntil(w)) || n.epilogsMayRun(w.id)
	return (n.lobby.Stays(w.id) || n.behindAClustersFence(w) || lingers) && w.phase != holding && !w.booked() && !n.mayFallBack(w)
}

// stay has w wait, with no round, until a sweep ends.
func (n *negotiator) stay(w *workflow) {
	n.dropRound(w)
	if n.sweeping.stayed == nil {
		n.sweeping.stayed = map[uint64]bool{}
	}
	n.sweeping.stayed[w.id] = true
}

func (p host) Resume() {
	s := &p.sweeping
	s.resuming, s.stayed = append(s.resuming, slices.Sorted(maps.Keys(s.stayed))...), nil
	p.resumeSome()
}

func (p *Parent) resumeSome() {
	s := &p.sweeping
	n := min(len(s.resuming), walkSlice)
	for _, id := range s.resuming[:n] {
		if w := p.live[id]; w != nil {
			p.wake(w)
		}
	}
	s.resuming = s.resuming[n:]
	if len(s.resuming) > 0 {
		p.timers.Set(&s.resume, p.env.Now().Add(walkPause), p.resumeSome)
	}
}
