package parent

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// One survey may have news for every other cluster. So a child is sent aims once in aimGap for each cluster of the site, or in
// distantAimGap if they call for no survey, unless it awaits an answer anyway.
const (
	aimGap        = 500 * time.Microsecond
	distantAimGap = 10 * time.Millisecond
)

// aims are what one child is told of joint starts. Their messages are numbered, and its surveys say which they have heard.
// Once every child has surveyed with its last, and that has changed nothing, the joint starts have settled.
type aims struct {
	// unsent are pressing if any calls for a survey. read, unless it is zero, numbers a survey that awaits its answer.
	unsent   []*wire.Aim
	pressing bool
	read     uint64
	// The last message was sent at sentAt, and the last number at numberedAt. Neither heard nor settled is above that.
	number, heard, settled uint64
	sentAt, numberedAt     core.Time
}

// awaited reports whether the child still waits to be told that they have settled.
func (a *aims) awaited(now core.Time) bool {
	return a.settled < a.number && now < a.numberedAt.Add(core.AimPatience)
}

// due returns when the next message is, in a site of so many clusters.
func (a *aims) due(clusters int) core.Time {
	switch {
	case a.read != 0:
		return 0
	case a.pressing:
		return a.sentAt.Add(time.Duration(clusters) * aimGap)
	case len(a.unsent) > 0:
		return a.sentAt.Add(time.Duration(clusters) * distantAimGap)
	}
	return core.Never
}

func (n *negotiator) sendAims(l *link) {
	a := &l.aims
	if len(a.unsent) == 0 && a.read == 0 {
		return
	}
	if a.sentAt = n.env.Now(); a.pressing {
		a.number, a.numberedAt = a.number+1, a.sentAt
	}
	n.send(l, &wire.ToChild{Body: &wire.ToChild_Aims{Aims: &wire.Aims{Parts: a.unsent, Number: a.number, Read: a.read}}})
	a.unsent, a.pressing, a.read = nil, false, 0
}

// settleAims ends a batch, and returns when it has more to send.
func (n *negotiator) settleAims() core.Time {
	now, next, settled := n.env.Now(), core.Never, n.inbound.empty()
	for _, l := range n.links {
		a := &l.aims
		if due := a.due(len(n.links)); due <= now {
			n.sendAims(l)
		} else {
			next = min(next, due)
		}
		settled = settled && !a.pressing && (a.heard == a.number || !a.awaited(now))
	}
	for _, l := range n.links {
		if a := &l.aims; settled && a.awaited(now) {
			a.settled = a.number
			n.send(l, &wire.ToChild{Body: &wire.ToChild_Aims{Aims: &wire.Aims{Number: a.number, Settled: true}}})
		}
	}
	return next
}
