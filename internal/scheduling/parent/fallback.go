package parent

import (
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// No last message can complete a move on every cluster at once, so an outage may always
// come between two of them. If the new start is further off than an outage that holds survive,
// the move is completed afterwards. If it is nearer, the children keep the old room until the
// pieces have started, and an attempt that misses the new start is followed by one at the old.
const (
	fallbackWithin = core.LinkLease + core.StartWindow + core.ArmAhead
	// fallbackLife counts from the new start, and frees the room within promise 1's 30 s.
	fallbackLife = core.LinkLease + core.StartDeadline
)

// fallbackFor returns what a move leaves behind, or nil.
func (n *negotiator) fallbackFor(w *workflow, start core.Time) *wire.Fallback {
	if !w.decided() || start.Sub(n.env.Now()) > fallbackWithin {
		return nil
	}
	return &wire.Fallback{Start: w.row.Start, Until: int64(start.Add(fallbackLife))}
}

// mayFallBack reports whether a new attempt can still have the start from before a move.
func (n *negotiator) mayFallBack(w *workflow) bool {
	f := w.row.Fallback
	return !w.decided() && f != nil && n.env.Now() < min(core.Time(f.Until), core.Time(f.Start).Add(commitSlack))
}

// fallBack begins a round that needs no quotes.
func (n *negotiator) fallBack(w *workflow) {
	w.round = &round{poll: &poll{}, fallsBack: true, why: "it keeps the T that it had before a move failed"}
	for _, pt := range w.parts {
		// Every quote has left the room out.
		w.round.bids = append(w.round.bids, bid{part: pt, quote: &wire.Quote{KeptUntil: int64(core.Never)}})
	}
	w.rounds++
	n.sendHolds(w, w.round, core.Time(w.row.Fallback.Start))
}

// dropFallback frees the room from before a move. A child that does not hear does so by itself, later.
func (n *negotiator) dropFallback(w *workflow) {
	if w.row.Fallback == nil {
		return
	}
	w.row.Fallback = nil
	n.save(w)
	for _, pt := range w.parts {
		n.send(pt.link, &wire.ToChild{Body: &wire.ToChild_Settle{Settle: &wire.Settle{Job: w.id}}})
	}
}
