package consensus

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// A leader with much to do is brisk: it sends each follower something every Pulse, and its
// driver does so for it during a long batch. Silence then means that its whole process or
// machine has stopped, so the followers need not wait as long as they would for a slow loop.
const (
	// Pulse is the longest that a brisk leader means to be silent.
	Pulse = beat / 2
	// briskSuspectAfter takes the place of suspectAfter, and Pulse that of the least grace.
	briskSuspectAfter = 3 * Pulse
	// A leader is brisk for briskFor after briskWork pieces of work within a second.
	briskWork = 8
	briskFor  = 3 * time.Second
)

// A tempo counts a leader's recent work.
type tempo struct {
	count             int
	since, briskUntil core.Time
}

// Stir says that the leader has been given work.
func (n *Node) Stir() {
	t, now := &n.leadership.tempo, n.now()
	if now.Sub(t.since) > time.Second {
		t.count, t.since = 0, now
	}
	t.count++
	if t.count >= briskWork {
		t.briskUntil = now.Add(briskFor)
	}
}

// Alive returns a pulse, which says nothing but that its sender runs.
func Alive() *wire.Envelope {
	msg := &wire.ReplicaMessage{Body: &wire.ReplicaMessage_Alive{Alive: true}}
	return &wire.Envelope{Body: &wire.Envelope_Replica{Replica: msg}}
}

// sendPulses sends those that are owed, and returns when the next will be.
func (n *Node) sendPulses() core.Time {
	due, now := core.Never, n.now()
	for _, p := range n.peers {
		if p.pulseDue <= now && n.store.Err() == nil {
			n.world.Send(n.addr(p.id), Alive())
			p.pulseDue = now.Add(Pulse)
		}
		due = min(due, p.pulseDue)
	}
	return due
}

// expectPulse notes how late the leader's message was, and when the next is due.
func (n *Node) expectPulse(within time.Duration) {
	e := &n.election
	if late := n.now().Sub(e.expected); e.expected != 0 && late < silence {
		n.delays.note(n.now(), late)
	}
	e.expected = n.now().Add(within)
}

// hearPulse puts off suspicion, but no further than it would be for a leader that is not brisk.
func (n *Node) hearPulse(from uint64) {
	e := &n.election
	if n.leadership != nil || e.patience == 0 || e.lastLeader != from {
		return
	}
	if e.latest == 0 {
		n.expectPulse(beat)
		return
	}
	n.expectPulse(Pulse)
	e.patience = 2
	n.awaitPulse()
}

// awaitPulse sets when a brisk leader is suspected, which is later if its pulses have been late.
func (n *Node) awaitPulse() {
	e := &n.election
	e.due = n.now().Add(max(briskSuspectAfter, Pulse+2*n.delays.longest(n.now())))
	if e.due >= e.latest {
		e.due, e.latest = max(e.latest, n.now()), 0
	}
}

// graceLeft returns how much longer a leader that is suspected is waited for.
func (n *Node) graceLeft() time.Duration {
	if n.election.latest == 0 {
		return n.grace()
	}
	return min(max(Pulse, n.delays.longest(n.now())), suspectAfter)
}
