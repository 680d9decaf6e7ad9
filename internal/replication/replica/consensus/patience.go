package consensus

import (
	"time"

	"tutti/internal/contract/core"
)

const (
	// doubt is the silence after which a leader is in doubt. It then has a period
	// of grace, which is as long as the longest recent lapse, up to another doubt.
	doubt = 450 * time.Millisecond
	// lapseMemory is how long a lapse counts as recent.
	lapseMemory = time.Minute
)

// A lapse is a silence between a leader and its followers that came to an end. A group
// that has them is busy or has a poor network, and an election would not help it.
type lapse struct {
	length    time.Duration
	forgotten core.Time
}

func (n *Node) noteLapse(length time.Duration) {
	if length = min(length, doubt); length >= n.grace() {
		n.lapse = lapse{length, n.now().Add(lapseMemory)}
	}
}

func (n *Node) grace() time.Duration {
	if n.now() < n.lapse.forgotten {
		return n.lapse.length
	}
	return beat
}

// quorumBeats is how many beats a leader lasts without hearing a majority.
func quorumBeats(grace time.Duration) int { return int((doubt + 2*grace) / beat) }
