package parent

import (
	"slices"

	"tutti/internal/contract/core"
)

// A workflow that is put off is reserved at its joint start only once its clusters have been told that. Quotes from before then show
// that room as free. So of those that are let in together, one that could be promised a start waits for the joint starts of any
// that may rank ahead, and asks again. It does so for no longer than offerPatience, and never while a submitter waits.

// A newcomer is a workflow that began to ask with no joint start.
type newcomer struct {
	w     *workflow
	since core.Time
	// aimedAfter is the last poll that was asked before its clusters were told its joint start, or zero if they have not been.
	aimedAfter uint64
}

// noteNewcomer comes before each round's asks.
func (p *Parent) noteNewcomer(w *workflow) {
	if w.rounds > 0 {
		if w.newcomer != nil {
			p.sendAims() // The asks must come after them.
		}
		return
	}
	w.newcomer = nil
	unaimed := func(pt *part) bool { return pt.aim.start == 0 }
	if w.decided() || w.spec.Book || w.ordinary() || len(w.submitters.calls) > 0 || !w.every(unaimed) {
		return
	}
	p.sendAims()
	now := p.env.Now()
	for len(p.newcomers) > 0 && now.Sub(p.newcomers[0].since) > offerPatience {
		p.newcomers[0], p.newcomers = nil, p.newcomers[1:]
	}
	w.newcomer = &newcomer{w: w, since: now}
	p.newcomers = append(p.newcomers, w.newcomer)
}

// noteAimed follows the aims that w's clusters are sent.
func (p *Parent) noteAimed(w *workflow) {
	if n := w.newcomer; n != nil && n.aimedAfter == 0 {
		n.aimedAfter = p.lastPoll
	}
}

// awaitsNewcomer reports whether a round that has a start must wait for another workflow's joint start. If so, w is woken to look again.
// The round is marked for a repeat if it waits, since holds that are sent meanwhile count against it, or if its quotes lack such a start.
func (p *Parent) awaitsNewcomer(w *workflow, r *round) bool {
	if w.newcomer == nil || len(w.submitters.calls) > 0 || w.forced >= maxForced {
		return false
	}
	now, until := p.env.Now(), w.newcomer.since.Add(offerPatience)
	for _, n := range p.newcomers {
		if n.since > w.newcomer.since.Add(clockPeriod) {
			break
		}
		if n.w.decided() || n != n.w.newcomer || p.live[n.w.id] != n.w || !n.w.mayRankAhead(w) || !n.w.mayBePutOff(r) {
			continue
		}
		if n.aimedAfter == 0 && now < until {
			r.again = true
			p.wakeAt(w, min(now.Add(clockPeriod), until))
			return true
		}
		r.again = r.again || n.aimedAfter >= r.id
	}
	return false
}

// mayRankAhead is true for another user's workflow of the same priority, since only the children know fair-share.
func (w *workflow) mayRankAhead(other *workflow) bool {
	if w.spec.Priority != other.spec.Priority {
		return w.spec.Priority > other.spec.Priority
	}
	return w.id < other.id || w.spec.User != other.spec.User
}

// mayBePutOff reports whether w shares a cluster with another's round, and has been put off or still may be.
// A cluster that has quoted that round has quoted those that rank ahead.
func (w *workflow) mayBePutOff(r *round) bool {
	shared := func(pt *part) bool {
		return slices.ContainsFunc(r.bids, func(b bid) bool { return b.part.link == pt.link })
	}
	if !w.eligible() || !slices.ContainsFunc(w.parts, shared) {
		return false
	}
	if w.round == nil {
		return w.rounds == 0
	}
	return slices.ContainsFunc(w.round.bids, func(b bid) bool {
		if b.quote == nil {
			return !shared(b.part)
		}
		return !b.quote.Turn
	})
}
