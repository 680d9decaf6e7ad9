package parent

import (
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// aims are what one child is told of joint starts. Their messages are numbered, and its surveys say which they have heard.
// Once every child has surveyed with its last, and that has changed nothing, the joint starts have settled.
type aims struct {
	// unsent go out at the end of the batch.
	unsent []*wire.Aim
	// The last message was sent at sentAt. Neither heard nor settled is above its number.
	number, heard, settled uint64
	sentAt                 core.Time
}

// awaited reports whether the child still waits to be told that they have settled.
func (a *aims) awaited(now core.Time) bool {
	return a.settled < a.number && now < a.sentAt.Add(core.AimPatience)
}

func (n *negotiator) sendAims(l *link) {
	if a := &l.aims; len(a.unsent) > 0 {
		a.number, a.sentAt = a.number+1, n.env.Now()
		n.send(l, &wire.ToChild{Body: &wire.ToChild_Aims{Aims: &wire.Aims{Parts: a.unsent, Number: a.number}}})
		a.unsent = nil
	}
}

// settleAims ends a batch.
func (n *negotiator) settleAims() {
	now, settled := n.env.Now(), n.inbound.count == 0
	for _, l := range n.links {
		n.sendAims(l)
		settled = settled && (l.aims.heard == l.aims.number || !l.aims.awaited(now))
	}
	for _, l := range n.links {
		if a := &l.aims; settled && a.awaited(now) {
			a.settled = a.number
			n.send(l, &wire.ToChild{Body: &wire.ToChild_Aims{Aims: &wire.Aims{Number: a.number, Settled: true}}})
		}
	}
}
