package parent

import (
	"cmp"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/scheduling/jobspec"
)

// A waiting workflow is reserved as the combination that would start first. Any other is asked
// about when all its parts' turns have come, and gets holds unless a third would start well before.

const (
	// settleFor bounds how often surveys move a workflow from one queue to another.
	settleFor = 30 * time.Second
	// quotedLife is how long a combination's quotes count, and so how often one that lost is asked again.
	quotedLife = 30 * time.Second
)

// startOf returns when a combination would start, by its quotes and its parts' openings. One that would miss its deadline never would.
func (n *negotiator) startOf(c *combination) (start core.Time, known bool) {
	if c.refusal != "" {
		return core.Never, true
	}
	start, known = n.jointStart(c.parts)
	switch {
	case n.env.Now() >= c.expires:
	case !known:
		start, known = cmp.Or(c.quoted.start, core.Never), true
	case c.quoted.firm:
		start = max(start, c.quoted.start)
	}
	if known && !every(c.parts, func(pt *part) bool { return pt.endsInTime(start) }) {
		start = core.Never
	}
	return start, known
}

func (pt *part) endsInTime(start core.Time) bool {
	return pt.wire.Deadline == 0 || int64(start) <= pt.wire.Deadline-pt.wire.Limit
}

// refusalsEnd returns until when one counts. However long the queue, only a hundred are asked for again in a second.
func (n *negotiator) refusalsEnd() core.Time {
	return n.env.Now().Add(max(quotedLife, time.Duration(len(n.live))*time.Second/100))
}

// forgetRefusals has the combinations tried again whose refusals are old, since a quota may have room by now.
func (n *negotiator) forgetRefusals(w *workflow) {
	for _, c := range w.menu.combinations {
		inTime := func(pt *part) bool { return pt.endsInTime(n.env.Now()) }
		if c.refusal == c.forgone || !every(c.parts, inTime) || !n.reached(w, c.refusedUntil) {
			continue
		}
		c.refusal, c.expires = c.forgone, 0
		for _, pt := range w.joiners(c.parts) {
			n.dropCandidate(pt)
			pt.openings, pt.nudged = openings{}, false
		}
		w.hasten()
	}
}

// earliest returns the one of some combinations that is known to start first, or nil. An earlier
// one in the list is preferred unless the difference is too small to move a start for.
func (n *negotiator) earliest(combinations []*combination) (best *combination, start core.Time) {
	start = core.Never
	for _, c := range combinations {
		if at, known := n.startOf(c); known && start.Sub(at) >= core.MoveGain(0) {
			best, start = c, at
		}
	}
	return best, start
}

// beaten reports whether another combination would start usefully sooner than c at start.
func (n *negotiator) beaten(w *workflow, c *combination, start core.Time) bool {
	best, at := n.earliest(w.menu.combinations)
	return best != nil && best != c && worthMoving(n.env.Now(), start, at)
}

// reconsider has a workflow that merely waits reserved as its best combination.
func (n *negotiator) reconsider(w *workflow) {
	m := w.menu
	if m == nil || w.row.Chosen == nil || w.phase.inRound() || !w.eligible() || n.mayFallBack(w) {
		return
	}
	n.forgetRefusals(w)
	best := m.present
	start, known := n.startOf(m.present)
	if first, at := n.earliest(m.combinations); first != nil && first != best && known && worthMoving(n.env.Now(), start, at) {
		rest := settleFor
		if start == core.Never || first.passedUnseen {
			rest = retryPause
		}
		if n.reached(w, m.changed.Add(rest)) {
			best = first
		}
	}
	sameRange := func(a, b *tuttiv1.Piece) bool { return a.MaxNodes == b.MaxNodes }
	if best == m.present && slices.EqualFunc(w.row.Chosen, best.pieces, sameRange) {
		return
	}
	n.changeTo(w, best)
}

// changeTo has a workflow that merely waits do so as another combination.
func (n *negotiator) changeTo(w *workflow, c *combination) {
	n.noteChoice(w.menu)
	before := w.parts
	if n.take(w, c.pieces); !w.eligible() {
		return
	}
	for _, pt := range w.parts {
		if !slices.Contains(before, pt) || jobspec.HasChoice(pt.ranged) {
			n.dropCandidate(pt)
			pt.nudged = false
			n.sendWatch(pt)
		}
	}
	n.aim(w)
}

// noteChoice goes with taking a combination for the reserved start.
func (n *negotiator) noteChoice(m *menu) {
	m.changed = n.env.Now()
	for _, c := range m.combinations {
		start, known := n.startOf(c)
		c.passedUnseen = !known || start == core.Never || closedLink(c.parts) != nil
	}
}

// partsToAsk returns the parts for which a round is called for, or nil.
func (n *negotiator) partsToAsk(w *workflow) []*part {
	m := w.menu
	switch {
	case w.phase != due && w.phase != fresh && w.phase != idle, !w.eligible(), n.live[w.id] != w, n.fencedLoss(w.id) != nil:
		return nil
	case m == nil || w.decided() || n.mayFallBack(w):
		if w.phase != idle || w.every(nudged) {
			return w.parts
		}
		return n.partsToSwapTo(w)
	case m.comparison != nil:
		return nil
	}
	ready := n.readyCombination(w)
	if w.phase == idle && ready == nil {
		return nil
	}
	// An ordinary job that a cluster has room for has nothing to gain by asking around.
	unsure := slices.ContainsFunc(m.combinations, func(c *combination) bool { _, known := n.startOf(c); return !known })
	if unsure && len(m.combinations) > 1 && (ready == nil || !w.ordinary()) {
		n.compare(w)
		return nil
	}
	if w.row.Chosen == nil {
		best, _ := n.earliest(m.combinations)
		n.noteChoice(m)
		n.take(w, cmp.Or(best, m.present).pieces)
	}
	if ready == nil || w.phase == due && n.reachable(w, w.parts) {
		return w.parts
	}
	return ready.parts
}

