package parent

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// A swap is a move to another combination. The parts that both have are moved as usual. The
// others join with a first hold, and those that they replace are released once the move is saved.
//
// A part that joins has no old start to fall back on. So a swap is never to a start that is near
// enough to need one, and an ordinary move may follow it at once.
const swapAhead = fallbackWithin + holdPatience + core.MaxClockError

// maySwap reports whether a workflow has a start that another combination could still improve on.
func (n *negotiator) maySwap(w *workflow) bool {
	now := n.env.Now()
	return w.menu != nil && w.committed() && !w.asked.FixedStart && worthMoving(now, w.start(), now.Add(swapAhead))
}

// mayJoin reports whether a part could be added to a start that has been decided.
func (w *workflow) mayJoin(pt *part) bool {
	shares := func(other *part) bool { return other.link == pt.link }
	return pt.link.traits == nil && !slices.ContainsFunc(w.parts, shares)
}

// leavesAStageIn reports whether a swap would drop a part that has one. Its child begins that with no further
// order, and only a new attempt would wait for it to stop.
func (w *workflow) leavesAStageIn(c *combination) bool {
	return slices.ContainsFunc(w.parts, func(pt *part) bool {
		return !slices.Contains(c.parts, pt) && slices.ContainsFunc(pt.wire.Pieces, stagesIn)
	})
}

// joiners returns those of some parts that w does not have.
func (w *workflow) joiners(parts []*part) []*part {
	return slices.DeleteFunc(slices.Clone(parts), func(pt *part) bool { return slices.Contains(w.parts, pt) })
}

// swaps reports whether a round is a swap.
func (w *workflow) swaps(r *round) bool {
	return w.decided() && slices.ContainsFunc(r.bids, func(b bid) bool { return !slices.Contains(w.parts, b.part) })
}

// partsToSwapTo returns those of the best combination that is worth asking about, or nil. An urgent workflow stays where it has had victims.
func (n *negotiator) partsToSwapTo(w *workflow) (best []*part) {
	if w.spec.Urgent && w.evicted() || !n.maySwap(w) || w.slowToCommit() != nil || !n.reachable(w, w.parts) {
		return nil
	}
	bestStart := core.Never
	for _, c := range w.menu.combinations {
		joiners := w.joiners(c.parts)
		if len(joiners) == 0 || !every(joiners, w.mayJoin) || !every(c.parts, nudged) || w.leavesAStageIn(c) {
			continue
		}
		// A bridge would not take the tasks that come with the commit.
		plain := every(c.parts, func(pt *part) bool { return pt.link.traits == nil })
		start, known := n.jointStart(joiners)
		if plain && known && start < bestStart && worthMoving(n.env.Now(), w.start(), start) && n.reached(w, c.expires) {
			best, bestStart = c.parts, start
		}
	}
	return best
}

// swapChoice returns the pieces that a swap would give w. Those that join have their least sizes.
func (w *workflow) swapChoice(r *round) []*tuttiv1.Piece {
	c, chosen := w.menu.combinationAsked(r), slices.Clone(w.row.Chosen)
	for _, pt := range w.joiners(c.parts) {
		for _, piece := range pt.pieces {
			chosen[piece] = proto.CloneOf(c.pieces[piece])
			chosen[piece].MaxNodes = 0
		}
	}
	return chosen
}

// join completes the hold of a part that a swap adds, and has the child's answers reach the part.
func (n *negotiator) join(w *workflow, r *round, pt *part, hold *wire.Hold) {
	chosen := w.swapChoice(r)
	hold.Part, hold.Tasks = proto.CloneOf(pt.wire), n.tasks(w, jobspec.Chosen(w.asked, chosen), pt)
	for i, piece := range pt.pieces {
		hold.Part.Pieces[i] = chosen[piece]
	}
	pt.link.parts[w.id] = pt
}

// turnAway undoes join, once the hold has been aborted.
func (n *negotiator) turnAway(w *workflow, pt *part) {
	if pt.ended() {
		n.sendForget(pt.link, &wire.Forget{Job: w.id, Attempt: w.row.Attempt})
	}
	n.sendWithdraw(w, pt)
	delete(pt.link.parts, w.id)
	pt.partState = partState{}
}

// swap is called as a swap is decided.
func (n *negotiator) swap(w *workflow, r *round) {
	staying := w.menu.combinationAsked(r).parts
	for _, pt := range w.parts {
		if !slices.Contains(staying, pt) {
			n.sendRelease(pt.link, w.id, w.row.Attempt, wire.Outcome_OUTCOME_KILLED_ALONE)
		}
	}
	n.take(w, w.swapChoice(r))
	n.note(w, 0, "changed to %s, which can start sooner", w.summary.Where)
}
