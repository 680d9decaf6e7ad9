package parent

import (
	"time"

	"tutti/internal/contract/core"
)

// holdLength is how long the child keeps nodes for a part with some limit.
func (l *link) holdLength(limit time.Duration) time.Duration {
	if l.traits == nil {
		return core.HoldLength(limit)
	}
	return limit + time.Duration(l.traits.Overhead)
}

// holdPatience is how long w waits for the answers to its holds. It leaves time to commit the partners' before
// they lapse. Those of a move do not, but must be gone within promise 1's 30 s.
func (w *workflow) holdPatience() time.Duration {
	patience := holdPatience
	for _, pt := range w.parts {
		patience = max(patience, time.Duration(pt.link.traits.GetHoldDelay()))
	}
	if w.decided() && !w.swaps(w.round) {
		return min(patience, core.LinkLease)
	}
	return min(patience, core.TentativeLife-commitSlack)
}

// slowToCommit returns a link of w whose commits take longer than a submitter waits, or nil.
func (w *workflow) slowToCommit() *link {
	for _, pt := range w.parts {
		if time.Duration(pt.link.traits.GetCommitDelay()) > answerPatience {
			return pt.link
		}
	}
	return nil
}

// refusal says why some part can never run, or returns "".
func (pl *poll) refusal() string {
	for _, b := range pl.bids {
		if b.quote.GetRefused() {
			return b.part.name() + ": " + b.quote.Reason
		}
	}
	return ""
}

// takesEarlyAsks reports whether the child may be asked about a submission that is not saved yet.
func (pt *part) takesEarlyAsks() bool { return pt.link.traits == nil }
