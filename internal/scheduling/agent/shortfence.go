package agent

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// A share with arbiters is also frozen at its short fence, which is about the node timeout ahead. The invariants:
//  1. A heartbeat or a vouch reaches one span past a time at which this machine had yet to be heard.
//  2. Once the short fence has passed, no vouch puts it off. Only the scheduler can let the share go on.
//
// So a scheduler that finds one moment at which nothing was in force knows that the share has stopped.

// A ShortGrant is what an agent has gathered for a short fence.
type ShortGrant struct {
	Turn uint32
	// Renewed rests on the scheduler's heartbeats, and Vouched on the arbiters.
	Renewed, Vouched core.Time
}

// ShortGranted returns the grant in a renewal.
func ShortGranted(renewal *wire.Renewal) ShortGrant {
	return ShortGrant{renewal.Turn, core.Time(renewal.Renewed), core.Time(renewal.Vouched)}
}

// With returns what two grants allow between them.
func (g ShortGrant) With(other ShortGrant) ShortGrant {
	return ShortGrant{max(g.Turn, other.Turn), max(g.Renewed, other.Renewed), max(g.Vouched, other.Vouched)}
}

// IsOn reports whether a short fence is in force in a turn.
func IsOn(turn uint32) bool { return turn%2 == 1 }

// Quorum returns how many of a share's arbiters must vouch for it. It is one of two, so that either may fail in an outage.
func Quorum(arbiters int) int { return (arbiters + 1) / 2 }

// A ShortFence is kept by whatever freezes the share.
type ShortFence struct {
	// At is core.Never while it is off.
	At   core.Time
	turn uint32
	span time.Duration
}

// FirstShortFence returns the one with which a share starts.
func FirstShortFence(order *wire.StartShare) ShortFence {
	terms := order.ShortFence
	f := ShortFence{At: core.Never, turn: terms.GetTurn(), span: time.Duration(terms.GetSpan())}
	if IsOn(f.turn) {
		f.At = core.Time(terms.At)
	}
	return f
}

// Take applies a grant, which need not be news. It reports whether that began a turn, and notes this in the state.
func (f *ShortFence) Take(grant ShortGrant, now core.Time, state *wire.ShareState) (turned bool) {
	if turned = f.span != 0 && grant.Turn > f.turn; turned {
		f.turn, f.At, state.Turn = grant.Turn, core.Never, grant.Turn
		if IsOn(f.turn) {
			f.At = now.Add(f.span) // The scheduler counts on nothing until it has heard of this.
		}
	}
	if f.At = max(f.At, grant.Renewed); now < f.At {
		f.At = max(f.At, grant.Vouched)
	}
	return turned
}