func nudged(pt *part) bool { return pt.nudged }

// readyCombination returns the best of those whose parts have all nudged, or nil.
func (n *negotiator) readyCombination(w *workflow) *combination {
	var ready []*combination
	for _, c := range w.menu.combinations {
		if c.refusal != "" || !every(c.parts, nudged) || !n.reachable(w, c.parts) {
			continue
		}
		start, _ := n.startOf(c)
		if w.ordinary() || !c.quoted.turn || !n.beaten(w, c, start) || n.reached(w, c.expires) {
			ready = append(ready, c)
		}
	}
	if len(ready) == 0 {
		return nil
	}
	best, _ := n.earliest(ready)
	if best == nil || w.ordinary() {
		return ready[0]
	}
	return best
}

// noteNudge takes a part's nudge, after which what was quoted for it is out of date.
func (w *workflow) noteNudge(pt *part) {
	pt.nudged = true
	if w.menu == nil {
		return
	}
	for _, c := range w.menu.combinations {
		if !c.quoted.turn && slices.Contains(c.parts, pt) {
			c.expires = 0
		}
	}
}

// combinationAsked returns the combination that a round is about.
func (m *menu) combinationAsked(r *round) *combination {
	asked := func(c *combination) bool {
		return slices.EqualFunc(c.parts, r.bids, func(pt *part, b bid) bool { return pt == b.part })
	}
	return m.combinations[slices.IndexFunc(m.combinations, asked)]
}

// hasOthers notes that a child has refused the round's combination, and reports whether any is left.
func (n *negotiator) hasOthers(w *workflow, r *round, refusal string) bool {
	if w.menu == nil {
		return false
	}
	asked := w.menu.combinationAsked(r)
	asked.refusal, asked.refusedUntil = refusal, n.refusalsEnd()
	return slices.ContainsFunc(w.menu.combinations, func(c *combination) bool { return c.refusal == "" })
}

// noteQuotes keeps what a round's quotes came to, and reports whether its start should be passed over.
func (n *negotiator) noteQuotes(w *workflow, r *round, o outlook) (passOver bool) {
	if w.menu == nil {
		return false
	}
	c, now := w.menu.combinationAsked(r), n.env.Now()
	c.quoted, c.expires = o, now.Add(quotedLife)
	if w.decided() {
		return false
	}
	if w.ordinary() {
		// Holds that its quote did not know of have taken the room. A start that is later than its lead needs would be a promise.
		passOver = o.firm && o.start > now.Add(core.StartWindow+time.Duration(r.bids[0].quote.GetOverhead()))
		if passOver {
			w.pausedUntil = now.Add(clockPeriod)
		}
		return passOver
	}
	return n.beaten(w, c, o.start)
}

// book makes the round's combination the present one, with its ranges' sizes for a start.
// It reports whether that changes anything.
func (n *negotiator) book(w *workflow, r *round, start core.Time) (changed bool) {
	if w.menu == nil || w.decided() || r.fallsBack {
		return false
	}
	c := w.menu.combinationAsked(r)
	if c == w.menu.present && !jobspec.HasChoice(c.pieces) {
		return false
	}
	// More nodes would make a distant start harder to move earlier.
	grow := w.asked.FixedStart || start.Sub(n.env.Now()) <= n.site.Policy.Horizon
	chosen := slices.Clone(c.pieces)
	for i := range r.bids {
		b := &r.bids[i]
		more := b.growthAt(start, chosen)
		for k, piece := range b.part.pieces {
			if !jobspec.HasRange(chosen[piece]) {
				continue
			}
			sized := proto.CloneOf(chosen[piece])
			if grow {
				sized.Nodes += more[k]
			}
			sized.Nodes = max(sized.Nodes, b.quote.Least)
			sized.MaxNodes, chosen[piece] = 0, sized
		}
	}
	n.take(w, chosen)
	return true
}

// growthAt returns how many more nodes each of a part's pieces could have, at a start that suits it.
func (b *bid) growthAt(start core.Time, pieces []*tuttiv1.Piece) []int32 {
	var quoted, room int32
	for i, from := range b.quote.From {
		if core.Time(from) <= start {
			quoted = b.quote.Room[i]
		}
	}
	// No hold gives way to optional nodes.
	for _, c := range b.appendChanges(nil, 0, math.MinInt32) {
		if c.at <= start {
			room += c.room
		}
	}
	var each []int32
	for _, step := range b.quote.Growth {
		if core.Time(step.From) <= start {
			each = step.Nodes
		}
	}
	more, spare := make([]int32, len(b.part.pieces)), room-b.part.nodes()
	for i, piece := range b.part.pieces {
		most := spare
		if i < len(each) {
			// The holds that have been sent since may be on any of its classes.
			most = each[i] - (quoted - room)
		}
		more[i] = max(0, min(most, pieces[piece].MaxNodes-pieces[piece].Nodes))
		spare -= more[i]
	}
	return more
}
