package consensus

import (
	"time"

	"tutti/internal/contract/core"
)

const (
	// suspectAfter is the silence after which a leader is suspected. It then has a period
	// of grace, which is as long as the longest recent lapse, up to another suspectAfter.
	suspectAfter = 450 * time.Millisecond
	// Lapses are recent if they are from this era or the last.
	era = 30 * time.Second
)

// A lapse is a silence between a leader and its followers that came to an end. A group
// that has them is busy or has a poor network, and an election would not help it.
// lapses holds the longest of each recent era.
type lapses struct {
	this, last time.Duration
	era        core.Time
}

func (l *lapses) turn(now core.Time) {
	switch current := now / core.Time(era); current {
	case l.era:
	case l.era + 1:
		*l = lapses{last: l.this, era: current}
	default:
		*l = lapses{era: current}
	}
}

func (l *lapses) note(now core.Time, length time.Duration) {
	l.turn(now)
	l.this = max(l.this, length)
}

func (l *lapses) longest(now core.Time) time.Duration {
	l.turn(now)
	return max(l.this, l.last)
}

func (n *Node) grace() time.Duration { return min(max(n.lapses.longest(n.now()), beat), suspectAfter) }

// quorumBeats is how many beats a leader lasts without hearing a majority.
func quorumBeats(grace time.Duration) int { return int((suspectAfter + 2*grace) / beat) }
