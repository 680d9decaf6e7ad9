package parent

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
)

func (p host) SetPriority(id uint64, priority int32) {
	w := p.live[id]
	if priority > w.spec.Priority && w.committed() && !w.spec.FixedStart {
		p.raised = append(p.raised, w)
	}
	w.row.Priority = &priority
	p.save(w)
	w.applyPriority()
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

// applyPriority replaces the spec and the parts' messages, which others may still read.
func (w *workflow) applyPriority() {
	if w.row.Priority == nil || *w.row.Priority == w.spec.Priority {
		return
	}
	w.spec = proto.CloneOf(w.spec)
	w.spec.Priority = *w.row.Priority
	for _, pt := range w.parts {
		pt.wire = proto.CloneOf(pt.wire)
		pt.wire.Priority = w.spec.Priority
	}
}

// passLowerHolds follows an update, which gives its workflows one priority. A move
// passes queued jobs but takes no nodes from a hold. So a raised workflow that is
// promised a later start than a lower one on any of its clusters agrees a new start.
func (p *Parent) passLowerHolds() {
	raised := p.raised
	if p.raised = nil; len(raised) == 0 {
		return
	}
	first := core.Never
	for _, w := range p.live { //nolint:gocritic // a minimum
		shares := func(pt *part) bool { return pt.link.parts[raised[0].id] != nil }
		if w.committed() && w.spec.Priority < raised[0].spec.Priority && slices.ContainsFunc(w.parts, shares) {
			first = min(first, w.start())
		}
	}
	for _, w := range raised {
		if first < w.start() && p.env.Now() < lastMove(w.start()) && closedLink(w.parts) == nil {
			p.dropFallback(w)
			p.giveUp(w, "its priority was raised, so it may pass lower workflows")
		}
	}
}
