package parent

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/jobspec"
)

func (p host) SetPriority(id uint64, priority int32) {
	w := p.live[id]
	if priority > w.spec.Priority && w.committed() && !w.spec.FixedStart {
		p.raised = append(p.raised, w)
		p.timers.Set(&p.passing, p.env.Now(), p.passLowerHolds)
	}
	w.row.Priority = &priority
	p.save(w)
	w.applyChanges()
	p.show(w, core.Time(w.row.ShownStart), w.summary.Reason)
	// Quotes at the old rank must not turn into holds.
	p.dropRound(w)
	for _, pt := range w.parts {
		p.sendRank(w, pt)
	}
	if !w.decided() {
		w.hasten()
	}
	p.wake(w)
}

// SetLimit has the workflow ask afresh. A child replaces a part that comes with another limit.
func (p host) SetLimit(id uint64, limit float64) {
	w := p.live[id]
	p.dropRound(w)
	p.dropFallback(w)
	w.row.Limit = limit
	w.applyChanges()
	p.seek(w)
}

// applyChanges gives the row's priority and limit to the spec and the parts' messages. It
// replaces those, since others may still read them. A new limit is every piece's.
func (w *workflow) applyChanges() {
	priority := *cmp.Or(w.row.Priority, &w.spec.Priority)
	if priority == w.spec.Priority && w.row.Limit == 0 {
		return
	}
	w.asked = proto.CloneOf(w.asked)
	w.asked.Priority = priority
	if w.row.Limit != 0 {
		w.asked.Limit = w.row.Limit
		for option := range jobspec.EveryOption(w.asked.Pieces) {
			option.Limit = 0
		}
	}
	w.applyChoice()
	for _, pt := range w.ways() {
		pt.wire = proto.CloneOf(pt.wire)
		pt.wire.Priority = priority
		if w.row.Limit != 0 {
			pt.wire.Limit, pt.wire.Limits = int64(w.limit()), nil
		}
	}
}

// passLowerHolds follows an update, which gives its workflows one priority. A move
// passes queued jobs but takes no nodes from a hold. So a raised workflow that is
// promised a later start than a lower one on any of its clusters agrees a new start.
func (p *Parent) passLowerHolds() {
	raised := p.raised
	p.raised = nil
	if len(raised) == 0 {
		return
	}
	first := core.Never
	array := raised[0].row.Ticket.GetArray()
	for id := range p.active { //nolint:gocritic // a minimum
		w := p.live[id]
		shares := func(pt *part) bool { return pt.link.parts[raised[0].id] != nil }
		// The rest of its own array is about to be raised too.
		lower := w.spec.Priority < raised[0].spec.Priority && (array == 0 || w.row.Ticket.GetArray() != array)
		if w.committed() && lower && slices.ContainsFunc(w.parts, shares) {
			first = min(first, w.start())
		}
	}
	for _, w := range raised {
		if p.live[w.id] == w && w.committed() && first < w.start() && p.env.Now() < lastMove(w.start()) && closedLink(w.parts) == nil {
			p.dropFallback(w)
			p.giveUp(w, "its priority was raised, so it may pass lower workflows")
		}
	}
}
