package parent

import (
	"slices"
	"time"

	"tutti/internal/contract/core"
)

// A child quotes in order of rank, but keeps only each part's own earliest start. So the quotes of workflows that ask
// together may all show the same room further on. They take it in the order of their quotes on the clusters that they share.
// So do those that are put off: a first joint start counts against the later quotes as a hold would.

// offerPatience is how long a round that lacks a quote keeps later ones waiting. A child keeps a quoted start for twice as long.
const offerPatience = 500 * time.Millisecond

// maxForced bounds the repeats behind other workflows, since two on different clusters can force each other.
const maxForced = 2 * maxRounds

// maxNeeded bounds the repeats for what only a new quote can tell. Each follows another workflow's hold, so it is enough for all that ask together.
const maxNeeded = maxAsking

// An offer is a quote in a round for a first start that has yet to send holds. Its turn has come, or its workflow has no joint start.
type offer struct {
	w     *workflow
	until core.Time
	turn  bool
	// unaimed is the part's nodes, if it has no joint start. None would be before from.
	unaimed int32
	from    core.Time
}

// precedence is a round's standing among those with offers.
type precedence struct {
	// awaited is the round that it last waited for, and followers have waited for it.
	awaited   *round
	followers []*workflow
	// again is set if an earlier one is asking afresh, and so must this. stale is set if that is a needed repeat.
	again, stale bool
}

func (n *negotiator) noteOffer(w *workflow, b *bid) {
	l, o := b.part.link, offer{w: w, until: n.env.Now().Add(offerPatience), turn: b.quote.Turn}
	if w.queues() && b.part.aim.start == 0 && b.quote.Serial != 0 && l.traits == nil {
		o.unaimed, o.from = b.part.nodes(), core.Time(soonest(b.quote))
	}
	if (o.turn || o.unaimed > 0) && !w.decided() && l.offerOf(w) < 0 {
		l.offers = append(l.offers, o)
	}
}

// queues reports whether w would wait with a joint start, if it were put off.
func (w *workflow) queues() bool {
	return !w.decided() && !w.booked() && !w.ordinary() && !w.isTenant()
}

func (l *link) offerOf(w *workflow) int {
	return slices.IndexFunc(l.offers, func(o offer) bool { return o.w == w })
}

// keeps reports whether every child has set aside room for a start. No other quote shows that room, so there is nothing to wait for.
func (r *round) keeps(start core.Time) bool {
	return !slices.ContainsFunc(r.bids, func(b bid) bool { return int64(start) > b.quote.KeptUntil })
}

// awaitsEarlier reports whether w must leave the first choice to another. If so, it is woken when that may have changed.
func (n *negotiator) awaitsEarlier(w *workflow, r *round, start core.Time) bool {
	r.awaited = nil
	kept := r.keeps(start)
	for _, b := range r.bids {
		l := b.part.link
		earlier := l.offers[:max(0, l.offerOf(w))]
		if len(earlier) == 0 {
			continue
		}
		spare := b.spareAt(start)
		for _, o := range slices.Backward(earlier) {
			competes := o.turn && !kept
			if o.unaimed > 0 && o.from < start.Add(b.holdLength()) && w.queues() {
				spare -= o.unaimed
				competes = competes || spare < 0
			}
			if competes && o.w.spec.Priority >= w.spec.Priority && !o.w.round.awaits(r) && !n.reached(w, o.until) {
				r.awaited = o.w.round
				r.awaited.followers = append(r.awaited.followers, w)
				return true
			}
		}
	}
	return false
}

// awaits follows a chain of waits. Two clusters may quote in opposite orders.
func (r *round) awaits(other *round) bool {
	for r != nil && r != other {
		r = r.awaited
	}
	return r != nil
}

// repeats reports whether w should ask again instead of taking a start, and if so counts that.
func (w *workflow) repeats(r *round, now, start core.Time) bool {
	// The holds that were sent since may be on other nodes, and no move would put that right. New quotes have them.
	// Where they must be on the same kinds, new quotes gain little.
	unsure := w.asked.FixedStart && w.needed < maxNeeded && soonerWithOnly((*bid).sharesKinds, r.bids, now, start)
	switch {
	case unsure, r.stale && w.needed < maxNeeded:
		w.needed++
	case r.again && w.forced < maxForced:
		w.forced++
	case (w.rounds-w.forced-w.needed)%maxRounds == 0 || !w.asked.FixedStart || !soonerAsQuoted(r.bids, now, start):
		return false
	}
	w.repeatLater(unsure)
	return true
}

// repeatLater has the rounds that were quoted after w's ask again behind it.
func (w *workflow) repeatLater(needed bool) {
	for _, b := range w.round.bids {
		if l := b.part.link; l.offerOf(w) >= 0 {
			for _, o := range l.offers[l.offerOf(w)+1:] {
				if r := o.w.round; o.w.spec.Priority <= w.spec.Priority {
					r.again, r.stale = true, r.stale || needed
				}
			}
		}
	}
}

// closeQuotes follows the last use of a round's quotes.
func (n *negotiator) closeQuotes(w *workflow, r *round) {
	n.closePoll(r.poll)
	for _, b := range r.bids {
		l := b.part.link
		if i := l.offerOf(w); i >= 0 {
			l.offers = slices.Delete(l.offers, i, i+1)
		}
	}
	n.wakeLive(r.followers)
	r.precedence = precedence{}
}
